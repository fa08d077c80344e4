# An idempotency key ignored `executions=1`

- Finder: an independent model, changing each field of a repeated submission.
- Symptom: a request with `executions=1` got the program of an earlier one without that field, which had 35 executions.
- Cause: the digest of release 0.6.0, whose default was 1, was accepted for programs of any release.
- Fix: that digest matches only a program with one execution for each point.
- Cost: none.
- Test: `test_one_execution_conflicts_with_a_program_that_has_several_by_default`.
