# A regional controller at half of its core had late steps

- Finder: `tests/devices/test_overload.py`, after an unrelated change had moved one clock reading.
- Symptom: when its steps suddenly take half of its core, both programs of the region are rolled back once, by `late_step`. At four times its core, that can happen again a second later.
- Measured: the first occurs with 10 of 37 seeds, and with 7 of 37 before that change. So the test had passed by its seed.
- Cause: not established. The model also suspends a busy host for up to 28 ms, and the lead grows only after a step was late.
- Open. Both cases keep their seed and assertions, as expected failures.
