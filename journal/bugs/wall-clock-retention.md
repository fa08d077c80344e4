# A wrong wall clock made retention delete every program

Found by three independent models, testing storage, the operator's tools and the code.

## How it showed

With a retention period of 90 days, a restart of the whole cluster while one coordinator's clock was a year ahead deleted programs that were seconds old. So did a
first start with clocks in the past, followed by a restart with right ones. New timestamps stayed a year ahead.

## Cause

Log time served both as a date and as a measure of age. After a restart of every replica, it stepped to the new leader's wall clock.

## Fix

- The step goes to the time that the clocks of a majority have reached. It errs backward, because a step forward cannot be undone.
- That does not help if most clocks are wrong, or were. So the applier notes the log time between each two terms, snapshots keep those gaps, and an age omits them. It also allows for the slew and for drift.
  Beyond 32 gaps the shortest joins its successor, which can only delay a deletion.

I first meant to pass the sum of the steps along with the clock. A leader can step and fail before any entry says so, and counting every change of term needs no such record.

## Cost

Downtime and elections do not count toward the period, and the allowance adds 0.11%: 2.4 hours to 90 days.

## Other timers in log time

Refusals and the wait for a lost worker's heralds also end at a step. A step now needs a restart of every replica and the agreement of a majority's clocks, and then equals a downtime of that length,
after which both end anyway. Neither deletes anything that was acknowledged.

## Tests

`tests/consensus/test_log_ages.py`, and `test_retention_ignores_a_step_of_the_wall_clocks` in `tests/ledger/test_archive.py`.
