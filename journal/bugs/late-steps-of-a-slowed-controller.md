# A regional controller at half of its core had late steps

- Finder: `tests/devices/test_overload.py`, after an unrelated change had moved one clock reading.
- Symptom: when its steps suddenly took half of its core, both programs of the region were rolled back, with 10 of 37 seeds. At four times its core, that happened with 12 of 12.
- Cause, from a log of each turn's start, end and release:
  1. A turn's steps leave only after the relays' receipts, and the controller began its next turn before it had read those. One turn of 45 ms was released 97 ms after its end.
  2. A long turn lengthens the lookahead, and the next turn computed all of that growth at once: 22, 302, 342, 460 and 636 steps in a row. The limit on events fell only after a turn of 30 ms.
  3. A controller that was slower than real time paused only to its shortest lead, although its lookahead was 300 ms.
- Wrong guess: the suspensions of a busy host in the model. They only used the last of the margin.
- Fix:
  1. No turn, load or start begins if receipts would fall due before it ends.
  2. A turn has the events that fit in its own slack, at the speed of the last one, and at least 32 instead of 128.
  3. The lead follows the last turn at once, up to 35 ms, and a controller whose turns outlast a tick takes the lead of a backlog.
- Result: no rollback in 50 seeds at either load. The first two changes with the old minimum left 0 and 9 of 12.
- Test: the controller's cases of `test_role_keeps_its_goodput_without_rollbacks_and_recovers`, which now also forbid a rollback at the onset.
