# A controller that needed more than its core rolled every run back, again and again

- Finder: the developer, slowing each role in turn in the one-core model.
- Symptom: at 2 to 4 times its capacity, 4 to 18% of the goodput, and 12 to 20 rollbacks of six programs in 3 s.
- Cause: a turn had a fixed limit on its events, and outlasted their lead.
- Fix: the limit follows the kernel's speed, and the lead and the lookahead cover the turns. See [the decision](../executor-overload.md#a-slow-controller-and-slow-relays).
- Test: `tests/devices/test_overload.py`.
