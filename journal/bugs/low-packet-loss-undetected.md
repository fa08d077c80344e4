# A worker that lost a few percent of its packets did not move

**Found** while fixing [higher loss](disconnected-worker-stays.md). On real processes, 2% of loss halved the speed of a program on two workers.

**Cause.** At 2%, a path loses two pings in 5 s on average, and a move needs three on every path.

**Fix.** Losses count for 20 s. In the simulator the worker moves after 14 to 21 s at 2%, and 7 to 12 s at 5% (five seeds each).
On real processes at 2% it moved after 23 s, and the program regained its speed. Two overloaded runs of `mixed` on four cores moved no worker.

**Cost.** A worker keeps pinging all relays ten times a second for 20 s after a loss. A program within one worker is not slowed by 2%, and now has the move's rollback.

The best path has few losses by chance, so one seed took over 25 s at 2%. The count is now that of the median path, up to twice the best one's. Twelve runs at 2% then took 9 to 20 s.

**Open.** Shorter programs end before the move. At 1%, before that change, four of six runs moved within a minute.

**Test.** `test_worker_that_keeps_losing_few_messages_moves`, beside the expected failure in `tests/cluster/test_disconnected_worker.py`.
