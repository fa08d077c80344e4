# Release 0.8.0 at full size

## Questions

One machine cannot run 543 nodes at this load, its frames cost a tenth as much, and it has no round trip. So these need `service` on `xlarge` and 400 one-core hosts. Ten hosts first try the scripts.

1. Does `--scale 0.75` keep every promise through five power failures, and how soon do programs resume after each?
2. Why do the backbone's relays have no idle time [after its failure](saturated-leaders.md#on-400-hosts), and why do its programs need 3 s to resume?
3. Where does the time go without faults?
4. Does `--scale 1.04` last for five minutes, and does twice that load keep its goodput and the time limit of P5?

## Runs

All are single runs on 400 one-core hosts with TLS, 5 coordinators, 21 regions, fsync on and `time_scale` 1, with three 8-core clients. The plans used the speeds of `doctor`'s loop.
The two series had other hosts, with 2 and 1 ms of round trip. The backbone's relays and the spares ran with counters and a sampling profiler, and in the first series the backbone too.
No checked answer was wrong, no program failed, and no pair was listed or used twice. Programs with a rollback were checked first.

| | 14594cb3: 0.75, 70 s | 14594cb3: 0.75, 170 s, faults | 3a506c3c: 0.75, 70 s | 3a506c3c: 0.75, 130 s, faults | 3a506c3c: 1.04, 300 s |
|---|---|---|---|---|---|
| Shards | 67 | 57 | 57 | 57 | 57 |
| Goodput | 275,399 | 281,249 | 276,207 | 279,522 | 311,141 |
| Offered | 285,997 | 287,584 | 285,997 | About 288,000 | 391,476 |
| Refused, of all | 0 of 52,422 | 156 of 127,517 | 1 of 52,422 | 12 of 97,054 | 25,816 of 310,675 |
| Cancelled; after a drain of, s | 317; 60 | 893; 75 | 61; 50 | 465; 15 | 1,126; 10 |
| Small programs' wait: median; p99, s | 0.36; 0.85 | 0.50; 5.8 | 0.35; 1.5 | 0.38; 4.2 | 0.66; refused |
| Pinned programs' median wait, s | 37 | 69 | 23 | 22 | Over half unserved |
| Rollbacks | 1,423 | 2,838 | 741 | 1,456 | 2,891 |
| Late pairs, of those checked | 460 of 4,000,111 | 507 of 17,382,877 | 0 of 3,953,802 | 0 of 19,401,077 | 0 of 5,601,646 |

The late pairs were up to 0.12 s late, in four episodes of one shard each. None was at the backbone's failure. Just before the third run three hosts lost their tunnels, and in it a controller moved once.
In the last, a fault that I had scheduled for another run cut the backbone's power from 6 to 21 s, before the measured window.

## Power failures

Each host was down for 15 s, and reset the connections that it had had. The figure is the time from the failure to the end of a program's longest gap between commits that began within a second of it, or two for the coordinator.
Gaps under 0.25 s count as that.

| Failure, and whose programs | 14594cb3: median; longest, s | 3a506c3c: programs; median; longest, s | Target, s |
|---|---|---|---|
| The backbone | 9.1; 119 | 106; 2.6; 3.8 | 1.5 |
| A controller | 1.8; 4.0 | 21; 1.5; 1.6 | 1.5 |
| A shard's leader | 0.28; 0.52 | 7; 0.30; 0.39 | 0.5 |
| The catalog's leader: all within a region | 0.25; 0.94 | 279; 0.25; 1.2 | |
| A coordinator: those within a region on the shards that it led | 0.37; 1.2 | 56; 0.35; 0.48 | 0.5 |

**The relays** were busy with [TLS handshakes](bugs/handshakes-stalled-the-backbones-relays.md): 51 in 0.6 s on one, which had no idle time for about 0.3 s. After the fix none of the five made one, and each was at least 20% idle in every 200 ms.
The run before the fix had no late pair at that failure either, so these runs show the load gone, and not the late pairs.

**The backbone's programs** wait 0.8 s for the catalog to move it. The spare then has no idle time. In the first series its first herald came 2.3 s later: it fetched and expanded all plans at once,
which was a quarter of its profile, and made about 50 handshakes. In the second it made none, and sent batches to its relays at the usual rate within 0.3 s, but its core stayed full.
The first series' backbone also had a longer queue, so the fix alone does not explain the difference.

## Where the time goes

This is 3a506c3c at `--scale 0.75` without faults. The links' limit is 677,675/s.

| Median / 90% / 99% / last, s | Submit | Queue | Run | The least that physics allows | Wait |
|---|---|---|---|---|---|
| Small | 0.06 / 0.11 / 0.78 / 10 | 0 / 0 / 0 / 4.6 | 0.24 / 0.37 / 0.59 / 3.3 | | 0.35 / 0.52 / 1.5 / 11 |
| Large, adjacent | 0.21 / 0.34 / 0.77 / 9.4 | 0 / 0 / 0.53 / 6.0 | 1.38 / 3.6 / 7.3 / 18 | 0.24 / 0.67 / 1.25 / 1.8 | 1.67 / 4.0 / 8.3 / 18 |
| Large, pinned: the 887 of 948 that completed | 0.23 / 0.34 / 2.3 / 4.1 | 2.9 / 36 / 71 / 81 | 10 / 27 / 62 / 98 | 0.54 / 1.3 / 2.7 / 3.7 | 20 / 56 / 86 / 100 |

| Hosts, % | Computing | Kernel and tunnel | Disk | Hypervisor | Idle |
|---|---|---|---|---|---|
| Backbone | 55 | 28 | 0 | 15 | 3 |
| Controllers | 28 | 16 | 0 | 4 | 53 |
| Executors | 29 | 20 | 0 | 2 | 49 |
| Shard leaders | 37 | 24 | 1 | 2 | 35 |
| Gateways | 26 | 11 | 0 | 2 | 63 |
| Relays | 11 | 18 | 1 | 4 | 66 |

The last programs were pinned ones, and they waited for the backbone's core. While only they ran, it made about 6,500 operations/s in the first series and 10,000 in the second, and their queue grew throughout each run.
Some had no commit for up to 122 s. In the first series its kernel took 25% of the profile, the rest of its turns 14%, reports and heartbeats 29%, and reading and writing messages 23%. A heartbeat had 13 kB.
The backbone's host was therefore full in three of the last four series. I ran no earlier commit on these hosts, so I cannot exclude a regression since the series in which it was 41% idle.

## Above 0.75

At 1.04 the queue was full after 80 s, and 8% of the programs were refused. The catalog's leader had no idle time from 110 s or earlier. From 140 s it moved regions to other schedulers 40 times and adopted 509 programs,
and for 50 s only 370 to 670 programs completed a second, instead of 1,000. It was replaced at 186 s, and the rate returned. Its counters stood still meanwhile. I did not find what took its core.

At `--scale 2.08` for 60 s, the counters showed 286,000/s after 10 s, and under 35,000/s from 35 to 60 s. They may have been stale too, but they counted only about 9 million operations with the drain, or at most 150,000/s.
Nothing ran after 130 s. I ended the cluster before the load generator had written its record, so **that run's answers and pairs are unchecked**, and I do not know the cause or whether the generator kept up.

## Misses and wrong guesses

- Missed: the waits of large and pinned programs, the p99 of small ones, five minutes at 1.04, the goodput under overload, one rollback per 100,000 operations, and the backbone's resumption.
- `doctor`'s loop does not find the fast hosts. Its correlation with 65 gateways' CPU time under load was 0.09, and two relays with the same speed and load differed 2.5-fold.
- For `--goodput 400000` and these speeds the planner chose 67 shards, each of which costs the backbone frames. The later plans were for 85% of that goodput.
- Three runs missed `--start-at`, probably because the benchmark replaces each existing user's token on every shard. With new users it was ready in time. The repeats cost the time for a drained overload run.
