# Running without real-time priority

## Problem

Most users may not use `SCHED_RR` or raise their session's CPU share. `adjacent` then had 10 ms of added latency at p99, where 5 is the
target, and collapsed beside another busy job.

All runs are `adjacent` with `--burst 200 --rate 60` and `real_time_priority=false`, on 32 vCPUs with 5 coordinators, 5 shards, 16 workers,
86 processes, fsync on and `time_scale` 1. *Steal* is the vCPU-seconds that a run of about 18 s waited for the host. Latencies are bucket limits.

## On an idle machine

One run each, with a window of 7 s. Steal moves the latency as much as any variant does, so compare rows of similar steal.

| Variant | Steal | Goodput | Added latency p99, ms |
|---|---|---|---|
| Real-time priority, twice | 42; 0 | 68,334; 72,751 | 7.5; 2 |
| Before, twice | 16; 4 | 69,181; 72,263 | 7.5; 5 |
| A time slice of 100 us for workers and relays | 11 | 69,391 | 5 |
| The other roles 8 levels nicer | 13 | 69,578 | 5 |
| The other roles at `SCHED_BATCH` | 41 | 63,642 | 7.5 |
| A session for each worker and relay | 37 | 65,865 | 7.5 |
| The slice and those sessions | 7 | 71,751 | 4 |
| The slice, niceness and `SCHED_BATCH`; with the sessions too | 13; 7 | 69,936; 71,014 | 4; 4 |
| The other roles at `SCHED_IDLE`; with the slice | 7; 0 | 71,258; 73,438 | 2.5; 2 |
| Workers and relays on 18 cores and the others on 14; with the slice | 14; 0 | 69,383; 71,359 | 5; 4 |
| The other roles kept off 16 cores | 8 | 71,183 | 4 |
| Each worker pinned to a core of its own | 1 | 73,172 | 2 |

The two best variants are not defaults, and were not tried under other load.

- `SCHED_IDLE` equals real-time priority, because the kernel wakes a worker on such a core as on an idle one. But a replica then has 0.3% of the
  weight of any ordinary process in its scheduling group, such as the user's own script in a container, and it cannot leave that class without privileges.
- A pinned worker cannot move away from another job, and two clusters would choose the same cores.

Timer slack was not tried: workers sleep on a timerfd, to which it does not apply. An earlier slice of 300 or 500 us had shown no effect on a shared machine.

The chosen design is the slice and the sessions below. It alternated with the old behavior, three times on each of two machines:

| Machine | Variant | Steal | Goodput | Added latency p99, ms | p99.9, ms |
|---|---|---|---|---|---|
| Quiet host, 10 s windows | Before | 18; 1; 0 | 68,516; 71,832; 72,292 | 7.5; 4; 4 | 10; 7.5; 7.5 |
| | After | 1; 3; 1 | 71,654; 71,922; 72,171 | 4; 4; 3 | 7.5; 5; 5 |
| Busy host, 7 s windows | Before | 69; 66; 55 | 55,066; 54,893; 59,134 | 15; 10; 10 | 25; 15; 15 |
| | After | 89; 41; 33 | **32,580**; 63,473; 65,511 | 10; 10; 7.5 | 25; 15; 10 |

So the gain on an idle machine is small, and the 10 ms that started this work were probably steal. In the worst run the running limit fell to about 80.

## Beside another job

The job is 32 busy loops in one session, on a machine that also ran other work. Windows are 10 s, except in the second row, where the job may have ended early.

| Variant | Goodput | Running | On time | Cores of workers, replicas |
|---|---|---|---|---|
| Before, with the loops in the load generator's session | 1,730 | 5 | 99.60% | 0.7, 2.2 |
| The slice, and sessions for workers and relays only, twice | 12,278; no report | 160 | 99.94% | 5.1, 2.5 |
| Sessions for ledger replicas too | 35,114 | 127 | 99.85% | 6.5, 5.5 |
| A session for every node, niced by role (chosen), twice | 37,354; 38,463 | 116; 109 | 99.90%; 99.96% | 6.7, 4.4; 7.1, 4.5 |
| The same with `max_late_share=1` | 54,126 | 199 | 99.90% | 7.8, 4.9 |
| Real-time priority | 70,871 | 200 | 100.00% | 9.9, 7.1 |
| One session, and a floor under the running limit, with and without the slice | 908; 1,955 | 102; 80 | 85%; 90% | 1.6, 2.9; 1.9, 3.4 |

**Shedding was not the cause of the collapse.** The kernel shared the CPU by session, so 86 processes together weighed as much as one job, and each
had a small part of that on its core. I first kept the running limit at 40% of its initial value while workers were not busy (commit cfb0235). That is the last
row: no more goodput, and a tenth of the corrections late. It was reverted.

A session of its own gives a process the weight that it would have on a kernel without that grouping. Niceness counts only within a session,
so each node also sets its session's. The kernel allows an unprivileged user one such change per 100 ms, hence the retries. A cluster that may
raise its one session's share is unchanged, and so is one whose workers outnumber the cores.

## What remains

- Beside the other job, added latency is still 15 ms at p99, and shedding still costs 30% of the goodput for no gain in timeliness. A controller could test
  whether a decrease lowered the late share.
- Under a CPU control group, as on most systemd desktops and in containers, sessions have no effect. Only the slice and the niceness apply. That was not measured.

## A worker per device

Nothing cheap lifted it. With 276 workers, a remote operation costs 1,200 to 1,500 us of worker CPU time, which by my count is about 25 wake-ups, and
corrections become late at some 20 running programs. Single runs with windows of 8 to 10 s:

| Variant | Shared machine | Idle machine, steal 69 to 98 |
|---|---|---|
| Default | 11,724 | 8,848 |
| The short slice | 9,951 | 9,379 |
| The slice, and reports every 100 ms | 9,382 | |
| The same with a tick of 600 us and the longest relay holds | | 9,092 |
| The longest relay holds, and requests held 6 ms | 9,819 | |
| The slice, a tick of 600 us, and replicas 6 levels nicer | 7,954 | |
| `max_late_share=0.1` | 7,425, with 98.3% on time | |
| Real-time priority | 6,015, with 13 programs; the run took 70 s instead of 23 | |
