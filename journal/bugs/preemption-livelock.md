# Another user's short programs made a program fail

Found by an independent model, testing the scheduler.

A program with steps of 1 s was suspended 0.3 s after each start, committed nothing, and failed as stalled after 276 rollbacks. A time slice
of 5 s did the same to longer steps.

After a run without a commit, the next is now not preempted until it commits or has taken twice as long. The work lost is thus a small multiple of
the step. A preemption also resets the stall timeout. A new deadline that would discard the repeated step is refused until then.

Cost: a short program may wait for one step of the program whose data qubits it needs.

Tests: `test_program_with_long_steps_*` in `tests/scheduler/test_starvation.py` and `tests/verify/test_deadlines.py`.
