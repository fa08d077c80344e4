# An independent check of declared time and Pauli frames

## Problem
The devices were rewritten, and most of their tests with them. Programs became 3 to 5 times shorter and workers absorb short pauses,
so a fault test can pass because its fault no longer does anything. The reviewer was a model that wrote none of the rewrite.

## Frames
The sampler compares the reported frames with its own propagation, but both use one table of gates. A wrong row of that table would
cancel out. So the test replays each execution on a density matrix, with Qiskit's matrices, the real by-products and the reported Paulis.
It catches a planted wrong row for SX.

1,223 random dynamic circuits (three in four against Aer and the replay, the rest against Stim; 354 rewritten; 862 rollbacks) showed no defect,
in all three correction modes, ideal and noisy. The replay skips circuits of more than 7 qubits.

My first generator drew uniformly random gates. It missed a wrong rule for S in 10 of 10 circuits, because a random state hides a Pauli. Blocks of
gates and their inverses, entered through Hadamards, catch it.

## The rule for waits
The audit checked only consecutive remote gates on a qubit. A gate that applied the right frame too early gave right counts and passed.

| Option | Verdict |
|---|---|
| Compare `executed_at` in the results | Log time differs between workers by the network's latency, which is as large as the effect |
| Trace only the operations that the compiler made wait | Trusts what it should check |
| Trace every local operation's declared time; propagate sets of bits | Chosen |

Bits are indexed by arrival, so a set is an integer and its latest member is its highest bit. A bit leaves a qubit's set once its processor could
have it; otherwise `wait` and `local` would be flagged for bits that they had applied long before. The simulator also checks that no client reads a
result before its correction's declared time.

Across hosts, the audit bounded the clocks' offsets by assuming that a measurement's instant follows its herald's. In declared time it need not: on real machines 483 of
9.3 million results were falsely flagged, by up to 0.16 ms in those listed. The simulator, which knows the true clocks, reproduced the alarm on a run. Traces now record when each event was computed, which is causal.

Still unaudited: the times of requests and of a slot's start are the devices' own statements, and one direction of the coordinator path can be short in real time by the error of network time.

## Decisions that foresee a birth
A processor handles a herald as soon as it is computed, so a decision with an earlier declared time can read what that herald changed.

| Option | Verdict |
|---|---|
| Each decision traces the heralds that it read | Trusts the code that it should check |
| A decision follows the last handled herald of every link of its processor | Turns real lag into declared delay at every hop |
| A recorder outside the protocols sees heralds arrive, and probes, bookings, claims, releases and loans of slots leave. Each follows the last herald of its own link | Chosen |

The rule failed in 13 of 60 fault seeds on the unchanged devices: a passing booking read its next link's calendar up to 32 ms before the herald that had freed it.
Bookings are now dated by that herald, and a processor remembers an abort that overtakes one. Over 60 seeds of a contended line, that lowers the consumed share from 99.3% to 99.1%.
Not covered: the count of booked links at a processor with too few slots, which other links' heralds lower, and a backlog check that releases nothing.

## Physics at any scale
| Case | Found | Now |
|---|---|---|
| A chain that waits for each frame, durations x 0.001, simulated network of 0.1 ms | 396 ms per gate after rescaling, against 17.4; idle qubits decayed for that long | The virtual clock has one worker and no latency, and agrees within 1% from x 0.001 to x 1,000. Gateways refuse the case |
| The same scale on several workers | Refused, naming a `time_scale` of 10,000 | 1,000, which is tested |
| A `time_scale` of 0.1 | The estimate shrank the commits too | It does not |
| Swap-asap, 20 ms generation, 10 ms cutoff | 43 ms on two hops (textbook 45), 246 and 250 on four (238), on one worker; 500 on three workers, whose clock margin is a tenth of that lifetime | |
| 583 random lone programs | 8 beyond the 99.99th percentile of their estimate; most from requests that were misaligned where link delays differ | After the devices' fixes, 1 of 572 new ones: `sequential` with `try-release` |

The percentile is that of a gamma distribution with the estimate as its mean and one stage for each remote gate of the longest chain.

## Faults that had stopped landing
| | 0.3.0 | After the rewrite | Strengthened |
|---|---|---|---|
| Faults of 60 seeds that start while a program runs | 81% | 54% | 75% |
| Rollbacks per seed | 1.7 | 0.9 | 1.2 |
| Pauses of 45 ms between two clock reads that cause a rollback | 17 of 21 | 0 of 21 | Pauses of 70 to 300 ms, with drift; most runs must roll back |

Starting faults near submissions alone gave 62%, because elections and earlier faults delay programs. They now also wait for device activity. Seeds draw
the correction mode and the lookahead, kill processes, close connections, and submit through the production gateway code on a simulated event loop.

## Changed tests
| Test | Verdict |
|---|---|
| Planted defects, timestamps, convergence, finality, renewal, joining, batching, archive, stored formats, slots, generator, calendar, consensus | As strict or stricter. Where a worker's pause became harmless, a relay's pause or a longer one replaces it, and the planted defect is still caught |
| Relay latency | Weaker: it bounded 90% of round trips, not all. All again |
| Channel due times; "measured only after its predecessors" | Moved into the audit, for every seed |
| Early requests | Deleted with the feature, but its check of slots after cancellation still applies. Restored |
| Fault notices; refusals for latency | Deleted with their features. "Moves off a slow path" had no successor, and hid a regression: 10 ms on one path between workers stopped a program. Restored as "finishes" |
| Leader failure without rollback | Unchanged, but its program ended during the election. A longer one is added |
| Herald dates after log time stood still | Looser by the lookahead, which the design requires; the old bound still applies without lookahead |
| Releasing late bookings | Was "10 points better". Measured 97.6% against 94.6%, so that is impossible; the absolute bound and the ratio of waste are a fair replacement |
| Protected deadline, 2.2 to 2.45 s | Equivalent: 2.35 is now infeasible, and 2.4 to 2.6 are protected |
| Queueing delay, pauses of 60 ms instead of 30 | Equivalent for the control; it no longer shows anything about 30 ms |
| Duplicate consumption, control without recovery | As strict for the product |
| OpenQASM refusals and casts; Stim noise | Each removed refusal became a feature with a test; `int[2](b) == 2` cannot hold |
| Default sampling budget, 0.2 to 5 s | A changed product limit, with a new lower bound on shots |
| Late use behind a paused relay | A pause of 50 ms held a bit too long only at some phases, and later at none, so the planted defect went unseen. Now 90 ms |
| Admission: reserves, lending, "never queued", measured capacity | Replaced by tests of preemption that are as specific. A light user now starts next and no longer at once, which is a change of the product |
| Latency refusals in the catalog | Replaced by the test that a program without progress fails with the reason |
| Lease window of the estimate, divided by 8 | Equivalent, because a lone program gets 8 windows |
| Audit: final states by commit time; no excuse for slow networks | Stricter. Three of 250 slow-network seeds now fail: `reserve-after-herald` stalls when the real round trip exceeds `latency_margin_ms` |

A second model reviewed the changed tests that this check had left out.

| Test | Verdict |
|---|---|
| Tightest deadline, lower bound from 1/3 to 1/4 | Weaker. Admission assumed an equal share of a link, although a deadline with a backlog gets at least half. It now counts that, the share rose from 0.33-0.37 to 0.47-0.51 over several seeds, and the bound is 1/3 again. A narrower program beside 24 others still used only 0.16 of its tightest deadline |
| Error of the twirl | Could not fail for any defect: it compared two reference models, with a bound of 0.37 to 0.61. It now bounds the sampled counts by the documented 0.13 |
| Export of 2,004 results, replaced by the status's count | Needlessly weaker, since its circuit runs as written. Restored |
| Sampler service | As strict. The claim limit became one per user with preemption, and a test bounds the running jobs by the cores |
| Sweeps and explanations with `optimize=False`; the tutorial's source operations; profiles with stated paths | Equivalent, and rewriting has its own cases |
| Workload sizes without `algorithms`; profile of `deep` | That workload is new, and `deep` no longer has a generated profile to compare |
| Compile queue | Exact turns became turns by measured duration. The decay of past use was deleted with its feature |
| Sampling plans and the sparse limit | Changed product limits; arithmetic now runs on three methods |
| Cluster options, lifecycle, deployment, planner | As strict or stricter. The doctor's tests moved to their own file, and exact layouts went with the old planner |
| Scaling with pinned workers; the catalog's partition with 4,500 gates | Both hid faults, and both are restored; see scaling.md and worker-failover.md |
