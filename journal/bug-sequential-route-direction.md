# A sequential route was admitted in a direction that it is not used in

Found by seed 20017 of the search in `tests/devices/test_random_mixes.py`. Open.

With `swapping=sequential`, a program was accepted and failed without one remote operation, after every attempt had timed out.

## Cause

Hops are generated from the gate's first qubit on, and the first hop's time does not count against the window. Admission judges a route only in the placement's direction.
If the hops at one end wait for shared slots, the route can fit the lifetime in that direction and never in the other.

No fix was tried. Judging the worse direction would refuse programs whose gates all run in the usable one, so the demand would have to list directions, or the devices always use the placement's.

Test: the last in `tests/devices/test_slot_claims.py`, which is expected to fail.
