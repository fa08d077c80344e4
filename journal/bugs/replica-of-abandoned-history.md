# A replica from before a restore took over its group

Found by an independent model, testing the operator's tools.

## How it showed

A host was replaced after a backup and kept its data. The deployment was later restored from that backup, and served ten programs. When the old host replaced its successor, its replica became the leader, the two
healthy voters installed its snapshot, and all ten programs gave 404. Without a snapshot, the healthy replicas crashed with the advice to empty them.

## Cause

A restore forks the history, and both branches count on from the same term and index. The abandoned one had the higher term. Its identity file was that of the right cluster and group.

## Options

| Option | Verdict |
|---|---|
| Raise the term by a large step at a restore | Stops the takeover, but a transfer would merge the two branches' rows, and two restores of one backup collide |
| A branch ID in a file | Built in 83692f2 and removed. It needs no clock, but misses forced recovery and earlier restores, and empty replicas must take it from a peer before their first entry |
| Bind a directory to its host's epoch | Misses a disk that was rolled back in place |
| Compare logs with the peers before each start | Every restart would wait for a majority, and a replica that is only far behind has no entry in common either |
| Compare log times in the protocol | Chosen |

## Fix

Within one history, a committed index has one log time, and times never decrease. A restored group's first entry has the time of the restore, which is later than the abandoned entries at that index and beyond.
Snapshots already kept the 32 longest gaps between terms for retention, and now also their indices. Each append and vote request carries those points and the sender's last commit.

A replica drops every message of a peer whose points contradict its own, and exits once a majority does. It changes none of its files, because it may have the only copy of what the restore gave up.

For 10 s before each exit, it answers status requests with the reason.

A second model found that a leader kept ignoring that replica after it was emptied, because it then never campaigned. A conflict now expires after ten election timeouts without another.

A later case: [a stopped cluster's backup copied a replica of an abandoned history](stopped-backup-of-abandoned-history.md).

## Cost

An append grows by about 20 bytes, and 13 for each of up to 32 earlier terms. A follower checks once per term. The index is an optional last field in a snapshot's header, which readers of either version accept.

## Limits

The fork is not recognized if the wall clocks at the restore were behind the abandoned history, or if 32 longer gaps have followed and the leader has compacted the abandoned replica's last index.

## Tests

`tests/consensus/test_forked_history.py`. Without the fix, the returning replica is accepted in 25 of its 40 cases, and makes a healthy one crash in 8. The reported case on real processes keeps all ten programs.
`test_replica_from_before_a_restore_stays_out_until_it_is_emptied` in `tests/cluster/test_deployment.py` runs such a case.
