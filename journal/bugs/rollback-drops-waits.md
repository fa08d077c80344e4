# A rollback drops the accumulated wait of a remote operation (open if the controller fails)

Found by a model that measured [the schedule](../hosts-pauses.md) under faults. An unfinished remote operation starts its wait again in the next epoch, so its qubits relax for too short a time.

## Size

One restart of a worker in the simulator. The figure is the end of a chain on the sampler's schedule, in ms.

| Program | No fault | Rollback |
|---|---|---|
| Four crossing chains of 100 gates, random links, 12 seeds | 870 to 882 | 860 to 879, each within its error of 10 |
| The same with links that always succeed, `wound-wait`, the starved chain | 860 | 592 |
| Four gates with a mean wait of 200 ms, 150 seeds | 782 +- 32 | 664 +- 30 |

The loss is the part of one wait that had passed. It matters where a single wait is a large share of the run.

## The attempt

Crediting the time until the revocation counts a dead worker's silence. So I credited each chain's first repeated operation only up to the last end that the earlier epoch had committed on one of its links.
The variant "alive" takes only operations whose routes include all of its processors, whose workers were therefore reporting.

| Case | No fault | Rollback | Credit | Credit, alive |
|---|---|---|---|---|
| The starved chain above | 860 | 592 | 863 | not run |
| The same, if the worker at the far end restarts | 860 | 562 | 927 | 927 |
| A three-hop chain in that run | 603 | 606 | 724 | 606 |
| One gate beside a chain of 300, with `lease_window` 8 | 5 | 3 | 261 | 261 |
| The four slow gates | 782 | 664 | 664 | not run |

The credit repairs the first case, and misses the last, where nothing commits meanwhile. It also turns a late lease into 256 ms of noise, which is the defect that the schedule was built to remove.
The results do not say when an uncommitted operation began to wait, so no rule on them can tell these apart. I did not keep it.

## The fix

The controller knows when each wait began, so it keeps the waits of a relaxing run until they must have committed (`devices/region/interrupted_waits.py`). The next epoch's plan shows which operations were lost.
A processor's *cut* is the first lost step on it. The operation that ended there keeps its whole wait, in place of the repeated one. One that was waiting at the cut adds its failed attempts to its next wait, which is exact because
generation has no memory. Counting until the revocation instead would count the lost operations' turns on the link twice.

The controller reports the corrected times in the rows that executors send, of which a shard already keeps the latest. So no message, command or stored format changes.

| Case | No fault | Before | Now |
|---|---|---|---|
| The starved chain, if one of its own workers restarts | 860 | 592, 610 | 858, 860 |
| The same, if the worker at the far end restarts | 860 | 562 | 810 |
| The same, if the controller restarts | 860 | 624 | 624 |
| One gate beside a chain of 300, with `lease_window` 8 | 3 | 3 | 3 |
| The four slow gates, 150 seeds | 782 +- 32 | 671 +- 31 | 796 +- 32 |

A controller keeps 33 bytes for each end and swap of the last 1.1 s or so, and at most 16 MiB for stopped runs. It records nothing for programs without T1 or T2.

Test: `test_rollback_is_left_out_of_a_chain_that_longer_routes_starve`. Its case with the controller's failure is an expected failure: the waits die with the process, and a move to another controller leaves them behind.
Keeping them would need a row for each waiting operation in every report.

## Pairs that nobody saw

A controller's failure can also [list pairs that no processor saw](../herald-copies.md). I found no fix that keeps P5, and built none. A copy is stored before the steps leave, and the controller can die between the two.
Its successor cannot tell that from a processor that saw the herald and died too, so it must list both or neither. Such pairs are never consumed and change no count or fidelity. They add to `heralded_pair_count` and lower a sweep's `consumed_share`.
