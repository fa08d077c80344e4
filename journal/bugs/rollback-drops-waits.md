# A rollback drops the accumulated wait of a remote operation

Found by a model that measured [the schedule](../hosts-pauses.md) under faults. An unfinished remote operation starts its wait again in the next epoch, so its qubits relax for too short a time.

The fix is to [repeat the interrupted execution](../repeated-executions.md). The sections up to the last describe the corrections that it replaced.
The tests that they name remain, and all pass. `tests/sampler/test_repeated_executions.py` has the new ones.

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

## Carried waits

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

A controller keeps 33 bytes for each end and swap of the last 1.1 s or so (longer since [the next section](#shared-links)), and at most 16 MiB for stopped runs. It records nothing for programs without T1 or T2.

Test: `test_rollback_is_left_out_of_a_chain_that_longer_routes_starve`. Its case with the controller's failure is an expected failure: the waits die with the process, and a move to another controller leaves them behind.
Keeping them would need a row for each waiting operation in every report.

## Shared links

A tester paused the shard, the relays or the executors of a real cluster under three chains of four gates, on one link that succeeds every 250 ms. The last chain must end at 3,000 ms in any order.
Its counts gave 2,752 to 3,493 ms, although the controller survived. The simulator showed the same values, and three causes:

1. **The lost operation took its turn twice.** It kept its whole wait, but the next epoch repeated it at any position of the queue, so other waits overlapped it or left a gap.
   Now the operations between the same two processors are a *queue*. If one ended at the cut, the queue's first end in the next epoch stands for that end, whichever operation gets the pair. The earlier rule is the case of a queue of one.
2. **The first lost steps were dropped too early**, after a lifetime and 1 s. Without its shard, a run continues for a lease of 1.5 s, so the cut was late. With the first fix alone, a pause of 2.2 s still gave 3,256 ms.
   The controller now keeps them for a lease longer, about 2.6 s by default, and at most 16 MiB for each run.
3. **The cut ignored the middle of a route.** A three-hop gate that one-hop gates starve has no lost step at its own ends. It kept its wait until the stop, and then waited for the repeated gates again.
   Its wait now ends at the first lost end on a processor that its routes pass.

The end of the last chain in ms, in the simulator, with links that always succeed. The ranges cover four faults (a pause of the shard or the relays, one or two restarts) at three times each.

| Chains | No fault | Before | Now |
|---|---|---|---|
| Three of 4 gates on one link, 250 ms per pair | 3,006 | 2,504 to 3,505 | 3,006 |
| Three of 30 gates on the same three hops, 20 ms | 1,935 | 1,913 to 1,976 | 1,935 |
| Two of 8 gates on each of two adjacent links, 100 ms | 1,608 | 1,608 to 1,808 | 1,608 |
| Two of 25 gates on three hops, two on the middle link, 20 ms | 3,000 | 3,000 to 4,460 | 2,960 to 3,000 |
| Two of 8 gates on two hops, two on the second link, 35 ms | 1,126 | 1,092 to 1,182 | 1,056 to 1,182 |

Tests: `test_rollback_neither_adds_nor_removes_a_period_of_a_shared_link` and `test_lost_gates_on_the_middle_link_of_a_route_are_counted_once`.

### What they left

**Routes with different ends on one link** are different queues, so the last row keeps an error of up to two periods, and its lowest value got worse. I tried one queue for all operations at the processors of the one that ended at the cut.
That gave 1,126 to 1,146 there. But a shared processor is not a shared link. With the queue taken from the processor of the earlier cut, the error of 1,056 returned, and in the third row a link finished its 16 pairs in 15 periods. I kept neither.
Queues by link would need the route of each waiting operation, which the kernel has not chosen yet, and the pairs that a route had already generated.
Test: `test_rollback_removes_no_period_of_a_link_that_different_routes_share`, an expected failure.

**The order changes.** The next epoch computes new deadlines for the waiting operations, which are all ready at once. The result is a possible schedule, but not that of the run without the fault:
of eight chains of two gates at 150 ms per pair, the first ended at 451 ms instead of 1,354. No correction of the reported times can restore it. The kernel would have to load each operation's earlier deadline, which I did not attempt.
Test: `test_rollback_keeps_the_order_of_the_gates_on_a_shared_link`, an expected failure.

## Pairs that nobody saw

A controller's failure can also [list pairs that no processor saw](../herald-copies.md). I found no fix that keeps P5, and built none. A copy is stored before the steps leave, and the controller can die between the two.
Its successor cannot tell that from a processor that saw the herald and died too, so it must list both or neither. Such pairs are never consumed and change no count or fidelity. They add to `heralded_pair_count` and lower a sweep's `consumed_share`.
