# What limits goodput

This is the analysis of 0.1.0. ledger-cpu.md, worker-transport.md, admission.md and long-route-limit.md follow it up: `adjacent` then took
about 320 us per operation in all roles and reached 72,735/s, near the simulator's figure with no CPU cost.

Runs of commits dad9de2 (`adjacent`) and 89ed5f4 (the rest) on an idle 32-vCPU virtual machine: 5 coordinators, 5 shards,
16 workers, 86 processes, fsync on, `time_scale` 1, at most 200 running programs, 60 s windows. `adjacent` is the median of
three runs, and the others are single runs. docs/performance.md has the commands.

## CPU microseconds per remote operation

| Role | `adjacent` | `all-pairs` | `mixed` | `deep` | `pinned` |
|---|---|---|---|---|---|
| Workers | 191 | 350 | 379 | 357 | 2,315 |
| Ledger, 25 replicas | 166 | 213 | 241 | 269 | 883 |
| Relays | 25 | 42 | 45 | 69 | 277 |
| Catalog | 16 | 26 | 27 | 42 | 126 |
| Compilers, gateways, samplers, load generator | 27 | 29 | 34 | 51 | 89 |
| Total | 425 | 660 | 726 | 788 | 3,690 |
| Budget: 32 cores at the bound | 356 | 561 | 520 | 1,724 | 2,935 |
| Cores used | 28.1 | 24.6 | 25.7 | 13.9 | 18.5 |

Only `deep` is within its budget, and it reaches 95% of its bound. The cost is not constant: at 46,048/s, `adjacent` took 217 us
in the workers. It also depends on the machine's load: a run on 8 cores took 153 us there and 118 us in the ledger (one shard).

## Links, bytes and flushes

`adjacent` consumes 99.9% of its pairs, so 66,321/s is 74% of the links' capacity. The kernel's counters over that whole run,
divided by about 5.1 million remote operations (3,648 programs, at the 1,390 pairs per program of the audited run):

| Counter | Whole run | Per remote operation |
|---|---|---|
| Loopback bytes | 8.75 GB | 1.7 kB |
| Loopback packets | 9.38 million | 1.8 |
| Bytes written to disk, all replicas | 18.0 GB | 3.5 kB |
| Disk flushes (not fsync calls, which the kernel can merge) | 107,155 | 0.021 |

## From the bound to the real runs

| `adjacent` | 200 programs allowed | More allowed |
|---|---|---|
| Bound | 89,910 | 89,910 |
| Simulator with no CPU cost, measured earlier | 73,900 | 77,500 (300 allowed) |
| Real processes | 66,321 (180 running) | 71,653 (400 allowed, 232 running, 20 s window) |

Two thirds of the gap at 200 programs, 16,000 of 23,600/s, remain with no CPU cost. The credit loop explains 4% of the bound
(slot-credits.md). I attribute the rest to links without a ready operation, because more programs help, but did not measure it.
With 200 allowed, only about 180 run on average although as many are queued. I did not trace why.

## The next bottleneck

- **`adjacent`: CPU.** At 425 us, 32 cores allow 75,300/s, about the simulator's figure, so better scheduling alone gains little.
  The workers' profile is flat (worker-latency.md). The columnar ledger (ledger-cpu.md) would save about 14 us per replica,
  or 70 us, which is the excess over the budget.
- **Multi-hop: the workers and the calendars.** On `pinned`, workers use 11.7 of their 16 cores at 46% of the bound, so 80% needs
  cheaper hops as well as denser bookings. That run and `deep` lost 138 vCPU-seconds to the host.

## Failed runs

- `--workers per-device` at peak fell to 2-19 remote operations/s, and 70 s into a 30 s workload it had 1,472 of 2,121 jobs left.
  I suspect that its real-time workers starve the other roles, but have no trace.
- `mixed` at 70% of its peak lost its report to my 110 s timeout, during the checks. One long program had delayed the drain.
- A fourth `adjacent` run, of 89ed5f4, was cut off by my timeout too. Its last progress lines showed 64,641/s and 59,746/s,
  with 159 vCPU-seconds lost to the host.
