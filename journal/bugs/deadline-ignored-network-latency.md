# Deadlines ignored the latency between workers

Found by our own test, and left open by the fix for [the workers' time](deadline-ignored-host-time.md). With 5 ms between two real workers, 150 dependent gates
over two hops took 3.8 s for an admitted deadline of 1.8 s. The estimate had only declared durations and CPU time, and idle workers told the catalog nothing.

## Fix

The catalog asks each idle worker for its status once per second, at most 16 per tick. Estimates and reservations add the measured round trips. The check on an
idle testbed omits them, so latency gives 429 and never 422. The counts of round trips per hop follow the messages and the lead of a booking, and were adjusted to simulated lines.

| Attempt | Result |
|---|---|
| Two round trips per booked hop | Too few where one hop is slow, and too many where all are |
| No round trips for the start and the end | Short programs took up to twice their deadline |

Of 200 simulated programs with 1 to 20 ms of latency, 198 met their tightest deadline. The same programs served to adjust the counts.

## Cost

150 dependent gates on two real workers and three coordinators:

| One-way latency | Hops | Tightest deadline before | Now | Duration |
|---|---|---|---|---|
| Loopback | 1, 2, 5 | 1.26, 1.77, 2.51 s | 1.38, 1.89, 2.51 s | 0.5, 0.8, 1.3 s |
| 5 ms | 1, 2, 5 | The same, and all missed | 4.09, 5.22, 5.43 s | 1.9, 3.8, 4.0 s |

Open: some runs with sequential swaps and one hop of 20 ms or more still miss. A worker's measurement follows a rise at only 1 ms per second.

Tests: those with `slow_network` in `tests/verify/test_deadlines.py`.
