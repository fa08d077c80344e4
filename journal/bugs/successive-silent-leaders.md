# Pairs are late after two silent leader failures (open)

Known from the time budget in slow-leaders.md, and measured in the simulator with five replicas and default settings.

| Faults | Runs | Result |
|---|---|---|
| Two leaders lose power, 0 to 300 ms after the second's election | 5 | No late pair |
| The same, 0 to 600 ms after a worker's reports stop | 41 | One run, at 460 ms, had five pairs that were live for up to 1.055 s |

The pairs wait 525 ms for the worker. The first election then takes about 250 ms, and the second 330 ms, because a new leader asks for a longer timeout.

No timeout covers every sequence of failures: pausing each leader just before its first commit leaves a majority at all times, and delays the commit without bound.
Covering two needs a worker's timeout of about 235 ms with the same allowance for a loaded commit. A healthy worker's report can take longer than that, so its programs would roll back without a fault.
Taking 50 ms off would pass this simulation, whose commits are instant, and nothing under load. I changed neither.

Test: `test_pairs_of_a_silent_worker_are_final_in_time_through_two_silent_leader_failures`, an expected failure.
