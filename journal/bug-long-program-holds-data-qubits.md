# Long programs kept other users' programs from starting

Found by an independent model, testing isolation between users.

**Symptom.** Behind a program of 21 days on 1,100 of 2,048 data qubits, one of milliseconds on 1,000 was accepted and stayed queued.
So did a Bell circuit behind eight users with one processor each.

**Cause.** Only the largest holder was preempted, and only with a quarter of the used data qubits and twice the claimant's. Duration did not count.

**Fix.** If that frees too few data qubits, programs yield that still need `max_backlog_s` and four times the claimant's time.
Their users must hold more per weight than the claimant would, so they cannot preempt it in turn. Both cases complete on real processes.

**Failed attempt.** Waiving the thresholds for the largest holder alone left the Bell circuit queued, although one holder could yield.

**Cost.** Such programs are now suspended more often, and repeat the step in progress each time.

**Open.** A program waits for long programs whose users each hold no more than it needs. Preempting those would let a user with wide
programs roll back every smaller user. The estimate's `queue_wait_s` does not allow for preemption.

**Tests.** `test_long_program*` and the expected failure in `tests/scheduler/test_starvation.py`.
