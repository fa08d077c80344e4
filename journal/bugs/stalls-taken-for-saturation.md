# A stalled leader was taken for a saturated one

- **Finder:** an independent tester, a model, in the unreleased `SaturationMeter`.
- **Symptom:** a leader that was stopped for 75 ms of every 100 ms kept up with 13% of a core, but refused every user. A program with a deadline of 17.5 s was half done after 64 s.
- **Cause:** the meter looked only at the delay of the leader's timer. Less load does not shorten a host's stalls, so the window sank to its floor, and gave each run an equal share.
- **Fix:** a saturated leader is also idle for under 35% of the time, and an open window does not limit a program with a deadline. The tester's scripts had no refusal, and 13.5 s.
- **Tests:** `test_host_that_only_stalls_an_idle_leader_causes_no_refusal_and_no_window` and `test_open_window_does_not_limit_a_program_with_a_deadline`.
