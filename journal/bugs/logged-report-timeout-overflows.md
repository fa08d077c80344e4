# An old log's report timeout can overflow the ledger's deadlines

**Found by.** Reading the ledger while [capping scaled durations](scaled-durations-overflow.md).

**Symptom.** A shard raises `OverflowError` when it applies reports of a term that an earlier release started with a scaled
pair lifetime above 146,000 years. That release raised the same error.

**Cause.** `StartTerm` stores the report timeout, which includes the uncapped lifetime. The ledger adds it to int64 timestamps.

**Fix.** `Testbed` cannot change a logged value, so `_set_timeouts` in `ledger/runs.py` caps it. No such timeout has expired, so old logs replay to the same state.

**Test.** `test_ledger_applies_a_logged_report_timeout_above_int64` in `tests/analysis/test_scaled_durations.py` fails without the fix.
