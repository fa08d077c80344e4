# An independent check of changes to a running cluster

The model that made this check wrote none of the code for membership, repair, the cluster map, upgrades, testbed versions, the archive, quotas or failover.
It listed what the manual promises of them, recorded clients, and compared the two. Everything ran on three shared cores, so the durations here are no benchmarks.

## Findings

| Finding | How it showed | Outcome |
|---|---|---|
| **Data loss.** A copy of a running cluster's directory deleted bundles that the original had committed after the copy was made. The copy has the same history ID, so it swept the upload as its own abandoned one. | Reading the sweep, then a simulated copy | Fixed, at first with a marker object that left a window, and then by [repeating the upload](archive.md#interrupted-moves) |
| After `testbed update`, running programs kept placements that no longer worked. One stalled on a processor that could not swap until it failed, and another used data qubits that were gone. | Random updates of any key. The existing seeds only ever improve the devices. | Fixed: a restored placement is checked, with its purification rounds |
| A worker that died within a second of a change moved after 11 s, where 1.5 or 5 s are promised. Each layout reset the uptime that ends the grace of a first start. | Gaps in a followed result stream | Fixed. The longest of 51 gaps is now 2.9 s, and 1.2 s with a spare |
| While shards were added, a region did not follow the former owner of an ID that another region had admitted. The admission lapsed, so the program waited 4 s and its user passed `max_active_programs`. | One of 315 seeds | Fixed |
| A listing showed an archived program up to 0.7 s after its deletion was acknowledged. It combined the manifest from before a rewrite with the erasures from after it. | Two listings of the last real run | Fixed: both are read in one step |
| A finished program's estimate still counted toward `max_stored_mib`. After a change of workers that refused a user for 265 s. | A recorded client never finished | Fixed |
| A minimum fidelity was refused if the best links led through a processor with too few slots for the rounds, although another route had them. | The test of the second row | Fixed |
| A program that arrives just after an update that raises `pair_lifetime_ms` runs with the longer lifetime. The shard rejects those results, so it took 40 s and 42 rollbacks instead of 0.7 s. The traces break P2. | Reading the check, which precedes the switch by about 0.1 s | Fixed: each run has its own lifetime. The shard's [timeouts follow it too](bugs/timeouts-after-a-lifetime-change.md) |
| A backup from before `remove-host` or a repair does not restore with the present plan. Its replicas wait for the old host, which `replace-host` no longer knows. | A restore of real processes | A manual edit of the plan, or `force-recovery`, restored every program. Since [fixed](promise-check.md#seventh-check) |
| A restarted gateway counts a shard that is down as empty, so a user can store more than the quota meanwhile. | The simulator | Stated in the manual |

## Real processes

`tests/promises/changes/campaign.py` runs a deployment on loopback addresses, with one supervisor and one cluster file for each host, and SeaweedFS as its archive.
Each turn starts a change, waits until the map has moved, and injects a fault. One recorder checks P1 to P6, answers, monotonic reads and tokens. Another rereads,
resubmits, lists and deletes programs and batches, and exhausts both quotas.

| | |
|---|---|
| Changes | Coordinators, shards, workers, relays, gateways, regional schedulers, settings, the testbed, a rolling upgrade, an abort, `remove-host`, repair, and `--lost` after a power failure |
| Faults | A host is killed, rebooted, paused, stuttering, or cut off wholly, one way or in part, or returns with an empty or an old disk and map. A leader is killed. Every host is killed or loses power. The store pauses |

Twelve runs on successive commits had 137 turns and 132 faults, the last at a `time_scale` of 1 and the others at 2 or 3. They checked 3,012 programs with 536,501 results, and 144,570 requests of the second recorder.
No program failed, no answer was wrong, and nothing that was acknowledged was lost. Only those two listings showed a deleted program. One run had two regions with their schedulers, and one had 100 MiB in its shard, so that transfers took seconds.
Two runs reported late pairs by [a mistake of the campaign](#wrong-guesses), and one timed out on the blocked quota. None of the three was repeated.
A thirteenth run, after every fix, had two regions, a `time_scale` of 1, 13 turns and 170 programs. It was clean.

A separate script took a cluster of 0.6.0 through the upgrade, three and four shards, the archive, a testbed update, five and three coordinators, a rolling restart, the loss of `cluster-map`
and two restores. Its 45 programs and batches, their keys and their deletions read the same after each step. Counts, estimates and records followed each of four testbed updates on every gateway.

## In the simulator

| Subject | Check | Result |
|---|---|---|
| Map changes | 121 unused seeds of the existing scenario | Clean |
| Regional schedulers | 315 seeds with 16 competing programs, faults of schedulers and changes of regions. Data qubits and quotas were summed from the times in clients' results, and not from the catalog | One passed a quota, as above. No processor was overcommitted for over 0.15 s |
| Purification | Counts of 48 circuits against density matrices of the DEJMPS, swap and teleportation circuits: one and two rounds and hops, `cx` and `cz` in both directions | The largest deviation was 2.3 standard errors |
| The faster idle path | 14,159 results with round trips of 0 to 34 ms. No execution preceded its lease's declared arrival, and no read its report's | Clean. The virtual clock agreed with three workers on four circuits' durations and fidelities |
| Leader choice | 41 lasting mixes of slow, lossy and cut links and slow disks that left a good majority | After 10 s no commit took over 1 s, and the leader changed at most three times in 30 s |
| Retention and the archive | Set before shards were added | The new shards applied both |
| Herald copies | 135 seeds in which a worker, often with a whole coordinator, was killed, paused or cut off, mostly during a change. The audit excused nothing | Every pair was listed and final in time |
| Extreme testbed updates | 23, such as no links, one processor, or a lifetime of 1 µs, each followed by an update back | No node crashed, and the next program ran |

## Tests that changed with their code

| Test | Verdict |
|---|---|
| Timestamps of a lagging worker | Weakened without an edit: the worker of the link had become the controller. It now covers executors too |
| A stream of light users | Its arrivals had become 25 times slower. At the old rate the heavy users' queue moves after 14 s, where it took at most 1.2 s. That is the new design's aging, so the test now has a fast rate too, with `max_backlog_s` as its limit |
| Small shares are never preempted | Reversed on purpose. A new test keeps the part that still holds, below three times the rank |
| `explain` beside other programs | All six cases had gained a user, although only one needed it. Five are restored |
| An executor's restart | The expected failure accepted any number of rollbacks. It was bounded, and has since been fixed |
| A lifetime below the latency | Rightly replaced, but it did not check the pairs' ages. It does now |
| Assignment, the allowance of 80 ms, backfilling, relays in the scaling test | They follow intended changes |
| The refit of admission | With the earlier harness and latencies, no admitted deadline was late. Commits of up to 100 ms no longer stop `reserve-after-herald`, so its refusal's tests were rightly deleted |
| Learners in a majority | The scripted test is stricter of the code. It no longer shows that the random campaign finds that defect, and 60 seeds did not. Since restored: seeds from 1,000,000 also isolate a leader with its learners, and 3 of the first 12 find it |

## Wrong guesses

- The first runs reported pairs that were 14 to 16 s late after a power failure. The campaign had ended the outage while no replica answered at all.
- Shards that were added after an upgrade crashed with the old release. A supervisor notices a real installation by its files' times, which the imitated one had not changed.
- The first failover gap of 11 s came from a cluster that was 3 s old, where the grace is intended. Only the repeat on an older cluster showed the defect.

## Not checked

No check had real hosts, TLS, a real later release, heavy load, or transfers that last minutes. The campaign's partitions drop messages in the sender, and its power failures lose no unsynced write.
