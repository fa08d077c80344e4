# A valid testbed crashed a shard

**Found by.** Two independent models, testing the limits of testbed files, found the first two rows. A run with each
duration key at its limits found the others.

| Symptom | Cause | Fix |
|---|---|---|
| With `memory_coherence_ms = 1e12` and `time_scale = 20`, every replica raised `OverflowError` on the first program | A result page holds the nanoseconds in 64 bits | `Testbed` caps them at that limit |
| With `memory_coherence_ms = 1e-9`, placement raised `ZeroDivisionError` | It rounded to 0 ns | It is at least 1 ns |
| With `pair_lifetime_ms = 1e12` and `time_scale = 10000`, the ledger raised `OverflowError` | Deadlines are int64 microseconds, and include two lifetimes | The lifetime is capped at 146,000 years |
| With a round trip of `1e12` ms and `time_scale = 40`, placement failed for every program | NumPy stored the delays as objects | Delays, gates and measurements are capped at 73 years |

The values saturate instead of being refused, so that stored clusters start. A cluster that release 0.5.0 left with the
first symptom started and completed its accepted program.

**Cost.** The expiry times of old pairs change if their scaled lifetime exceeds the cap.

**Tests.** `tests/analysis/test_scaled_durations.py`.

**Attempts and limits.** A first cap on the lifetime was twice too high, because the report timeout includes a lifetime too.
[One case of old logs](logged-report-timeout-overflows.md) is open.
