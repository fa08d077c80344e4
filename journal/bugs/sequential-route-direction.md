# A sequential route was admitted in a direction that it is not used in

Found by seed 20017 of the search in `tests/devices/test_random_mixes.py`.

With `swapping=sequential`, a program was accepted and failed without one remote operation, after every attempt had timed out.

## Cause

Hops were generated from the gate's first qubit on, and the first hop's time does not count against the window. Admission judged a route only in the placement's direction.
If the hops at one end are slow or wait for shared slots, a route can fit the lifetime in one direction and never in the other.

## Fix

The order of the hops now follows from the route (`model/sequential_swapping.py`): generation starts at the end that leaves the later hops more slack. Admission and the devices
both use it. Judging the worse direction instead would have refused programs that can run. Of 7,539 random routes, 8 were usable in one direction only, and all 8 are now usable in both.

Admission also applied `swapping=sequential` under `reserve-after-herald`, whose pools always generate in parallel. It no longer does.

Cost: on a route whose ends differ, the first pair may be generated at the gate's second qubit.

Tests: the last three in `tests/devices/test_slot_claims.py`.
