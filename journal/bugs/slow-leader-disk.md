# A leader's slow or full disk made pairs final late

Found by independent models, checking histories and reviewing the code, and by simulator seed 54976.

## How it showed

With 1.2 s for each write of the leader alone, it kept leading, and about a third of the pairs were late by up to 2.4 s. In the seed, the disks of two successive leaders filled, and the two elections exceeded the limit.

## Cause

A leader applied only what its own disk held, although its followers had committed more. It resigned after 1.5 s without progress, and each finished write restarted that timer.

## Fix

A shorter timer would still spend its length and an election, and would never end if all disks were slow. Instead the leader applies what a majority has committed once its own disk is 50 ms behind.
It writes no records and no snapshot ahead of its log. If the lag lasts, or the disk rejects writes, it hands over while it serves. The lag is measured against the followers, so equally slow disks cause none.
A replica whose acknowledgements are late is no successor, which keeps the preferred leader from taking its role back.

An independent model then found that a disk with 40 to 60 ms per write lost the leadership and regained it every few seconds: it stayed behind the commits, but no acknowledgement was late enough.
The return now needs what the handover needs, a disk that catches up with the commits.

One test asserted that such a leader applies nothing. Its replacement asserts that it applies nothing without a majority of the others, and stores nothing ahead of its log.

## Tests

`tests/consensus/test_slow_faults.py`.
