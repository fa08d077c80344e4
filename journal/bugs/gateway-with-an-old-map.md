# A gateway that got no probe compiled for an outdated testbed

Found by an independent model, testing the operator's commands on deployments.

## How it showed

A gateway was cut off only from the catalog's leader, or was down while `resize` removed it. Long after an acknowledged `testbed update` with `readout_error = 0.4`,
it accepted programs for version 1, and returned noiseless counts.

## Cause

Only the leader's probes carried the map. Requests reach the leader through any replica, but probes go directly, and a removed node gets none.

## Fix

A gateway asks for the map with each refresh of its credentials, at most 1 s apart while it serves. A testbed update that finds a gateway silent waits 2 s for that.
Refusing old versions in the shards was the alternative. It would also refuse each program that was being compiled during the update.

A gateway without any catalog replica [needed a second fix](cut-off-gateway-compiled-for-an-old-testbed.md).

## Test

`test_gateway_that_gets_no_probe_compiles_for_the_updated_testbed` in `tests/verify/test_map_changes.py`.

## Cost

One more catalog read for each refresh. Its response is empty, unless the leader runs 0.7.0.
