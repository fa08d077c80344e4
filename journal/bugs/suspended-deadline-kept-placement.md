# A suspended deadline waited although other processors were free

Found by an independent model, testing the deadline guard. The other deadlines were checked against its placement, so it was never planned again.

It now takes a new plan that can start at once and makes no deadline late. Reading found the reverse too: a new deadline was placed on the
suspended one's reserved data qubits and refused, although it fit elsewhere. Planning now avoids those.

Cost: a blocked deadline is planned again like any waiting program.

Tests: `test_suspended_deadline_*` and `test_new_deadline_is_placed_*` in `tests/scheduler/test_deadline_guard.py`.
