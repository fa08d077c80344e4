# A reservation arrived before its herald, in every attempt

Found by a seeded search in the simulator (`tests/devices/test_random_mixes.py`).

Under `reserve-after-herald`, one-hop programs made no progress with 10 ms between workers and a lifetime of 200 ms.

## Cause

A herald goes from the generator to the processor, and its report to the shard, which sends the reservation. If the second way was the faster one, the processor found no half, took it for dropped and aborted.
A retry prefers the newest pair, so it failed in the same way.

## Fix

A processor knows the last herald of each link and run, so it can tell a dropped half from one that is on its way. It keeps the assignment until that herald arrives.

Test: `test_reservation_that_overtakes_its_herald_waits_for_it` in `tests/devices/test_unequal_workers.py`. No cost was seen.
