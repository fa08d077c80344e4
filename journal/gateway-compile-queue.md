# Sharing a gateway's compilers

## Problem
A gateway has about two compiler processes. One user can submit 200 circuits at once, or a few that take seconds each,
and another user's submission should still be accepted within 1 s.

## Options
One gateway with two real compiler processes and an in-memory catalog and ledger, on a 32-core machine with other
load. A 20,000-operation circuit alone is accepted in 43 ms (p50; maximum 56 ms). A light user submits that circuit
every 0.2 s during a flood by another user. Three alternating runs each; cells give the three runs.

| Queue | Flood | Light user, worst latency | Flood finished after |
|---|---|---|---|
| First come, first served | 200 x 20,000 operations | 3,504, 3,329, 3,880 ms | 4.4, 4.2, 4.8 s |
| Round-robin by user | the same | 73, 68, 77 ms | 4.0, 4.6, 4.4 s |
| Round-robin, no user gets every process | the same | 150, 110, 77 ms | 8.7, 7.6, 7.3 s |
| Round-robin by user | 4 x 1,500,000 operations | 3,639, 3,372, 3,083 ms | 8.7, 7.6, 7.4 s |
| Round-robin, no user gets every process | the same | 318, 291, 897 ms | 14.6, 15.0, 15.6 s |

Round-robin alone removes the effect of many small circuits and costs nothing. It does nothing against a few large
ones, because a compilation cannot be preempted. Withholding one process fixes that, and with two processes it halves a
single user's peak rate. That cost was accepted: a lone user still submits about 25 large circuits a second on each
gateway, far more than the testbed runs, and `--compilers` raises it.

A slot whose process crashed or timed out stays charged to its user for 2 s, about twice a restart. Otherwise that user
would take the last live process at once. This was reasoned and unit-tested, not measured.

## The event loop
The gateway spent 4 to 5 ms of CPU on a 20,000-operation submission and 161 us on a status poll (200 pollers at 10 Hz).
Bodies over 4 MiB are hashed in a thread and decoded only in the compiler. The longest delay of a concurrent request was
12 ms for a gzip body that would inflate to 800 MiB (refused in 0.1 s), 76 ms for a 79 MiB body, and 77 ms for 4 MiB of
integers. One run each.

## On a real cluster, and a wrong guess
32 cores, 5 coordinators, 5 shards, fsync on, `time_scale` 1, `qlease bench adjacent`, other work on the machine:

| Load average | Goodput | Submit latency p50, p99 |
|---|---|---|
| 26 to 38 | 32,165/s | 0.18 s, 0.48 s |
| 44 to 51 | 21,238/s | 3.9 s, 30 s |

The guess was that overload always reaches the catalog's admission, which refuses at once. On a saturated machine it
did not: the compilers ran at a much lower priority than everything else, so the backlog formed in front of them, where
admission cannot see it. The gateways themselves used 0.04 cores each. The compilers' priority was raised afterwards.
The queue is still bounded by count and by a timeout, not by a predicted wait, so starved compilers refuse slowly.

## Light users in an overload
One `qlease bench overload` run slowed light users 2.18 times, where 2 is the limit. I expected the catalog's queue, but their median wait there
is 0. In a burst they run about 1.5 times as long, because links are shared, and the rest is submit latency. On a saturated machine the compilers
fall behind, dozens of users have a backlog, and round-robin makes a light user wait for one circuit of each.

The queue now serves the user with the fewest compilations in about the last 5 s. With 3 modelled compilers, 40 submissions/s, half of them from one user and the
rest from 300 Zipf users, these were the waits of all but the five heaviest of those, on three seeds:

| Compilation | Round-robin: median; p90, ms | Fewest recent: median; p90, ms |
|---|---|---|
| 100 ms | 81, 57, 66; 240, 178, 171 | 41, 37, 26; 93, 83, 75 |
| 170 ms | 967, 624, 818; 1,381, 1,259, 1,074 | 90, 88, 75; 540, 328, 273 |

`qlease bench overload --duration 36` on 32 cores with other work on them, single runs that are not a controlled comparison:

| Code | Light users' slowdown | Their median submit latency | Their median run, before and in the burst |
|---|---|---|---|
| Round-robin | 2.23 | 1.55 s | 2.13 s, 3.19 s |
| Fewest recent | 2.03 | 0.79 s | 2.17 s, 3.58 s |
| The same, with later changes to the devices | 1.81 | 0.39 s | 2.12 s, 3.26 s |

In the last run a light submission spent about 0.15 s between the gateway's admission check and its commit. The rest was not traced. The load generator itself sent up to 0.6 s late,
which counts as submit latency.

## A burst on four cores
`qlease experiment overload` slowed light users 6 to 9 times there. These are single runs of its burst with the peak fixed at 22,000/s, on 4 cores of a machine with a load average of
50 to 85, with 5 coordinators, 1 shard, fsync on and `time_scale` 1. Before the burst a program took 0.8 s.

| Variant | Running | Light users: submit, s; slowdown | Goodput |
|---|---|---|---|
| Before | 60 to 230 | 1.69; 8.99 | 17,864 |
| Running limit fixed at 24 | 24 | 1.28; 3.00 | 17,684 |
| Also niceness 10 for compilers | 24 | 2.36; 3.93 | 24,872 |
| Limit 24, one compiler per gateway and no background | 24 | 1.29; 2.66 | 23,235 |
| Limit 24, two and no background | 24 | 0.78; 2.09 | 23,785 |
| Two compilers, and a limit that falls when the shard defers runs | 50 to 75 | 1.11; 4.09 | 21,224 |
| Limit 24, slices of CPU time, and a lower priority for users with a backlog | 24 | 1.11; 2.49 | 20,871 |
| **Slices of CPU time, one slot for bulk users, and a limit that saturated cores hold** | 24 to 29 | 0.66; 2.04 | 22,361 |

There were two causes, and I had expected only the first.

- A compilation of 17 ms took 300, so it outlasted its slice, and each gateway grew from three processes toward seven.
- The shard's congestion window kept commits just below the delay at which the running limit falls. So the limit rose to 230 without any gain in goodput.

A lower priority for the flood gained nothing, because the other half of the burst comes from users without a backlog.
The held limit has a price: once arrivals have stopped, a backlog drains at about 27,000/s, where 225 running programs gave 30,000 to 40,000. So it applies only up to six cores.
With [fewer log entries](idle-wait.md#cpu-time), the whole experiment then gave a slowdown of 1.62, and 96% of a peak of 25,032/s.

A second run gave 1.46, but its control passed too, at 1.85: it lifted the limits of the queue, and kept the running limit that now protects light users.
The control therefore also sets `adaptive_running_limit=false`, and then gave 7.47.
