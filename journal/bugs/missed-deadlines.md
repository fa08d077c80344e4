# Admitted deadlines were missed without a fault

Found by two independent models, testing devices and request histories. Programs took 2 to 5 times their deadline. The last cause was found by
the seeded mixes of `tests/verify/deadline_mixes.py`.

| Cause | Fix |
|---|---|
| Only a program with a deadline was checked against earlier ones, and bookings precede every one-hop request | `DeadlineGuard` checks every start, and suspends competitors when a deadline's slack runs out |
| Short programs preempted a deadline without limit | Only within its slack |
| The running limit hid a lack of data qubits | For a deadline it is the last blocker that is checked |
| Progress was the share of operations, which is 96% after 256 gates and before 5 s of delays | The least of operations, remote operations and critical path |
| With two or three slots per processor, the routes of one edge blocked each other: 79% of pairs timed out | Such an edge gets one route. The case went from 15.4 s to 2.4 s |
| The estimate took the busiest link, although a program may use its links one after another | `Demand.phase_factor` |

The guard acts on committed progress, so an estimate of contention that is wrong costs a competitor a rollback, and not the deadline. Programs
that cannot be suspended for each other are admitted only under the bound that the other always goes first.

On seeds 0 to 99 of the mixes, 467 of 620 deadlines were admitted before and 13 of them missed. Now 384 are admitted and none is missed. Rollbacks
rose from 15 to 58 among up to 1,200 submissions. Seeds 100 to 299 admitted 745 of 1,211 and missed none.

Cost: fewer tight deadlines are admitted under contention, and a program beside a tight deadline may wait or be suspended. A suspension
takes up to 0.5 s, so against programs that already run, a shorter deadline rests on the estimate at admission.

Tried and dropped:

- Refusing every deadline within 0.5 s of conflict by the worst-case bound. A program of 0.11 s then needed a deadline of 0.66 s on a busy link.
- Fewer overlapping bookings at processors with few slots. With two slots the program still took 2.4 to 4.6 times its estimate.

Tests: `tests/scheduler/test_deadline_guard.py` and `tests/verify/test_deadlines.py`.

## Admitted share

`python -m tests.verify.deadline_mixes 0 100 COORDINATORS`, before and after the fixes for [elections](deadline-missed-after-election.md) and
[fast links](deadline-missed-on-fast-links.md). With three coordinators, the leaders crash once in each mix. Cells give the admitted of 620 deadlines, and the missed.

| Coordinators | Before | After |
|---|---|---|
| 1 | 382 (62%); 1 | 360 (58%); 0 |
| 3 | 386 (62%); 2 | 272 (44%); 0 |

Three in five of these deadlines are at most twice the idle estimate, and many programs take a fraction of a second, so the failover often does not fit.
