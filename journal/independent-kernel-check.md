# An independent check of the kernel engine

I wrote none of `engine=kernel`, and tried to break the [promises](../docs/guarantees.md) with it as it first landed: P1 (one use of a pair), P2 (none after its expiry), P3 (results are durable and
never change), P4 (dependency order), P5 (a final state in time), P6 (no silent failure), right answers, and declared timing. I found no wrong answer, no crash and no violation beyond the documented limits.
I found one starvation, and one rule of the model that the kernel does not keep.

## Findings

**A long route starves where processors have few slots.** A booking needs slots at all of its processors at once, and holds none while it waits. Short routes take each slot as it becomes free, and only links have
a rule for an overdue booking. On a line of 7 processors, a chain of 10 gates over 6 hops ran beside five programs on 2-hop routes:

| `communication_qubits` | Longest time without a result: `kernel`, s | `messages`, s |
|---|---|---|
| 2 | 9.9, until the others end | 0.10 |
| 4 | 3.8 | 0.21 |
| 8 | 0.05 | 0.14 |

`tests/devices/kernel/test_fairness.py` shows it, and passes with the other engine. A candidate: an overdue booking marks the processors of one route, a mark blocks much later bookings, and the booking then waits only for that
route. I did not build it, because it trades throughput on `pinned` that I had no time to measure.

**Some decisions use a birth before its herald.** This is from reading; the audit does not report it, and I did not measure its effect. It is early by at most one link delay.

- `finish_generation` removes the request from the link's queue at the birth. `_has_earlier_request` (booking) and `_compute_urgency` (lending slots) read those queues.
- `check_cutoff` reads `oldest_ns`, which a birth sets. With unequal link delays, that pair's herald may still be under way.

**The engines differ slightly on several hops.** With certain generation, a chain of 151 gates takes 0.868 s over 3 hops, and 0.906 s with `messages`: one link delay less per gate. With T1 = 2 s, one outcome's
probability is then 18.1% instead of 18.7%. On one hop the counts are identical.

**Smaller ones.**

- `SimulatedCluster` accepts `engine=kernel` with a policy that it lacks, and with `reserve-after-herald` then rolls back without end. Clusters and the virtual clock validate their settings first.
- Programs of 480,000 to 960,000 local operations rolled back 1, 0 and 5 times without a fault on heavily shared cores. Three runs of 720,000 on idle cores had no rollback.
- With the kernel, the tests of a worker that loses 2% of its messages, of one that is cut off from the shards one way, and of a worker's return fail: it does not move as they expect. I did not find out why.

## What held

| Check | Size |
|---|---|
| `chaos mixed`, kills and pauses, 3 coordinators, 2 shards, 3 workers, 4 cores | 295,403 pairs, 19 rollbacks |
| `chaos pinned` on `small`, a worker per device, with a partition and a restart of every node | 14,808 pairs; 358 that the restart or a kill left unlisted, which is a documented limit |
| Recorded HTTP load of four users on 5 coordinators, with 31 kills and pauses of the controller, executors, relays and shard leaders; then a restart, a second read and an audit of the traces | 1,102 programs, 108,195 pairs, 517 rollbacks, no late pair |
| `run_seed(has_kernel=True)` in all four ranges, from 710,000 compiled and from 720,000 uncompiled | 369 and 179 seeds |
| Random mixes without faults, from seed 5,000 | 278 mixes |
| Both engines on the virtual clock: T1, both presets, delays of 20 s, 2,000 executions, conditions, `for` loops, cancellation, deadlines, 30 hops, one worker, a worker per device, no links, 18 extreme testbeds, 11 settings | Equal outcomes, similar counts and clean audits |
| A controller that is paused for 90 ms in every 160, with T1 and certain generation | The counts of 100,000 shots are identical to those without pauses |

The load's checker also flagged two deadlines that were missed during faults of the controller, and two cancelled programs with a `live` pair that was read within 0.1 s of its herald, one of which changed state later. P5 allows that.
The tests of the tightest deadline fail with the kernel. The two cases that I repeated finish earlier than the test expects. Suspension was covered only by the tests of idle times. I did not test `while` loops or separate hosts.

## Review of changed fault tests

This is from reading the changes. I planted no defect.

| Change | As strict as before? |
|---|---|
| The catalog's failover compares occupancy within 1% | Yes. Both leaders must now match the true value, and all other fields are still exact |
| Injections choose `rowid > 0` | Yes. They damage the same ordinary row. They never damage a segment of packed tombstones |
| The unstored vote | Yes. It has its first timing again, and checks every replica after every event. It allows a term that rises without a vote, which is not its subject |
| A forced recovery skips a group with a leader | Yes, if the command does the same |
| `lost_record_values` | No. Excusing a row that the test destroyed on the survivor is right. But each replica may now have or lack that row, so replicas that differ in it pass, and the set is never cleared |
| `RecoveryRun.may_damage` counts members that never joined | No. It injects fewer faults: none on another disk while such members make up the tolerated minority |

The last two have since been changed: every replica must lack exactly the lost rows, and the faults are as before, with a forced recovery if a majority is then empty.
