# An old log's report timeout can overflow the ledger's deadlines (open)

**Found by.** Reading the ledger while [capping scaled durations](bug-scaled-durations-overflow.md).

**Symptom.** A shard raises `OverflowError` when it applies reports of a term that an earlier release started with a scaled
pair lifetime above 146,000 years. That release raised the same error.

**Cause.** `StartTerm` stores the report timeout, which includes the uncapped lifetime. The ledger adds it to int64 timestamps.

**Fix.** None yet. `Testbed` cannot change a logged value; `_set_timeouts` in `ledger/runs.py` has to cap the sum.

**Test.** `test_ledger_applies_a_logged_report_timeout_above_int64` in `tests/analysis/test_scaled_durations.py` is expected to fail.
