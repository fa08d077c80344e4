# Bugs found by the simulator and by chaos runs

A seed replays only on the code that it ran on, so each heading names that commit. Replay with
`qlease simulate --seeds N` there. No seed has broken P1 to P4 or given a wrong answer, apart from the planted defects.

## First 600 seeds: 4 failed (e851031)

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 206, 360, 457 | P5: pairs live for 1.35 s, 2.91 s and 1.18 s, with a majority available | The leader took a heartbeat as proof that a worker's heralds were reaching the log. With grants blocked one way, the worker neither resent its reports nor learned the new leader, and its heartbeats kept its lease alive. A new leader also restarted the silence timer | Reports carry a watermark, at least every 100 ms. The state machine revokes a run when a watermark is 600 ms behind, so the timer survives an election. The 100 ms grace after a revocation bought nothing and was removed (4db1744) |
| 63 | P5: a herald never reached the ledger | A program was cancelled while its worker was paused. Workers of finished programs are not monitored, so the program was archived after 2 s and the late report was dropped | Each worker confirms the runs that it has stopped. Until all have, the program stays in memory for up to 120 s (4db1744) |

Reading the same code showed that a worker's estimate of log time stays too high after log time stood still in a
whole-cluster restart. The first fix reset the estimate after any 200 ms gap in grants. That was wrong:

## Next 3,000 seeds: 3 failed (3c31ad4)

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 828, 1908 | P5: pairs apparently live for 1.36 s and 2.67 s | After a pause the first grant in the inbox is stale, so the reset dated heralds about 1 s early | The leader sends an upper bound from the worker's heartbeat, and the estimate drops only if it exceeds that (146f362) |
| 1779 | A program had not finished after 60 s | Harness. A refusal for a full disk suggests a retry after 60 s, and the simulated user obeyed | The simulated user retries within 5 s |

## Next 11,900 seeds: 6 failed (146f362)

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 4667 | P5: pairs live for 2.0 s | The only reachable follower needed a snapshot. The transfer is stop-and-wait, and each of three lost messages cost a fixed 450 ms | The resend interval starts at 30 ms plus the chunk's transmission time, and doubles (87fbc19) |
| 7030, 7319, 11892 | A pinned program waited for a drained processor until it failed | A delayed copy of "drain" arrived after "return to service". The requests are idempotent, but not ordered | The sender reads a change count first, and a request whose subject has changed since then has no effect (3deaaa9). Until that fix the simulated operator repeated the second request after 10 s |
| 6295, 9909 | The channel between two workers never recovered | Harness. A process that was paused within a turn and then killed still delivered the rest of that turn, with clock readings from after its death. The channel relies on that being impossible | The simulator drops those messages and trace records (87fbc19) |

## Seeds 0 to 19,999: none failed (5471ed5)

79,192 faults, 69,639 programs, 8.29 million operations, 4.87 million pairs and 33,812 rollbacks, in 12.5 minutes on 12
processes. The tree also had two small edits that were committed afterwards (the order of shared slots, and answering a
demand without a read barrier). This run still used the repeated request of the simulated operator.

## Found by directed runs

Random faults always end, which hides a system that cannot work around a permanent one.

| Fault that stays | Symptom | Fix |
|---|---|---|
| A worker reaches no relay | 926 rollbacks in 70 s, and the program never moved | The worker reports itself as unreachable (19b6d76) |
| No grant reaches a worker | The program stalled, because heartbeats and reports still arrived | The watermark stops when the lease expires, and the shard then lists the worker as silent (19b6d76). Watching the watermark alone did not work: it kept advancing |

## Chaos runs

Real processes broke no promise. The runs found two bugs in `qlease chaos` itself. SIGTERM to the process group killed a
client while it held the lock of `multiprocessing.Pool`, and the command then never exited; clients are now plain child
processes. One client recorded nothing after its submission, just before a cluster restart. The probable cause is that a
new client gives up after 2 s on URLs that never answered, so its first request is now retried.
