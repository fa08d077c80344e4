# A long `lookahead_ms` made final states late

Found by an independent model, testing settings. With `lookahead_ms=1000` and no fault, 14 of 9,004 pairs were final over 1 s after their expiry.

## Cause

A report waits for the times in its rows, which lie up to the lookahead ahead. The shard raised its timeouts to match, beyond what the time limit of a pair leaves.

## Fix

Workers and shards use at most 200 ms of the setting, times a `time_scale` above 1. Larger values stay valid, because 0.5.0 accepted them and they change no physics.

Test: `test_longest_configured_lookahead_leaves_the_time_for_final_states` in `tests/devices/test_unequal_workers.py`.
Cost: a path that needs over 300 ms of lookahead now needs a `time_scale`, which the program's error names. The test that used 500 ms for such a path is gone.
