# The ledger in blocks

## Problem

With the kernel, the five replicas of a shard took more CPU time than the workers: 30 to 35 us per one-hop operation, and 93 to 118 on `pinned`. The goals were 20 and 70. A replica also stored
47.5 to 51.4 bytes per remote operation, against a goal of 45.

I expected objects per pair to be the cause. They were not: only discarded pairs and frame values still had them. Thread CPU time around the main functions of all replicas gave this, in us per
remote operation (one run each, with 28,000 and 5,600 operations/s on one shard):

| | `adjacent` | `pinned` | Why |
|---|---|---|---|
| Joins | 4.5 | 12.8 | 27 and 21 a second. Each sorted again the rows that waited for another worker's report |
| Deltas, on the leader and four followers | 5.1 | 20.7 | Zstandard over int64 rows, and several NumPy calls per program |
| Creating programs, on all five | 2.7 | 4.0 | Expanding their tables, and reading `/proc` for each |
| Pages and sweeps | 1.9 | 4.4 | |
| Writer threads | 5.2 | 14.3 | 370 bytes per operation on each disk. Two thirds of the log and most of a snapshot are compiled graphs |
| Sockets, Raft's steps, grants and requests | 13.3 | 57.5 | 30 entries and 24 heartbeats a second, each of which wakes five processes with cold caches |

**The floor of this design** is what a replay takes in one warm process: 4.3 us on the leader and 0.4 on each follower for `adjacent`, and 12 and 1.1 for `pinned`. The rest is the price of
five processes that wake 80 times a second. It is a cost per shard and second, so use as few shards as their leaders' cores allow.

## Results

4 cores of a machine with a load of 28 to 46 on 32, 5 coordinators, 1 shard, 3 workers, fsync on, `time_scale` 1. The leader had real-time priority, as it has from 8 cores on. Windows of 8 s on three
seeds that I had not tuned on, alternating. The later version also has other changes of those hours, and its scheduler makes `pinned` a third faster, which alone spreads the fixed costs.

| All five replicas | Before | After | Operations/s, before and after |
|---|---|---|---|
| `adjacent`, us per operation | 34.7; 30.2; 26.4 | 26.5; 24.2; 22.0 | 33,000 to 36,000 in both |
| `pinned`, us per operation | 93; 118; 96 | 61; 71; 71 | 7,300 to 7,800; 9,500 to 10,000 |
| Bell at 100/s, ms per program | 12.0; 12.1; 12.3 | 12.1; 10.7; 12.8 | |

**The goal for `adjacent` is missed by a fifth, and small programs gained nothing.** With saturated cores and a leader of ordinary priority, `adjacent` took 31, 52 and 49 us before, and 32, 41 and 29 after.

In the one-core model, with 5 workers and 2 shards, `adjacent` takes 0.07 frames per operation and `pinned` 0.40, copies of heralds included. The kernel had already reached that.

## What each step gained

Whole runs varied by 30% with the machine's load. So these are the times of the functions that a step changed, in single runs.

| Step | `adjacent`, us | `pinned`, us |
|---|---|---|
| Deltas as one block for each table, without the bytes that are equal in all rows. Followers index commits only when they need them | 5.1 to 3.1 | |
| Rounds: 10 to 12 joins a second | Joins 4.4 to 3.1, deltas 3.1 to 2.2 | With the step above: joins 12.8 to 10.7, deltas 20.7 to 12.5 |
| Measuring the process's memory once per sixteenth of its free space | 2.7 to 2.2 | 4.0 to 3.4 |
| Shuffling the bytes of graphs before Zstandard | 125 to 84 bytes per operation, and 1.3 to 0.9 us in the compiler | |
| Entries only with batches | | 24 to 20 entries a second. No gain in CPU time that I could measure, but no batch waits for another entry |
| Discarded pairs, frame values and all runs' local operations as arrays | Within the noise of a replay. The workers' part was not measured by itself | |

**Rounds.** Workers seal at multiples of the interval in log time, and the leader proposes 10 ms after the last of them has arrived, or after its usual hold if that is sooner. So no report waits longer
than before, and P5's budget is unchanged. Holding an incomplete round for a second batch would have cost that budget 50 ms. Only the longest interval is aligned, because the others change with every run.

Rounds need entries of 1 MiB instead of 384 KiB. I killed the leader of a traced cluster that saturated its 4 cores. Pairs were late in 1 of 5 trials before, 4 of 7 with the large entries, and 0 of 3
with rounds and the small ones. The two that I examined had a second election after long stalls. That is few trials, but a leader whose steps have been late now returns to 384 KiB. With that rule, 3 of 9 had late pairs.
Two had further elections after stalls of 550 to 850 ms; in one of those I replayed the last log, and no entry took over 30 ms. The third, like one of the 4, logged no stall above 130 ms. I did not keep their data, so **their cause is unknown**.

## Result pages

Bytes per remote operation of `adjacent`, each column compressed by itself:

| Column | Before | After | How |
|---|---|---|---|
| Finish and executed times | 15.7 | 9.7 | Ordered by first qubit, which the page already has. Nanoseconds are a column of their own |
| Gates and qubits | 7.2 | 5.9 | Offsets from the minimum, in place of differences |
| Measurement and ready times | 4.2 | 1.9 | The first equals the executed time |
| Corrections | 0.4 | 0 | They equal the parity of the bits |

Each prediction is subtracted, not assumed, so a page keeps any value. With everything else, a replica stores 36.8 bytes for `adjacent`, 39.7 to 42.1 for `mixed` and 57.5 for `pinned` (`benchmarks/stored_bytes.py`).
Leaving out gates and qubits would save 6, but every reader of a page would need the circuit.

### Planes

`pinned` still took 55.5 bytes. Its columns, each compressed by itself, summed to 5 bytes less than its stored pages: Zstandard uses one Huffman code for a block of 128 KiB, and a page's byte planes
have very different statistics. Bytes per remote operation in the result and pair pages of 30 programs:

| Encoding | `pinned` | `adjacent` |
|---|---|---|
| One block, level 1 | 46.0 | 27.5 |
| Level 9 | 43.6 | 25.8 |
| A block for every 4 KiB, which needs no new format | 42.0 | 24.4 |
| A block for each plane | 39.6 | 22.9 |
| And matches of at least 7 bytes | 39.1 | 22.5 |
| And a radix of 200 for the lowest byte of every column | 37.0 | 22.1 |

Declared delays are multiples of 10 or 50 us, so that remainder has few values. It doubles the size of the pairs' keys, so only times use it. Ordering the second qubit by gate, and a column
for the storage time's nanoseconds, gained 1.1 more. A replica then stored 30 bytes for `adjacent`, and 45.4 and 47.2 for two seeds of `pinned`, which still missed 45. Births are 7.7 of those.
Predicting them from the route's first or last birth, or from the link's previous one, was worse by 0.8 to 1.5.

### Steps from predecessors

Births are near their entropy, but the results' times were not. I had rejected a prediction from both qubits because it decodes row by row. It need not: a flag says which predecessor a time follows, and pointer jumping sums each chain
in about ten passes. Bytes per remote operation of 20 `pinned` programs:

| Option | Before | After | Verdict |
|---|---|---|---|
| Finish and executed times as steps, with their flags. A remote operation's step leaves out its wait | 8.9 | 3.5 | Chosen |
| A route's first hop and its later hops in separate tables | 13.1 | 13.8 | No. A program uses many routes |
| Links ordered by hop, or by first link and hop | 3.0 | 5.5; 4.0 | No |
| SQLite pages of 2 KiB, for the unused space in leaves | 5.2 | 3.0 | Not needed. It would double the writes of large rows |

A replica now stores **39.2, 40.5 and 42.6 bytes** for three seeds of `pinned` with 30 programs, where one of them took 44.3, and 23.8 for `adjacent`. The price is 0.7 us per remote operation in the leader, and as much in each reader.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Followers that keep deltas and graphs encoded until they lead | 2.5 us | About 80 ms more in the first step of a new leader, whose election timeout is 150 ms |
| A compiled join | 1.5 us | 175 MiB in every replica. Its one scalar loop takes 0.6 us |
| Closing a finished program at once, and not after 2 s | 1 us; 1.3 ms per small program | The catalog learns of short programs from those that linger, and old logs need the old time |
| A leader that reads its messages every 12 ms instead of 6 | 0.7 us | Not tried |
| Raised `malloc` thresholds | | No gain in one run. Page faults are 7% of a follower |

A small program's time is flat too. Its five rows take 1.3 ms in SQLite, its two pages 0.6 ms, and about 3.5 ms is the shard's 50 entries a second.
