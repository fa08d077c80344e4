# `resize` stopped waiting for a repair when its spare was added

Found by an independent model, killing a new coordinator's host while `resize --coordinators 5` was `switching`.

## How it showed

The host was declared lost, and `add-host` gave it a successor. The cluster finished the change, but the waiting `resize` failed after its timeout: `not ready: gateway-0-c4`.

## Cause

The command took any change other than `repair` for the end of the repair, and `add-host` is one. It then asked for the gateway at the dead host's address.

## Fix

Once it has seen a repair, the command waits until no change is left, and then reads the map again.

## Test

`test_command_waits_for_a_repair_through_the_change_that_adds_its_spare` in `tests/cluster/test_repair.py`.
