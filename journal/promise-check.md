# Checking the promises from outside

## Problem

The audit, the simulator and the chaos tool share code and assumptions with the system, and all had run on one machine.
One machine cannot drop unsynced writes, and its processes share a monotonic clock. This check was written by a model that
wrote none of the system. `tests/promises/` uses only the HTTP API; it imports `qlease` only to start pytest's cluster.

```sh
QLEASE_TOKEN=ADMIN_TOKEN python -m tests.promises.recorder URL record.jsonl.gz --duration 60   # inject faults meanwhile
python -m tests.promises.checker record.jsonl.gz [--outage START..END]
```

## What is promised, and how it is checked

| Promise | Check |
|---|---|
| P1 | Results and consumed pairs match one to one, along the route, and no two programs list one pair |
| P2 | `pair_age_ms` is within the lifetime; `finished_at` is before `expires_at` (plus 2 ms until the fourth check); no expiry moved |
| P3, immutable lines without gaps | Every line ever received equals the last read, byte for byte. No accepted program gives 404 |
| P4 | Dependencies come from the recorder's own operation list, including classical bits |
| P5 | By timestamps, and by the recorder's clock: a listed pair stays listed, is not live too long, and is final once |
| P6 | A 429 has a reason and `Retry-After` and stores nothing. Every accepted program completes unless it is cancelled |
| Monotonic reads | No gateway returns less than any response that arrived before the request was sent |
| Streams | A followed stream ends normally only after the last result |
| Idempotency | One key gives one program, also when retries race; another body gives 409; users share key names, not programs |
| Answers | Counts equal the mirror circuit's bitstring; corrections are the parities; pinned processors are respected |
| Isolation | Another user gets 404, a request without a token gets 401, and listings hold exactly the user's programs |

Five users submit non-Clifford mirror circuits of about 180 remote operations: adjacent, pinned over 2 or 3 hops, with
conditions across processors, and with 3 executions. Each request goes to a random gateway. Two in five submission attempts
have a timeout of only 20 or 100 ms, and 5% of programs are cancelled. Tests alter a real record,
and each requires one particular check to reject it.

The [seventh check](#seventh-check) has the present list. The first did not check deadlines, deletion and retention, fairness, noisy counts, and old or corrupt disks. A client
also cannot see a pair that the ledger never heard of; only the audit's traces can.

## Runs

14 virtual machines: 5 coordinators with 6 cores, 8 workers with 2 cores, and a client with 8 cores that could reach both
sides of every partition. `reference` testbed, 2 shards, TLS, fsync and `trace` on, `time_scale` 1. Round trips took 2 to
3.5 ms through tunnels, and interpreter speed differed threefold between machines. Runs A to D used commit f7c919c,
and E and F 10ee102. `cluster plan`, `node` and `doctor` worked at the first attempt; Ansible and systemd were not used.

| Run | Programs/s | Faults |
|---|---|---|
| A | 5 | Power loss of one, two and all coordinators. Partitions: a leader; two coordinators with a worker; a worker; two coordinators from all workers. One-way: two leaders unable to send, a leader unable to receive, a worker unable to send. Two paused leaders. Power loss of a worker. A destroyed and replaced coordinator, then power loss of two others |
| B | 5 | Clocks at +10 s, 0 and -10 s, with power loss of a leader and of a worker and a minority partition. Clocks reset during a pause. A worker unable to receive |
| C | 150 for 7 s | Power loss of a shard leader at the peak |
| D | 5 | The clocks of B, and power loss of all coordinators |
| E | 40 | Limits of 30 running and 10 queued programs; power loss of one coordinator |
| F | 5, beside E | The same, then a destroyed worker whose replacement started 50 s later |

| Run | Completed | Cancelled | Refused | Failed | Pairs | Rollbacks | Latest final state after expiry | Violations |
|---|---|---|---|---|---|---|---|---|
| A | 1,421 | 57 | 6 | 0 | 347,285 | 200 | 0.60 s | 0 |
| B | 314 | 14 | 2 | 0 | 76,137 | 44 | 0.45 s | 0 |
| C | 996 | 54 | 0 | 0 | 396,724 | 8,491 | 0.42 s | 0 |
| D | 104 | 6 | 0 | 0 | 25,005 | 12 | 0.05 s | 0 |
| E | 237 | 12 | 311 | 0 | 57,020 | 39 | 0.43 s | 0 |
| F | 278 | 11 | 11 | 0 | 67,436 | 24 | 0.43 s | 0 |

The only intervals given as `--outage` were the two power losses of all coordinators, until every shard served again
(8.8 s and 14.1 s). Pairs that were open then became final up to 6.6 s and 12.7 s after their expiry. Without
`--outage`, the checker reports 57 of them in D as violations of P5.

## Findings

These describe the commits above.

1. **A leader that is cut off from the workers keeps leading.** Two coordinators, leaders of both shards, lost every worker
   for 6 s but still reached the other three. No result arrived for 6.17 s, although those three were a majority and reached every
   worker. Consensus was healthy, so nothing caused an election. No other minority fault in A or B stopped all streams for
   more than 0.3 s.
2. **P5 holds for the reserved entry, not for what a client sees.** While workers were cut off, 613 pairs in A were still
   missing from `/pairs` 1 s after their expiry. They appeared afterwards as `discarded`, dated at the lease's revocation; 162 have a
   `finalized_at` before their `heralded_at`. `docs/guarantees.md` states this, so the checker counts such pairs and does not
   fail. The column above does not include that delay.
3. **Replay makes restarts slow.** In D a shard elected a leader 0.5 s after the processes started, and served 11.3 s later:
   the leader replayed 36 MB of log after a 0.6 MB snapshot. Single replicas stayed non-voters for up to about 9 s.
4. **The audit takes a lost trace for a violation.** On the data of A to D (2,981 programs, 848,582 pairs) it reported
   37,260 violations of P5 and 34,918 of P1. Traces are never synced, and those of the two workers that lost power were empty
   afterwards. Each of these violations names a pair of one of those workers from before its power loss. For those pairs, there is no
   device evidence either way.
5. **The audit's 2 ms clock tolerance is too small.** It reported 40 results whose `pair_age_ms` was below the traced age,
   none above 40 ms. It subtracts workers' estimates of log time, which lagged by 2 to 7 ms at those heralds. With each
   worker's offset replaced by its maximum over 1 s on either side, 35 were within their bound. The other 5 needed
   10 s, because one worker's estimate lagged for longer in C.

The audit found nothing else. It was not run on E and F.

## Wrong guesses

- Clock skew during a failover looked like the likeliest way to break P5. It had no effect, because a new leader continues
  from its voters' log time. Only a restart of all replicas takes up a wrong wall clock.
- C was meant to cause refusals and caused none: the programs were too short. E lowers the admission limits instead.

## Fixes

- **Finding 1.** Followers could have listened for the workers' broadcast heartbeats, but a worker that still receives grants, or
  never had one, sends none. The leader instead asks every replica to probe the silent workers, and hands over to one that
  reaches more of all workers. Counts give a strict order, so a static partition causes one handover, and a dead worker none.
- **Finding 4.** A thread syncs each trace once a second, and a clean exit appends an end record. Only the tail of a trace
  without one is excused.
- **Finding 5.** The maximum offset over 10 s removed the false reports, but an estimate's lag has no bound. The audit now
  compares monotonic clocks: exactly within a process, and between processes by the bound that causality gives.

## Second check

By a second checker who wrote none of the system, on 14 new machines of the same sizes and settings, with Debian's Python
3.11. The checker now also compares a program's remote-result and pair counts with its lines. Each run was made once.

| Run | Commit | Load | Faults |
|---|---|---|---|
| G | a3c99b7 | 5 programs/s for 353 s | Both shard leaders cut off from all workers, two-way and one-way. Power loss of one, two and all coordinators, and of two workers. Eight other partitions, four of them one-way. Three pauses. A destroyed and replaced coordinator and another with a 4-minute-old disk, then power loss of two others. Clocks at +10 s and -10 s during failovers |
| H | a3c99b7 | Beside G, for its first 130 s: 1.5 programs/s of about 1,200 remote operations | Those of G in that time |
| I | 2a0391b | 8 programs/s of about 360 remote operations for 82 s | Both shard leaders cut off from all workers. Power loss of two coordinators, of a worker and of all coordinators. Two other partitions. A pause |

| Run | Completed | Cancelled | Refused | Failed | Pairs | Rollbacks | Latest final state after expiry | Violations |
|---|---|---|---|---|---|---|---|---|
| G | 1,685 | 77 | 4 | 0 | 410,550 | 280 | 0.60 s | 0 |
| H | 184 | 11 | 0 | 0 | 303,043 | 243 | 0.60 s | 0 |
| I | 625 | 29 | 2 | 0 | 305,910 | 267 | 0.62 s | 0 |

The load was at most about 2,800 remote operations per second, far below peak. The only `--outage` in G and in I was the
power loss of all coordinators (7.0 s and 6.5 s, of which 4 s and 3 s passed before the restart). Pairs that were open then
became final up to 5.7 s late. Every refusal named a pinned processor that was down.

- **Finding 1 is fixed.** Leaders without workers handed over once and took leadership back after the heal. Results
  stopped for 0.61 to 0.85 s. No other minority fault stopped all streams for more than 0.32 s.
- **Finding 2 remains.** 595 pairs were listed after their deadline, and 238 are final before their herald. Ends now
  report such pairs; see lost-heralds.md.
- **Finding 3 is improved.** Every shard served about 3 s after all coordinators were started.
- **Findings 4 and 5 are fixed, but the audit crashed.** One trace ended in 87 zero bytes after its worker's power loss,
  and the frame decoder raised. With a reader that ends an unclosed trace at its first 16 consecutive zero bytes, the audit
  found no violation in G and H (713,593 pairs, 212 with lost traces) or in I (305,910 pairs, 112). A shorter run of
  zeros at the end would still stop it.

## Review of changed checks

- The causal age bound was weaker than the tolerance that it replaced. On a three-hop route in the simulator it was up to
  22 ms below the true age, because workers that share no link had only corrections as a reference. An end's measurement
  follows every herald and swap of its route; with that dependency the bound is within 1.6 ms.
- `qlease audit` excused missing records after any killed worker. `--complete-traces` restores the earlier check.
- An unreported pool herald was excused unless a later one of its own link had been reported. Any later herald of its
  process with at least its delay now disproves the excuse.
- A new kind of fault changed what every seed draws. Seeds 0 to 299 also pass with the earlier list of kinds.
- Seeds 1,000,000 to 1,000,299, which use the three other claim protocols, found nothing.
- Of seeds 8 to 149 under `reserve-after-herald`, seed 107 fails the 60 s liveness limit, also without its faults. A
  three-hop program takes 81 s for 104 remote operations and consumes 312 of 36,540 pairs; 7,398 were too old after their
  reservation. Its testbed has round trips of 1 to 10 ms, memory loss 0.2 and swap success 0.8. It is now refused; see admission.md.
- The hold-and-wait experiment no longer counts the admission queue as starvation, which is looser: only the run's 10 s
  now limit that wait, and no limit requires all 200 programs to run at once.

## Third check

By a third checker who wrote none of the system, on commit be4403d. The recorder now also sends `Qlease-First-Attempt` on 70% of
first attempts, omits the key of 10% of submissions, and every 2 s revokes or rotates a token that every gateway has cached.

Two deployments shared 5 coordinator hosts with 8 cores and 12 worker hosts with 4 cores, so each fault hit both. Each had 3 shards
and 24 workers, with TLS, fsync and `trace` on and `time_scale` 1. J was `reference` with default settings, at about 8,000 remote operations/s.
K had 24 processors, the settings for one-core hosts, and limits of 60 running and 20 queued programs. There was one run, with 125 s of arrivals.

| Seconds | Fault |
|---|---|
| Before | `cluster init` with two of five coordinators missing |
| 7 | Power loss of all coordinators. One founder returned empty, with the two missing ones. `cluster init` elected nobody, as it must. Then the other founders returned |
| 30 to 58 | Power loss of a shard leader with a worker host. A leader and a worker host cut off. Clocks at +10 s and -10 s from here on. A paused coordinator. A worker host unable to send to coordinators |
| 60 | A coordinator returned with a 30 s old disk. Two others lost power as soon as it voted |
| 82 | An emptied coordinator, limited to 60 Mbit/s. Its shards' leader lost power during the transfer. `cluster init` again |
| 102 to 115 | The catalog leader's host cut off. Clocks reset. A paused worker host. 40 more programs/s on K |
| 119 | Three replicas of one shard paused for 7 s |

The intervals given as `--outage` were the first power loss (15.2 s) and the last pause (8.2 s in J, 9.2 s in K).

| Run | Completed | Cancelled | Refused | Failed | Pairs | Rollbacks | Checker | Audit |
|---|---|---|---|---|---|---|---|---|
| J | 1,312 | 74 | 11 | 0 | 1,565,448 | 36,223 | 36 reports, all finding 6 | Clean |
| K | 492 | 27 | At least 217 | 0 | 525,382 | 33,886 | Clean on the 320 submissions of the burst | Clean |

J had 226,117 multi-hop results, and 58,375 consumed pairs that were heralded before `ready_at`. Another 16 submissions without a key
got no answer, and none of them was stored. The checks of K's two other records had not finished when the machines were returned. A sample of J's
record was altered in 47 ways, and the checker rejected each.

6. **`finished_at` can follow `expires_at`** by more than the checker's 2 ms. The cases inspected were multi-hop results, most within 1 s of a restarted
   worker's or shard's first results. In six of them it was 2 to 12 ms later, while `pair_age_ms` was 27 to 38 ms of 40. No `pair_age_ms` exceeded
   the lifetime, and the audit's monotonic clocks show no late use. The likely cause is the lagging estimate of log time of finding 5. It is
   not fixed, and the tolerance is unchanged.
7. **Multi-hop programs roll back constantly on this network.** J's 347 had 33,386 rollbacks and its 348 adjacent ones 173. In K, six
   made 2 remote operations/s together after all other load had ended, with 545 to 1,018 rollbacks each. Three finished, and the other three
   were cancelled by hand. No promise bounds this. See network-latency.md for the fix. The simulator shows it without faults: 24 processors with a worker each, 1.5 ms
   of one-way latency, and four programs pinned to (3, 14), (3, 16), (0, 3) and (14, 18), with 230 remote operations in all.

| Code | Settings | `latency_margin_ms` | Simulated seconds | Remote operations done | Rollbacks |
|---|---|---|---|---|---|
| 0.1.0 | Default | 4 | 10.1 | 230 | 155 |
| be4403d | Default | 4 | 11.9 | 230 | 180 |
| be4403d | Default | 8 | 8 | 201 | 61 |
| 0.1.0 | Its own for one-core hosts | 4 | 15 | 57 | 511 |
| be4403d | For one-core hosts | 4 | 8 | 28 | 201 |
| be4403d | For one-core hosts | 10 | 8 | 71 | 79 |

So 0.1.0 has it too. I did not find out why the earlier checks, with 8 workers and less load, had under 300 rollbacks.

Not covered: the replica with the old disk had finished replaying before the second failure, so no majority depended on a voter that was still replaying.

The random seeds never draw the settings for one-core hosts. With them, the audit's convergence check fails while a finished program waits
for a worker's report, because the shard never stops writing entries. With that wait cut from 120 to 12 s, 799 of seeds 0 to 799 were clean. Seed 8
steps log time past the shorter wait, and is clean with 120 s. In 150 simulated crashes of workers and a leader with those settings, the latest final state
came 0.90 s after its pair's expiry.

## Fourth check

By a fourth checker who wrote none of the system, for 0.3.0. The promises are unchanged, except that a lagging worker no longer dates `finished_at` after `expires_at`.
The checker therefore lost its 2 ms tolerance. It also requires `ready_at`, `measured_at` and `finished_at` to be in order, and no pair to be consumed before its herald.

### Re-dating hid a late use

At 996131c the ledger derived every late `finished_at` from `pair_age_ms`, so the two no longer confirmed each other. Two defects were planted in the
simulator, with a worker paused five times for 50 ms, in five runs with 490 remote results in all.

| Defect | Code | `pair_age_ms` over 40 | `finished_at` after the expiry | P2 violations in the audit, with traces |
|---|---|---|---|---|
| None | Both | 0 | 0 | 0 |
| No expiry check | 0.2.0 | 35 | 35 | 135 |
| No expiry check | 996131c | 33 | 33 | 122 |
| The same, and ages reported as at most 39 ms | 0.2.0 | 0 | 35 | 100 |
| The same, and ages reported as at most 39 ms | 996131c | 0 | 0 | 89 |
| The same, and ages reported as at most 39 ms | eb7c503 | 0 | 33 | 89 |

An understated age was thus caught only by the traces, which are off by default. Since 2cbbcfd a result moves only as far as its generator's measured lag explains,
and a client sees the defect again. A use that is late by less than that lag still needs traces. The checker counts the results that look re-dated. That is no
test, because 0.03 to 0.13% of all results look so on one machine, probably by coincidence.

### On one machine

Commits 996131c and, for Q, 7401c16, with 4 workers, 1 or 2 shards, fsync and `trace` on and `time_scale` 1, beside other work. The load was 4 to 10 programs/s.
The *mixed* faults hit a shard or the catalog:

- A leader killed with a follower, two successive leaders killed, a leader paused for 0.17 to 2 s, a leader emptied, and a whole coordinator killed.
- A worker killed or paused, and 0.2 to 0.6 s later a leader. Pauses of 20 to 560 ms in workers and a relay.
- *Replay*: a follower restarted with its own or a 3 s old disk. As soon as it voted, as many others were killed as the group tolerates.
- At the end, a restart of every coordinator, and a majority of stale disks, which elected nobody. These two were the only `--outage` intervals.

| Run | Testbed | Coordinators | Faults | Completed | Cancelled | Refused | Failed | Remote results | Latest final state after expiry | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| L | `small` | 5 | 37 mixed | 524 | 23 | 0 | 0 | 95,647 | 0.60 s | 0 |
| M | `small`, settings for one-core hosts | 5 | 35 mixed | 514 | 26 | 1 | 0 | 94,526 | 0.76 s | 0 |
| N | `large`, where followers plan | 3 | 21 mixed, mostly in the catalog | 660 | 26 | 0 | 0 | 121,619 | 0.55 s | 0 |
| O | `small` | 3 | 9 replay | 484 | 19 | 0 | 0 | 89,636 | 0.27 s | 0 |
| P | `small` | 5 | 14 replay | 566 | 16 | 0 | 0 | 103,152 | 0.13 s | 0 |
| Q | `reference` | 5 | 28 mixed | 1,390 | 55 | 6 | 0 | 255,053 | 0.58 s | 0 |

Every audit was clean too, with `--complete-traces`. In 15 faults the new voter still reported `is_replaying` after the kill, and in 9 of those the leader
was among the killed. That closes the gap of the third check.

No random seed delivers a closed connection, which now starts an election. 1,300 seeds (30,000 to 30,999 and 2,010,000 to 2,010,299) were run with that notice
after every crash, 0.1 to 30 ms late, and with up to 20 rounds of false ones. With 39,717 notices in all, none broke a promise.

### On 19 machines

Commit eb7c503, with the hosts and the two deployments of the third check: R is like J, at about 7,000 remote operations/s, and S like K. Round trips took 2.4 to 4.2 ms,
and up to 9.4 ms at p99. The worker hosts were about 75% busy. There was one run, with 178 s of arrivals.

| Seconds | Fault |
|---|---|
| 45 to 64 | Power loss of a shard leader and a worker host. A leader and a worker host cut off |
| 67 to 91 | Clocks at +10 s and -10 s from here on. A paused coordinator. A worker host unable to send to coordinators. Two coordinators cut off from all workers |
| 97 to 115 | A coordinator returned with a 50 s old disk. Two others lost power as soon as it voted, and one of them returned empty |
| 126 to 151 | 40 more programs/s on S. A paused worker host. The catalog leader's host cut off. Clocks reset. A leader and a worker host unable to send |
| 159 | Power loss of all coordinators, with their clocks 10 s behind. This was the only `--outage` (8.2 s) |

| Run | Completed | Cancelled | Refused | Failed | Pairs | Latest final state after expiry | Checker | Audit |
|---|---|---|---|---|---|---|---|---|
| R | 1,747 | 79 | 17 | 1 | 2,105,004 | 0.60 s | Findings 8 and 9 | Clean |
| S | 485 | 21 | 239 | 1 | 724,466 | 0.67 s | Finding 9 | Clean |

P1 to P5 held and every answer was right. Finding 6 is fixed: none of 1.56 million remote results finished after its expiry. Outside the outage, R's streams never all stopped for 0.3 s while programs arrived.
Finding 2 remains: 998 discarded pairs are final before their herald. After the last fault log time was behind the clients' clocks, so the count of late listings means nothing here.

Finding 7 is much smaller. The machines and the fault schedule were not the same as in the third check, so the comparison is rough.

| Pinned multi-hop programs | Accepted | Refused for latency | Rollbacks | Per program | Most in one | Pairs consumed |
|---|---|---|---|---|---|---|
| J, third check | 347 | 0 | 33,386 | 96 | | |
| R | 444 | 16 | 3,626 | 8.2 | 58 | 53% |
| R, those finished before the first fault | 82 | | 228 | 2.8 | 33 | 78% |
| S, without the burst | 79 | | 645 | 8.2 | 39 | 23% |

S refused 30 for latency, burst included. Its slowest multi-hop program took 195 s, and R's 149 s; the medians were 23 and 9.5 s.

8. **A transient condition was refused for good.** While a worker host was down, a route that only the measured latency made unusable got 422 and not 429. Admission
   then plans on the complete testbed, and did not convert that plan's latency error. In the simulator, pin a program to the ends of a line of 7 processors with 3 ms of
   latency, and crash the first one's worker.
9. **Two accepted programs failed**, of 550 pinned multi-hop ones, with `no usable route` after 60 s of waiting. They had 2 and 3 hops, and had done 59 of 436 and 208 of 420 remote
   operations. Both failed about 55 s after the last arrival. The reason was given and the limit is documented, so the failure is not silent. The checker still reports it under P6, and was not changed.
   No program failed in the earlier checks, where such programs rolled back until they finished or were cancelled.

### Review of changed tests

No existing fault test has other limits, timing, workload or seeds, apart from the first row.

| Change | As strict as before? |
|---|---|
| The simulator compares replicas at one common index beyond their present entries, and no longer waits until all are there at once | For P3, yes. It no longer notices a group that never stops writing. Seeds 0 to 299 also pass with the earlier check (at 7401c16) |
| From seed 2,000,000 on, an accepted program may fail for lack of a route | Lower seeds are unchanged. The excuse is wider than its docstring, which names programs accepted before the network was measured. In seeds 2,000,000 to 2,000,299, 23 of 552 such programs failed, and 4 of 445 that were accepted afterwards. Nothing bounds that share, so a model that wrongly stopped programs would pass |
| The test of herald times after an outage lost its expected failure | Stricter |
| The test of a leader's priority moved to `test_priorities.py`; the archive test scans every key; the booking test dropped a removed field | Yes |
| The calendar protocols are compared over 18 seeds and not 6, with the same limit | It injects no fault. The difference is 0.10 to 0.13 against a limit of 0.10, so the test is marginal |
| The planner's shortage uses 150 hosts, not 400; the delay allowance is 400 ms, not 200; the reserve for deadlines is smaller | The behavior changed, and the tests follow it |

## Repeat after the fixes for findings 8 and 9

By a checker who wrote none of the system, on commit 2bcba95. It had 19 new machines of the same sizes, and a fault schedule rebuilt from the table for R and S.
V is like R and W like S, in one run with 178 s of arrivals. The only `--outage` was the power loss of all coordinators (6.2 s in V, 6.9 s in W).
U is an earlier run of V's deployment with the same faults. By mistake its programs had 30 layers and not 120, so it had a quarter of the load.

| Run | Completed | Cancelled | Refused | Failed | Pairs | Latest final state after expiry | Checker | Audit |
|---|---|---|---|---|---|---|---|---|
| U | 1,753 | 82 | 9 | 0 | 430,621 | 0.60 s | Clean | Clean |
| V | 1,727 | 92 | 28 | 0 | 1,776,397 | 0.60 s | Clean | Clean |
| W | 533 | 42 | 203 | 1 | 556,287 | 0.62 s | Finding 9 | Clean |

| Refusals, all with status 429 | Latency: no headroom | Latency: no usable route | Pinned processor down | Queue full |
|---|---|---|---|---|
| U | 6 | 0 | 3 | 0 |
| V | 18 | 8 | 2 | 0 |
| W | 20 | 15 | 0 | 168 |

Finding 8 did not recur. It had occurred once in R, so one run is weak evidence.

**Finding 9 remains after a restart of every coordinator.** One of the 551 pinned multi-hop programs that V and W accepted failed with `no usable route`, and the checker reports it under P6.
It had 3 hops and did none of its 456 remote operations. It was accepted 3.2 s after the catalog's new leader was first seen. The probable cause comes from reading the code and was not reproduced:
that leader has no measured latency until its first window of 5 s closes, and until then admission accepts every route. The guarantees document this limit.
No program failed partway through, as the two in R and S did.

V accepted 435 pinned multi-hop programs, with 2.8 rollbacks each (R: 8.2), and the slowest took 40 s (R: 149 s). It refused 26 for latency (R: 16). The machines differ, so the comparison is rough.

Four recorders reached their drain timeout while they retried a submission that still got 429 for latency, up to 3 minutes after the last arrival. Every accepted program was final by then.
Another 9 submissions in V, 5 in W and 12 in U had an unknown outcome. The audit counted only the programs known to be accepted, so none of them was stored.
The second deployment during U was stopped before two of its three recorders ended, and was not audited. The third record was clean.

## Fifth check

By a checker who wrote none of the system, for 0.4.0. That checker then wrote the throttle and the simulator's fix below, which nobody else has reviewed.

The recorder now reads each pair list, with revocations, and one single pair every 100 ms. A request sent after P5's limit must show a final state, whatever `finalized_at` says.
The checker also compares `finished_at` along dependencies, and some submissions have an impossible deadline and must leave nothing. Tests alter a record for each new check.

### On 60 one-core machines

The layout was the planner's for `reference`: 5 coordinators with 6 hosts each, 6 shards, 27 workers and 3 spares. TLS and fsync were on, traces off and `time_scale` 1.
For 230 s, `adjacent` arrived at 42 programs/s, `pinned` at 0.3 and the recorders' programs at 3. Voter records were deleted after each power loss, as a reboot does.

| Seconds | Fault |
|---|---|
| 10, 38, 60 | Power loss of a coordinator for 10 s. Another cut off for 8 s. A shard leader paused for 5 s |
| 78 to 113 | Power loss of a coordinator. Meanwhile two replicas of one shard killed, and later two of every shard, so that each briefly had no majority |
| 130, 150 | Power loss of three worker hosts for 9 s. Three others paused for 8 s |
| 168 to 216 | A coordinator returned with empty disks. Then power loss of two others |

| Code | Goodput | Refused, of 9,646 | Pairs | Late pairs | Oldest, s | Longest time that a shard answered no read, s |
|---|---|---|---|---|---|---|
| 7b630bc | 57,925 | 48 | 14.3 million | 228,571 | 3.75 | 15.5 |
| e8ade69 | 57,049 | 71 | 14.4 million | 285,730 | 3.70 | 10.2 |
| e8ade69 with the throttle | 54,393 | 470 | 13.7 million | 66,135 | 2.72 | 2.7 |
| 597a41b with the throttle and the slowest shard's latency, other machines | 57,268 | 8 | 14.4 million | 69,545 | 2.15 | 2.1 |
| The same at half the rate, other machines | 30,030 | 0 of 4,820 | 7.6 million | 10,869 | 2.55 | 2.7 |

Each row is one run. Late pairs are the audit's, with no `--outage`, so they include those without a majority: about 43,000 in the first row, 38,000 in the third and all in the last.
Neither the audit nor the checker found anything against the other promises, and every `adjacent` answer was right. The `pinned` load was checked to its end only in the first two rows.
With one coordinator down, a shard served again 1.7, 3.7 and 1.7 s after two of its replicas were killed, in rows 1, 2 and 4. In the other two the kills were 2 s apart.

10. **P5 fails after a failover near the peak.** Only the preferred leader has a host to itself. Its substitute shares a core, and one committed 0.4 to 1.5 s late for 30 s while it
    kept granting whole programs. A single lost coordinator sufficed for ages of 1.3 to 2.1 s. Admission did not react, because it follows the median shard. Clients mostly saw reads
    that blocked. In row 4, 166 pairs were also read as not final up to 1.56 s after their expiry; I did not find out why.

| Option | Result | Kept |
|---|---|---|
| The leader grants less than it has committed while its batches take over 300 ms | A quarter of the late pairs, and no gap over 3 s. That run had 5% less goodput, more refusals and a p99 turnaround of 52 s, against 21 s. Row 4 had the throttle without those costs, so they may be noise | Yes |
| Admission follows `max` of the shards' latencies, not `median_low` | No fewer late pairs. Its other figures were better, but on other machines | No |
| A core for each shard's first successor, or a handover away from a slow leader | Not built. I expect this to be the real fix, because the throttle acts only once reports are 600 ms late | |

### Seeds

Seeds 0 to 17,999, and 1,000 each from 1,000,000 and 2,000,000, ran at 7b630bc with 80,063 faults. Only 8247 failed, under P5, and the simulator was at fault. A leader crashed during
a pause within its turn, and the crash stored a write that it would have made after the pause. That entry's time moved log time forward by 1.6 s. Such writes are now dropped.
After both changes only the test suite's seeds were run again.

Not checked: device traces on separate machines, old, corrupt or full disks and wrong clocks there, a restart of every coordinator, fair share, batches, deadlines and large blobs.

## Sixth check

For 0.5.0, by a checker who had written none of the system. That checker then wrote the two changes below; only that of finding 12 was reviewed. The promises and checks are those of the first table.
The load and fault schedule are those of the fifth check, with new seeds, on 60 one-core hosts as the planner lays them out: 7 for each coordinator, 6 shards, 23 workers and 2 spares. TLS and fsync were on,
traces off and `time_scale` 1. The hosts stalled often: the worst worker's round trip to its relay was mostly 20 to 60 ms. Both runs had the same hosts and seeds.

| Code | Goodput | Refused, of 9,562 | Pairs | Late without a majority | Late with one |
|---|---|---|---|---|---|
| a4e618b | 27,696 | 4,106 | 8.1 million | 38,151, up to 2.98 s old | 40, up to 1.13 s old |
| 72896ab with finding 11's change | 48,664 | 1,061 | 12.8 million | 5,753, up to 1.61 s old | 7,260, up to 1.46 s old |

In the first run, the audit and the checker found nothing against the other promises, and all 5,311 checked `adjacent` answers were right. No request that was sent later than 0.41 s after a pair's expiry showed it
as not final. That is weak evidence: the load was above 50,000/s only at times, the gateways were saturated, and about 90% of the recorders' reads got no answer. The recorders poll queued programs too, so they added to that load.
145 submissions of the benchmark exhausted their retries. It also counted 8 of 266 result streams as wrong, which includes failed downloads; their messages were truncated, so I could not confirm that cause.
The 40 late pairs were on one shard, 10 s after a coordinator's restart. One replica's copy did not reach the audit.

In the second run, too, only P5 was violated. All 8,561 answers and 485 result streams were right, and no program failed. Of the pairs that were late with a majority, 4,172 followed the loss of two coordinators within a second, 1,369 their
restart and 599 the return of the empty one. Another 1,120 were heralded in the second before replicas were killed. No request sent later than 0.67 s after an expiry showed a pair as not final, but 28% of the pair reads got no answer,
and the first read of a final state came up to 4.7 s after the expiry. An audit of other data shared the clients' hosts, at low priority.

11. **Admission takes stalls for overload.** Workers were 10 to 25% busy, but stalls gave a quarter of them a lag of over 0.8 ms now and then, and caused about 4 rollbacks a second at any load. The controller divides those
    by the running programs, so each decrease made the next likelier. The limit fell to 4 programs once, and later stayed mostly between 2 and 20 for 80 s. The second row ignores lag while the workers' upper quartile is under 50% busy.
    That threshold was chosen from this one run and not tried on one machine.
12. **The audit's clock bounds did not know about offers.** With traces from separate hosts it reported 229 violations of P2 among 4.7 million pairs. It assumed that a herald is computed before its measurements, but the remote end
    measures an offered pair first. One stalled generator thus shifted the bound of neighboring pairs, in the inspected case by 33 ms. The change keeps such heralds from bounding the clocks through measurements. With that change the same traces are clean. Without it, shards with many long routes had over 30,000 reports each.
13. **Accepted programs on long routes failed,** with a reason: 7 of 200, without any fault. See scaling.md.

Not checked: the catalog's replicas by the audit, old, corrupt or full disks, wrong clocks, fair share, batches and large blobs.

## Seventh check

For 0.7.0, by a model that had written none of the system. It then wrote the fixes below, which nobody else has reviewed.

### Promises and method

`tests/promises/changes/release_check.py` runs a deployment on loopback addresses, with a supervisor for each host, and a fixed list of faults and changes. Two recorders keep every request and response.
`qlease bench` adds the bulk of the load and checks its answers, and `qlease audit` reads every replica afterwards. No interval is given as an outage, except in the random campaign.

```sh
python -m tests.promises.changes.release_check peak NEW_DIR                  # faults under `adjacent` at about 58,000/s
python -m tests.promises.changes.release_check peak NEW_DIR --peak-rate 7 --duration 250 --step shards --step repair --step upgrade
python -m tests.promises.changes.release_check changes NEW_DIR               # each change once, on `small`
```

| Promise | Evidence |
|---|---|
| P1 to P6, answers, monotonic reads, isolation | The checks of the [first table](#what-is-promised-and-how-it-is-checked) on the recorded programs, and the audit on all |
| No hold-and-wait | 200 programs on crossing routes at once. All complete, and 95% of pairs are consumed |
| No duplicate consumption | P1 after leaders fail. Each fault waits up to 6 s for 50,000 reservations/s, and the rate of the 2 s before it is printed |
| No collapse by queueing | 99.9% of corrections are on time over the whole run, faults and overload included |
| Stored results never change | Finished programs are read again, byte for byte, on the disks, in the archive and after each change |
| Idempotency | Racing and late retries give one program. Another body, or a deleted program's key, gives 409 |
| Revocation | Every 2 s a token is revoked or rotated, and then tried on every gateway |
| Deletion and quotas | No read or listing shows a program after its deletion. Stored bytes stay within the quota, and return to 0 |
| Purification | A fifth of the recorded programs purify. Each result has the pairs of its rounds, all consumed once, and the minimum fidelity |
| Resumption within 500 ms of a shard leader's failure and 1.5 s of a worker's | The gaps in eight followed result streams, read with the Python client in a process of their own |
| No pause over 2 s in a change | Those gaps, and the wait for Bell circuits in a closed loop |

Every run had fsync on and `time_scale` 1, and no TLS or traces. `peak` has the `reference` testbed, 5 coordinators, 2 shards, 3 workers and a spare. The archive was SeaweedFS.
The machine's 32 cores were all busy with other work, with a load average of 40 to 90 until the last two runs. Durations are therefore upper bounds, and the same load was sustained in some runs and an overload in others.

### Findings

| Finding | How it showed | Outcome |
|---|---|---|
| **Data loss.** A copy of a running cluster deleted a bundle that the original had committed just before it stopped | Simulator | [Fixed](archive.md#interrupted-moves) |
| After a restore, an upload that the backup had interrupted kept the bytes of programs that were deleted later | Simulator | Fixed likewise. Bundles that were begun after the backup still stay in the store |
| **P5.** When the controller moved back to its node, one entry restarted every run: 314 ms for 115 runs, most of it to store a page of each. That caused an election, and each successor had to apply it too | Pairs were late at 4 of the 9 returns before the fix, with over 100 programs running | An entry now stores 16 such pages and takes 71 ms, and sweeps start the other runs within 0.55 s. Since then pairs were late at 2 of 19 returns at such a load, both on an overloaded cluster (last row) |
| After the controller moved to a spare, every program stopped for 4 to 7 s | 3 of 18 such moves | [Fixed](executor-overload.md#a-stop-of-five-seconds-after-the-controller-moved) |
| A user's reads waited without a limit for their 16 slots at a shard, even after their clients had gone. Three users who polled too fast got no answer, not even to a submission, until 150 s after their last poll | The first run at peak load | Fixed: a read that has waited for the gateway's timeout gets 503 |
| A backup from before `remove-host` needed an edit of the plan | Known | Fixed: the plan keeps an address for each removed replica on its successor's host |
| After a repair, `add-host` took the gateways' certificate for the admin's own, and did not add the new host to it | A message in the campaign's log | Fixed |
| **P5.** Pairs are late if a leader is saturated or starved. In run 12, two or three successors in a row were then replaced for committing slowly, within 1.3 s | Runs 5, 10 and 12 | Open, as a known issue. It has no test, because it depends on real CPU time. `release_check peak --peak-rate 44 --step kill_controller`, with several such steps, shows it on busy cores |

Wrong guess: that all late pairs came from starved leaders. A profile supported that, because even trivial functions took 50 ms. Only the times of the late intervals pointed to the controller's return.

### The release's source

Commit 23b1f741, in one run of each kind, at a load average of 15 to 35. **Neither the recorders' checks nor the audit found a violation.** No program failed, and no answer was wrong.

| | Failovers | Changes, with the archive |
|---|---|---|
| Cores; goodput of `adjacent` | 12; 56,328/s | 6; 11,327/s |
| Audited programs; pairs | 2,842; 3.4 million | 4,361; 3.6 million |
| Recorded requests; purified results | 8,356; 351 | 36,260; 1,622 |
| Corrections on time | 100% | 100% |
| Latest final state of a recorded pair after its expiry | 0.48 s | 0.65 s |
| 200 programs on crossing routes | | All completed, with 99.6% of pairs consumed |

The overload caused only five refusals, each with its reason, and none of a recorded program. Earlier runs had thousands.

| Fault | Reservations/s before it | Longest gap in a stream, s | The same in the run of changes | Goal |
|---|---|---|---|---|
| A shard's leader is killed | 50,569 | 0.30 | 0.21 | 0.5 |
| A shard's leader is paused | 57,665 | 0.27 | 0.30 | 0.5 |
| A leader's host is killed | 58,189 | 0.27 | | 0.5 |
| A leader's host is cut off | | | 0.34, and 3.07 for one stream, which is the client's timeout at that host's gateway | 0.5 |
| The controller's host is killed | 61,364 | 1.18 | 0.68 | 1.5 |
| An executor's host is killed | | | 1.06 | 1.5 |

| Change | Duration, s | Longest gap in a stream, s | Longest Bell circuit, s |
|---|---|---|---|
| Two settings, and back | 7 | 0.37 | 0.73 |
| From 2 to 3 shards | 3 | 0.44 | 0.52 |
| Another number of workers | 3 | 0.35 | 0.48 |
| A host dies, is repaired on a spare after 15 s, returns and is removed | 32 | 0.75 | 0.96 |
| A rolling upgrade to an imitated later release | 55 | 0.35 | 0.99 |
| From 5 to 3 coordinators | 4 | 0.20 | 0.43 |

The goals were missed in the runs below whenever the cluster was overloaded. With over 200 running programs, a leader's failure then took up to 1.9 s, and the controller's up to 3.8 s after both fixes.

### Earlier runs

Each row is one run. No checked answer was wrong, no program failed, and nothing was found against P1 to P4. The load is the offered one, in remote operations/s.

| Run | Cores | Load | Faults and changes | Audited pairs | Late pairs | Other findings |
|---|---|---|---|---|---|---|
| 1 | 6 | 3 programs/s | The random campaign, with the archive: 12 changes and 11 faults | | 0 | |
| 2 | 12 | 58,000 | 10 faults, with the archive | 5.9 million | 0 | The backlog of reads. 131 submissions had no known outcome, and 14 reads of another user's program got 429 instead of 404 |
| 3 | 6 | 19,000 | 10 faults, an overload and crossing routes | 3.6 million | 0 | |
| 4 | 6 | 2 programs/s | 8 changes on `small`, with the archive | 132,000 | 0 | The longest pause was 0.67 s |
| 5 | 12 | 56,000 | 6 faults, of which 5 at 51,000 to 61,000 reservations/s | 4.3 million | 17,823, by up to 0.41 s | |
| 6 | 12 | 58,000 to 67,000 | Four runs with 6 failures of the controller and 6 others | 9.8 million | 25,377, by up to 0.70 s | The controller's return; one stop |
| 7 | 12 | 67,000 | Two runs with 9 failures of the controller, after the fix of its return | 5.3 million | 0 | Two stops |
| 8 | 12 | 58,000 | 6 faults, after both fixes | 3.3 million | 0 | |
| 9 | 6 | 10,000 | 5 faults, an overload, 5 changes and crossing routes, with the archive | 3.0 million | 0 | A Bell circuit took 2.35 s during the repair |
| 10 | 4 for the coordinators | 21,000 | As run 3, with the archive, beside an audit and 15% of stolen time | 3.9 million | 30,836, by up to 1.6 s | Replicas stalled for up to 3 s. One stream stopped for 46 s, and 94.9% of the crossing routes' pairs were consumed |
| 11 | 4 for the coordinators | 12,000 | Two resizes, on cores that ran a test suite | | | Replicas stalled for up to 22 s, and the cluster did not serve for 2 minutes. The run ended there, unchecked |
| 12 | 12 | 62,000 | 8 failures of the controller, after both fixes. The cluster was overloaded from the third on | 4.9 million | 32,260, by up to 0.94 s | No stop of every program |

### Changed tests

Every change to an existing test in the last 75 commits before this check, and in those during it, was read.

| Change | Verdict |
|---|---|
| A partial start no longer included the controller | Weaker, to save time. Restored |
| A follower's applied entries count only from its first delta | Stricter after that delta, but nothing bounded the time before it. It now has a limit |
| The program of a worker that loses messages is twice as long, and is repeated until the worker moves | The limit of 20 s for both is unchanged. Accepted |
| The test of the last reachable relay no longer requires exactly the heralded pairs | Extra pairs are documented, and its audit still requires every herald in time |
| The expected failure for a rising lifetime accepted any late pair | Weaker. The defect has since been fixed, and the mark removed |
| Latencies just below and above the refusal limit rose twice | They follow the limit, and still bracket it |
| Relays are paused while bits are in flight; slots are counted after every event; only corrections are lost in a stalled run | As strict, or stricter |
| The exponential condition of the compiler's limits is another input | The old one now compiles, which a new test requires. The limit is still tested |
| The test against needless detours became a limit on queries | Follows the design. Other tests of the file check the listing after that crash |

Not checked: real hosts, TLS, device traces, lost unsynced writes, wrong clocks, regions, deadlines and fair share. A partition drops messages in the sender.
