# Long programs kept other users' programs from starting

Found by an independent model, testing isolation between users.

**Symptom.** Behind a program of 21 days on 1,100 of 2,048 data qubits, one of milliseconds on 1,000 was accepted and stayed queued.
So did a Bell circuit behind eight users with one processor each.

**Cause.** Only the largest holder was preempted, and only with a quarter of the used data qubits and twice the claimant's. Duration did not count.

**Fix.** A claimant of at most `max_backlog_s` preempts programs that still need more than that and four times its duration. The remaining time is at least the planned duration less the time run.
A long victim gets `resume_at_s`: its qubit hold precedes all others and binds later preemptions, it keeps its share of the running limit, and soft limits do not delay it.
It then runs for as long as it was suspended before it yields by duration again.

**Failed attempts.**

- Waiving the thresholds for the largest holder alone left the Bell circuit queued.
- Without precedence for the victim, a program of 50 s yielded to one of 1 s, and then waited behind one of 10 hours. The share of operations also made a program look nearly finished after a wide first layer.
- With precedence only under the new rule, random workloads slowed a long program 14-fold. Victims of the rule by share lost their data qubits, and waiting victims preempted third programs.

**Cost.** Under streams of short programs, long ones take about twice as long. Each suspension counts a rollback and discards the step in progress.

**Still open.** A program of more than `max_backlog_s`, or of the same user, waits as before. A new catalog leader does not know `resume_at_s`, so a victim then has only the precedence of any suspended program.
The estimate's `queue_wait_s` ignores preemption: it was 1,800,000 s for a program that completed within seconds. `test_estimated_queue_wait_allows_for_preemption` is expected to fail.

**Tests.** `tests/scheduler/test_long_programs.py` and `tests/scheduler/test_starvation.py`.
