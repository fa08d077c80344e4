# The estimate of sampling ignored the number of distinct outcomes

Found by a model that tested deadlines.

**Symptom.** Ten million shots with 262,144 outcomes took seven times as long as estimated, and could miss an admitted deadline.

**Cause.** Each shot was formatted as a string and counted in a hash table, which misses the cache at every shot once it has many keys. The [cost model](../sampling-cost-model.md) had no term for that.

**Fix.** A term for each shot would have refused feasible deadlines, because with noise every bit can be random. So I removed the cost instead: keys of up to 64 bits are packed into integers and counted by sorting, and only the distinct ones are formatted.
The estimate has 0.5 microseconds for each possible key, which is under 0.5 s for any program.

CPU seconds of three runs on one core of a busy machine. The counts are the same bytes.

| Random bits, shots | Before | Now | Estimate before, now |
|---|---|---|---|
| 18, 10,000,000 | 13.4 to 15.4 | 2.1 to 2.8 | 1.38, 1.51 |
| 10, 10,000,000 | 3.1 to 3.6 | 1.5 to 1.6 | 1.21, 1.21 |
| 18, 1,000,000 | 1.35 to 1.56 | 0.48 to 0.49 | 0.14, 0.27 |
| 40, 150,000 | 0.42 | 0.22 to 0.23 | 0.03, 0.10 |
| 200, 30,000 | 0.17 to 0.19 | 0.18 | 0.02, 0.03 |
| 12, 1,024 | 0.002 | 0.002 | 0.001, 0.001 |

**Tests.** `tests/sampler/test_counting.py`.
