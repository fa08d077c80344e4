# Long programs keep other users' programs from starting (open)

Found by an independent model, testing isolation between users.

**Symptom.** Behind a program of 21 days on 1,100 of 2,048 data qubits, one of milliseconds on 1,000 was accepted and stayed queued.
So did a Bell circuit behind eight users with one processor each.

**Cause.** Only the largest holder was preempted, and only with a quarter of the used data qubits and twice the claimant's. Duration did not count.

**Failed attempts.** Waiving the thresholds for the largest holder alone left the Bell circuit queued. Then programs yielded if they still needed `max_backlog_s` and four times the claimant's time,
and their users held more than the claimant would. Both cases completed, but an independent model showed a worse one, so that was undone: a program of 50 s yielded to one of 1 s, and then waited behind a queued one of 10 hours.

A third attempt, 311305d, held the victim's data qubits until it resumed. Another independent model stranded victims all the same, so that was undone too: a second victim was placed anew on the held qubits,
a new catalog leader did not know the hold, and a program on a slow link passed as a short one.

A fix must store the victim's precedence and placement in the catalog's log. It must also judge the remaining time by the critical path, because the share of operations makes a long program look nearly finished after a wide first layer.
The estimate's `queue_wait_s` does not allow for preemption.

**Tests.** The expected failures in `tests/scheduler/test_starvation.py`.
