# A gateway without the catalog compiled for an outdated testbed

Left open by the [first fix](gateway-with-an-old-map.md). An independent model that reviewed it found a second trigger.

## How it showed

A gateway reached no catalog replica while `testbed update` set `readout_error = 0.4`. A program that was submitted there after the acknowledgement ran on version 1, and 398 of its 400 shots were `11`.
A regional scheduler admits such a program for up to 30 s. Without one, it was enough that the partition ended while the admission waited.

## Cause

The map shared the grace period of the credentials. That period is safe for them, because the catalog and the shards check each change's caller again. Nothing checks the testbed version.

## Fix

Before it compiles a submission or an estimate, a gateway needs a map that it requested at most 1 s ago, and otherwise waits for one or answers 503.
An update already waits 2 s for a silent gateway. A retry still finds its stored program without the catalog.
A version in the admission request was the alternative. It would refuse programs that were being compiled during the update, and a scheduler of 0.7.0 would ignore it.

## Test

`test_gateway_that_reaches_only_a_scheduler_does_not_compile_for_an_old_testbed` in `tests/verify/test_map_changes.py`.

## Cost

A gateway that reaches no catalog replica accepts no program after 1 s, instead of 30 s. One that reaches the catalog sends no further request.
