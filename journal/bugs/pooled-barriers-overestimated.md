# `estimate` was too long for barriers under `reserve-after-herald`

- **Finder:** an existing test, after a change of the controller's lead had shortened the runs by 6%.
- **Symptom:** a Bell circuit with 45 executions on `trapped-ion` was estimated at 1.31 times its duration, and 1.23 times before that change.
- **Cause:** the forecast let each report wait for a later herald and for a batch. Programs with barriers report at once, under any policy.
- **Fix:** both policies have the same lease cycle. The ratio is 1.15.
- **Test:** `test_estimate_has_the_commits_of_a_small_program_and_between_its_executions`.
