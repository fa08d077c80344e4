# A long delay was rolled back as a stall

Found by independent models that tested the devices and the gateway.

`x q; delay[12s] q; measure q` with a T1 of 12 s gave P(1) = 0.087 instead of 0.368. The shard rolled the run back after 5 s and again after 10 s,
and the sampler applied relaxation for all 29 s. Deadlines were missed for the same reason.

## Cause

The leader bounded a run's silence by its slowest gate, measurement and link, and knew nothing of delays.

## Fix

A worker's status lists the runs that have a local operation in progress, and the leader postpones their stall timeout with the command that it already had,
so old logs replay as before. Adding the program's longest delay to the bound was simpler, but a lost message would then have cost up to 600 s.
The catalog's timeout already includes the delays of the longest path. A rollback for a real fault still starts the delay again.

## Tests

`test_long_delay_runs_once` and `test_pending_delay_does_not_postpone_the_rollback_of_a_stalled_run` in `tests/ledger/test_slow_physics.py`.
