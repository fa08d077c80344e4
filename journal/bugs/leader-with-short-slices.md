# A leader that runs for 3 ms in every 130 makes pairs late (open)

- Finder: an independent model, on real processes, with a light load and idle followers.
- Symptom: in 9 of 20 trials with pauses of 97 to 145 ms, up to 321 pairs were final up to 1.4 s after their expiry. The leader was replaced after 1 to 2.7 s, or not within 4 s. Pauses of 200 ms or more cause an election at once, and no late pair.
- Cause, from the code: the leader sends a heartbeat in each slice, so [its followers see no silence](starved-leader.md) above the election timeout. Reading a report, proposing, committing and applying each take at least one slice.
- Not tried: an election after several silences of half of the timeout. Saturated leaders on one-core hosts have such steps too, and [replacing those makes pairs late](../saturated-leaders.md#what-stands-in-the-way).
- Test: none. In eleven simulated cases with such pauses, the leader either kept up or was replaced in time. On real processes the bug shows too seldom for an expected failure.
