# A short program got 429 beside a deadline with slack

Found by an independent model, testing the deadline guard. Admission required slack for a time slice of 5 s, although preemption for a short
program requires 0.3 s. Both now call `get_time_slice_s`.

Test: `test_short_program_is_admitted_*` in `tests/scheduler/test_deadline_guard.py`.
