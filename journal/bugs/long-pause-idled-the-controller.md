# After a long pause within a turn, programs stood still for 1.35 times that pause

- Finder: a model that suspended all nodes while a controller was running. After 25 s of pause, a new program of two gates took 34 s, and missed its deadline.
- Cause:
  1. A controller idles for 18% of each turn's duration, and counted the pause as work.
  2. New runs were loaded at the present time, while older events were still before the pause. The next turn then shifted all events by the gap, the new ones too.
- Fix: at most 300 ms of a turn count, and the kernel pauses up to the present before it takes a run or a lease.
- Test: `tests/devices/test_controller_pause.py`, which fails without either change.
