# Waits at full size

## Question

Where do pinned and small programs wait at full size, and what do the hosts of each role spend their core on?

[Version 0.7.0](where-the-time-goes.md#version-070) left most hosts idle for a third of the time or more, while a pinned program took 16 times its least time and a small one 0.7 s.
One machine cannot show why: its frames are ten times cheaper, it has no round trip, and it cannot run 400 nodes at this load. So the test is `service` on `xlarge`
and 400 one-core hosts, at `--scale 0.75` and 1.04, with profiles of every role. A dozen hosts first try the scripts.

## Before the changes

All runs: `service` on `xlarge`, 400 one-core hosts with TLS and 2 ms of round trip, 5 coordinators, 38 shards, 11 regions, 65 gateways, fsync on, `time_scale` 1, three 8-core clients.
They are single runs on the same hosts, each with fresh data. All 200,699 answers were right. The hosts' speeds differ more than twofold, and their traffic passes through a tunnel on the same core.

**These hosts were slower than those of 0.7.0's tables.** At `--scale 0.5` their roles were about as busy as the earlier hosts' at 0.75, so I estimate a factor of 1.4. Version 0.7.0 fails at 0.75 on them too,
so I added that control and the run at 0.5. Compare only runs on the same hosts.

| | ec554b8a, 0.5, 60 s | ec554b8a, 0.75, 110 s | 0.7.0, 0.75, 55 s | ec554b8a, 1.04, 55 s |
|---|---|---|---|---|
| Goodput; offered. The links' limit is 715,884 | 203,630; 193,555 | 241,026; 290,332 | 250,316; 290,332 | 225,993; 402,594 |
| Refused, % | 0.08 | 2.5 | 0.3 | 10.5 |
| Cancelled after a drain of 20, 75, 15 and 20 s | 0 | 0 | 206 | 56 |
| Small programs' wait: median; p99, s | 0.68; 1.26 | 1.11; 10.6 | 0.94; 8.2 | 1.37; refused |
| Pinned programs' wait: median; p99, s | 5.9; 26.6 | 29.4; refused | 17.5; unfinished | Over half refused or unfinished |
| Pairs consumed, % | 99.2 | 89.6 | 88.0 | 90.2 |
| Rollbacks | 233 | 21,919 | 18,360 | 10,128 |
| By `late_report`; `overdue_attempt` | 132; 28 | 18,157; 2,924 | Not counted | 7,814; 1,443 |
| By `fault`; `move`; `worker_change` | 70; 0; 0 | 279; 458; 97 | Not counted | 224; 325; 279 |
| Workers' faults | 90 `late_step` | 423 `late_step`, 77 `lease_expired`, 36 `backbone_silent` | Not counted | 491 `late_step`, 44 `peer_restart` |
| Links paused, s: 11 controllers; backbone | 3.1; 0.9 | 100.1; 1.9 | Not counted | 44.7; 9.5 |
| Runs held, s | 0.6 | 15.2 | Not counted | 28.1 |
| Shards' elections | 5 | 170 | 41 | 74 |
| For slow commits; a slow disk; the preferred leader | 3; 0; 1 | 73; 12; 14 | 28; 6; 0 | 34; 11; 8 |
| Logged stalls of a shard's replica | 160 | 3,117 | 1,054 | 1,628 |
| Late pairs, of those checked | 0 of 744,109 | 97,328 of 4,471,661 | 1,290 of 33,064 | 0 of 845, too few to tell |

The other elections logged no takeover. Programs with a rollback were checked first, so the late pairs are no random sample. At 0.75 they were in 519 of 2,068 programs, and up to 2.6 s late.
Every run began with cold connections and process pools, so its first 5 s made under half of the offer. That backlog may have started the storms, and it lifts the goodput at 0.5 above the offer.
The profiler ran on about 30 hosts in the second half of the first three runs. The queues of ec554b8a grew before it started, but 0.7.0's only after.

### Without a storm: `--scale 0.5`, from 15 to 60 s

| Completed programs | Phase, s | Median | 90% | 99% | Last | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| large/adjacent: 2,577 of 2,577 | Submit: compile, admit, commit | 0.24 | 0.33 | 0.56 | 3.76 | 0.43 |
| | Queue | 0.00 | 0.00 | 0.00 | 0.30 | 0.00 |
| | Run, to the last committed result | 1.08 | 2.44 | 4.36 | 18.26 | 6.44 |
| | The least that physics allows for it | 0.24 | 0.65 | 1.23 | 1.78 | 0.97 |
| | Sample | 0.05 | 0.11 | 0.30 | 1.57 | 0.24 |
| | Wait | 1.39 | 2.88 | 4.94 | 19.40 | 7.08 |
| large/pinned: 484 of 484 | Submit: compile, admit, commit | 0.23 | 0.32 | 0.54 | 0.86 | 0.45 |
| | Queue | 0.05 | 0.25 | 0.32 | 0.46 | 0.12 |
| | Run, to the last committed result | 5.41 | 13.43 | 25.57 | 39.54 | 32.38 |
| | The least that physics allows for it | 0.57 | 1.59 | 2.69 | 2.88 | 2.31 |
| | Sample | 0.05 | 0.11 | 0.25 | 0.60 | 0.08 |
| | Wait | 5.88 | 13.79 | 26.15 | 39.98 | 33.01 |
| small/single: 12,991 of 12,991 | Submit: compile, admit, commit | 0.22 | 0.29 | 0.52 | 2.09 | 0.58 |
| | Queue | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| | Run, to the last committed result | 0.40 | 0.51 | 0.62 | 2.04 | 0.83 |
| | Sample | 0.05 | 0.10 | 0.22 | 1.50 | 0.30 |
| | Wait | 0.68 | 0.84 | 1.26 | 2.66 | 1.72 |

| Roles | Hosts | Computing, % | Kernel | Other processes | Disk wait | Hypervisor | Idle | Not idle: median; 90%; busiest | TCP segments/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 1 | 16 | 11 | 1 | 0 | 0 | 72 | 28; 28; 28 | 13,969 |
| catalog | 2 | 14 | 19 | 2 | 0 | 0 | 65 | 36; 51; 55 | 6,972 |
| catalog, shard follower | 3 | 12 | 19 | 2 | 1 | 0 | 67 | 35; 38; 39 | 2,283 |
| controller | 11 | 40 | 17 | 3 | 0 | 0 | 39 | 59; 67; 71 | 7,640 |
| executor | 44 | 25 | 16 | 3 | 0 | 2 | 55 | 42; 58; 76 | 4,475 |
| gateway | 65 | 23 | 11 | 2 | 0 | 1 | 65 | 36; 47; 62 | 3,058 |
| relay | 30 | 9 | 15 | 3 | 0 | 1 | 72 | 26; 41; 55 | 4,525 |
| sampler | 35 | 14 | 6 | 1 | 0 | 0 | 80 | 22; 25; 29 | 920 |
| scheduler | 11 | 21 | 11 | 2 | 0 | 1 | 67 | 34; 46; 49 | 2,708 |
| shard follower | 144 | 7 | 9 | 1 | 2 | 1 | 83 | 16; 24; 56 | 1,138 |
| shard leader | 38 | 35 | 22 | 3 | 1 | 2 | 38 | 59; 76; 90 | 9,907 |
| spare | 5 | 1 | 5 | 1 | 0 | 1 | 94 | 7; 13; 14 | 957 |
| standby scheduler | 11 | 1 | 5 | 1 | 0 | 1 | 94 | 7; 14; 15 | 795 |

| Role | Turns/s | Socket writes/s | Most frequent payloads sent, per second | Largest shares of the profile, % |
|---|---|---|---|---|
| Backbone | 148 | 903 | 406 link frames, 307 reports, 178 herald copies, 92 heartbeats | Socket writes 24, kernel 23, compression 8 |
| Controller | 169 | 420 | 158 link frames, 135 reports, 123 herald copies, 42 heartbeats | Its turn 37, of which the kernel 18; reads 14, writes 14 |
| Executor | 155 | 214 | 119 relay inputs, 64 reports, 34 link frames | Processing steps 20, of which the kernel 5; reads 16, writes 13, the timer's wait 13 |
| Relay | 380 | 585 | 515 relay outputs, 60 receipts | Writes 37, the event loop 25, reads 22 |
| Shard leader | 191 | 309 | 135 consensus messages of 40 kB, 84 grants, 49 responses to gateways | Applying entries 29, of which joining reports 17 |
| Scheduler | 153 | 103 | 58 `GetShardStatus`, 33 responses | Admission 39, the event loop 12 |
| Catalog's leader | 120 | 462 | 250 responses of 9 kB to gateways, 110 to schedulers | Reads with their handlers 27, writes 23 |
| Gateway | 67 | 94 | 26 `GetReplicaStatus`, 12 `GetProgram`, 9 `CreateProgram` | Compilers 47, the event loop 23 |
| Sampler | 63 | 39 | 15 claims, 14 commits | Sampling 60 |

These are means of up to three hosts, with 319 to 2,585 samples for a role. A sample also counts while the tunnel has preempted the node, which inflates the shares of system calls.

### In a storm: `--scale 0.75`, from 28 to 110 s

| Completed programs | Phase, s | Median | 90% | 99% | Last | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| large/adjacent: 6,531 of 6,938 | Submit: compile, admit, commit | 0.44 | 1.08 | 2.67 | 15.21 | 0.78 |
| | Queue | 0.77 | 23.53 | 64.25 | 81.31 | 63.42 |
| | Run, to the last committed result | 3.33 | 13.16 | 32.34 | 83.84 | 17.34 |
| | The least that physics allows for it | 0.24 | 0.66 | 1.25 | 1.78 | 0.47 |
| | Sample | 0.11 | 0.44 | 3.51 | 13.01 | 0.53 |
| | Wait | 7.11 | 34.81 | 74.10 | 99.64 | 82.06 |
| large/pinned: 1,101 of 1,349 | Submit: compile, admit, commit | 0.44 | 1.02 | 2.56 | 5.31 | 0.68 |
| | Queue | 4.57 | 29.30 | 67.24 | 83.78 | 49.19 |
| | Run, to the last committed result | 13.35 | 40.84 | 73.57 | 112.89 | 53.33 |
| | The least that physics allows for it | 0.56 | 1.49 | 2.83 | 3.27 | 1.75 |
| | Sample | 0.10 | 0.46 | 3.98 | 11.74 | 0.32 |
| | Wait | 23.45 | 62.57 | 94.63 | 114.37 | 103.49 |
| small/single: 35,654 of 35,764 | Submit: compile, admit, commit | 0.41 | 0.99 | 2.46 | 15.57 | 1.52 |
| | Queue | -0.00 | 0.00 | 3.91 | 63.95 | 8.77 |
| | Run, to the last committed result | 0.55 | 1.09 | 3.24 | 6.53 | 1.26 |
| | Sample | 0.10 | 0.31 | 3.60 | 13.96 | 3.69 |
| | Wait | 1.12 | 2.91 | 9.61 | 65.30 | 15.68 |

| Roles | Hosts | Computing, % | Kernel | Other processes | Disk wait | Hypervisor | Idle | Not idle: median; 90%; busiest | TCP segments/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 1 | 31 | 15 | 2 | 0 | 0 | 52 | 48; 48; 48 | 18,296 |
| catalog | 2 | 24 | 26 | 3 | 0 | 6 | 42 | 58; 72; 76 | 10,927 |
| catalog, shard follower | 3 | 20 | 26 | 2 | 1 | 0 | 52 | 50; 53; 54 | 4,373 |
| controller | 11 | 53 | 21 | 3 | 0 | 5 | 17 | 82; 87; 93 | 10,821 |
| executor | 44 | 31 | 20 | 3 | 0 | 1 | 45 | 52; 73; 88 | 6,423 |
| gateway | 65 | 34 | 14 | 2 | 0 | 2 | 48 | 50; 73; 83 | 4,252 |
| relay | 30 | 12 | 21 | 3 | 0 | 1 | 63 | 35; 48; 62 | 7,136 |
| sampler | 35 | 20 | 8 | 1 | 0 | 1 | 71 | 30; 38; 46 | 1,226 |
| scheduler | 11 | 41 | 17 | 2 | 0 | 1 | 39 | 62; 69; 70 | 5,699 |
| shard follower | 144 | 14 | 15 | 2 | 1 | 2 | 68 | 28; 58; 87 | 4,017 |
| shard leader | 38 | 25 | 21 | 2 | 1 | 4 | 48 | 53; 75; 86 | 8,568 |
| spare | 5 | 1 | 4 | 1 | 0 | 0 | 96 | 6; 7; 7 | 942 |
| standby scheduler | 11 | 1 | 5 | 1 | 0 | 0 | 96 | 7; 9; 10 | 797 |

### What it shows

- **A small program waits for coordination.** Without a queue it spends 0.22 s in the submission and 0.40 s in the run, nearly as at 0.75 on the faster hosts. A shard's commit alone takes 40 ms.
- **The backbone's core is not what pinned programs wait for.** It had the fastest host, 2.4 times the median, and was idle for 72% of the time. It held runs for 0.6 s and paused for 0.9 s in all.
  Pinned programs still ran for 9.5 times their least time, and adjacent ones for 4.5 times. That leaves links, slots and leases, which these runs do not measure apart.
- **The storm shows at the shards.** Late reports caused 83% of the rollbacks. Replicas stalled for a median of 99 ms, and leadership moved about 1.5 times a second, most often for slow commits.
  A preferred leader sent 39 herald queries a second, against 2 at 0.5. Controllers were 82% busy, and paused for 7% of the time. I did not establish which of the two came first.
- **More load gives less.** Goodput at 1.04 was 6% below that at 0.75.

### Wrong guesses about the measurement

- I ranked the hosts by 10 s of `doctor`'s loop while all were busy. A second measurement 13 minutes later had a correlation of 0.12 with it. Under load, the loop's mean was 81 ns and its minimum 42, at the median host.
  So a speed is mostly a property of the moment, and the planner's choice of fast hosts gained little.
- An unmeasured load was to precede each run. It never started, because the bound of `service --scale 0.2 --duration 8 --seed 99` spent over 25 s in its linear program on a fast machine, and the script's timeout ended it.

## The second series

Questions that need separate, stalling hosts:

1. With the new reports, credits and revocations, does `--scale 0.75` run without a storm?
2. How long are the stalls of executors and controllers, and for which cause do links pause? The lookahead, which every small program waits for, should follow from that.
3. Do 16 regions relieve the controllers by more than they cost the backbone?

These are other hosts than those above, with a similar speed. The setup is the same except where stated, and all are single runs. No checked answer was wrong.
All but those of 0.7.0 had probes in the workers, gateways and samplers that recorded each turn and phase.

| `--scale 0.75`; 290,332/s offered | 0.7.0, 70 s | First changes, 11 regions, 38 shards | 21 regions, 52 shards, 45 s | e187b596: 21 regions, 57 shards, 70 s |
|---|---|---|---|---|
| Goodput | 246,219, and falling | 288,152 | 294,990 | 285,741 |
| Small programs' wait: median; p99, s | 1.26; 15.6 | 0.59; 4.4 | 0.41; 1.50 | 0.44; 2.4 |
| Large programs' | 5.9; over 1% unserved | 2.9; 24.5 | 2.09; 16.5 | 2.36; 34.2 |
| Pinned programs' | 24.9; over 1% unserved | 7.6; 36.4 | 6.2; 29.9 | 10.8; 64.0 |
| Rollbacks | 31,402 | 2,404 | 282 | 1,012 |
| Late pairs, of those checked | 1,620 of 512,094 | 12,191 of 939,772 | Not checked | 2,657 of 4,138,951 |
| Busy, %: controllers; shard leaders | 86; 73 | 84; 81 | 54; 68 | 60; 71 |

The last run refused 182 of 52,071 programs for want of a compiler, while one gateway's host was 100% busy and the median one 51%. Version 0.7.0 refused 585, and had not finished 21 after 45 s.
Programs with a rollback were checked first, so the late pairs are no random sample. The last two columns differ mostly in the backbone's host, which was 48% and 95% busy. I did not establish how much of that was the host's speed.

### Where the time goes: e187b596, `--scale 0.75`

| Completed programs | Phase, s | Median | 90% | 99% | Last | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| large/adjacent: 4,391 of 4,403 | Submit: compile, admit, commit | 0.22 | 0.39 | 0.90 | 4.01 | 0.49 |
| | Queue | 0.00 | 0.00 | 0.13 | 1.61 | 0.00 |
| | Run, to the last committed result | 1.52 | 3.98 | 8.15 | 20.83 | 10.88 |
| | The least that physics allows for it | 0.24 | 0.66 | 1.24 | 1.78 | 0.94 |
| | Sample | 0.08 | 0.16 | 0.54 | 1.65 | 0.32 |
| | Wait | 1.86 | 4.57 | 8.79 | 21.17 | 11.68 |
| large/pinned: 847 of 851 | Submit: compile, admit, commit | 0.22 | 0.39 | 0.92 | 4.37 | 0.56 |
| | Queue | 0.27 | 5.70 | 12.27 | 19.69 | 0.49 |
| | Run, to the last committed result | 9.12 | 28.23 | 53.53 | 68.97 | 62.59 |
| | The least that physics allows for it | 0.55 | 1.56 | 2.76 | 2.98 | 2.48 |
| | Sample | 0.08 | 0.14 | 0.45 | 1.71 | 0.10 |
| | Wait | 10.61 | 31.28 | 54.12 | 69.59 | 63.69 |
| small/single: 22,723 of 22,817 | Submit: compile, admit, commit | 0.10 | 0.24 | 0.87 | 7.09 | 1.83 |
| | Queue | 0.00 | 0.00 | 0.00 | 0.78 | 0.00 |
| | Run, to the last committed result | 0.27 | 0.42 | 0.79 | 4.58 | 0.73 |
| | Sample | 0.06 | 0.12 | 0.45 | 1.91 | 0.33 |
| | Wait | 0.45 | 0.75 | 1.92 | 7.38 | 2.92 |

| Roles | Hosts | Computing, % | Kernel | Other processes | Disk wait | Hypervisor | Idle | Not idle: median; 90%; busiest | TCP segments/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 1 | 57 | 22 | 3 | 0 | 13 | 3 | 95; 95; 95 | 23,930 |
| catalog | 2 | 20 | 20 | 2 | 0 | 1 | 58 | 43; 61; 66 | 9,502 |
| catalog, shard follower | 3 | 21 | 26 | 3 | 3 | 0 | 47 | 50; 52; 52 | 4,348 |
| controller | 21 | 38 | 18 | 3 | 0 | 2 | 39 | 60; 71; 85 | 6,630 |
| executor | 42 | 32 | 20 | 3 | 0 | 1 | 43 | 58; 69; 80 | 5,978 |
| gateway | 65 | 35 | 14 | 2 | 0 | 2 | 47 | 51; 69; 100 | 3,990 |
| relay | 30 | 13 | 22 | 3 | 2 | 1 | 59 | 38; 52; 58 | 5,771 |
| sampler | 25 | 28 | 8 | 2 | 0 | 1 | 62 | 38; 47; 48 | 1,439 |
| scheduler | 21 | 23 | 13 | 2 | 0 | 0 | 63 | 39; 43; 54 | 3,046 |
| shard follower | 127 | 14 | 19 | 2 | 2 | 1 | 62 | 32; 58; 86 | 3,354 |
| shard leader | 57 | 41 | 25 | 3 | 1 | 3 | 27 | 71; 88; 93 | 8,590 |
| spare | 6 | 1 | 6 | 1 | 0 | 1 | 95 | 7; 11; 13 | 1,191 |

The least times are those of the physics alone. [The kernels' own limit](crossing-programs.md#the-limit-without-hosts), with contention, is 4.4 s for the median pinned program and 1.2 s for the median large one.

### Overload

| | e187b596, `--scale 1.4`, 50 s | e187b596, every program crossing, 50 s | 0.7.0, every program crossing, 50 s |
|---|---|---|---|
| Goodput; offered | 321,339; 541,953 | 14,288; 80,441 | 10,969, and falling; 80,441 |
| Refused, % | 12.8 | 39.6 | 17.5 |
| Unfinished after the drain | 0 after 70 s | 891 after 50 s, at an unchanged rate | 2,391 after 10 s |
| Rollbacks | 2,553 | 214 | 8,423 |
| Late pairs, of those checked | 11,278 of 6,339,564 | 0 of 1,916,041 | 0 of 4,244,049 |
| Busy, %: backbone; shard leaders; gateways | 62; 82; 87 | 97; 75; 22 | 77; 70; 20 |

The load generator's timers were 188 ms late at the p99 in the first run, so it offered somewhat less. An earlier run at `--scale 1.04`, whose relays shared hosts with followers and stalled for up to 1.3 s,
made 338,035 of 402,594/s in 70 s, with 2.2% refused, a growing queue and 5,136 rollbacks. The planner now keeps relays alone. No run lasted five minutes, and none had twice that load or half of the small programs pinned.

### Power failures

At `--scale 0.75` for 165 s, with 21 regions and 52 shards, the hosts of the backbone, a controller, a shard's leader and the catalog's leader lost power in turn for 15 s, and then the 67 hosts of one coordinator.
Goodput was 282,097, and at least 255,000 in every 5 s after the first. All 122,380 accepted programs completed with right answers, 98 were refused, and there were 2,371 rollbacks. Of 11,110,236 checked pairs, 14,699 were late.

| Failure | Programs whose longest gap between commits began within 5 s, and exceeded 1 s | Median; longest gap, s |
|---|---|---|
| The backbone | 139 | 2.8; 4.5 |
| A controller | 107 | 1.4; 3.9 |
| A shard's leader | 15 | 1.6; 3.7 |
| The catalog's leader | 34 | 1.9; 6.0 |
| A coordinator | 169 | 1.9; 8.2 |

Up to 27 programs had such a gap in 5 s before the first failure, and 186 when the backbone's host returned. So these are upper bounds, and say little about a shard's leader.

### Answers

1. The storm is gone: 2 to 5 rollbacks per 100,000 operations, against 157. Pairs are still late when a busy shard leader stalls.
2. An executor had under 20 ms of slack about three times in 100 s, so the lookahead cannot be shorter. It fell from 250 to 156 ms only because the controllers are less busy.
3. [21 regions](crossing-programs.md#the-size-of-a-region) relieve the controllers, and bring the backbone near its limit.

### What stands in the way

- **Large programs' p99 of 12 s:** the kernels alone need 14.6 s with 21 regions, and 11.7 s with one controller. Beyond that, the backbone's core.
- **Small programs' median of 0.35 s:** the run takes 0.27 s, of which the lookahead is 0.16 s. Their p99 is mostly the submission on the slowest gateways.
- **400,000/s:** gateways and shard leaders. A leader was 75% busy even at 14,000/s when all programs crossed, so its cost follows its number of peers more than its operations.
