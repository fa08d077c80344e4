# What remains of an operation's CPU time

## Problem

After the kernel and the ledger's blocks, an operation took 3.0, 3.2 and 7.2 times less CPU time than in 0.6.0, for `adjacent`, `mixed` and `pinned`. The goals were 3.5, 4.5 and 7.5.

## Method

`py-spy` counts a thread that only waits for a core, and put 12% of a leader into `poll`. So each process sampled its own stack from a timer on its thread's CPU clock, weighted by that clock. `perf` gave the kernel's part.
The machine had a load of 20 to 90 on 32 cores, and whole runs varied by 10 to 30%. No change below is visible in one, so its gain is that of its functions, on captured data or in the profile.

## Profile

`mixed` at 29,000 operations/s on 4 cores, with 5 coordinators, 1 shard, 2 workers, fsync on and `time_scale` 1, before the changes. The total is 83 us per operation.

| Role | us | Largest parts |
|---|---|---|
| Shard leader | 15.7 | Joins 4.0, pages 1.3, reads 1.4, deltas 1.2, creation 1.2, grants 1.1 |
| Four followers | 12.5 | Writer threads 3.5, deltas 2.8, sockets and Raft 3.5, expanding graphs 1.2 |
| Controller | 11.1 | Kernel 6.7, compressing schedules 0.9 |
| Catalog | 10.4 | Wakeups, at any load |
| Compilers | 10.2 | Frame 2.1, partitioning 1.7, parsing 1.7, packing 1.3, critical path 0.9 |
| Executor | 8.9 | Kernel 3.7, compressing reports 0.65 |
| Samplers | 6.3 | Checking frames 0.8, Stim 0.9, pages 0.6 |
| Gateways | 5.1 | No function above 0.2 |
| Relays | 3.2 | 550 wakeups a second |

**Outside the kernel, no function takes 2% of the total.** By library, the interpreter has 40%, NumPy 14%, Zstandard 6%, and `memmove` and `malloc` 7%. Page faults have under 1%.
The processes wake 2,400 times a second, at 150 to 350 us each, so a cluster took 2.2 cores at 5,600 operations/s and 2.1 at 20,000.

## Changes

| Change | Before | After |
|---|---|---|
| Schedules as row blocks, without Zstandard: packing and unpacking, ns per byte | 2.2 and 1.0; 16% of the bytes | 0.86 and 0.36; 27% of the bytes |
| One Zstandard context per thread: compressing pieces, ns per byte | 1.48 | 1.15 |
| Graphs shuffled in planes of 8 bytes, at level 3: compressing and expanding, us per operation | 0.69 and 0.34; 86.5 bytes | 0.56 and 0.21; 84.3 bytes |
| Long polls probe every 250 ms: requests per second of an idle sampler to each shard | 10 | 4 |
| The means over a testbed's links are cached: a small program's compilation on `xlarge`, more than on `reference` | 1.4 ms | 0.1 ms |

Together I estimate 2 us per operation, or 3%. The first is 5% of the controller, which is the limit on one-core hosts. Its larger frames have not been measured there.

Whole runs do not resolve that. These alternated on 3 cores that also ran the load generator, with 1 shard, 2 workers, 75 programs and windows of 7 s. Cells are us per operation, for seeds 71, 72 and 73.
"After" also has everyone else's changes of those 90 minutes. 0.6.0 rolled back in every run on so few cores, which inflates its figures.

| | Before | After | 0.6.0 |
|---|---|---|---|
| `adjacent` | 88; 67; 64 | 78; 92; 63 | 284; 180; 186 |
| `mixed` | 156; 68; 84 | 109; 76; 79 | 1,097; 339; 414 |
| `pinned` | 161; 151; 166 | 170; 151; 162 | 1,072; 1,822; 1,327 |

In the quietest round the ratios are 2.9, 5.2 and 8.2. **The goal for `adjacent` remains missed.**

## What failed

| Attempt | Result |
|---|---|
| Huge pages and no trimming in `malloc` | No gain, and 10 to 45 MiB more in each process. Random reads of 64 MiB were as fast without them |
| A follower keeps a table's rows in chunks, instead of growing one array | 1.09 to 0.85 us, for 20 more lines. The time is cache misses, and not `realloc` |
| Snapshots after twice their size of log, instead of 32 MiB | The writer thread's share fell by a tenth, and a replica took 45 MiB more |
| Graphs at Zstandard's level -1 | Expanding was twice as fast on captured pieces, and no faster in a replica. It added 9% to the leader's bytes |
| Two clusters on the same cores, to cancel the noise | They caused each other's elections |

## A second look

Before the release I profiled `adjacent` again, at 34,000 operations/s on 4 busy cores with 1 shard, for 95 us per operation in all. The leader took 16 us, its followers 10, the compilers 16, the samplers 11 and the catalog 10.

| Role | Largest parts |
|---|---|
| Leader | Joins 30%, of which the scalar loop is a sixth; pages 16%; deltas 9% |
| Follower | Adopting deltas 40% of its event loop, and expanding graphs 23% |
| Compiler | The frame 25%, parsing 20%, packing 18%, the critical path 10% |
| Sampler | Result pages 31%, Stim 29%, checking frames 18% |
| Catalog's leader | Placement, about half of its steps |

No change that I could name was worth over 2 us. [Compressed deltas and corrections](leader-cost.md#bytes) and [smaller pages](ledger-blocks.md#steps-from-predecessors) even add an estimated 2 us on one machine, for fewer bytes between hosts and on disk.
The [final ratio](release-measurements.md#against-060) for `adjacent` is 2.4. Reaching 3.5 would take compiled code in the compilers, samplers and leaders, with the memory that the next table names, and more.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Numba in compilers, samplers and leaders | 4.5 us | Over 100 MiB in each of 15 or more processes, and their first start |
| Only a leader's successor expands graphs and deltas | 2.8 us | A second failure would have a slower takeover |
| No deltas where followers have their own hosts | A tenth of a leader on `service`, and a third of its bytes | Followers would join reports between their acknowledgements. Only real hosts can decide that |
| A part's path lengths by rank, and counts in place of starts | A quarter of a graph's bytes | The kernel's loader would sort them again |
