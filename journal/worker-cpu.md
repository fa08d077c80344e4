# A worker's CPU time is cache misses

## Problem

At peak an `adjacent` operation took 229 to 237 us over all roles, 130 of them in the workers, against a target of 200. Earlier profiles
were "flat", and the guess was the cost of wake-ups and frames.

That guess was mostly wrong: `perf` put 4% of a worker in the kernel and 88% in the interpreter. By line, the samples fell on the first access to
an object and on its deallocation. A pointer chase took 50 ns a step within 1 MiB and 190 ns from 4 MiB on. So whatever lives for more than a few
milliseconds comes from memory, and the rows of unsent reports alone were about 1 MiB by estimate.

## Changes

`benchmarks/worker_replay.py` replays one worker's inputs. On separate cores the same code varied from 63 to 117 us, so the variants
ran at once on one core. They then evict each other's cache, which probably understates these gains. Medians of five, in us per herald:

| Change, cumulative | us |
|---|---|
| 0.4.0 | 112.7 |
| Report rows and witnessed heralds are packed when they are written | 106.7 |
| One 32-byte record per operation instead of eight columns, built on first use | 100.0 |
| The frame is evaluated in batches while no output can be complete | 99.1 |
| Only the first copy of relayed bits is decoded, a measured end frees its herald, and timeouts scan measured ends only | 100.2 |

The last two are within the noise. Real runs: 32 cores shared with other jobs, 5 coordinators, 5 shards, 16 workers, 81 to 106 processes, fsync on, `time_scale` 1,
single windows of 10 to 15 s.

| Variant | Workers, us | Goodput |
|---|---|---|
| 0.4.0 | 133; 140 | 79,694; 78,114 |
| 0.4.0 with a fixed tick of 6 ms | 111 | 78,130 |
| 0.4.0 with 12 workers | 121 | 76,787 |
| The changes above | 115 | 79,701 |
| Also turns of up to 7 ms (chosen) | 96 | 79,030 |

A fixed long tick would delay every step of a lone chain. So a turn is a quarter of the mean wait for a pair of the worker's least delayed
run. In the simulator that wait has a median of 27 ms at peak and 15 ms with 60 programs. Multi-hop traffic switches long turns off. They cost about 1% of
goodput, presumably because a link passes by a request that is still on its way.

Huge pages did not help: 186 against 188 ns a step at 16 MiB. Applying a report's offset needs NumPy, and a worker grew from 54 to 58 MiB.

## Against 0.4.0

Another 32-vCPU machine, the same layout, alternating 15 s windows with seeds 400 to 402. This version has the link order of idle-links.md, but not the later changes to placement and generators.

| Steal, vCPU-seconds | 0.4.0: all roles, workers, us | New | Goodput of 0.4.0 | New |
|---|---|---|---|---|
| 0; 0 | 228, 134 | 175, 94 | 80,253 | 79,504 |
| 33; 46 | 235, 140 | 213, 115 | 79,519 | 79,042 |
| 51; 48 | 232, 140 | 218, 117 | 79,437 | 78,583 |

With steal much of the gain disappears. I did not find out why. One run on the shared machine had 103 rollbacks and made 68,983/s; its repetition had none, and the cause is unknown.

## Longest step

`benchmarks/worker_steps.py` gives the CPU time of the longest step of any worker, in ms. Single runs on a busy machine.

| Program | 0.4.0 | In chunks |
|---|---|---|
| One late bit completes a frame of 400,000 gates | 190 | 14, then 3 |
| 200,000 gates are conditioned on one bit | 157 | 6 |
| 4,560 routes in sequence | 13, then 6 | 13, then 3 |
| 4,560 routes at once | 22 | 18 |
| 200 qubits on each of 96 processors | 11 | 14 |

The 100 ms that bulk-data.md reports for 4,560 routes did not appear in either version here. In the last two rows the longest steps were long turns, whose limit I then lowered from 9 to 5.5 ms.
Dropping a run is still one step, of up to 6 ms: it closes every open attempt, and data qubits bound their number.

## Final runs

With the changes to placement and generators, on the shared machine: 15 s windows, seeds 411 to 413, 101 to 105 processes, neither drained nor audited. Goodput was
81,712, 81,809 and 82,010/s at 177, 174 and 161 us, of which the workers took 93, 92 and 85. Nothing rolled back. Four lone programs of seed 101 took 2.02 s on `adjacent`,
4.06 s on `all-pairs` and 9.87 s on `deep`, about as in 0.4.0.
