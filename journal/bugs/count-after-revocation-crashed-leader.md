# Counting live pairs just after a revocation crashed a leader

- Finder: simulator seed 5000000007. No release had it.
- Symptom: an `AttributeError` while the leader built a status.
- Cause: the [single pass over revoked runs](saturated-shard-late-pairs.md) removes their rows at the next read of the table, which also dropped the counter that was being filled.
- Fix: the counter is assigned after the table is read.
- Test: `test_live_pairs_are_counted_just_after_another_run_has_ended`.
