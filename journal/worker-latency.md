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
