# Placement kept choosing an unusable link

Found by an independent model, testing devices.

After a drain, a program failed with "no usable route" beside three idle, usable links. The search took the median delay for every link and the
slowest measurement for every processor, ignored which processors can swap, and made the same choice at every retry.

It now uses the real delays along routes that can swap. Whatever the estimate still misses, such as failing swaps, routing reports as an
unusable pair, and the planner searches again without that pair.

Cost: a program without any usable placement is planned up to 25 times before its refusal.

Tests: the last two in `tests/scheduler/test_placement.py`.
