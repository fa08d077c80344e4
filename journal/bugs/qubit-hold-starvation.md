# Wide programs starved without a qubit hold

Found by an independent model, testing the scheduler, in two forms. Each left a program queued while 40 to 60 later ones passed it.

- The hold followed a program's latest blocker, which the running limit overwrote.
- There was one hold for the testbed, and a program that waited for days elsewhere could have it.

A program now qualifies by its shortage of data qubits, and keeps its hold until it starts. Every overdue program gets one, unless an earlier
hold serves it or leaves it no room. A hold applies only to later holds, so two never block each other.

Tests: the first two in `tests/scheduler/test_starvation.py`.
