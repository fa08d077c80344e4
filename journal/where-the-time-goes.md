# Where the time goes

The main job at full size is `service` on `xlarge`: 400 one-core hosts with TLS and 2 ms of round trip, 5 coordinators, 11 regions, fsync on, `time_scale` 1, every answer checked.
The hosts' speeds differ twofold, and their traffic passes through a tunnel on the same core. `benchmarks/time_breakdown.py` made the tables.

Arrivals never end, so no host finishes. The phases are therefore those of single programs, and the hosts' shares are over the whole measured window.
*Computing* is the user time of the cluster's processes. *Kernel* is mostly sending and receiving, and *other processes* is the tunnel. An idle host waits for arrivals or for its next tick.

## Version 0.7.0

`--scale 0.75`, 36 shards, from 30 to 600 s. One run. All 449,524 programs completed, and none was refused.

| | Remote operations/s | How it is counted |
|---|---|---|
| Measured | 289,806 | Committed results. That is all that was offered |
| The links' limit | 694,163 | All links' rates, divided by the fewest pairs that the programs need |
| The hosts' limit at today's cost | About 1,050,000 | 110 cores were computing or sending, so 380 us per operation, on 400 equal hosts |
| The peak | 343,580 | Another run, with 397,549 offered |

| Completed programs | Phase, s | Median | 90% | 99% | Last | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| large/adjacent: 47,635 of 47,635 | Submit: compile, admit, commit | 0.24 | 0.35 | 0.65 | 10.85 | 0.57 |
| | Queue | 0.00 | 0.00 | 0.15 | 2.92 | 0.05 |
| | Run, to the last committed result | 1.61 | 3.66 | 7.06 | 27.58 | 8.67 |
| | The least that physics allows for it | 0.24 | 0.66 | 1.26 | 1.79 | 0.99 |
| | Sample | 0.05 | 0.12 | 0.28 | 3.00 | 0.27 |
| | Wait | 1.94 | 4.09 | 7.66 | 30.58 | 9.56 |
| large/pinned: 9,353 of 9,353 | Submit: compile, admit, commit | 0.24 | 0.35 | 0.63 | 8.36 | 0.33 |
| | Queue | 0.05 | 0.26 | 0.61 | 3.50 | 0.26 |
| | Run, to the last committed result | 8.03 | 22.57 | 50.32 | 153.07 | 67.14 |
| | The least that physics allows for it | 0.54 | 1.47 | 2.77 | 3.89 | 2.25 |
| | Sample | 0.05 | 0.12 | 0.31 | 5.42 | 0.19 |
| | Wait | 8.48 | 23.20 | 51.02 | 153.92 | 67.91 |
| small/single: 246,246 of 246,246 | Submit: compile, admit, commit | 0.23 | 0.32 | 0.61 | 13.20 | 0.94 |
| | Queue | 0.00 | 0.00 | 0.00 | 1.83 | 0.01 |
| | Run, to the last committed result | 0.46 | 0.57 | 0.71 | 3.71 | 0.84 |
| | Sample | 0.05 | 0.11 | 0.19 | 3.84 | 0.27 |
| | Wait | 0.76 | 0.94 | 1.40 | 13.76 | 2.10 |

| Roles | Hosts | Computing, % | Kernel | Other processes | Disk wait | Hypervisor | Idle | Not idle: median; 90%; busiest | TCP segments/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 1 | 54 | 21 | 4 | 0 | 4 | 17 | 83; 83; 83 | 17,662 |
| catalog | 5 | 9 | 10 | 2 | 0 | 7 | 74 | 23; 44; 57 | 3,871 |
| controller | 11 | 39 | 15 | 3 | 0 | 2 | 40 | 60; 62; 77 | 9,946 |
| executor | 44 | 23 | 15 | 3 | 0 | 5 | 54 | 45; 53; 60 | 5,772 |
| gateway | 60 | 23 | 9 | 2 | 0 | 4 | 63 | 37; 49; 74 | 3,654 |
| relay | 30 | 9 | 14 | 3 | 0 | 5 | 69 | 30; 39; 44 | 5,657 |
| sampler | 35 | 16 | 5 | 1 | 0 | 2 | 78 | 24; 26; 28 | 1,057 |
| scheduler | 11 | 25 | 11 | 2 | 0 | 4 | 58 | 43; 45; 57 | 3,630 |
| shard follower | 144 | 7 | 7 | 1 | 1 | 4 | 81 | 18; 28; 44 | 1,372 |
| shard leader | 36 | 35 | 20 | 3 | 0 | 4 | 38 | 62; 70; 78 | 14,245 |
| spare | 5 | 1 | 3 | 1 | 0 | 2 | 96 | 7; 9; 10 | 913 |
| standby scheduler | 18 | 1 | 3 | 1 | 0 | 5 | 93 | 10; 12; 28 | 753 |

**Why the last were last.** The slowest pinned programs had four times the median's work, and ran 30 times longer than physics requires of one alone. They waited for others, on the links of a hot pair or at the backbone; I did not measure those two apart.
Most of a small program's wait is coordination: about 0.2 s of admission and commits, and 0.46 s of lookahead, report interval and commit. The few that took over 5 s lost it in the submission. There were 66 changes of a shard's leader, 30 of them returns to the preferred one.

**What stands in the way.** The peak is 2.0 times below the links' limit.

- I expected the backbone's core to set the peak, but half the testbed on half the hosts made 172,055/s, which is also 50% of its links' limit. At the peak no controller's host was over 88% busy, and the refusals named saturated links.
  So the limit is in each region. The candidates are the slots that it lends to the backbone, long routes' share of the links, and pauses for late hosts. I did not measure them apart. The planner had assumed 63%, and now has 49%.
- The backbone is next, at 81 to 83% of its host. The kernel has only 36% of its profile. Much of the rest is for its 860 frames a second, of which 350 go to the 36 shards.
- A program's shard follows from its ID, so crossing programs make every worker talk to every shard. A leader sends 105 grants a second. Shards that only hold crossing programs would need IDs that depend on the placement.
- The lookahead is as long as the hosts' stalls, and every small program waits for it.

## Before the changes to the backbone

`--scale 0.6`, 36 shards, from 15 to 50 s. One run.

| | Remote operations/s | How it is counted |
|---|---|---|
| Measured | 215,864 | Committed results |
| Offered | 226,389 | The workload's files |
| The links' limit | 657,959 | All links' rates, divided by the fewest pairs that the programs need |
| The hosts' limit at today's cost | About 730,000 | 118 cores were computing or sending, so 546 us per operation, on 400 equal hosts |
| The controllers' limit | About 300,000 | Their 11 hosts were 71% busy |

| Completed programs | Phase, s | Median | 90% | 99% | Last | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| large/adjacent: 2,270 of 2,270 | Submit: compile, admit, commit | 0.21 | 0.63 | 1.29 | 1.62 | 0.54 |
| | Run, to the last committed result | 1.40 | 3.34 | 6.17 | 11.18 | 7.72 |
| | The least that physics allows for it | 0.24 | 0.66 | 1.32 | 1.76 | 1.16 |
| | Sample | 0.05 | 0.13 | 0.35 | 1.76 | 0.15 |
| | Wait | 1.79 | 3.83 | 6.97 | 12.44 | 8.39 |
| large/pinned: 219 of 517 | Submit: compile, admit, commit | 0.22 | 0.73 | 1.32 | 1.63 | 0.69 |
| | Run, to the last committed result | 5.82 | 13.07 | 24.36 | 44.56 | 38.17 |
| | The least that physics allows for it | 0.60 | 1.48 | 2.55 | 3.60 | 2.26 |
| | Sample | 0.05 | 0.13 | 0.28 | 0.30 | 0.07 |
| | Wait | 6.10 | 13.34 | 25.37 | 44.88 | 38.88 |
| small/single: 12,212 of 12,212 | Submit: compile, admit, commit | 0.19 | 0.59 | 1.24 | 1.77 | 0.66 |
| | Run, to the last committed result | 0.41 | 0.55 | 1.16 | 3.78 | 1.63 |
| | Sample | 0.05 | 0.11 | 0.25 | 1.79 | 0.16 |
| | Wait | 0.69 | 1.15 | 2.08 | 4.00 | 2.44 |

No class waited in a queue for over 0.8 s. The unfinished pinned programs were cancelled 40 s after the last arrival.

| Roles | Hosts | Computing, % | Kernel | Other processes | Disk wait | Hypervisor | Idle | Not idle: median; 90%; busiest | TCP segments/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backbone | 1 | 27 | 16 | 1 | 0 | 18 | 39 | 62; 62; 62 | 6,674 |
| catalog | 5 | 13 | 12 | 2 | 1 | 8 | 65 | 21; 63; 70 | 5,262 |
| controller | 11 | 50 | 18 | 3 | 0 | 3 | 26 | 74; 79; 88 | 10,754 |
| executor | 44 | 27 | 17 | 3 | 0 | 6 | 48 | 49; 69; 87 | 7,295 |
| gateway | 60 | 21 | 9 | 2 | 0 | 5 | 65 | 34; 51; 68 | 3,353 |
| relay | 30 | 13 | 19 | 3 | 0 | 13 | 52 | 43; 78; 91 | 9,814 |
| sampler | 35 | 13 | 5 | 1 | 0 | 5 | 78 | 22; 32; 39 | 961 |
| scheduler | 11 | 24 | 11 | 2 | 0 | 5 | 59 | 40; 51; 58 | 3,949 |
| shard follower | 144 | 7 | 9 | 1 | 1 | 7 | 77 | 19; 41; 77 | 1,597 |
| shard leader | 36 | 33 | 22 | 3 | 1 | 6 | 34 | 66; 76; 83 | 14,047 |
| spare | 5 | 7 | 5 | 1 | 0 | 3 | 86 | 7; 37; 53 | 2,574 |
| standby scheduler | 18 | 1 | 4 | 1 | 0 | 5 | 92 | 9; 17; 28 | 753 |

**Why the last were last.** They were pinned programs that cross regions, and they waited for others: the backbone was idle for 39% of its time.

- Its host lost 18% to the hypervisor, and its reports were late. The 36 shards then sent each of its relays about 1,150 queries a second for its heralds. Its receipts came 240 ms late, which kept it late. The shards' timeouts caused nearly all of the 4,420 rollbacks.
- [One executor with few rows](executor-overload.md#an-idle-executor-stopped-the-backbone) throttled it, to 1,000 operations/s at the end.

So the first change is to the coordination, and the second to the controllers' work. At `--scale 1.03` the same code made 240,611/s of 398,721, refused 6% of the programs, and had 52 elections in a minute.
