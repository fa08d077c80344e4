# The cost per program outside the devices

The goals were 20 us per remote operation for the gateway, compiler, catalog and sampler together, a third of 0.6.0's CPU time
for a small program, and idle waits of 45 ms for a Bell circuit and 70 ms for other small ones. All are missed.

## Measurements

0.6.0 and commit abe2e839 took turns, three runs each, on seeds that nothing was tuned on. Each cluster had 8 cores, 5 coordinators,
fsync on and `time_scale` 1, and four ran at once on a machine of 32 cores. It waited for its host for 331, 118 and 38 vCPU-seconds
with 0.6.0, and for 280, 138 and 1 after, so compare the last runs. The figures include every other change since 0.6.0.

`python benchmarks/small_programs.py --seed 21 --duration 6 --clients 48`:

| Circuits | CPU ms, 0.6.0 | CPU ms, after | Idle wait in ms, 0.6.0 | Idle wait in ms, after |
|---|---|---|---|---|
| Bell | 125; 47; 47 | 52; 50; 32 | 310; 291; 93 | 224; 95; 84 |
| Ansatz | 106; 85; 96 | 47; 37; 33 | 128; 99; 102 | 104; 88; 87 |
| X, S, T, Z and CX | 148; 115; 127 | 82; 80; 65 | 277; 121; 136 | 246; 156; 108 |

The rates were at most 105 programs/s, so the periodic work of the replicas is a large part of these costs. The ledger
and the catalog take 53 to 61% of the last run's CPU time.

`qlease bench WORKLOAD --rate N --seed 11 --duration 16 --warm-up 8 --no-drain --workers 3 --shards 2`, in us per remote operation:

| Workload, rate | The four roles, after | Last run: goodput | Compiler | Catalog | Sampler | Gateway |
|---|---|---|---|---|---|---|
| `adjacent`, 25 | 43; 51; 35 | 36,873/s | 12.3 | 11.2 | 6.9 | 4.9 |
| `mixed`, 20 | 61; 62; 44 | 29,364/s | 15.8 | 14.1 | 8.0 | 5.8 |
| `pinned`, 3 | 153; 150; 92 | 4,680/s | 9.7 | 50.2 | 13.0 | 19.4 |

0.6.0 is overloaded at these rates, and the four roles took at least 86, 157 and 307 us. The catalog takes 0.2 to 0.4 cores at any of
the three goodputs, so its cost is mostly per second.

## What changed

- A pool's child serves its jobs on one thread, and the child that finished last gets the next job.
- The parser, the frame and the frame check have shorter loops. In one process, an `adjacent` program compiles in 7.9 ms instead of 9.9,
  and samples in 3.0 instead of 3.5. The compiled bytes and the seeded counts are equal.
- Small circuits [share a compilation](small-programs.md#structures).
- Admission returns the placements, which saves a request, and the removal of programs joins the catalog's next entry.
- The entry that ends a long poll is also its read barrier. A poll that ends otherwise still asks a majority.
- An idle shard proposes the reports of a program's last operations at once.
- A [slow sampler gets fewer programs](bugs/starved-sampler-kept-claiming.md).

| Rejected | Reason |
|---|---|
| Numba in the pools | 0.85 s and about 50 MB for each process, for an estimated 3 us per remote operation |
| Thresholds of `malloc` | 1% |
| Negative zstd levels for compiled programs | 30 to 40% more bytes in five logs |

## An idle Bell circuit

One trace through all roles, on 3 busy cores with 3 coordinators, before the last change to the reports:

| Step | ms |
|---|---|
| Compilation, admission, creation and the grant | 13 |
| Declared delay of the grant | 12.5 |
| The controller's lead | 8 |
| Physical time | 10 |
| Declared delay of the report | 12.5 |
| The leader's hold, since removed | 4 |
| Commit of the report | 4 |
| Sampling | 6 |
| Commit of the counts, and the reply | 5 |

Declared delays and physical time are 35 ms. A worker applies the longest declared delay of its processors, and the controller that
of the testbed. The lead could overlap the grant's delay, which would save up to 8 ms.
