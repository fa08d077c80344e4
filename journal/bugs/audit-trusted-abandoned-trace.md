# The audit trusted a trace that a full disk had ended

Found by an independent model, testing the operator's tools.

**Symptom.** The data disk was full for 3 s. The audit of the running cluster then reported about 19,000 false violations of P1 and P5, and none once it was stopped.

**Cause.** A worker continues after a write error ends its trace. The audit took the trace of every running worker as complete, as did `--complete-traces`.

**Fix.** The worker renames that file, which needs no data block, and the audit counts its pairs as having lost traces. A mode bit was rejected, because copies can lose it.
A file system that refuses the rename too still causes the false violations until [a retry](uncreated-trace-trusted.md) succeeds.

**Test.** `test_trace_that_a_full_disk_ended_is_never_complete` in `tests/verify/test_audit.py`.
