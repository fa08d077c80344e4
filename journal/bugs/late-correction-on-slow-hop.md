# A slow hop caused late corrections without a fault

Found by a seeded search in the simulator (`tests/devices/test_random_mixes.py`), in about one of 300 mixes with slow paths.

A swap aborts an attempt whose corrections could no longer arrive in real time, because later only a rollback helps. Its estimate was too low for a route whose latency lies in one hop.

| Cause | Fix |
|---|---|
| It spread the route's transit time evenly over the hops | The booking carries the part that it has crossed |
| It left out a herald or an offer that was still on its way to the neighbor, whose `Joined` starts only then | The swap knows when its worker sent that |

Rollbacks of four contended programs on a 3 x 3 grid with two workers, in 12 seeds:

| One-way latency | Before | With the first fix | With both |
|---|---|---|---|
| 14 ms | 7 | 0 | 0 |
| 18 ms | 12 | 0 | 0 |
| 28 ms | 23 | 25 | 0 |

Test: `test_contended_routes_with_one_slow_hop_cause_no_rollback` in `tests/devices/test_unequal_workers.py`.
Cost: such attempts end as `too_old`. `Booking` has one more optional field.

Two attempts failed. Counting the whole transit time at every swap doubled one mix's duration. Adding a whole hop for every missing `Joined` aborted attempts that were in time, so a path of 100 ms became unusable.

## Open

A swap does not know of a herald that is on its way on another hop. Contended routes of three or more hops still have an occasional rollback from about 24 ms on. The test after the one above is expected to fail.
Under `reserve-after-herald`, latency beyond `latency_margin_ms` causes rollbacks too.
