# The record store with 100,000 programs

## Problem

Finished programs go to a SQLite table outside memory and outside the snapshot, so restart time, read latency and memory
should not depend on their number. That had not been measured. `benchmarks/storage.py` stored 100,067 programs (4.0 million
operations) through the API on one shard; `docs/operations.md` has the set-up and the final figures. The machine's load
average was 33 to 78 throughout. Reads met their target at once: about 10 ms, which is the read barrier's log batch. Four
other things did not behave as assumed.

## Restart time followed the log, not the record store

With only 9,000 programs stored, reopening the cluster took 19.8 s, and later 14.7 s. Snapshots came every 32 MiB of log,
and raw reports replay at 1 to 3 MB/s.

- Not built: a smaller byte interval. Bytes predict replay time poorly, since a compressed program is large and cheap while
  a report is small and costly, and the same constant sets how much log a slow follower may lack.
- Chosen: also snapshot after 4 s spent in `apply`, or 10 times the last snapshot's duration if that is longer. The simulator's
  clock does not advance inside `apply`, so its runs are unchanged.

Reopening then took 3.5 s and 1.5 s, and a follower's restart right after a burst 2.8 to 3.5 s. The effect of the more
frequent snapshots on peak goodput was not measured separately.

## Deleting small programs freed little space

A test covered the deletion of a large record, whose overflow pages are freed. A small row was overwritten by its tombstone in
place, and SQLite does not merge pages after such an update.

| Deleting all 4,997 records of 1,000 programs (2.98 MB) | File afterwards | Time |
|---|---|---|
| Update the row | 2.24 MB | 0.13 s |
| Delete the row, then insert the tombstone | 0.79 MB | 0.28 s |

On the full cluster, retention then deleted 12,000 programs in 60 s and the file went from 327 to 306 MB. Tombstones stay,
because a follower with an old disk learns of a deletion only from them. Purging needs a rule that sends such a follower a full
copy instead; it is not built.

## The leader kept 453 MiB

After 64,000 programs at up to 290 per second, the shard leader had 453 MiB resident and a follower 171 MiB. The first guess
was cyclic garbage, since full collections are rare. It was wrong: 300 simulated programs with the collector off left
cycles whose common types all belonged to the compiler. `malloc_stats` in the live process showed 56 MB in use in a 386 MB heap,
and one `malloc_trim` brought the two to 196 and 93 MiB. Replicas now trim every 20 s. After a further, shorter burst of 8,700
programs they had 112 to 121 MiB. What made the leader's heap that large was not established; a backlog of unwritten records,
which may reach 256 MiB, is the likely cause.

## An empty replica is slow to fill

It took 68 s for 500,000 rows and 301 MB, far below the transfer's limit of 64 MiB/s. The receiver spent 85% of its samples in
`write_rows`. Keys are random, so each transaction rewrites about one index page per row.

| Four concurrent offline imports | Database size after about 85 s |
|---|---|
| 0.5 MiB batches (as it was) | 74 MB |
| The same with a 16 MiB cache and a checkpoint every 48 MB | 129 MB |
| 4 MiB batches | 171 MB |
| Both | 218 MB |

Together they saturated the disk, so only the ratios mean anything. Rare, large checkpoints would also delay the log's fsync in
normal operation, so only the batch changed, to 3 MiB. On the cluster that gave 43, 56 and 62 s: a small gain, and far from 10 s.
An earlier trial had not finished after 190 s, during those imports and after a debugger paused the leader. A new leader starts
the transfer from the first row. Building the indexes after the import, or copying the database file, was the next thing to try;
[catch-up.md](catch-up.md) has what was done.

## Filling the cluster

- One 20,000-operation program on one link took 38 to 89 s, which first made the fill rate look five times lower than it was.
- With one compiler per gateway on the saturated machine, submissions waited in the gateways: 14 to 23 of 160 to 240 were running.
  Four compilers raised the rate from about 80 to 130-290 programs per second.
- The catalog's leader used a whole core, about 70% of its samples in placement, with unpinned programs. The last 77,000
  were therefore pinned to random links.

## The catalog's retained log

With 100,000 programs the catalog had grown from 79 to 98-122 MiB, and in the long run at peak it gained 4.5 MiB a minute.
It kept as much log as a ledger replica, 32 to 64 MiB, and 16.7 MB of its small entries took 45 MiB as objects. Its snapshot
is only 100 kB, so it now takes one per MiB of log. Over 9,000 small programs (3.9 MB of log) it then stayed at 80 MiB. The
two long measurements were not repeated.
