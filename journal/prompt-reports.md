# A small program waits for no interval

## Problem

At full size a small program ran for 0.44 s, with 0.03 s of physics. A busy shard has the longest pacing, and each of the program's three steps there waited for it:
the creation and the counts for the next entry, and the last rows for the next report. That report then waited for its own latest row, which was another run's and a lookahead away.

`benchmarks/simulated_shards.py` runs `service` in the one-core model. The plain model never reaches the longest pacing, because applying an entry takes no time there, and it showed 143 entries/s.
So the script also advances a replica's clock by 1.5 times its real CPU time. A leader is then 52 to 54% busy, as on real hosts. That makes the runs irreproducible, and CPU times vary by a quarter with the machine's load.

## Options

| Option | Verdict |
|---|---|
| Shorter intervals for all | No. A frame and an entry cost more than their rows, and the leader is the busiest role |
| Separate reports for small runs | Not built. Heralds are numbered consecutively for each shard, and a second sequence needs a change of the log |
| Queue each turn's rows whole, until their latest time | Not built. That adds a tick of up to 40 ms to every report's lag |
| **Rows wait outside the report, and a report takes those that are due** | Chosen. It needs no new format, and the lookahead stops counting as lag |
| The controller tells the executors when a run has ended | Not built. It needs a message through two levels of workers |
| **A worker reports a run when its latest known row is due** | Chosen. Devices compute ahead, so such a run has usually ended. Twenty runs that waited for one link then caused a report every 17 ms, so a run gets three |
| The leader proposes each such report at once | No. A run has two or three workers, and a join costs 2 to 4 ms. It waits for a notice from each |

My first spacing of prompt entries was twice the latency of a batch. That latency includes the join, and is 20 ms on such a host, so the spacing was 40 ms and saved little. It is now half of the latency, and a whole one before another join.
A saturated leader commits slowly, and so falls back to the old rate: at 80% busy both versions made 23 or 24 entries/s.

Rounds of reports used to end when every worker had reported. Now they arrive within a few milliseconds, and batches drift to 12 ms after a round's first report. Waiting for that time instead stretched some gaps to 62 ms, which cost heartbeats.

## Result

`xlarge` at `--scale 0.75`, with 56 workers, 42 shards and 5 coordinators, in the model. Single runs of 586 small programs; median / 90%, in ms. The second column also has the schedulers' early admissions, which only the first row shows.

| | Before | After |
|---|---|---|
| Arrival to creation | 159 / 218 | 69 / 101 |
| To the first result, which is the controller's lead | 137 / 165 | 128 / 147 |
| To the last result | 33 / 65 | 32 / 62 |
| To the entry that commits it | 120 / 170 | 31 / 54 |
| To the counts' entry | 52 / 121 | 41 / 99 |
| A leader's entries/s; busy share | 24; 54% | 43; 58% |
| A follower's frames/s | 26 | 44 |

The 31 ms are the declared delay of up to 12.5 ms, the worker's poll interval, the leader's coalescing and its present step. The 41 ms begin with the 20 ms in which the last rows' entry commits and is applied.

## Workers without rows

A regional controller holds leases for the crossing runs of every shard, and has no rows for them. Since a sweep looks only at a run's own controller, the others send one empty report per renewal instead of three.
Their heartbeat announces the pause, so the time for which they may stall is unchanged, and the loss of such a worker shows 200 ms later.
In the model of `reference` with 4 shards, empty reports are now 1 to 2 a second for each leader. I did not repeat the `xlarge` run, which had 23 of 144 reports empty before this change.

The backbone still reports to every shard ten times a second. A longer interval would come out of the margin for its stalls.

## Not won back: the second sync of a log write

With one barrier, a crash can leave the [marker](end-marker.md) new and the frame torn, which is also what later damage leaves. Only a second copy of the frame tells them apart, and that doubles the bytes.
On 400 hosts, a leader waited for its disk for 1% of the time, so I built neither.

## The lease window

It limits no run of `service`. In 5 s of the model on `large`, 297 of 308 large runs were leased whole at their start. The other 11 used at most 16% of their window in any 0.7 s, which is the longest cycle of a lease.

## Cost on one machine

`qlease bench adjacent --duration 14 --burst 100 --load 0.8` on 4 cores, with 5 coordinators, 1 shard, fsync on and `time_scale` 1, gave 16,846, 17,042 and 17,600 operations/s before, and 18,585 and 18,611 after, alternating.
The compilers limit those runs, so they would show only a large cost.

`benchmarks/small_programs.py --duration 2` on the same cores, in two alternating runs on a busy machine:

| | Idle wait, ms: before; after | Programs/s with many clients: before; after |
|---|---|---|
| Bell | 56, 75; 64, 62 | 71, 61; 69, 77 |
| Ansatz | 74, 90; 71, 69 | 64, 56; 70, 71 |
| Clifford and T | 79, 93; 96, 97 | 50, 47; 42, 43 |
| Rotations | 89, 97; 90, 93 | 51, 40; 36, 46 |

Most of that is noise. But the third row is worse in both runs, and its ledger took 26 to 30 ms of CPU time per program instead of 20. Where all replicas share the cores, prompt entries cost throughput.
