# An independent check of the kernel

I wrote none of the kernel, the controller or the executors. I tried to break the [promises](../docs/guarantees.md) with them, on three shared cores, just after they had replaced the
engine of 0.6.0, and with one controller. I found no wrong answer and no loss of an acknowledged result.

## Faults of the system

| Finding | Cause | Outcome |
|---|---|---|
| A leader that became 10 times too slow finalized pairs late, and kept losing elections | One report of the controller had every herald of its interval, a third of all rows, and a report is joined in one step. Each new leader then granted full windows again | The controller splits a report into up to four, and gets as many per turn of the queue. The unchanged test passes |
| A dead controller stopped every program for over 4 s | Slow detection, and a wait before adoption | [About 1 s](worker-failover.md#resuming-within-15-s) on a spare. A crashed worker that its supervisor restarts needs 0.4 s |
| A controller that moves after a partition never lists its last heralds | It dropped its unacknowledged reports. The simulator excuses that, so the test of this known issue had begun to pass | It resends its reports before it stops, and routers let those through. Even so, 5 of 50 random schedules of long outages leave isolated pairs unlisted, before and after the faster move, though not the same five |
| An executor that needs 1.3 times its core reaches 62% of the rate, with 10 rollbacks per second (simulated) | Nothing makes the controller wait for it | Open. Frames could carry the executor's time per span of schedule, and the controller pause for the excess |

A controller, an executor or a leader with spare capacity, stopped for half of the time in slices of 20 or 50 ms, kept 3,500 operations/s without a rollback on real processes.

## Tests that assumed the old engine

| Test | Why it failed | Replacement |
|---|---|---|
| Decay across moves: 0.392 against 0.368 | No bias. It assumed 2 s on a processor, where 38 delays of 50 ms commit. That predicts 0.3867, and 400,000 shots gave 0.3870 and 0.3854 | The expectation comes from the committed delays |
| A worker that is cut off from one role | An executor finishes a run without another grant, and without reaching the controller | Programs that outlast the detection, or start during it; for the controller too |
| Wrong corrections | With frames, the answer depends on the tracker's copy of a bit | The corrections' defects under `corrections=wait`, and the tracker's under `frame` |
| Two wrong frame rules | The compiler had gained a lookup table and a fast path, which the defects missed. I had first suspected its cache | They patch the table and the classification |
| A clock step, and an election with pools | They cost no real time now | Every declared time must be equal |
| Joins per round of reports | Rounds are 5% shorter while the lookahead shrinks | It counts over ten rounds, not over 1 s |

## Review of the tests that changed with the engine

| Change | As strict as before? |
|---|---|
| A slot that is reused early became twice the slots | No. It is now one slot too many |
| The lost heralds' faults hit the link's worker, which is now always the controller | No. An executor is covered again |
| The rollback with the smallest chunks was deleted | No. It is back, with three events per turn |
| The audit of early decisions was deleted | `test_determinism.py` checks the kernel more directly, except for `try-release`. Old traces have a test again |
| An end no longer keeps a record of a herald | The test lost that case with the mechanism. Only the controller and its relays have a record |
| Pools stop generating after a lease, not after 300 ms, and the longest lookahead leaves 50 ms of margin, not 150 | Both follow the design, and are weaker. The 300 ms came from the old engine's throttle on unacknowledged reports. The pool's test now allows nothing beyond the lease, and finds a controller that ignores it |
| The throttle's test was deleted | The open finding above |

## What held

| Check | Size |
|---|---|
| `run_seed` from 810,000 and 820,000 in each of the five ranges, and a sixth of them with pools | 1,039 seeds, no violation beyond the documented isolated pairs |
| `chaos mixed` and `chaos pinned` (a worker per device) on `small`, with kills and pauses | 204,240 pairs, clean audits |
| Kills and pauses of the controller and each executor, with a spare and with restarts | 15 faults, right answers, clean audits |
| Clusters of 0.6.0 that stopped with running programs: 4 workers, a worker per device, and `reserve-after-herald` | Earlier results, pairs and statuses are unchanged, the programs finish with the right answers, and the audits are clean |
| The experiments on `small` at 30% load | No default run had a violation, a wrong answer or a failed program. `hold-and-wait` and `queueing-delay` pass. The other three miss targets of rate or time on two cores, so they need a repeat at full size. Under a steady load, results resumed 0.22 s after the loss of a coordinator |

A third chaos run shared its cores with other tests. Both live replicas stalled for 200 to 400 ms at a time, and 980 of 155,676 pairs were up to 0.35 s late, which is a
[documented limit](../docs/guarantees.md#the-time-limit-of-p5). I did not test separate hosts, the reference testbed under load, or several controllers.
