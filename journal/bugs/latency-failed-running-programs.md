# A rise in latency failed running programs

- Finder: our own simulations; it was a known issue.
- Symptom: with 400 ms between the workers and the other nodes, an accepted program failed after `unavailable_timeout_s`, although no device was down.
- Cause: the catalog counted all time without a result against the program, including that in which hosts or the network rolled it back.
- Fix: that clock stops while the measured latency of the program's workers is above the limit, and in each second with a rollback. A run that lasts and commits nothing still fails.
- Cost: a program on a path that stays too slow waits until it is cancelled. Its error used to name a `time_scale` that works; a new submission's refusal still does.
- Tests: `test_running_program_waits_for_latency_far_above_the_limit_to_fall`, and `test_program_on_an_unusable_path_waits_until_it_is_usable`, which replaces the test of the failure.
