# Slot claims on a slow route blocked other routes

Found by an independent model, testing the [slot claims](slot-hold-and-wait.md), which introduced it.

On a star with three communication qubits, one user's eight parallel gates over links that take up to 2 s per pair kept another's Bell circuit unfinished for 60 s.

| Cause | Fix |
|---|---|
| Claims were granted by the ready time of their operation, over all of its retries | By the start of the claim. Only a retry after a conflict keeps its priority |
| Every ready operation queued a claim | A run has as many claims open on a route as fit its slots, plus one (`claim_window.py`) |
| A claim held its slots for a whole generation | While a claim waits, a holder without a half is aborted two lifetimes after its start |
| A generator kept the shared slots of a cancelled request until the next birth | It returns them at once, and draws a new duration for the next loan |
| A claim carried calendars from before its wait, and was booked seconds ahead | A claimed route starts within one lifetime |

Three more errors showed on the way:

- Under `reserve-after-herald`, the shard reserved pairs for preempted attempts, and no program finished. An end now withdraws its readiness.
- By reading, an aborted attempt of that policy withdrew its request from the wrong link if the route's last end had booked it.
- Conflicts counted toward the attempt with the full lead, which then held its slots for the whole lookahead. Without them, lone seed 2614 takes 0.73 of its estimate instead of 1.28 (mean of 41 runs).

Test: `tests/devices/test_claim_fairness.py`.
Cost: a preempted operation has more attempts, and loses the pairs of its other hops, if there are any. A wait still grows with the number of runs on slow routes, by up to two slices for each.
