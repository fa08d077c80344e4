# A starved new leader took many steps for its first reports

Found by our own test, and left open by the fix for [a starved leader](starved-leader.md). With steps of 130 ms after a handover, pairs were live for 1.25 s.

A new leader proposes 8 KiB of reports, and no more until it has measured how fast it applies them. It divided even those into entries of half that room, and applies one entry
per step. All other reports thus waited three steps. The first reports now share one entry.

In the simulator, steps of 110 to 180 ms made pairs late. Now none of 12 step lengths from 80 to 260 ms does. The cost is a first entry of about 8 KiB instead of 4.

Test: `test_pairs_are_final_in_time_although_each_step_of_a_new_leader_is_slow` in `tests/verify/test_successive_leaders.py`.
