# Keeping corrections on time on a busy machine

## Problem

The first full run missed 1.2% of attempts and rolled back 11,877 times in 40 s. Goodput fell as load rose, from 38,198/s
at half of the bound to 26,839/s at 80%. Added latency was 1.5-2 ms at the median but 15-25 ms at p99, while workers were
60-70% busy on average. So they were waiting for a core, not working. The other roles were already niced, but that does
not help against unrelated jobs, which the kernel groups by session and weighs equally.

## Changes

`adjacent`, 32 cores shared with other jobs (load average 30-47), 5 coordinators, 5 shards, 12 workers, fsync on,
`time_scale` 1, single runs of 12-16 s.

| Change | Goodput | On time | Added latency p99 | Worker us per remote operation |
|---|---|---|---|---|
| Start, half load | 38,198 | 99.820% | 15 ms | 213 |
| Workers and relays at `SCHED_RR`, 70% load | 44,273 | 100.000% | 2.5 ms | 241 |
| The same at peak, with the whole cluster above the other jobs | 66,303 | 99.989% | 2.5 ms | 169 |
| Messages do not wake a worker within one tick of its next event | 66,677 | 99.995% | 2.5 ms | 157 |
| Tick of 300 us instead of 150 | 65,988 | 100.000% | 2.5 ms | 143 |

CPU per operation falls as load rises, because a wake-up costs about as much as the events of several operations. A
longer tick therefore costs almost no goodput until the credit loop grows (see slot-credits.md).

## On an otherwise idle machine

The figures above flattered the system. A fresh 32-vCPU virtual machine gave only 48,000-55,000/s: the workers were 95%
busy, and with 27 vCPUs in use everything ran at about half its single-process speed. Each row is three alternating runs of
`adjacent` at peak (200 programs, 5 coordinators, 5 shards, fsync on, `time_scale` 1, windows of 7-9 s). Rows of different
groups come from different machines, whose hosts took up to 430 vCPU-seconds from a run.

| Group | Variant | Goodput | Rollbacks | Worker us per remote operation |
|---|---|---|---|---|
| 1 | Baseline, 12 workers | 48,470-54,079 | 853-1,264 | 217-241 |
| 1 | Compressed programs, tick 250 us | 51,674-55,125 | 907-1,264 | 207-224 |
| 1 | The same without real-time priority | 39,450-52,150 | 478-3,136 | 204-250 |
| 1 | The same with coalesced wake-ups | 52,229-56,080 | 233-543 | 205-229 |
| 1 | The same with 16 workers and a tick of 100 us | 46,274-52,616 | 207-451 | 292-320 |
| 2 | Link delays count from sending; pyenv's interpreter | 50,864-57,645 | 616-1,045 | 197-220 |
| 2 | Coalesced | 53,049-60,968 | 100-185 | 186-202 |
| 2 | Debian's interpreter, not coalesced | 58,374-62,982 | 536-769 | 180-189 |
| 2 | Debian's, coalesced | 61,218-62,519 | 7-177 | 172-177 |
| 2 | Debian's, coalesced, tick 350 us | 60,694-63,599 | 0-29 | 165-179 |
| 2 | Debian's, coalesced, 14 workers | 57,217-63,273 | 0-10 | 189-198 |
| 3 | Debian's, coalesced, 16 workers | 44,574-62,710 | 0-353 | 197-247 |
| 3 | The same, corrections held 2 ms in the worker and 1.5 ms in the relay (default) | 60,351-65,269 | 0-68 | 182-201 |

- A wrong guess: a shorter tick with more workers should have shortened the credit loop. It spent the CPU on wake-ups and
  starved the ledger.
- pyenv builds CPython without profile-guided optimization. A loop of method calls took 0.41 s there and 0.25 s on Debian's
  build of the same minor version, and goodput differed by 6% at the median. `make` now prefers the distribution's.
- Without coalescing, the worst added latency was nearly always about 50 ms. I suspect the kernel's reserve for ordinary
  tasks, which suspends a real-time process that never sleeps, but did not trace it.
- Starting a link message's delay at an upper bound on its sending time, instead of on arrival, and trimming calls on the
  one-hop path, were measured only together: 18,145-18,545/s became 18,412-18,932/s on 24 processors in the simulator. The
  worker's profile is flat, at about 300 Python calls per remote operation.
- On `pinned` with 16 workers, the longer holds raised goodput from 5,755-7,109/s to 6,455-7,332/s. A tick of 400 us saved
  7% of worker CPU there and cost one point of consumed share.

[unprivileged-scheduling.md](unprivileged-scheduling.md) covers users who may not have that priority.

## Real-time priority has a limit

With one worker per device, 276 real-time processes on 32 cores left the replicas no CPU time. At peak load goodput swung
between 0 and 5,093/s, and none of three runs ended before its timeout. Workers now ask for the priority only while they do
not outnumber the cores. Three alternating runs then gave 3,249, 4,091 and 3,887/s with 89-90% on time: admission reacts, but
too slowly to keep the workers on time. The default layout was unchanged in the same runs (10 s windows): 63,428, 67,048 and
66,792/s before, and 63,933, 65,854 and 66,926/s after.

In the 30-minute run the catalog grew from 84 MiB to a plateau of 138-150 MiB; record-store-scale.md has the cause and the fix.
