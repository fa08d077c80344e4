# `qlease bench` crashed on a job with `bindings`

**Finder.** An independent model, testing the benchmark.

**Symptom.** `TypeError: unhashable type: 'dict'`, with the exit status of a wrong answer.

**Cause.** The submission was a dictionary key. The profile, the answer check and the sampling time also ignored points.

**Fix.** The key holds the encoded bindings. The profile counts every point, and the check compares the counts of each.
The same workload now passes on a real cluster. No attempt failed.

**Cost.** None measured.

**Tests.** `test_profile_counts_every_point_of_the_bindings` and `test_counts_of_every_point_are_checked` in
`tests/benchmark/test_checks.py`.
