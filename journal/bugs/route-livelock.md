# Every attempt on a route failed in the same way

Seen in 7 of 200 programs on hosts that stalled (scaling.md). An independent model that tested the devices showed two causes on real processes.

## Causes and fixes

| Cause | Fix |
|---|---|
| A swap timed its cutoff by its own lead, which a neighbor's stall had raised above the generator's | It uses the generator's lead, which frames now carry |
| A booking knew only its own worker's lead, so a generator with a longer one postponed each pair | Probes collect the longest lead of the route |
| Leads followed the median path, and the error of a clock bound was added to a pair's declared age | Leads follow the slowest path of a worker and its neighbors, and a booking raises the lookahead for its route. See layout-dependent-rates.md |
| Bits were held for batching as if every relay path were the median one | The hold allows for the slowest relay path of a worker and its neighbors |
| Under `reserve-after-herald`, the allowance for stalls could exceed the remaining lifetime (from reading) | A worker without a lead allows for none |

Two rules cover causes that no measurement sees. One attempt in eight starts beyond the whole lookahead, and no estimate of real time aborts it. A late correction counts as the longest stall,
so the next epoch has a longer lead.

Counting a generator's whole round trip as the margin made five hops twice as slow at 35 ms, so the margin has half of it.

## Slow paths

| Cause | Fix |
|---|---|
| The lookahead stopped at 140 ms, so two hops failed with 60 ms of one-way latency and one with 100 ms | A measured need may take it to the shards' timeout for reports, less 50 ms of margin: 300 ms by default |
| No lead counted the round trip of a generator's demand for a shared slot | Probes count it |
| Where an estimate was too low, as for sequential swaps, each operation failed seven times | From an operation's second failure on, each adds half of the transit time to the route's lead, which then decays |

Cost: while one route needs a long lookahead, all workers adopt it. Results then commit later, and a late report has less margin.
In 900 simulated runs with 3 to 30 ms on random paths, every program advanced, and two needed over 25 s for 22 remote gates.

A first attempt raised the lookahead to its maximum after seven failures. It failed seed 2000025, because that included
`reserve-after-herald`, whose reservations are always too late for devices that run ahead. So each failure renewed the lookahead.

## Routes that also fail by chance

A seeded search over testbeds, paths and program mixes (`tests/devices/test_random_mixes.py`) found sequential routes that never delivered a pair with 16 to 28 ms between workers.

| Cause | Fix |
|---|---|
| The lead covered the slowest hop, but a sequential hop is requested at the herald of the one before | Probes add up the paths of sequential hops |
| A timeout raised the lead only on a route that seldom fails, so never if swaps can fail or the window is narrow | It does once the operation has failed more often than chance explains with a probability of 0.1% |

## What remains

Two hops with 120 ms need a lookahead of over 300 ms. A pair's time crosses the path twice, and the bound on its birth a third time. Reports wait for the lookahead, so a longer one would make
final states late. Such a program fails with the route's round trips and a `time_scale` that covers them (`scheduler/route_latency.py`), as does one whose pool pairs expire on the way.
That estimate is an upper bound, and would refuse programs that finish, so [admission uses a closer one](accepted-on-slow-route.md).

## Tests

`tests/devices/test_unequal_workers.py`. These changes moved the random draws of a contended line, which showed [another bug](pairs-for-expired-attempts.md).

## The original case

`qlease bench pinned --burst 200 --duration 0 --min-operations 2000 --max-operations 2000` on `reference`, with three coordinators and one shard. All processes shared four cores, which they saturated.
A proxy in a network namespace delayed every connection. About twice a second one worker was stopped for 10 to 200 ms, in 70% of the cases one of the same three.

| Seed | Workers | Round trip, ms | Pauses | Most running | Right answers | Last finished, s | Pairs consumed | Rollbacks |
|---|---|---|---|---|---|---|---|---|
| 7101 | 24 | 3.0 | 811 | 200 | 200 | 380 | 50% | 3,873 |
| 7505 | 12 | 3.0 | 546 | 193 | 200 | 253 | 65% | 1,485 |
| 7303 | 16 | 3.6 | 567 | 200 | 200 | 270 | 68% | 1,763 |
| 7404 | 12 | 2.3 | 423 | 184 | 200 | 189 | 67% | 1,793 |

The first run had default settings, and preceded the fixes for routes that also fail by chance. The others raised `max_backlog_s` and `max_queued_programs`, and the last `max_late_share`.
With default settings, 12 workers refused 100 programs for `worker CPU` and completed the other 100. There was no control on 0.5.0.
