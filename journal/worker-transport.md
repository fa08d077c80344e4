# What it costs to move a message between workers

## Problem

Real processes reached 5,049/s on `pinned`, and the simulator without CPU cost about 7,900/s. Half of a worker's profile was below
the devices: socket calls, timer calls and the event loop.

Unless a table says otherwise, runs are at peak with 200 programs on `reference`, with 32 vCPUs, 5 coordinators, 5 shards,
16 workers, 86 processes, fsync on and `time_scale` 1. *Shared* means that other jobs kept the load average between 20 and 100, so
such runs show only large effects. Windows are 6 to 10 s, which favors short programs: compare the figures only with each other.

## The roofline

One worker on `pinned` was 69% busy. Each second it made 2,076 turns, 4,245 socket writes, 5,146 reads and 6,213 timer, `poll` and
`epoll` calls. A write took about 30 us there. In a loop in one process, with warm caches:

| Primitive | CPU us |
|---|---|
| Send and receive 150 bytes: loopback TCP | 6.6 |
| The same: Unix stream or datagram socket | 3.8, 3.9 |
| The same: pipe | 1.4 |
| `epoll_wait` that does not block | 0.5 |
| Arming a timerfd 250 us ahead | 12.5 |
| Sleeping 250 us: timerfd and `poll`; `select`; `time.sleep` | 44; 48; 50 |

So the floor is the hypervisor's: 4,000 sleeps a second cost a fifth of a core with any API. That also rules out a gain from
replacing uvloop and the timerfd, as socket-runner.md found. Frames have no such floor.

## One pipe per receiver

| Option | Verdict |
|---|---|
| Unix sockets | Half of TCP's cost, and still one read per peer |
| Shared-memory rings | Not built. They would save about 1.4 us more per frame, and need their own memory ordering, wake-up and recovery from a dead writer. |
| A named pipe in the data directory | Not built. A write updates the inode's time, so I expected it to wait for the file system's journal. |
| An anonymous pipe, opened through `/proc` (chosen) | The kernel keeps writes of up to 4 KiB whole, one read returns the frames of all peers, and the event loop wakes an idle receiver. |

The TCP connection stays: it authenticates the peer, carries the pipe's address and a token for it, takes what is too large or does
not fit, and its end revokes the token. Faults are injected above it, so they apply unchanged. Replicas and grants stay on TCP, because
a small message that overtakes a large one makes those protocols resend. With TLS there are no pipes, so that option still means that
everything is encrypted.

The runner used to arm the timer and block even when its deadline had passed. Now it waits for up to 40 us in a loop instead.

| `pinned`, shared, one run each | Goodput | Worker us per operation | Relay us | Added latency p99, ms | Rollbacks |
|---|---|---|---|---|---|
| Before | 5,965 | 1,960 | 248 | 5 | 519 |
| Pipes | 6,726 | 1,629 | 169 | 3 | 152 |
| Pipes, and no timer for short waits | 6,795 | 1,580 | 166 | 2.5 | 65 |

Alternating runs of the first and the last variant, later and still shared, showed a much smaller gain. The idle machine was not free.

| Workload | Variant | Goodput | Worker us | Relay us | Rollbacks |
|---|---|---|---|---|---|
| `pinned` | Before | 5,998, 6,317, 6,732 | 1,847-1,981 | 209-245 | 88-290 |
| | After | 6,737, 6,344, 6,708 | 1,686-1,793 | 162-181 | 26-146 |
| `adjacent` | Before | 66,009, 66,765 | 180-182 | 22 | 0-56 |
| | After | 67,364, 63,667 | 171-174 | 19 | 0 |

So the CPU saving is consistent, about 5-10% in workers and 15-25% in relays, but the goodput ranges overlap. A worker that finishes
a turn sooner takes more and smaller turns, which probably hides part of the saving.

## What remained

Clock reads around each step of one worker on `pinned` gave these shares of a core, at 7,305/s. They raised its load to 82%.

| Step | Per second | Us each | Share |
|---|---|---|---|
| Device events | 54,901 | 8.9 | 49% |
| Link frames received | 5,469 | 12 | 6.6% |
| Relay frames received | 2,188 | 17 | 3.7% |
| Writing a turn's frames | 2,337 | 20 | 4.7% |
| Encoding frames, and the rest of a turn | 2,616 | 17 | 4.4% |
| Arming the timer | 1,501 | 18 | 2.7% |
| Waking up, reading and the event loop (the remainder) | 2,616 | about 30 | about 8% |

An event ran 207 us late on average, and the throttle stayed at level 0. In the simulator a tick of 50, 250 and 500 us gives 8,465,
8,391 and 8,159/s, so latency of this size costs little. Not letting probes and bookings wait for a shared frame gave 8,325/s.

Two changes were measured together, because each is near the noise: a dispatcher per link end with fast paths in the channel and the
graph walk, and freeing an attempt at its correction and not in the next timer event, which took 1.4 ms on `adjacent`. Each cell below
is three alternating runs on an idle machine. A row varies one setting of the bold row above it.

| Variant | `mixed` goodput | Worker us | `pinned` goodput | Worker us |
|---|---|---|---|---|
| **Before** | 38,585-39,892 | 278-296 | 7,482-7,650 | 1,459-1,497 |
| 12 workers | 39,297-40,072 | 233-237 | | |
| 22 workers | 38,392-39,012 | 348-358 | 7,423-7,622 | 1,851-1,909 |
| **Fewer calls** | 39,788-40,008 | 274-282 | 7,578-7,682 | 1,398-1,446 |
| Corrections held up to 5 ms in the worker and the relay | 39,717-40,823 | 269-279 | 7,526-7,625 | 1,395-1,428 |
| Tick of 400 us | 39,189-39,367 | 250-256 | | |

Goodput is the same with 12, 16 and 22 workers, so worker CPU no longer limits these workloads on 32 cores, and I stopped there.
A wrong guess: longer holds did not save the relays anything (32-34 us per operation on `mixed` either way, and 160-164 against 146-152
on `pinned`). Their time goes to timers, and holds that differ by worker need more of those.

The default stays at half of the cores, because `adjacent` needs 10.5 cores of workers; I did not sweep that workload.
On 8 shared cores, one run each of `adjacent` gave 21,214/s with 3 workers, 29,217/s with the default of 4, and 22,702/s with 5.

| Tried on `adjacent`, shared, one run each | Result |
|---|---|
| Pinning each worker to a core | 62,260/s against 62,383/s. A worker migrated only 5 times a second anyway. |
| Never sleeping within a tick | 58,351/s, with 888 rollbacks against 34 |
| A scheduler slice of 300 or 500 us for workers without real-time priority | No change in added latency |
| Garbage collection (only observed) | One young collection of 6 ms in 5 s on one workload, and under 2 ms in all on the other |

## TLS

uvloop's TLS asks for 256 KiB in each read, and ends each read with an exception. In a fresh process that allocation is above glibc's
`mmap` threshold, so `strace` showed `mmap`, `mremap` and `munmap` for every frame. The workers that I profiled did not make those
calls, so they started from the second row; which row applies depends on a process's earlier allocations.

| One 120-byte frame sent and received after a 1 ms sleep; shared | CPU us, three runs |
|---|---|
| uvloop's TLS | 132, 114, 104 |
| The same with a raised `mmap` threshold | 81, 52, 63 |
| `ssl.MemoryBIO`, read record by record (chosen) | 47, 49, 54 |
| No TLS | 27, 45, 32 |

## Frames on one-core hosts

With a worker per processor, pure TCP acknowledgements were 16% of the segments on loopback, so I did not build a UDP transport.
Nearly every herald and every credit is its own frame. These are from the simulator, with 24 processors, 1.4 ms of one-way latency and
the planner's settings, per worker and second:

| Variant | Remote operations | Link frames sent | Relay frames sent and received |
|---|---|---|---|
| `request_hold_us` 6,000, `relay_min_hold_us` 5,000 | 500 | 1,000 | 618 |
| `request_hold_us` 12,000 | 502 | 951 | 617 |
| The same, `relay_min_hold_us` 8,000 | 503 | 954 | 545 |
| The same, `relay_min_hold_us` 11,000 | 497 | 944 | 474 |
| A herald waits for the next one if that is born within 1 ms (not kept) | 492 | 892 | 616 |
| The same within 2 ms (not kept) | 472 | 800 | 608 |

## A worker per device on one machine

With 276 workers a wake-up rarely serves two events, and each worker reports to every shard. Most of the gain came from the new load
shedding (load-shedding.md). Commit 6f1952a also gave such clusters the tick, holds and report interval of one-core hosts. These runs
are `adjacent` on the shared machine, with 346 processes and 16 s windows; the last two rows alternated three times.

| Variant | Goodput | On time | Consumed | Rollbacks |
|---|---|---|---|---|
| Pipes, earlier load shedding (one 10 s window) | 4,605 | 89.6% | 36% | 9,668 |
| Pipes, new load shedding (default) | 11,003, 10,103, 10,467 | 99.88-99.96% | 98% | 144-257 |
| The same with the settings of one-core hosts | 11,622, 13,194, 14,859 | 99.68-99.76% | 94% | 1,295-1,401 |

I reverted that commit: it gains 26% at the median, but makes three times as many attempts late and wastes 6% of the pairs. The
options are `--set worker_tick_us=1000 --set relay_batch_us=12500 --set relay_hold_us=12500 --set request_hold_us=6000 --set
report_interval_ms=100`. Real-time priority for these workers still collapses: with similar settings, the earlier load shedding and a burst
of 200 programs, goodput was 0 when I ended the run after 108 s.
