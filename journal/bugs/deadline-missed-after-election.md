# A tight deadline was missed after a coordinator's crash

Suspected by an independent model, and reproduced in the simulator. With the leaders crashed just after admission, a program took 1.15 s for a
deadline of 1.05 s.

| Cause | Fix |
|---|---|
| Admission and the guard allowed no time for an election | With several coordinators, both end a program `compute_failover_ns` early: the longest silence, the election and one renewal, 0.515 s by default |
| A new shard leader counted a plan as just sent although its predecessor had never sent it, and ignored the worker's request for 300 ms | It sends the plan at the next tick |

Crashes at 12 times between admission and the end cost a program up to 0.70 s before and 0.45 s after. With a leader that has served for 8 s,
the figures are 0.55 s and 0.30 s. An allowance alone would have had to be 0.75 s.

Cost: a cluster with several coordinators refuses every deadline under about 0.6 s with 422, and the message lists the failover.
[The mixes](missed-deadlines.md#admitted-share) have the admitted share. Successive elections during one program are not covered; `test_tightest_deadline_is_met_after_successive_elections` is expected to fail.

Tests: `test_tightest_deadline_is_met_after_the_leaders_crash` and `test_tightest_deadline_is_met_whenever_the_leaders_crash` in `tests/verify/test_deadlines.py`.
