# A replica that could not repair its files blocked a cold start

This was a known issue, from independent models that tested storage. Reproducing it showed a second case.

## How it showed

After a reboot of every host, one host's disk was read-only or full. Its replicas exited if their log was torn, their database was corrupt, or SQLite had no room for its index. No group then had a leader.
On a read-only data directory, `qlease node` exited even with intact files, because it replaced two symbolic links and bound its control socket.

## Fix

A start that fails on a disk that also rejects a test write is repeated on an overlay, which keeps the repairs in memory and rejects every later write. Recovery runs unchanged on it, so the replica reports the
log that it would have on a writable disk. An empty database in memory replaces a corrupt one. The replica exits, to be restarted, once the test write succeeds.
The supervisor of a host keeps correct links, and runs without its socket until it can bind it.

A forced start does not use the overlay: `force-recovery` would take the replica's answer for a finished salvage, and force the others. The first version checked the whole database before it trusted it,
because the scrubber would end each process. That delays the election in proportion to the data, so the scrubber is off instead.

## What no fix can change

With five replicas, let an entry be on a, b and e. Power fails, the disks of a and b return to older copies, which is a tolerated minority, and e stays down. The four running replicas then have exactly the files of a run
in which the entry was never proposed. Any rule that serves in that run loses the entry in this one. In general, a majority less a minority is one replica, so every log must be compared. Voter records avoid that, but end with the boot.

A deployment keeps those records through `cluster down`. One machine does not, and would gain nothing: `cluster up` starts every replica, and fails if one is refused.

So a replica still blocks a cold start if its host is down, its disk hangs or fails `fsync`, or it needs a write before it may join at all: for its first directory, a restore, or an upgrade that finds its data obsolete or incomplete.
Starting it on an empty disk ends that.

## Cost and tests

A writable disk does no further work. `tests/consensus/test_unwritable_start.py`, and `test_host_with_a_read_only_data_directory_takes_part_in_a_cold_start`.
On real processes, with a tmpfs that was read-only, full or out of inodes, none of seven cases served before, and all do now.
