# Measurements for the releases

## Version 0.8.0

Each series ran on a fresh virtual machine with 32 AMD EPYC vCPUs, one cluster at a time: 5 coordinators, fsync on, `time_scale` 1, `reference`, and each version's default layout. The old version ran first in each round.
No checked answer was wrong, and no program failed. [Performance](../docs/performance.md) has the commands and the main figures. Steal is the time for which a round waited for the machine's host, in vCPU-seconds.

### 0.8.0 against 0.7.0

The manual's series is of commit 772cd29f, which includes the kernel's new order of simultaneous operations. It alternated with 736c5182 on 8 cores, with seeds 1141 to 1143, and no round had more than 0.3 of steal.
Its medians of goodput are 1.00, 0.99 and 0.99 of 0.7.0's on `adjacent`, `mixed` and `pinned`, against 0.99, 1.00 and 0.98 in the series below. The worst single run, the first of `mixed`, is 3.5% below 0.7.0's.
On `mixed`, it admitted 59, 56 and 64 deadlines, and 0.7.0 65, 60 and 72. Both met all of them.

**Its second round had 15, 86 and 2 rollbacks** in the three workloads, with 0.1 of steal, and 0.7.0 had none. `mixed` rolled back with that seed in both series. I kept no logs, so the cause is unknown.

Before that change, commit 82316cc4 ran with the same commands and seeds on another machine. The first round of 0.7.0 had 10 of steal, and every other round under 0.6.
On `mixed`, this version admitted 57, 56 and 72 deadlines, and 0.7.0 67, 60 and 83. Both met all of them. I did not find the cause of the 27 rollbacks in the second run of `mixed`.

| Workload | Target | Remote operations/s | With 0.7.0 | CPU time per operation, us | With 0.7.0 |
|---|---|---|---|---|---|
| `adjacent` | 75,000 | 74,716; 74,014; 74,697 | 74,375; 75,524; 75,274 | 88; 91; 85 | 86; 80; 80 |
| `mixed` | 48,000 | 49,942; 47,611; 48,690 | 48,131; 48,876; 48,962 | 108; 103; 94 | 122; 97; 103 |
| `pinned` | 8,800 | 7,898; 8,361; 8,634 | 7,918; 8,527; 8,746 | 290; 258; 236 | 344; 255; 229 |

| | Idle wait, ms | Programs/s | CPU time per program, ms |
|---|---|---|---|
| Bell circuit | 46; 52; 48 | 189; 173; 203 | 21.2; 23.3; 19.7 |
| The same with 0.7.0 | 40; 40; 44 | 184; 176; 175 | 13.8; 16.0; 16.7 |
| 20 to 100 operations on 3 to 10 qubits | 84; 78; 88 | 118; 126; 117 | 49.3; 46.8; 50.8 |
| The same with 0.7.0 | 75; 74; 80 | 132; 126; 120 | 33.2; 35.9; 40.7 |

An earlier series ran only the small programs, at 341d11dd with seeds 1121 to 1123. This version's second round had 65 of steal, and 0.7.0's third 90.

| | Idle wait, ms | With 0.7.0 | Programs/s | With 0.7.0 | CPU time per program, ms | With 0.7.0 |
|---|---|---|---|---|---|---|
| Bell circuit | 47; 50; 46 | 43; 41; 46 | 203; 169; 209 | 171; 178; 158 | 19.8; 24.8; 18.1 | 16.3; 15.6; 20.0 |
| 20 to 100 operations on 3 to 10 qubits | 81; 81; 79 | 69; 79; 86 | 139; 118; 140 | 124; 128; 121 | 41.2; 47.2; 38.9 | 36.8; 36.3; 37.7 |

### The experiments

Commit 341d11dd alternated with 0.7.0 (736c5182), and every command exited with status 0. To fit the time, `failover` had five trials instead of ten and one run of each fault, and the control of `overload` did not run.
No round had more than 21 of steal. Each of the six audits covered 3.8 to 4.8 million pairs, without a violation. The controls of both versions broke P5's time limit.

| `failover`, by coordinator | Recovery, ms | With 0.7.0 | Until the replicas vote, at worst, s | With 0.7.0 |
|---|---|---|---|---|
| `kill` | 124; 206; 193; 186; 204 | 139; 116; 140; 127; 157 | 3.5 | 3.5 |
| `pause` | 332; 275; 321; 308; 303 | 253; 176; 248; 249; 195 | 0.12 | 0.13 |
| `empty-disk` | 161; 115; 148; 192; 166 | 143; 165; 230; 152; 166 | 1.4 | 1.3 |
| `empty-disk --trials 1`, six times in a later series | 141; 185; 145; 285; 109; 161 | 125; 131; 114; 141; 140; 148 | | |

**Every pause took longer than the slowest one of 0.7.0.** A deposed leader no longer takes its shard back under load, so the last four trials each stopped two shards' leaders instead of one.
I first took that for the cause. But three single pauses of one leader, at 3f2fc3f2, recovered in 298, 357 and 368 ms, against 228, 228 and 203.
That fits the [least grace of 90 ms](load-and-elections.md) that a loaded leader now announces. I did not measure a build without it.

**The first trial of `empty-disk` had 116 rollbacks**, and 53,643/s during its outage of 2 s. No other trial of either version had one. The later series repeated that trial with its logs kept, and had no rollback, so the cause is unknown.
Its third and fourth runs were in a round with 65 of steal, and the last two of 0.7.0 in one with 90.

In `overload`, the peak was 75,722, 76,772 and 77,101/s, against 75,918, 77,033 and 76,805. The `deadlines` run made 45,937/s against 45,895, and both versions admitted and met all 93 deadlines.

### 0.8.0 against the first version

Commit 3f2fc3f2 alternated with 468ff5d, on the same Python interpreter. The rates were 70 and 48 programs/s, and each version generated its own circuits from the seed.

```sh
qlease bench WORKLOAD --rate RATE --seed 1131 --burst 200 --duration 26 --warm-up 10 --no-drain --set max_running_programs=200 --set max_queued_programs=20
```

| | Shards; workers | Rollbacks | CPU time per operation, us | First version: shards; workers | Rollbacks | CPU time, us |
|---|---|---|---|---|---|---|
| `adjacent`, 8 cores | 2; 3 | 0; 0; 0 | 78; 78; 76 | 1; 3 | 3,408; 3,049; 4,058 | 478; 465; 384 |
| `mixed`, 8 cores | 2; 3 | 0; 0; 0 | 103; 97; 91 | 1; 3 | 3,269; 3,703; 4,464 | 571; 503; 560 |
| `adjacent`, 32 cores | 5; 3 | 0; 0; 0 | 91; 87; 84 | 5; 12 | 1,155; 886; 929 | 514; 464; 461 |

The medians of goodput differ 4.6, 3.9 and 1.3 times. The first version's rounds had 102, 23 and 5 of steal, and this version's under 0.3, which favors this version.
`mixed` made only 45,638/s at seed 1131, without steal or a rollback. That is the seed: three more alternating runs on it made 45,595, 45,898 and 45,471/s, and 0.7.0 46,863, 44,392 and 44,665. Their first round had 120 and 232 of steal.

## Version 0.7.0

Each series ran on a fresh virtual machine with 32 AMD EPYC vCPUs: 5 coordinators, fsync on, `time_scale` 1, `reference`, each version's default layout, and seeds that nothing was tuned on. The old version ran first in each round.
No checked answer was wrong, and no program failed. [Performance](../docs/performance.md) has the commands, and [the last section](#070-against-060) the goodput and the totals.

### Against 0.6.0

Commit e2f3dc14 alternated with 6f884e5, one cluster at a time on 8 cores. 0.6.0 had 1 shard, 4 workers and 68 to 82 processes. Its first round waited 19 vCPU-seconds for the machine's host, and every other round under 0.2.
Even so, the same version's CPU time varied by up to 48% between two quiet rounds. The ratios by round are 4.1, 1.9 and 2.4 for `adjacent`, 6.1, 3.0 and 5.2 for `mixed`, and 11.9, 7.1 and 9.1 for `pinned`.

| us per remote operation, in the third round | Ledger | Workers | Compilers | Catalog | Samplers | Gateways | Relays |
|---|---|---|---|---|---|---|---|
| `adjacent` | 30 | 17 | 12 | 7 | 6 | 4 | 2 |
| With 0.6.0 | 41 | 95 | 17 | 11 | 8 | 7 | 11 |
| `mixed` | 33 | 20 | 13 | 9 | 7 | 5 | 3 |
| With 0.6.0 | 70 | 273 | 26 | 26 | 13 | 15 | 52 |
| `pinned` | 97 | 75 | 8 | 23 | 8 | 14 | 14 |
| With 0.6.0 | 273 | 1,542 | 6 | 65 | 19 | 45 | 219 |

0.6.0 limited itself to 40 to 68 running programs on `adjacent` and `mixed`, and rolled back 152, 1 and 0 times on `adjacent`, and 51, 15 and 33 times on `pinned`. This version met all 204 deadlines that it admitted.

**Three quarters of `adjacent` are now outside the workers, and that part fell by only a third.** Its [profile](remaining-cpu-time.md#a-second-look) is flat.

An earlier series, of commit b694a1ab with seeds 701 to 703 and windows of 10 s, ran the three workloads and the small programs at once, on 8 cores each. That slows every core.

| | Remote operations/s | With 0.6.0 | CPU time, us | With 0.6.0 | Rollbacks |
|---|---|---|---|---|---|
| `adjacent` | 59,860; 72,250; 74,137 | 24,934; 27,640; 28,075 | 117; 98; 92 | 272; 243; 239 | 38; 0; 0 |
| `mixed` | 47,664; 50,193; 48,828 | 15,197; 15,605; 15,084 | 144; 119; 120 | 454; 440; 435 | 3; 0; 1 |
| `pinned` | 8,627; 8,770; 9,198 | 2,167; 2,056; 2,268 | 353; 318; 280 | 2,484; 2,599; 2,314 | 0; 0; 0 |

### Against the first version

Commit 50644336 alternated with 468ff5d. A round ran `adjacent` on all 32 cores, and then `adjacent` and `mixed` at once on 8 cores each. The rates were 70 and 48 programs/s.

```sh
qlease bench WORKLOAD --rate RATE --seed 811 --burst 200 --duration 22 --warm-up 10 --no-drain --set max_running_programs=200 --set max_queued_programs=20
```

| | Shards; workers | Rollbacks | Consumed, % | First version: shards; workers | Rollbacks | Consumed, % |
|---|---|---|---|---|---|---|
| `adjacent`, 8 cores | 2; 3 | 89; 0; 0 | 98.3 to 99.0 | 1; 3 | 6,838; 2,832; 4,709 | 73 to 83 |
| `mixed`, 8 cores | 2; 3 | 5; 0; 0 | 98.5 to 98.7 | 1; 3 | 2,421; 2,635; 3,241 | 56 to 75 |
| `adjacent`, 32 cores | 5; 3 | 0; 0; 0 | 99.2 to 99.3 | 5; 12 | 1,100; 551; 920 | 98 to 99 |

The first version's rounds waited 166, 80 and 28 vCPU-seconds for the host, and this version's 6, 2 and 0, which favors this version. Each version generated its own circuits from the seed.

| Workload, cores | Remote operations/s with 0.7.0 | With the first version |
|---|---|---|
| `adjacent`, 8 | 66,744; 74,520; 74,100 | 10,298; 13,824; 20,479 |
| `mixed`, 8 | 52,775; 49,618; 47,863 | 9,096; 12,123; 16,179 |
| `adjacent`, 32 | 75,119; 75,661; 75,299 | 51,133; 53,879; 58,432 |

## Versions 0.4.0 and 0.5.0

Every run behind the published figures of those releases. The machine was an otherwise idle virtual one with 32 AMD EPYC vCPUs: 5 coordinators, fsync on,
`time_scale` 1, `reference`. Rounds alternated, 0.3.0 (26378e9: 5 shards, 16 workers, 86 processes) first. The bounds of
`mixed`, `deep` and `all-pairs` changed between the versions, so both got the same `--rate`. Peak runs had 200 running and 20
queued programs. To save time, 0.3.0 had shorter windows, no audit, and `--no-drain` on `pinned` and `mixed`. No checked answer was
wrong and no program failed in any run with output. CPU time includes the load generator (2 to 3 us on `adjacent`).

## Series 1: commit 0e2e926 (3 shards, 16 workers, 76 to 81 processes)

Seeds 101 to 103; `pinned` at peak has seed 1. Steal per round in vCPU-seconds: 113, 107 and 170 for 0.3.0; 2, 1 and 452 for 0e2e926.
The first two rounds therefore favor the new version, and the third the old one.

| Run | Window, s | Goodput | Running | On time | Added p99, ms | Consumed | Rollbacks | Refused of jobs | CPU, us | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| `adjacent`, 0.3.0 | 30 | 72,389 | 200 | 1 | 3 | 0.999 | 14 | 789 of 3,007 | 327 | |
| | 30 | 71,712 | 200 | 1 | 4 | 0.999 | 3 | 779 of 3,001 | 324 | |
| | 30 | 72,969 | 200 | 1 | 2.5 | 0.999 | 0 | 772 of 3,029 | 327 | |
| `adjacent`, new | 60 | 80,224 | 200 | 1 | 0.25 | 0.999 | 0 | 858 of 5,109 | 214 | Clean |
| | 60 | 80,140 | 200 | 1 | 0.25 | 0.999 | 0 | 847 of 5,101 | 209 | Clean |
| | 60 | 73,301 | 189 | 0.999978 | 0.25 | 0.996 | 217 | 1,227 of 5,138 | 260 | **723 of P5** |
| `pinned`, 0.3.0 | 60 | 6,553 | 197 | 0.999871 | 2.5 | 0.951 | 160 | 248 of 749 | 2,783 | |
| | 60 | 6,653 | 191 | 0.999732 | 2 | 0.955 | 225 | 237 of 749 | 2,644 | |
| | 60 | 4,124 | 89 | 0.996844 | 4 | 0.914 | 2,064 | 419 of 749 | 3,557 | |
| `pinned`, new | 60 | 6,751 | 199 | 1 | 0.25 | 0.984 | 0 | 228 of 749 | 1,860 | Clean |
| | 60 | 6,736 | 198 | 0.999998 | 0.25 | 0.984 | 2 | 210 of 749 | 1,766 | Clean |
| | 60 | 6,041 | 195 | 0.999989 | 0.25 | 0.963 | 10 | 246 of 749 | 2,358 | Clean |

The violations came in the round with heavy steal. The script printed only their count and the data was not kept, so the cause is
not established. The default went back to 5 shards afterwards (7b630bc); series 3 measures that, but had no heavy steal.

| Four lone programs, s | 0.3.0 | New | Sampling, 0.3.0 | Sampling, new |
|---|---|---|---|---|
| `adjacent` | 4.848; 4.466; 5.171 | 2.085; 2.261; 2.242 | 0.874; 0.381; 0.395 | 0.062; 0.057; 0.070 |
| `all-pairs` | 8.065; 8.872; 8.882 | 4.212; 4.617; 4.491 | 0.402; 0.321; 0.387 | 0.065; 0.049; 0.060 |
| `deep` | 20.140; 22.319; 23.620 | 9.896; 11.102; 11.779 | 0.293; 0.253; 0.281 | 0.272; 0.211; 0.239 |
| `pinned` | 18.517; 22.249; 22.536 | 9.094; 11.072; 10.321 | 0.114; 0.154; 0.162 | 0.060; 0.059; 0.066 |
| `wide` | 7.208; 7.345; 7.349 | 7.179; 7.088; 7.085 | 0.081; 0.150; 0.319 | 0.043; 0.037; 0.045 |

## Series 2: commit b661eaa (its default layout)

Seeds 201 to 203, and steal of 2 to 20. **Rounds 1 and 3 of the new version were lost.** A round had a timeout of 360 s, the one that
finished took 359 s, and a pipe buffered the output. The drain of `mixed` took longer than planned, which probably explains
both timeouts, but a stall cannot be excluded without their output.

| Run | Seed | Window, s | Goodput | Consumed | Rollbacks | Refused of jobs | CPU, us | Turnaround p50 / p99, s |
|---|---|---|---|---|---|---|---|---|
| `mixed` peak, 0.3.0 | 201 | 15 | 39,474 | 0.980 | 51 | 460 of 1,378 | 626 | |
| | 202 | 15 | 39,786 | 0.986 | 2 | 421 of 1,353 | 598 | |
| | 203 | 15 | 41,142 | 0.982 | 14 | 506 of 1,421 | 567 | |
| `mixed` peak, new | 202 | 60 | 47,106 | 0.997 | 0 | 902 of 3,482 | 383 | 4.06 / 42.1 |
| on `random` | 202 | 20 | 40,525 | 0.997 | 0 | 509 of 1,589 | 462 | 5.11 / 28.7 |
| on `hub-heavy` | 202 | 20 | 27,907 | 0.998 | 0 | 811 of 1,589 | 480 | 7.22 / 28.7 |
| `adjacent`, 37/s, 0.3.0 | 201 | 20 | 47,930 | 0.999 | 0 | 0 of 901 | 363 | 2.07 / 10.6 |
| | 202 | 20 | 53,422 | 0.999 | 0 | 0 of 932 | 337 | 2.31 / 11.2 |
| | 203 | 20 | 50,053 | 0.999 | 0 | 0 of 918 | 366 | 2.22 / 11.0 |
| new | 202 | 20 | 54,773 | 0.999 | 0 | 0 of 932 | 225 | 1.08 / 4.94 |
| `mixed`, 21/s, 0.3.0 | 201 | 20 | 25,727 | 0.967 | 0 | 0 of 507 | 748 | 3.29 / 27.1 |
| | 202 | 20 | 27,816 | 0.986 | 0 | 0 of 530 | 692 | 3.43 / 21.2 |
| | 203 | 20 | 27,492 | 0.987 | 0 | 0 of 520 | 673 | 3.41 / 31.3 |
| new | 202 | 20 | 29,206 | 0.998 | 0 | 0 of 530 | 425 | 1.39 / 14.6 |

The three peak runs of the new version had clean audits and every correction on time.

## Series 3: commit 597a41b (5 shards, 16 workers, 86 to 89 processes)

Peak `adjacent` with 20 s windows, seeds 301 to 303, not alternated; steal 3, 3 and 19. Goodput was 79,857, 79,932 and 79,695, at 236, 229 and
237 us of CPU time, of which the ledger took 51, 45 and 47. Every correction was on time, 99.9% of the pairs were consumed, nothing
rolled back and the audits were clean. It refused 480 of 2,340, 493 of 2,384 and 389 of 2,249 jobs.

## Thirty minutes: commit f23f0f7

`adjacent` at 30 programs/s, seed 41, on 16 cores of a machine with a load average of about 20 to 40; 2 shards, 8 workers. Goodput was
41,705/s with 50 rollbacks; 54,149 answers and 2,707 result streams were right. Sampled once a minute, the largest ledger replica had
199 to 236 MiB during the load, a worker 49 to 53, a gateway 65 to 67 and the catalog 76 to 78. No audit ran.

## Commits d740805 and fc1c5bf

Four kills of a coordinator at about 80,000/s recovered in 148, 171, 273 and 186 ms, and 8 cores made 43,780/s. `pinned` made 6,295/s over 60 s
with 96.5% consumed. All three ran on a machine with other light jobs.

On an otherwise idle machine, three rounds alternated with 468ff5d. My limit of 32 s was too short for that version, which gave no figure, and for the first
`adjacent` run of fc1c5bf. The other two made 78,351 and 77,978/s over 12 s, at 260 and 268 us. `pinned` made 5,688, 6,458 and 6,201/s over 35 s, with
573, 49 and 66 of steal per round. That is below both 0e2e926 and 0.3.0. The later changes to bookings were tuned in the simulator, where CPU time is free, so they
may be a regression on real workers. Steal and the shorter window were not separated from that.

## Not measured

The overload experiment on real processes, peak `deep` and `all-pairs`, 30 minutes at peak, and goodput of 468ff5d.

## Version 0.5.0

docs/performance.md has the figures. The first series alternated commit 72896ab with 0.3.0, whose windows were 8 s and not drained. I lost its third round, except for the failover
trials, because their progress lines displaced the rest of the output. The second alternated 69e3660 with the first version, whose windows were 7 s.

| Series | New | Steal per round | Old | Steal per round |
|---|---|---|---|---|
| `adjacent`, seeds 501 to 503 | 79,895; 81,740; lost | 800; 47; 9 | 72,272; 72,758; 70,844, at 344, 329 and 339 us | 6; 13; 58 |
| `mixed`, same rounds | 41,340; 46,930; lost | | 41,165; 40,149; 38,724 | |
| Against 468ff5d on `adjacent` | 81,543; then `hub-heavy` and `pinned` | 103; 66; 0 | 36,944; 47,169; 49,665 | 149; 56; 12 |

Lone programs used seeds 101 and 102, and turnaround under load seed 202, so that series 1 and 2 above give the shares. `mixed` on the grid is no faster than with 0.4.0, although the simulator
gained 3% and short windows with more workers gained 3 to 10%. Thirty minutes at peak, `wide` and 8 cores were not measured again.

## The figures that were published with 0.5.0

They were measured on 0.5.0, or the earlier commit that it names, on 32 cores with 5 coordinators, 5 shards, 20 workers, fsync on and `time_scale` 1,
with `benchmarks/run_matrix.py` and `benchmarks/alone.py`.
An asterisk marks the round that waited 800 vCPU-seconds for the machine's host; the others waited at most 103.

In one run of 60 s each, `mixed` made 41,332/s on the `random` topology (target 50,000) and 30,052/s on `hub-heavy` (target 36,000).
Commit d740805 made 43,780/s of `adjacent` on 8 cores (1 shard, 4 workers, one run of 20 s).

### Turnaround

Turnaround runs from submission to the last result. Sampling follows it. Shares compare with earlier runs of 0.3.0 on the same seeds.

Alone: the sum of four programs of up to 5,000 operations on an idle cluster, with another seed in each run. Circuits that already fill their links gain nothing over 0.3.0.

| Workload | Seconds | Share of 0.3.0's, % | Target, % |
|---|---|---|---|
| `adjacent` | 2.03\*; 2.27 | 42; 51 | 45 |
| `all-pairs` | 4.04\*; 4.70 | 50; 53 | 40 |
| `deep` | 9.94\*; 11.34 | 49; 51 | 50 |
| `pinned` | 8.81\*; 11.01 | 48; 49 | 50 |

Under load: one run with a window of 20 s, at 70% of 0.3.0's peak. No program was refused. Cells are p50 / p99, and the target is 50% / 60%.

| Workload | Seconds | Share, % | Sampling, s |
|---|---|---|---|
| `adjacent`, 37 programs/s | 1.20 / 4.70 | 52 / 42 | 0.03 / 0.07 |
| `mixed`, 21 programs/s | 1.42 / 13.4 | 41 / 63 | 0.04 / 0.12 |

### Thirty minutes of load

```sh
taskset -c 16-31 qlease bench adjacent --burst 200 --rate 30 --duration 1800 --warm-up 10 \
    --set max_running_programs=200 --data-dir DIR
python benchmarks/memory.py DIR    # meanwhile
```

Commit f23f0f7 ran below its peak on 16 cores that other jobs shared, with 2 shards and 8 workers. Goodput was 41,705/s, and all 54,149
programs gave the right answer. Memory stayed flat: the largest ledger replica had 204, 221 and 216 MiB at minutes 1, 15
and 29, and no worker exceeded 54 MiB. The data directory grew to 28 GiB. It was not audited.

## 0.7.0 against 0.6.0

The setup is that of the [manual](../docs/performance.md), with seeds 921 to 923. The host stalled in the first round of 0.6.0.

| Workload | Target | Remote operations/s | With 0.6.0 | CPU time per operation, us | With 0.6.0 | Ratio of the medians; target |
|---|---|---|---|---|---|---|
| `adjacent` | 82,000 | 74,787; 74,471; 75,351 | 20,240; 42,184; 36,747 | 80; 88; 78 | 330; 165; 190 | 2.4; 3.5 |
| `mixed` | 53,000 | 51,394; 46,511; 49,907 | 11,978; 20,381; 13,819 | 89; 107; 91 | 542; 320; 474 | 5.2; 4.5 |
| `pinned` | 7,000 | 8,991; 8,418; 9,408 | 2,290; 2,657; 2,446 | 208; 272; 238 | 2,467; 1,935; 2,169 | 9.1; 7.5 |

`adjacent` misses both of its targets, and `mixed` that for goodput. `adjacent` gives up goodput so that [light users go first](one-share-measure.md#the-price-of-priority), and makes no more on 32 cores.
The machine's speed varies between runs: in the second round the ratios were 1.9, 3.0 and 7.1.

No run of this version had a rollback, and 98.5 to 99.4% of pairs were consumed. The ledger takes about 40% of the CPU time.
So short a run of `pinned` favors its short routes; its [scheduler alone](data-plane.md#claims-and-bookings) sustains about 7,400/s.

| | Idle wait, ms | With 0.6.0 | Programs/s | With 0.6.0 | CPU time per program, ms | With 0.6.0 |
|---|---|---|---|---|---|---|
| Bell circuit | 41; 46; 43 | 71; 69; 75 | 182; 166; 175 | 134; 148; 107 | 14.2; 18.5; 16.1 | 31.8; 29.4; 40.1 |
| 20 to 100 operations on 3 to 10 qubits | 76; 89; 79 | 116; 105; 125 | 128; 123; 137 | 41; 38; 36 | 37.5; 40.6; 31.6 | 84.0; 91.7; 102.2 |

The Bell circuit's median wait meets its target of 45 ms. The other wait misses 70 ms, and about 31 ms of it are physical time. CPU time is 2.0 and 2.4 times less, and the target is 3.
