# An admission lapsed while its program was planned

Found by an independent model, testing the scheduler.

A lone program of 200 parts was suspended at once, with a rollback. Its planning took longer than the 3 s after which an admission lapses, and that time began before the planning.

It now begins with the decision, and again with each renewal by the gateway that uploads the program.

Test: `test_admission_does_not_lapse_while_it_is_planned` in `tests/catalog/test_admissions.py`.
