# A program was accepted on a route that the real network made unusable

Left open by the fix for [a livelock](route-livelock.md). With 140 ms between two real workers, a two-hop program was accepted and failed. Admission did not know the latency.
A longer lookahead would make [final states late](long-lookahead-late-final-states.md), so the program is now refused, with a `time_scale` that works.
The status is always 429, because a latency may pass.

Bisection in the simulator gave the least round trip per slow hop, in ms, at which three gates did not finish in 10 s. The lifetime was 50 ms, and the longest lookahead 330 ms.

| Slow hops | Calendar | Slot claims | Sequential | `reserve-after-herald` |
|---|---|---|---|---|
| 1 of 1 | 402 | 402 | 402 | 30 |
| 1 of 2 | 254 | 254 | 254 | 20 |
| 1 of 4 | 254 | 254 | 202 | 44 |
| 2 of 2 | 161 | 128 | 110 | 17 |
| 4 of 4 | 94 | 94 | 69 | 10 |

A route thus needs about the sum of its round trips and half of the longest, or half of all if it is sequential. It has the lookahead and the lifetime.

Open: the rule is approximate, so a program up to about 30% below the limit can still fail, and one just above it might have finished slowly. Placement does not avoid a slow path.

Test: `test_program_on_an_unusable_path_is_refused_with_a_time_scale_that_works` in `tests/devices/test_unequal_workers.py`.
The refusal itself is the expected failure `test_latency_between_workers_makes_no_route_unusable`.
