# `estimated_fidelity` was too high for a program that had not finished

**Found by.** An independent model, testing the dashboard in Chromium.

**Symptom.** A program of 200 executions that was cancelled after 2 s reported 0.989, where each execution has 0.357.

**Cause.** The logarithm of the acknowledged operations' fidelities was divided by all executions, so operations that never
ran counted as free of errors.

**Fix.** Queries scale the stored value by the share of remote operations that are acknowledged. Since that needs only the
program object, it also corrects programs that earlier releases archived, and no stored value changes.

**Cost.** For an unfinished program the value is an extrapolation. It is 1 until a remote operation is acknowledged.

**Tests.** `tests/ledger/test_estimated_fidelity.py`.

**Attempts and limits.** Correcting `build_status` instead would have left archived programs wrong, and replicas that
archived a program under different releases unequal.
