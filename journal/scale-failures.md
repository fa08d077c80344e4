# Reproducing the failures at scale

## Problem

A passing run proves little unless the same conditions break a design without the protection. Each experiment therefore
has a control, and a control that passes makes the verdict `inconclusive`. Real-process figures are from one shared
32-core machine with 5 coordinators, 5 shards, 12 workers, fsync on and `time_scale` 1.

## Hold-and-wait

The simulator suffices, because the failure is in the protocol. Programs have 400 operations, since even then the control
takes several CPU minutes. With seeds 1, 2 and 3 the default consumed 95.5%, 96.7% and 95.7% of its pairs, and 96.2% with
seed 1 on later code. The margin over 95% is small.

The first definition of starvation counted time in the admission queue. Seed 3 then failed: two programs waited 2.7 s to
be placed, and all 200 finished. That wait is admission's decision and not hold-and-wait, so it is now a figure of its
own and starvation counts from placement. The definition was changed after that failure. A review found that less strict,
so the queue wait has the 2 s limit again. Seed 1 passes, and seed 3 still fails it, at 2.77 s.

The example needed a small case in which `greedy` visibly fails. Fewer slots seemed the obvious way, but they break the
default too. Each run had 4 s of virtual time:

| Grid, slots, programs | Consumed by `greedy` | By the default |
|---|---|---|
| 3 x 8, 2, 16 | 13% | 17% |
| 4 x 6, 3, 24 | 30% | 56% |
| 3 x 8, 4, 24 | 56% | 87% |
| 2 x 10, 8, 32 (the example) | 63% | 97% |

## Duplicate consumption

The first control passed. Six leader failures made workers resend 38 reports, and removing deduplication changed nothing:
a worker learns of a new leader from a grant, that grant acknowledges everything committed, and only the rest is resent.
Repeats of committed reports come from a duplicating network or a slow commit instead. The simulated runs now replay the
last 50 ms of reports to the successor, as a client that retries blindly would. The control then has 236 to 366
violations. Those that were inspected are second final states, because the join refuses to report an operation twice.

The runs on real processes have only the workers' own retries.

## Queueing delay

The simulator has no CPU cost, so a busy leader is a leader paused for 30 ms at a time. On real processes the ledger's
load goes to the leaders directly, on the reasoning that a gateway costs more per listing and would saturate first.

The collapse shows in goodput more than in the on-time share. In the control 93% of corrections were on time, but each late
one rolls a program back, and goodput fell from 33,528/s to 5,767/s. The leaders used only half a core each, at a load
average of 76 to 92, so these runs saturated the machine and not each process.

## Overload

Admission had only run in the simulator. On real processes, with a burst at four times the measured peak:

| | Load average | Burst goodput / peak | Light users refused | Their submit latency, p50 | Their slowdown |
|---|---|---|---|---|---|
| First run | 46 to 52 | 89.7% | 37% | 2.7 s | 2.6 |
| After three changes | 54 to 62 | 102% | 6.7% | 1.0 s | 1.94 |

These are single runs. Between them the compilers per gateway also went from two to three, and the killed coordinator
became the one that leads the catalog. Only the second change was measured alone.

1. **A compiler idled during a lookup.** After waiting 0.5 s, a submission asked its shard whether a retry had already
   succeeded, while it held a compiler. That takes a log commit, and the compilation takes 10 ms, so a queue that had once
   formed drained more slowly. Bodies up to 512 KiB are now looked up after the compiler is released.
2. **A flood held the queue at its limit.** The usage that is still admitted fell linearly over the queue's last eighth, so
   the queue settled at 195 to 200 of 200 and light users often found it full. In a model with the real admission code and
   equal sharing of 66,000 operations/s, exponents 1, 3 and 5 refused 43, 27 and 28 of 430 light submissions, and the queue
   ended at 199, 189 and 186. The exponent is now 3.
3. **Leaders run at real-time priority.** The first run had 93 elections; see [failover.md](failover.md).

The control ran later, on an idle machine. Its first run waited 675 vCPU-seconds for the host and measured a peak of only 30,088/s; it missed
the limit on slowdown, at 2.81. The second is in the docs, and misses three targets narrowly. Its refusals were not attributed, but
it leaves the gateways' own limits in place, so it is milder than having no admission at all.

The catalog was suspected too. Admission and dispatch took 0.45 to 0.55 of a core at 190 submissions/s, so it was left alone.
The slowdown of 1.94 is close to its limit, and 1 s of it is still submit latency.

## `queueing-delay` on real processes

These runs are from before the devices were replaced by the kernel.

A late correction rolls its program back and counts once, so the share on time stays high. The bursts also slow commits, which costs goodput in both runs; the cause of the rollbacks in `bursts` is not known. They use node credentials, so no client can send them. Single runs of
`qlease experiment queueing-delay` on 32 otherwise idle cores:

| | Target | `control` | `bursts` | `default` |
|---|---|---|---|---|
| Corrections on time | 99.9% | 99.24% | 99.97% | 100% |
| Remote operations/s | | 10,556 | 28,840 | 36,886 |
| Rollbacks | | 2,591 | 313 | 0 |

## Why the runs have their shape

- **`duplicate-consumption`.** A worker resends only what the new leader has not acknowledged, so its retries rarely repeat a committed report. The simulated
  runs therefore also replay recent reports after each fault. No setting removes deduplication.
- **`queueing-delay`.** A leader lets corrections pass listings and estimates, so `bursts` adds status requests that occupy every ledger replica for 250 of each 400 ms.
  In the simulator, pauses of the leader stand for them, because computation takes no virtual time.
- **`failover`.** The control is a pause, because after a kill the closed connections would start the election at once. Goodput has recovered when every shard has acknowledged an operation
  under a live leader, and both the last 100 ms and the following second reach 90% of the rate before the fault.

## Verdicts of the simulated runs before release 0.8.0

Each ran once on one core of a busy machine, with seed 1. The clock is virtual, so the load does not change the results.

| Experiment | Control | Default | Verdict |
|---|---|---|---|
| `hold-and-wait` | 40.5% of pairs consumed, 8 programs starved | 99.6%, none starved, no wait in the queue | Passed |
| `duplicate-consumption` | 14,681 violations | None in 3,476 pairs | Passed |
| `queueing-delay` | 99.49% of corrections on time | 100% | Passed |

`hold-and-wait` still [misses its limit on the queue](bugs/idle-testbed-kept-programs-waiting.md) on seeds that pin too many data qubits to one processor.

On real processes with 32 cores, `queueing-delay` passed at a3aa178e: the default had every attempt on time, the bursts 99.962%, and the control 99.87%.
I stopped `duplicate-consumption`, `failover` and `overload` after 150 s each, so they have no verdict. The first eight kills of `failover` resumed in 145 to 211 ms.
Its last sample had no goodput, which I take for the effect of that stop.
