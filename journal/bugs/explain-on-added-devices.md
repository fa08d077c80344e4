# `explain` crashed for a program that had resumed on an added device

- Finder: an independent model, testing updates of the testbed.
- Symptom: a raw `KeyError` for an added link, and `IndexError` for an added processor.
- Cause: a record has the testbed of the program's own version, which lacks the delays of those devices.
- Fix: `explain` refuses such a record, and names both versions. It cannot divide the time without those delays.
- Test: `test_program_that_resumed_on_added_devices_is_refused_by_name`.
