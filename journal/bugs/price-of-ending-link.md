# The link of an ending program stayed expensive

Found by an independent model, which noticed that a test's bound had been loosened. Placement priced a link whose only program was about to end 2.35 times lower
than a busy one, not 4 times. The README called this a fault of fair share, which it was not.

Every used link took 70% of its sensitivity from the mean link, however little its programs still counted. That part is now scaled by the sum of their weights,
up to 1, so the price falls continuously to that of an idle link. The effect on goodput was not measured separately.

Test: `test_link_of_a_program_that_is_about_to_end_is_cheaper` in `tests/scheduler/test_queueing.py`.
