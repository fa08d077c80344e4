# A slow executor stayed behind after a rollback, even once it was fast again

- Finder: the developer, throttling real processes. No release had it.
- Symptom: 40,000 rows in the executor's queue, and a late step in every epoch.
- Cause: a turn took half a window of rows. Those of stopped runs did not count towards the window, which stayed at its minimum. The controller took the age of the oldest part for silence, and sent without a limit.
- Fix: a turn takes half of the queue, and only a child that returns no credits at all stops counting.
- Test: `test_executor_with_slow_turns_catches_up_after_a_rollback` in `tests/devices/test_credits.py`.
