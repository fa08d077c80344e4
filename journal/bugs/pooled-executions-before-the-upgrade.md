# Before `cluster upgrade`, default executions under `reserve-after-herald` shifted the mean

- Finder: an independent model, on a real cluster of 0.7.0 that was restarted with the new code.
- Symptom: a program of two hops had a fidelity of 0.77, against 0.88 with 0.7.0 and after the upgrade.
- Cause: protocol version 9 keeps spare pairs through a barrier, so later executions take older ones. The compiler avoided further executions there only if the pools were the sole reason for them.
- Fix: with pools and that version, a program has one default execution. Its `sampling_note` says so if its shots need more.
- A regression: that fix also dropped the barriers between a batch's points, which nearly doubled their decay. The next tester found it, and the barriers are back.
- Tests: `test_program_with_pools_has_one_default_execution_and_a_note_until_the_upgrade` and `test_points_of_a_batch_with_pools_and_relaxation_run_in_turn_before_the_upgrade`.
