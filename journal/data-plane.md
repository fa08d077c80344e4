# The data plane as a kernel

## The problem

In 0.6.0, Python objects negotiate every hop: 3.9 messages for a one-hop operation and 36 for a pinned one. Workers take 133 and 2,330 us of CPU time for
them, and the profile is flat ([roofline](roofline.md)). Real latency also enters the physics, through booking leads, clock margins, offers and throttles, each with its own constants.

## Options

| Option | For | Against |
|---|---|---|
| Today's protocol as events in a compiled kernel | No new semantics | Keeps every message at a boundary, and a layout of small hosts is mostly boundary. Keeps offers, witnesses and the clock bounds between all pairs of workers |
| Each worker owns a region; a crossing route borrows link periods | No central process | Most pinned routes cross. A fixed calendar made 5,150/s in a prototype, where one scheduler made 7,490 |
| **One controller computes all declared times; executors measure, exchange bits and check** | One clock relation per executor. Physics is the same on any hosts | One process per region does about 5 us per operation. Routes between regions are still open |

I built the third. The others are not built, so this is a choice on reasoning and on the prototype's numbers. Commit 361975f0 deleted the message engine.
[Regions](regions.md) and [one-core hosts](small-hosts.md) have their own entries.

## Design

- **A schedule is a prediction.** Measurement bits are random and never change a time, so the controller needs no answer from an executor. It runs a lookahead ahead, including the waits for the
  Pauli frame. An executor checks that each message really arrived by the declared time of the operation that waits for it, and each correction before the expiry. If not, the run is rolled
  back. The ledger commits no successor of an unreported operation, so a wrong prediction is never a result.
- **Rejected: waiting for confirmations.** A confirmation takes four real crossings. In a kernel that runs in time order, that delay lands in declared time whatever the lookahead is.
- **Rejected: executors that block on a late input.** Every dependent step then needs a real trip shorter than the declared one, which is 5 ms for some processors.
- **A late controller pauses the whole testbed.** Kernel time stands still, so no wait and no storage time includes a host's stall. That replaces the pause logs of the other engine.
- **A run starts when all of its executors have its plan.** It costs one crossing, and no step or bit can arrive before its run.
- **Steps leave when their attempt succeeds.** An aborted attempt costs the executors and the relays nothing.
- **A booking claims its slots along the route**, so hold-and-wait is impossible on any testbed, with no preemption. It starts two propagation times after the decision: one for the
  state to reach an end, and one for the orders. The decision itself is atomic along the route, which real controllers would need a lock for.

## What each step gained

The scheduler alone, 200 compiled programs of seed 1 that restart when they end, 2.5 s of declared time, one run each, on a machine with a load of about 50 on 32 cores.
CPU times on it vary by 30%. The rates are deterministic.

| Step | `adjacent`, us per operation | `pinned` | Compile time |
|---|---|---|---|
| A named tuple of 21 arrays, with dispatchers | did not finish | | over 31 s: each literal argument compiled its callee again |
| `register_jitable` | 7.9 | 74 | 23 s |
| The arrays behind one pointer (`array_table.py`) | 5.6 | 58 | 11 s |
| One queue per pair of parts waits for a resource, not each attempt | | 35 | |

| Booking | `pinned`: operations/s; pairs/s; slowest program's operations/s | `mixed` |
|---|---|---|
| **2 per link, and 1 more that is overdue** | 9,334; 38,969; 6 | 65,862; 78,314; 74 |
| Without the overdue one | 10,295; 39,697; **0** | 66,037; 78,525; 74 |
| 3 per link | 10,264; 40,095; **0** | 64,631; 77,583; 88 |
| 1 per link | 5,388; 24,740; 9 | 70,354; 79,686; 37 |
| A lead of one propagation time | 10,841; 45,640; 6 | 65,063; 78,312; 88 |

`adjacent` makes 83,498/s of a bound of 89,910. These closed loops favor short routes (4.2 hops per operation, where the workload has 6), so compare pairs, not operations. Three
per link gains nothing because the slot claims then block, and those have no rule for an overdue booking. The shorter lead gains 17%, but would let a decision use state that cannot have reached it.

## On a real cluster

`qlease bench WORKLOAD --seed 7 --burst 200 --duration 18 --warm-up 8 --no-drain`, with 200 running and 20 queued programs and rates of 70, 48 and 8. 32 cores, 5 coordinators, 5 shards,
fsync on, `time_scale` 1. The first kernel with 5 workers alternated with 0.6.0 and its 20. CPU time leaves out the load generator; 0.6.0's tool misses short-lived pool processes.

| Workload | 0.6.0: operations/s | us per operation | Kernel: operations/s | us per operation | Kernel's rollbacks |
|---|---|---|---|---|---|
| `adjacent` | 73,610; 74,172; 70,078 | 280; 261; 289 | 73,164; 72,892; **0** | 120; 126 | 167; 598; 4,715 |
| `mixed` | 50,599; 49,276; 30,303 | 517; 526; 662 | 53,102; 40,622; 54,178 | 152; 224; 168 | 0; 2,366; 88 |
| `pinned` | 6,570; 6,571; 4,946 | 3,371; 3,370; 3,843 | 7,128; 7,197; 7,085 | 565; 724; 682 | 0 |

The third run of 0.6.0 waited 462 vCPU-seconds for its host. The kernel's collapse had no late correction, so the shards had revoked the runs. From reading, I suspected two stalls that
a mass rollback causes and that cause the next: the controller loaded 200 plans in one turn, and each stopped run scanned the whole table of joins. Loading now takes 2 ms of a turn, and one pass
removes the joins of many runs. I did not reproduce the collapse before that change. After it, a controller that was stopped for 0.8 s at 70,000/s recovered with 479 rollbacks of 200 programs.
Nine later runs on 8 cores had no collapse, and one had 190 rollbacks. They made 71,351 to 71,820/s of `adjacent`, 54,775 to 55,925 of `mixed` and 6,376 to 6,680 of `pinned` with seed 11,
before the claim protocol and the fair share changed; compare the [present figures](../docs/performance.md#peak-goodput). The run on 32 cores has not been repeated.

## Wrong guesses

- I expected the fault simulation to find many mistakes. The first 300 seeds found none, because the ledger's checks and the audit are unchanged. Two of 60 mixes with slow paths rolled back without a fault:
  the lead had been copied from the other engine, which subtracts a pair's lifetime that a frame value does not have.
- The compiled and uncompiled ledgers differed at first. A field named `item` is a method of NumPy's records.
- Numba could not type a call inside an assignment expression.

## Claims and bookings

The first kernel starved long routes on few slots, and three of its decisions read a link's queue up to one link delay early ([independent check](independent-kernel-check.md)).
With both fixed, I compared the protocols again: the scheduler alone, `pinned` in a closed loop with 100 running programs, 45 s of declared time, one deterministic run each.

| Slots | Bookings per link | Operations/s |
|---|---|---|
| Two claimed per swap | 2 | 5,915 |
| Two claimed per swap | 3 | 6,087 |
| The same, with 2 or 4 more claims than slots | 3 | 7,146; 7,689 |
| Bookings at a processor up to its slots less 2 | 3 | 6,912 |
| **Up to its slots less 1 (`window`)**; 99.4% of pairs consumed | **3** | **7,431** |
| The same | 4; 5 | 7,411; 7,281 |
| `calendar` | | 6,723 |

Claiming more than the slots is the fastest, but gives up the argument that no route waits for a slot while it holds one. The other protocols, with a burst of 200 programs:
`try-release` 6,886/s, `wound-wait` 4,295/s, and `greedy` 4,742/s with 52% of pairs consumed. Without the rule that one attempt per queue claims at a time, the first two made 1,907 and 1,810.

A lone chain over three hops takes 7.00 ms per gate, against 7.61 in 0.6.0. The scheduler takes 3 to 4.5 us per one-hop operation and 16 to 24 per six-hop operation.
Compiling it without NumPy's negative indices gained about 10%. I first left that out, because it depends on Numba's internals, and [added it later](controller-cost.md#the-kernel).

## A light user's chain

A 50-gate chain beside four wide programs took 329 ms, against 159 alone. I first blamed the hold of its last reports, and then an allowance that flips at a quarter of all usage. Changing either gained nothing.
The wide programs' 48 requests waited longer than their allowance of 165 ms, became overdue and passed the chain. A longer allowance for a dominant user helps it, but also helps any program with a deadline,
which has none. One with a loose deadline should take 1.5 s on a shared link, and would take 1 s with full priority. These are single deterministic runs.

| Allowance, ms | 50 | 60 | 70 | **80** | 100 | 130 |
|---|---|---|---|---|---|---|
| Chain, ms | 329 | 314 | 314 | **275** | 241 | 229 |
| Loose deadline, s | 1.47 | 1.42 | 1.39 | **1.35** | 1.30 | 1.25 |

## Open

- An executor that lacks CPU time causes rollbacks. It should pause the controller instead.
- A lease that lapses rolls a run back, where 0.6.0 waited.
- Rows take 56 bytes each on the controller, and a large plan is loaded in one step.
- A light user's priority is a constant offset, which costs `adjacent` 45 operations/s per ms. Its target of 82,000/s needs another rule.
