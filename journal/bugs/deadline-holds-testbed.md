# One loose deadline held the whole testbed for 23 days

Found by an independent model, testing the gateway.

A program with every data qubit and a deadline of 30 days was exempt from preemption. Other users' programs were accepted and never started.

- A program with a deadline is now preempted like any other while it has slack, and displaces its successors when that runs out.
- That alone would let a tight deadline do the same, so a user's long deadlines may reserve only `weight / (weight + 1)` of the testbed.
- A program that would still wait beyond `max_backlog_s` for deadlines without slack is refused with 429.

Cost: a tight deadline of over five minutes for most of a testbed gets 422, and needs a later `deadline_s`. The original program now gets that.

Tests: `test_loose_deadline_*`, `test_long_deadlines_*` and `test_program_that_would_wait_long_*` in `tests/scheduler/test_deadline_guard.py`. One case of `test_admission.py` had asserted the exemption, and now asserts the preemption.
