# Copies before heralds

## Problem

A worker that was cut off kept making pairs for the 1.5 s of its lease, and they were listed when it returned, or never. One that was killed or paused lost the pairs of one turn.
[No exact list is possible](bugs/final-state-listed-late.md) for a link that acts first and reports afterwards. The kernel computes each birth a lead before it takes place, so the order can be reversed.

## Options

| Option | Verdict |
|---|---|
| Commit each herald in the shard before its steps leave | Not built. It alone survives a power failure. But a commit waits for up to 50 ms, and each election would stop every run of the controller |
| Store it in the memory of a majority of the shard's replicas | Not built. Each turn would need ten frames per shard, and followers stall for 30 to 65 ms in a snapshot |
| Send the steps at once, and disown the pairs that get no receipt | Not built. It costs no latency, but processors would have measured pairs that the audit must then excuse |
| Wait for one relay | No. A partition that cuts off a coordinator with the worker still hides pairs |
| **Wait for a majority of the relays** | Chosen. It adds one round trip to the lead, and changes no declared time |
| Let relays sync their copies | Not built. It would cover a power failure, and put a disk into the lead of every turn |

The list can now have pairs too many: a copy may be stored when its controller dies before the receipts. No processor has seen such a pair. The trace has a prediction for it and no herald, and the audit
accepts a listed pair without a herald only then. A use still needs a herald.

A cancelled copy must not be listed late either. The controller tells the relays and the shard its numbers, and a relay refuses a copy after its deadline, because a connection delivers its buffer when a partition ends.

## Mechanisms

| Removed | Added |
|---|---|
| A paused worker discarded its turn and its traces, and started a new incarnation | Receipts, and the steps that wait for them |
| Queries to silent workers, to followers' stores, and through relays | A holder that no leader asks pushes its overdue copies |
| Heralds from reports that follow a lost one | |
| A moving worker's last broadcast of reports | |
| The aging of copies by their shard's activity | A copy is kept until it is listed |
| Turn markers in traces, and the excuses of `chaos` for kills, pauses and partitions | |

I first wanted pushes alone. A controller learns what is listed only from a grant, up to 450 ms later, so five relays would have pushed to five replicas without any fault. Queries stay the fast path.

## Results

The same 400 fault seeds, a hundred from each of four ranges. No version broke a promise beyond these pairs.

| Version | Seeds with a pair that is listed late or never | Such pairs | All pairs |
|---|---|---|---|
| 0.6.0 | 24 | 579 | 119,446 |
| The kernel, before this change | 19 | 623 | 129,705 |
| Now | 18 | 362 | 128,415 |

I had expected nearly none. But most of those seeds restart every node at once, which no copy in memory survives: all 20 that I then examined did so.

With every relay stopped for half of the time, in simulated slices of about 100 and 200 ms, three programs had 6 and 21 rollbacks in 5 s before, and now 0 and 8. I had expected more, since a turn now needs
two relays of three. But the receipts show the controller each stall, so it computes further ahead.

In the one-core model with 48 workers, the controller is 63% busy instead of 61%. Three windows of 0.3 s made 83,600, 48,900 and 63,400 operations/s, against 72,700, 51,100 and 76,200. I did not measure separate real hosts.

**The cost is the reach of a slow network.** With the same latency between all nodes, a short program finished at 70 ms one way, and now does at 50 but not at 55. A slow path to an executor alone is unaffected.

## A lapsed lease

A controller faults its runs when their lease lapses. I tried not to. With a shard that was paused or without a majority for 0.6, 1 and 2.5 s, the rollbacks were the same: 0, 1 and 1. P5 makes the shard revoke a
run after 0.7 s without reports, long before the 1.5 s of a lease. Only a one-way cut of the grants differed, and there a worker must stop. So pausing a single run in the kernel would gain nearly nothing.

## The limit on unstored turns

A controller computes nothing while a batch has waited for two round trips and a tick. That was the median round trip, which follows the queue that the controller itself causes. On 24 one-core hosts with a slow one
for the controller, receipts took 300 to 500 ms, and loading plans after the rollbacks took 31% of its time. `adjacent --rate 56`, one run each:

| | Operations/s | Rollbacks |
|---|---|---|
| The median | 29,000 | 3,600 |
| With a longer lookahead | 29,000 | 3,380 |
| **The minimum of the last 5 to 10 s, and no plan is loaded meanwhile** | **50,000** | **467** |
| Also without real-time priority | 59,000 | No late step |

The code takes the minimum of 10 s. A batch is also repeated a tick later than before, which I did not measure on hosts.
