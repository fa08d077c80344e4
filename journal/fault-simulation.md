# Fault simulation and the audit

## Problem

The promises must hold under faults that are rare, and worse in combination. A real cluster meets about one fault in
3 s and cannot replay it.

## Decisions

**Run the production nodes, not a model.** Only the environment, the disk and HTTP are replaced. A seed costs
0.58 CPU seconds (600 seeds in 349 s) for about 4 faults and 420 operations. In a profile, 80% of the time is inside the
nodes' turns and 8% in the audit, so a faster event loop would gain little.

**Few kinds of fault per seed.** Each seed draws 1 to 5 kinds and repeats them. Three of the first four failures needed
two or more one-way partitions at once.

**Pause between two clock reads.** The process's local time jumps at its n-th read, and what it sends afterwards waits
until then. The first version also delivered those messages after a crash during the pause, which gave two false
failures (see `bugs-found.md`).

**Measure the fault mix with planted defects.** Seeds that report the expected promise:

| Defect | Independent faults only | With the changes below |
|---|---|---|
| No expiry check | 17 of 100 | not measured |
| No retry deduplication | 13 of 100 | not measured |
| Voting before catch-up | 0 of 100 | 5 of 60 |
| Acknowledgement before quorum | 0 of 100, though 6 ended in an exception of a replica | 2 of 60, and 1 exception |

I had expected independent disk faults and crashes to expose early voting. They did not: it takes a commit on a bare
majority, the loss of one of those disks, and the absence of the other holders, in that order. The `stale majority`
fault does this directly. For early acknowledgement, a replica notices the diverged log and raises first, so the disks
are now audited after an exception too.

**Outages come from the faults, not from progress.** P5's limit is promised only while a majority is available. Excusing
every period without commits would have been simplest, and would have hidden seed 4667, where a healthy majority made no
progress. The simulator instead tests every 10 ms for a connected majority of running voters. For a data directory,
restarts are taken from the node logs, and anything else must be declared.

**A herald that the ledger never saw.** A killed worker cannot report, so such a herald is excused if its lease was
revoked in time. In a stopped cluster every worker has ended, which would excuse too much. Reports apply in order, so a
herald is never excused if the ledger has a later one from the same process.

**Partitions on one machine** need no privileges: `chaos` starts each node through the production entry point with a
runner that drops or delays what it sends. The production runner has no fault hooks. A full disk is a file size limit
of 0, set from outside.

## How much room P5 has

I expected a worker crash followed by a leader failure to come close to the limit of 1.04 s. Sweeping the leader's
failure from 400 ms before the crash to 675 ms after it, in steps of 25 ms with 5 coordinators, gave these longest times
from a herald to its final state:

| Leader failure | Longest |
|---|---|
| Crash | 0.651 s |
| Cut off from its followers | 0.651 s |
| Receives nothing | 0.662 s |

`finalized_at` is the time at which the entry was proposed. A leader that receives nothing still replicates its entries,
and its successor commits them, so in that row the commit can be up to one failover later than the figure.

## Audit speed

Replicas and trace files are split by program in parallel, and equal copies of a program are decoded once.

| Data | Processes | Wall time | CPU time |
|---|---|---|---|
| 1.13 million operations, 1.65 million device events, 10 replicas | 4 | 6.8 s | 23 s |
| 3.33 million operations, 6.55 million device events, 25 replicas | 4 | 29.6 s | 109 s |

Both were measured on a 32-core machine that was busy with other work.

## Campaigns before 0.7.0

Each batch took new seeds in turn from these ranges. *Ordinary* seeds start at 400,000, 600,000, 1,400,000, 2,400,000, 30,000,000, 1,000,400,000, 1,002,400,000, 1,030,000,000, 2,000,400,000,
3,000,400,000, 5,000,400,000 and 5,030,000,000. Seeds with *changes* start at 100,400,000, 200,400,000, 200,600,000, 1,200,400,000, 2,200,400,000 and 5,200,400,000. *Recovery* seeds are those of
`tests.raft.recovery_faults` from 1,000,000 on, six for each offset. On a busy machine a seed took about 2.8, 8.5 and 2.1 s of a core, so the goals of 20,000, 10,000 and 5,000 were missed.

| Commit | First offset | Ordinary | Changes | Recovery | Failed seeds |
|---|---|---|---|---|---|
| 89715480 | 0 | 4,344 | 2,171 | 2,166 | 3,000,400,131 and 2,200,400,227 |
| 67017c45 | 400 | 952 | 474 | 474 | 3,000,400,411 |
| 6c91a7fd | 500 | 1,440 | 720 | 716 | 3,000,400,539 |
| f02bb04c | 1,000 | 934 | 462 | 462 | 2,200,401,041 |
| All | | 7,670 | 3,827 | 3,818 | 5 |

| Kind | Seeds | Cause |
|---|---|---|
| P5: 25 and 2 pairs were never listed | 2,200,400,227 and 3,000,400,539 | The known case: a controller was killed with most holders of its copies. I traced the holders of the second, and read only the first one's faults |
| Liveness, and the P5 reports for the last heralds of a program that still runs | The other three | A program that purifies on a poor route committed an operation every 2 s or more, and needed longer than the audit's 60 s. The scenario draws it; the limit is unchanged |

No seed broke P1 to P4 or P6, gave a wrong answer, or listed a pair late. Of five seeds that had shown late pairs, only 1,002,000,321 still did at 89715480: its leader dies while half of all messages take up to 400 ms,
and the followers time out 0.7 s later. My reading is that delayed appends restart their timers. I left the timers alone.

The seeds change a testbed only slightly, which hid [a livelock](bugs/timeouts-after-a-lifetime-change.md). After its fix, 116 seeds from 100,700,000 ran with lifetimes of 40 ms to 20 s, and
large changes of delays, slots and success probabilities. None failed. Those draws are not in the repository.
