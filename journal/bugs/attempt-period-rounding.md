# Rounding the attempt period changed a link's rate

**Found by.** An independent model, testing the physical model.

**Symptom.** A link with 0.4 ns attempts, declared at 500 pairs/s, made 198.

**Cause.** The scaled period became a whole number of nanoseconds, at least 1, while the success probability stayed the same.

**Fix.** The probability is scaled with the period if the rounding error exceeds 0.01%. The period is rounded down where
the probability would exceed 1. A link above one pair per nanosecond is refused. The ledger's state machine reads neither
value, so old logs replay as before: a program of release 0.5.0 had the same status and pairs after an upgrade.

**Cost.** A link with `success_probability = 1` and a fractional period below 5 us can fail an attempt; its mean is exact.
A stored cluster with a link above one pair per nanosecond has to be started without `--testbed`, and runs it at that limit.

**Tests.** `tests/analysis/test_scaled_durations.py` and `tests/model/test_testbed_file.py`. No attempt failed.
