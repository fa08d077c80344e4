# A `partition` entry of 2**64 gave status 500

- Finder: an independent model, testing the limits of fields.
- Symptom: the code `internal`, with an `OverflowError`.
- Cause: the compiler's cache encoded the submission before anything had checked the entries.
- Fix: `validate_submission` checks their range.
- Cost: none.
- Test: a case of the invalid partitions in `tests/compiler/test_pipeline.py`.
