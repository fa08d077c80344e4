# A program that started during another's delay waited as long as that delay had run

Found by a model, with seed 10,000,000,104 of the [combinations of fields](../submission-combinations.md), and then on real processes. Release 0.7.0 has it too.
Another model met it independently, when a new test of a deadline beside long delays failed by 0.9 s.

## How it showed

One program was 5 s into `delay[6s]` on an otherwise idle testbed. A single remote gate on other processors, admitted with `deadline_s` = 2, took 5.1 s, and the delay took 11.1 s.
With the delay in steps of 50 ms they took 0.07 s and 6.0 s.

## Cause

The kernel's clock stays at its last event, and moved to an input's time only if no event was pending. The end of the delay was one.
The new program's first task was therefore due 5 s in the past. The controller took that for a pause of its host, and shifted every pending event by it.

## Fix

A kernel without tasks moves to the input's time, or to its next event if that is earlier. A controller also skips the idle time before it stops a run, which adds tasks too.

## Test

`tests/verify/test_arrivals_during_delays.py` and `tests/devices/test_idle_kernel.py`. The fix costs one look at the event queue for each lease.
