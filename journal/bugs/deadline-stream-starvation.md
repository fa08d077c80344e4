# A stream of short deadlines starved a queued program

Found by an independent model, testing the deadline guard. Admission of a deadline considered only running programs, so each new one
blocked the waiting program again.

`LinkHold` now refuses conflicting deadlines from 2 s after the first block until the program has run for a time slice.

Cost: tight deadlines on those links get 429 during the hold.

Tests: `test_program_finishes_beside_a_stream_of_short_deadlines` in `tests/verify/test_deadlines.py`, and `test_link_hold_*` in `tests/scheduler/test_starvation.py`.
