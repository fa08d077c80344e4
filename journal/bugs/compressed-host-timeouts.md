# A small `time_scale` shortened timeouts on hosts

Found by an independent model that tested the devices. With a `time_scale` of 0.1, healthy links were down half of the time.

## Cause

A neighbor counted as unreachable after 1 s times the scale, but an idle channel's keepalive stayed at 250 ms.

## Fix

`Testbed.scale_host_duration` only stretches. The same rule now applies to the catalog's election, call and progress timeouts, its proposals, the limits on workers' lag,
and the wait of a moved worker, which could be shorter than its predecessor's lease. Durations inside the ledger's state machine are unchanged, because old logs replay with them.

## Test

`test_idle_workers_stay_reachable_in_compressed_time` in `tests/ledger/test_slow_physics.py`.
