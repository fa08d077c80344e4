# A slow leader fetched heralds that it already had

- **Finder:** the lead developer, a model. On 400 hosts, a leader's TCP segments doubled in the seconds in which its pairs were late.
- **Cause:** a controller counted as late by its *applied* reports. So a leader's own delay made it query every relay of every controller, and the relays pushed copies through every replica. Both slowed it further.
- **Fix:** a controller counts as late by its *received* reports. Heralds that wait in the leader's queue are listed from there. A holder pushes nothing for 500 ms after it learns of newly listed heralds.
- **Test:** `test_slow_leader_that_receives_the_reports_gets_no_copies_of_their_heralds`. It had 38 queries before.
