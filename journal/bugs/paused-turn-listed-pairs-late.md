# A controller that was paused within a turn had its pairs listed late

- Finder: a model that sent SIGSTOP to a running controller for 2 s. In 5 of 20 pauses, 37 to 67 pairs were final 1.8 s after their expiry, against P5.
- Cause: the relays' deadline for a batch of heralds counted from the end of the turn. So births from before the pause got a fresh deadline, and were stored and listed.
- Fix: it counts from the turn's start. Such a batch is cancelled, and its pairs are never heralded.
- Test: `test_pause_of_a_controller_within_its_kernel_makes_no_pair_late`.
