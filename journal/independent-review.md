# Independent review of 0.5.0

A model that wrote none of the changes since 542851b read those to the devices, the ledger, consensus, the catalog and the process pools, and every changed test.
It did not read the placement heuristics or the planner.

## Defects

| Defect | How it showed | Fix |
|---|---|---|
| After a cancellation, a hub's shared slot stayed at an idle link, and later routes through that hub never finished | A fault fuzzer that balances every slot account at the end flagged 1 of 300 runs. A directed case then hung in 43 of 200 seeds, and in 29 on 0.4.0 | A generator returns all surplus credits, not one per event |
| The same hang, because that slot waited for a dedicated one that the other end no longer lent | My first guess, and alone it left 36 hangs. It caused the last 2 of 200 | A link keeps one slot if its other end lends on demand |
| No end witnessed an offered pair, so it was never listed if its generator failed | Four cases of `test_lost_heralds`, once later changes had shifted their timing | The generator sends a receipt. That is one more message per offered pair; its cost was not measured |
| An offered pair was never listed if its credit arrived after the program was archived | The audit had a new excuse for it | A worker reports a stop only when the run has no open offer. The excuse is gone |
| Results of 0.2.0 and 0.3.0 had another `executed_at` on a replica that replayed them than on one that had them in a snapshot | P3 violations in the audit of both upgrades with snapshots. The code dates from 0.4.0 | Replay gives what a snapshot gives. Rows that 0.4.0 has already migrated are not repaired |
| 0.4.0 would have ignored the sweep's new field, and replayed a newer log differently | Reading | A new tag, which 0.4.0 refuses |
| After a generator's restart, a hub exceeded its slots in declared time | 1 of 1,000 fuzzer runs | A reclaimed slot keeps its credit's time |
| A new leader slowed the snapshot transfer that its quorum needed, and broke P5 | Seed 42537 | A transfer pauses only if a quorum stores without it |

Left:

- Seed 50042 breaks P5 by 60 ms. Elections that failed under 30% packet loss leave a backoff of over a second, which outlasts the loss.
- Stalls of up to 80 ms on a line did not reproduce the long routes that made no progress on real hosts (scaling.md).
- One fuzzer run rolled back twice without a fault, for late corrections at 2 ms of latency.
- Lone seed 2859 misses its bound. Under `reserve-after-herald` its three hops take 2.4 times the estimate on average, and 2.7 on 0.4.0.
- `wound-wait` with sequential swaps, two slots and 30% loss collapses on a contended line. Two of three runs did not finish in 60 s; 0.4.0 took up to 30 s.
- If a generator dies before an offer's credit reaches it, the pair that the other end computed is not listed. Its ID reads as discarded.

## Changed tests and audit rules

| Change | Verdict |
|---|---|
| Audit: a herald after its run's stop may be unlisted | Weaker. Restored by the fix above |
| Audit: an offered half may be measured without a traced herald | Inherent in offers. Its lease must be revoked in time, and no correction or result may use it. Its age is unchecked |
| The throttle's test became `test_slow_leader` | Weaker: it allowed rollbacks at the onset. The old scenario passes, and is restored |
| `test_scaling`; the worker that only the catalog cannot reach | Identical to 0.3.0, and to the test's first version |
| `test_booking`: an idle link need not keep a slot | Weaker: the second hang broke that invariant. `test_slots` now checks it where it is needed |
| Calendar, device throttle, slot pool, planted frame defect | Equivalent for the new structures |
| Spare samplers, crashed compiler, a deadline's allowance | The mechanisms are gone, and the new tests check their purpose |
| A worker contacts two successors | Follows the design, and is still exact |

`FrameGraph.trigger_nodes` needs no version of its own: older programs lack it, and it is stored only in logs of format 4.

## Runs on a4e618b

| Check | Result |
|---|---|
| Seeds 0-19999, 1000000-1000299 and 2000000-2000599 | Clean, with 83,512 faults |
| Slot fuzzer: grids, lines and hubs, up to 2 ms of latency | 400 clean runs with 5,800 offers |
| Lone programs, seeds 0-2999 | 2,188 within the bound, 792 refused, 19 too long to simulate, 1 miss |
| Dynamic circuits with up to two worker restarts | 400 match Aer, and 300 Stim |
| Upgrades from 0.2.0, 0.3.0 and 0.4.0, each after `cluster down` and after SIGKILL with snapshots | Lines, statuses and keys unchanged; 2 to 8 of 14 programs resumed with the right counts; audits with traces clean before and after |
| README and tutorial of 0.3.0 and 0.4.0, without `make` | Run |

The SIGKILL of 0.3.0 ran on d36bf94, and the shell block of 0.4.0's tutorial on 72896ab. On 52e1d70, 200 replicas from 0.4.0's fault seeds replayed to the same lines.

On 72896ab, seeds 20000-27999 and 2000600-2002599 and 500 more dynamic circuits were clean, and the lone seeds gave the same counts. On a5c71c3, seeds 40000-49999 are clean.
Among 50000-59999, 50042 is the first failure; I cut off the rest of that output, so there may be others.
