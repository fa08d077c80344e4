# Ledger memory grew at peak load

## Problem

In 30 minutes of `adjacent` at 69,069/s, the largest replica grew from 260 to 669 MiB, starting at the fifth minute. It fell to
157 MiB once the load ended.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| glibc's heap fragments under snapshots and arenas | 10 minutes at peak, with blocks over 1 MiB mapped separately on two coordinators of five | Both groups grew alike, to 220-284 MiB. Not kept. |
| Reference cycles wait for a full collection, which never ran | Simulator with the collector off | No ledger object in the garbage |
| Finished programs or their arenas stay referenced | `tracemalloc` on a follower after 238 programs | One arena and no program remained |
| The disk's throughput is capped | 20,000 random page writes and one `fdatasync` on the idle disk | Over 80,000 pages/s |
| Compressing the log would relieve the disk | Zstandard on real segments and snapshots | Only 1.9 times smaller, for a new format. Not built. |

## Cause

It was a backlog and not a leak. I logged each replica's log size, unwritten records and job durations every 15 s, which should have been
the first test. In the fifth minute, on all 25 replicas at once, unwritten records went from 0 to 10-30 MiB and the log from 45 to
110 MiB. A snapshot waits for the records before it, and the log is released only after the snapshot.

**Random index writes.** A write of records took 2 to 10 s, for 0.1 s of CPU time. Twenty-five processes that only imitated the
replicas' file traffic showed the same within two minutes, and the slow threads were in `rq_qos_wait` under `fdatasync`. Linux's writeback
throttling had cut the queue depth, which left about 5,000 requests a second for the whole disk. A SQLite checkpoint issues one request for
each run of adjacent pages. Program IDs are random, and every row entered three indexes at a random position, so the requests per program
grow with the database. The 25 replicas store 265 programs a second together.

| Separate writes per program, after this many programs | 1,000 | 4,000 | 20,000 (30 minutes) |
|---|---|---|---|
| Before | 7.4 | 14.6 | 18.5 |
| A checkpoint every 8,000 pages instead of 1,000 | 1.3 | 5.0 | 15.5 |
| Only listed rows enter the two listing indexes | 2.6 | 4.8 | 7.8 |
| Both, as kept | 0.4 | 1.4 | 4.7 |

I counted these from the page numbers in the write-ahead log. The first change fades as the database grows and the second does not. Neither
changes the stored format. Keys that begin with the program ID would leave about two random pages per program, but need a migration.

**The interpreter lock.** With the machine overloaded, a quarter of the writer thread's samples were waits for the lock, which it gave up
about six times per row. Rows are now compressed when they are put, and written 140 to a statement. I first took this for the whole cause.
Alone, it kept the backlog at zero for seven minutes on a busy machine, and then the checkpoints became slow again.

**Programs that wait for sampling.** Under the same overload the samplers starved, and a shard held 420 such programs and up to 930 MiB. Admission
limited their estimated CPU time, which is tiny for these circuits, and not their number. It now limits both. This had no part in the
30-minute run, where no program waited 3 s for sampling.

## Result

With all three changes, 30 minutes at 72,613/s kept the largest replica between 248 and 294 MiB in samples a minute apart. Replicas took 122 us per
operation, against 144 before.
