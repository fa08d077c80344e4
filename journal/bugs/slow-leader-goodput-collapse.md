# A slow shard leader's goodput collapsed

- **Finder:** the lead developer, a model, with `service` on replicas that ran for 30% of the time.
- **Symptom:** 29 remote operations per second, where the leader could serve thousands. Small programs waited 12 s.
- **Cause:** the leader divided the time of all entries by the bytes of their reports. Fixed costs made small batches look slow, so the batches shrank to 6 kB, and the congestion window followed.
  Requests also got 2 ms of each step, which was one request in 100 ms.
- **Fix:** only the intake and the joins are timed, a short batch never lowers the limit below 256 KiB, and requests get a third as much time as the step's entries. See [the design](../saturated-leaders.md).
- **Tests:** `test_fixed_costs_of_joins_and_entries_do_not_lower_the_goodput` and `test_requests_get_a_share_of_long_steps`. Both failed before.
