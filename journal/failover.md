# Losing a coordinator at peak load

## Problem

When a whole coordinator fails at peak load, goodput must be back at 90% within 500 ms, no program may fail, and the
coordinator's catch-up must not make corrections late.

All figures are from `qlease experiment failover` on one 32-core machine that others used too: 5 coordinators, 5 shards,
12 workers, fsync on, `time_scale` 1.

## Measuring it

- The public counters are cached for 100 ms and refreshed every 250 ms, so the experiment reads every shard's leader
  itself, every 25 ms. Growth counts when the probe receives it, which includes the probe's own search for the new leader.
- A plain "back at 90%" would pass almost at once. One coordinator leads one shard of five, devices keep working under
  their leases, and the backlog then commits in one burst. So recovery needs three things together: every shard has
  acknowledged an operation under a live leader, the last 100 ms are at 90%, and so is the following second.
- A paused replica is still a voter when it wakes. Catch-up therefore also waits until it is within 16 entries of the others.
- The first version ran the chaos test's replacement nodes. They share the load generator's scheduling group, and start
  without the supervisor's shared imports. The experiment now signals the supervisor's own processes. That was not the
  cause of the trouble below, although it was the first guess.

## Elections without a fault

A trial should have two leader changes: away from the failed coordinator, and back. The first trials had 7 to 22, and one
had 107. Leaders were being deposed about once a second with no fault at all.

The guesses were garbage collection, snapshots and the disk. Sampling `/proc/PID/schedstat` of every ledger replica
refuted all three: in gaps of 130 to 545 ms a replica used 10 to 70 ms of CPU, had no major fault, and spent nearly all
the rest runnable, while 8% of the machine was idle. Workers run at `SCHED_RR` and were 85 to 97% busy, and the kernel is
slow to move an ordinary thread off a core that a real-time thread occupies.

| Option | Outcome |
|---|---|
| A longer or adaptive election timeout | Not built. The pair limit leaves about 400 ms for an election, and the waits were longer than that |
| Pin workers and replicas to separate cores | Not built. Two clusters on one machine would choose the same cores |
| Every replica at real-time priority | Not built. 25 replicas use 9 cores, which would move the starvation to their storage threads |
| Only leaders at real-time priority, below workers | Chosen. The kernel moves a real-time thread at once, and leaders use about 3 cores |

| Kills | Load average | Leader changes per trial | Recovery, ms | Rollbacks | Catch-up, s |
|---|---|---|---|---|---|
| Before, 8 trials | 29 to 43 | 7 to 107 | 113 to 666 | 946 | 4.7 to 29 |
| Before, 5 trials | about 50 | 6 to 18 | 236 to 445 | at least 80 | 3.8 to 7.7 in the first three |
| After, 5 trials | 41 to 66 | 1 to 3 | 81 to 316 | 37 | 13 to 28 |
| After, 4 trials | 62 to 92 | 2 | 269 to 400 | 26 | 14 to 62 |

The recoveries under 150 ms are trials in which the coordinator led no shard at the time. The runs were not alternated.
Ten pauses after the change took 239 to 461 ms, with 2 leader changes in nine of them.
The priority applies only to a local cluster with at least 8 cores; on separate hosts no worker competes with a leader.

Catch-up became slower with this change, because a returning replica is an ordinary process. [catch-up.md](catch-up.md) continues there.

## The margin

Timestamps in a few trials put the pre-vote at 150 ms after the fault and the new leader's first applied entry at 185 to 210 ms,
but once at 360 ms, when followers took 190 ms to grant the pre-vote. The workers' resent reports and the probe's own search take the rest.

**The grace for a snapshot was a hidden miss.** A leader announced each snapshot, and followers then waited 750 ms. It spends about
30 ms of every 6.5 s in one, so about one series of 20 trials in ten would have failed. The wait is now 375 ms, or more after a slow
snapshot. An election costs about as much as a longer stall would. Rarer snapshots on the leader were not built: its log would
take 100 MiB more memory.

**Every replica at real-time priority** was built this time, with its log writer, and dropped. Followers then answered a pre-vote
within 10 ms, but everything else starved: the start of a process, the bulk writer, the gateways and the probe. One run each, at a
load average of about 80:

| Real-time replicas | Recovery, ms | Catch-up, s | Longest gap in reads, ms | Time per trial, s |
|---|---|---|---|---|
| Leaders | 306, 286, 381 | 11.9, 7.0, 4.6 | 400 | not recorded; three trials and the audit took under 100 |
| All | 278, 349 | 9.1, 7.6 | 851 | about 20, and the third had not ended after 40 |

Why that third trial was so slow was not established. Four more kills with this priority all caught up within 8 s.

**A trial without an election.** One of ten kills recovered in 75 ms, because that coordinator had lost its shard shortly before. A
trial now waits for the coordinator to lead, and reports how many shards it led.

## What remains

- **The first kill of a run is the worst.** In two runs of ten on an idle machine it had 7.5 and 10 ms of added latency during catch-up,
  and later ones 2 to 4, with one exception. Those runs waited 175 and 262 vCPU-seconds for the host; three runs with 2 to 12 had 2.5 ms
  at most. The next section has the cause.
- **Followers still starve sometimes.** Four times in 160 s a leader resigned because it had heard no majority for 300 ms.
  The shard then acknowledged nothing for up to 1 s.
- **With twice as many runnable processes as cores** (load average 60 to 70, before the change), every group held elections
  continuously and catch-up did not finish. Nothing damps that: the election timeout does not grow after needless elections.

## Latency during catch-up is the host's

The suspects were the start of the processes, the replay, the snapshot transfer, reconnections in the workers, and faults on memory that the
guest had never touched. I logged every turn of a worker that came over 3 ms late, with its CPU time and its wait for a core, and the machine's steal
in each phase of a trial. These are kills with 16 workers; steal is in vCPUs, and stalls are summed over the workers.

| Machine | Kills | Steal before the kill; in catch-up | Stalls per second before; in catch-up | Added latency p99 in catch-up, ms |
|---|---|---|---|---|
| Other jobs, quiet host | 3 | 0.01; 0.01 to 0.03 | 0 to 1; 1 to 2 | 2 to 2.5 |
| Idle, quiet host | 9 | Not recorded; 0.01 to 0.8 | Not recorded | 2 to 3, and the same range before the kill |
| Idle, busy host | 2 | 4.2 to 4.8; 3.1 to 3.6 | 81 to 189; 56 to 81 | 7.5 |
| The same, earlier | 3 | 7.7 to 9.1; 7.4 to 8.8 | 116 to 293; 124 to 441 | 7.5 to 15 |

Without steal, catch-up adds nothing that the histogram shows, in the first kill of a run or a later one. With steal, workers stall about as often before the
kill. Under 10% of the stalled time was a wait for a core, and over half was neither that nor CPU time. Touching 4 GiB of new memory caused no steal,
which refutes that guess. Nothing was changed in the nodes. A trial now reports `baseline_p99_ms` and `catch_up_steal_cores`, so that a miss can be attributed.

The nine kills on the quiet host recovered in 139 to 243 ms. On the machine with other jobs, six took 290 to 463 ms. In three of those the new leader was
ready after 188 to 217 ms, and the rest was the probe, which shares a process with the load generator.
