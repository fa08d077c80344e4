# A slow gate or measurement held back its worker's reports

Found by an independent model that tested the devices. With a measurement of 0.7 s on one processor, every program of that worker rolled back without end.

## Cause

A local operation was added to the report when it started. A report waits for the times in its rows, and later reports wait behind it, so the shard took the worker for late.

## Fix

An operation that ends beyond the lookahead finishes in an event, as a delay does. It costs one event for each such operation.

I suspected the same mistake in the timeout for a frame's value behind a distant coordinator. A test showed none: the value arrives at once, with a later declared time.

## Test

`test_slow_local_operation_does_not_delay_the_reports_of_its_worker` in `tests/ledger/test_slow_physics.py`.
