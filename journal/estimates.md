# Estimates

## Problem

On an idle cluster, a chain over four slow hops was estimated at a fidelity of 0.690 and 14.3 s, and ran at 0.781 in 8.7 s. The README
admitted an error of 0.3 under `reserve-after-herald`. The goal was 0.02 in fidelity and 25% in duration, for every policy.

`tests/analysis/estimate_grid.py` draws hardware, a policy, a circuit shape and a route length from a seed, and compares the estimate with
runs of 300 remote gates on the virtual clock. The closed forms missed in 170 of the first 291 cases. Durations were 0.48 to 2.98 times
the run's, and fidelities wrong by up to 0.50.

## What the closed forms assumed

| Assumption | Where it failed |
|---|---|
| The chain and the busiest link add up under a norm of 1.7 | A chain's own pairs counted twice: 1.2 to 1.3 times too long |
| An attempt lasts the lesser of its mean and its window, and a success has the waits of any attempt | Slow links. A success is conditioned on short waits, so its fidelity is higher. |
| A pair is born for its operation | Pools, whose pairs can wait a whole lifetime |
| An operation has its route to itself | Wide circuits, whose halves wait behind each other's hops |
| The load is even over time | Phases, and slow sequential routes beside fast ones: 0.5 to 0.7 times |

## Options

| Option | Result |
|---|---|
| Exact closed forms for one route | Not built. It fixes only the second row. A `Demand` has no graph, so the last two rows would need fitted factors again. |
| Run the production devices on the virtual clock | Exact, and cannot drift. But 300 gates cost 0.8 s of CPU time at the median and up to 21 s, and a gateway would import the simulator. |
| A small Monte Carlo model of the declared physics and the documented policies, on the compiled graph | Chosen. It costs 0.2 s at the median and at most 1.5 s, for 2,000 gates in all trials. |

The model runs in the gateway's compiler processes, in the fair queue of compilations. The catalog only places the program, so its steps are no longer.
The price is a second statement of the policies. Their limits live in `model/` for both, and `tests/analysis/test_estimate.py` fails when the two drift.

Admission keeps the closed forms, unchanged but for the fidelity, which nothing read any more. It must decide in microseconds from a `Demand`,
and a deadline wants a long estimate. So the tightest admitted deadline is no longer a fixed multiple of the public estimate.

## Steps

Each grid was new when it was first run. Its misses were then traced to a mechanism, and no factor was fitted.

| Grid | Closed forms missed | Model missed when first run | What it lacked |
|---|---|---|---|
| 291 cases | 170 | 10 | A pool's commit latency, and the wait for a tick and a log entry |
| 295, with hubs, conditions, executions and unpinned circuits | 173 | 3 | Operations take random routes, not turns. `try-release` backs off. A swap can exceed a hub's calendar. |
| 295, seeds 5000 to 5299 | not run | 2 | A link leaves a shared slot to a more urgent one. A claim has a time slice. |
| 290, seeds 7000 to 7299 | not run | 0 | Durations were 0.78 to 1.14 times the run's, and fidelities within 0.011. |

Without the rule for shared slots, a middle link took five of six slots for halves that waited for its starved neighbor, and the estimate was 1.54 times the run.

Small programs are mostly commits. A lease cycle is a round trip, half a report interval, half a hold and a commit. Between the executions of a
program with barriers it is not a mean: they lock to the report timer, so under `reserve-after-herald` each takes a multiple of 25 ms.

On a real cluster (4 cores, 3 coordinators, 1 shard, 2 workers, fsync on, `time_scale` 1), 16 programs with remote gates on four testbeds were estimated at
0.86 to 1.06 times their duration, and within 0.011 in fidelity. Each ran once, and Bell five times.

## What failed

- I modelled the shard's log as a deterministic server with group commit, in place of a random batching delay. Pools whose operations' period divides the
  greatest usable age then locked to that age, and 4 of 586 cases missed by up to 0.036. Real commits jitter, which breaks that resonance.
- I blamed the log for an error of 0.027 on three reliable links. It was chance: one lost pair leaves the other links' pools a period older for good.
  The estimate is the mean over that, and the run had lost none.

## Limits

- The hosts' time is a constant per operation, measured on one kind of server. It was missing for local operations; see [the bug](bugs/estimate-ignored-local-operations.md).
- The first model gave 0.74 of the run for pools on six hops, and 0.69 for three sequential chains over two `superconducting` hops. Since the forecast runs in the
  devices' kernel, five such cases are at 0.98 to 1.03.
- Under load, the idle forecast is multiplied by the closed forms' ratio, and the fidelity stays the idle one.

## Contention in `explain`

`explain` counted every wait for another program as generation. Recording when a link started on each pair would be exact, but changes the herald
rows, their copies and the stored pages, adds bytes to every pair, and does nothing for saved records. Subtracting the declared generation time
blames other programs for a program's own bookings, and for the slow draws that a critical path selects. So `explain` replays the recorded
graph on the model, with all gaps but the waits for pairs as recorded, and reports the excess. Beside three other programs, that was within 20% of the
difference from a lone run in six cases. An excess that chance or the model's error can explain is not reported, so light contention still counts as generation.
