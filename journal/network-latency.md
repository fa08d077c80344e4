# Multi-hop routes on a slow network

## Problem

On hosts with round trips of 2 to 3.5 ms, multi-hop programs rolled back about a hundred times each, and with the settings for
one-core hosts some hardly advanced (promise-check.md, finding 7). Cutoffs left a constant 4 ms for the runtime. With a one-way
latency L and n hops between workers, the runtime really takes:

| Term | Cause |
|---|---|
| nL | `Joined` crosses the route before the far end measures |
| nL | Each crossing loosens the lower bound on the oldest birth by L, since the workers share no clock |
| 2L | The correction goes to a relay and on |
| up to nL | The booking started at once, so the pairs near its sender waited for it to reach the other end. Network time lags by L per hop too |

Three hops at 1.5 ms take 12 to 16 ms. Swapping processors only checked that their own pairs came in time. One end then measured,
and the other refused or received its correction late, which is a rollback either way.

## Design

- **The last safe moment is a processor's first `Joined`.** Until then neither end can measure, so an abort costs only pairs. The two
  `Joined` waves meet at a processor or cross on one link, and the two processors there know all births between them. The time
  still needed is about the route's transit wherever they meet: what one end saves in travel, the other loses in clock
  uncertainty. One number per attempt therefore suffices. A check at the ends cannot work, because they would have to agree.
- **Latency comes from messages that exist.** A frame's echo gives a round trip, and relays are already pinged. The probe sums the hops.
- **A booking starts one transit later,** and each hop converts its start to the receiver's network time.
- **`Joined` omits the pair of the link that it crosses.** The receiver has a tighter bound on it; the other had crossed twice.
- **The catalog applies the same formulas** to the least value of each path in 5 s. A measurement can change, so the refusal is a 429.

## Results

Simulator, one dependent program for 3 s on a line with a worker per processor, default settings, a quarter of the latency as jitter.
Cells are remote operations / rollbacks, from one run each.

| Policy | One-way ms | Hops | Before | After |
|---|---|---|---|---|
| `reserve-ahead` | 1 | 10 | 0 / 23 | refused |
| | 1.5 | 3 | 96 / 4 | 99 / 0 |
| | 1.5 | 6 | 16 / 31 | refused; 41 / 0 if admitted |
| | 2 | 3 | 29 / 25 | 41 / 0 |
| | 2 | 4 | 21 / 30 | refused; 49 / 1 if admitted |
| | 3 | 2 | 63 / 14 | refused; 34 / 0 if admitted |
| | 1 | 6 | 105 / 0 | 101 / 0 |
| `reserve-after-herald` | 1 | 3 | 69 / 20 | 83 / 0 |
| | 1.5 | 1 | 87 / 20 | 106 / 0 |

The four programs of finding 7 now finish in 3.8 s without a rollback under default settings, against 11.9 s and 180. With the settings
for one-core hosts, which other changes have altered meanwhile, two finish without a rollback and two are refused.

462 such runs, with 1 to 10 hops, 0.3 to 3 ms, both swap and reservation policies, both sets of settings and both generator
placements, were made with refusals turned off. The model accepts 315 of them, which had 2 rollbacks in 38,457 operations and at least 8 operations each.
Of the 147 that it refuses, 7 made 50 or more.

Real processes: 9 workers, 3 coordinators, 1 shard, fsync on, `time_scale` 1, on 32 loaded cores. The kernel had no `netem`, so every node delayed its
own messages by 0.8 to 1.6 ms through the chaos runner, and relay round trips were 2.5 to 3.6 ms. Five programs of 248 remote operations ran together for 15 s, once per column.

| Hops | Default, before | After | One-core settings, before | After |
|---|---|---|---|---|
| 2, 3 and 4 | Finished, no rollback | Finished, no rollback | Finished, 4 rollbacks | Finished, no rollback |
| 5 | 103 operations, 103 rollbacks | Refused | 2 operations, 91 rollbacks | Refused |
| 8 | 58 operations, 118 rollbacks | Refused | None, 71 rollbacks | Refused |

Under load, in the simulator: 100 programs on `reference` with 24 workers and 1.4 ms of one-way latency, over 2 s, one run each.
Other changes to slots and placement lie between the two versions, so goodput is not comparable.

| Workload | Rollbacks | Programs with under 10 remote operations | Refused | Pairs consumed |
|---|---|---|---|---|
| `pinned` | 758, then 3 | 10, then 0 | 0, then 11 | 56%, then 63% |
| `mixed` | 101, then 2 | 1, then 0 | 0, then 1 | 90%, then 96% |

At 0.05 ms, with 200 programs and seeds 1 to 3, the goodput of `pinned`, `mixed` and `all-pairs` changed by -0.6 to +0.3% with the first
version, and by -0.5 to +0.9% with the refinements below. A local cluster at peak load measures round trips of about 0.35 ms.

## What failed

- **No early requests on a slow network.** That was safe, but cost 7% on one hop and 25% on two at 1.5 ms, where they hide the probe. The
  new check protects multi-hop attempts, so only one-hop attempts, which have no `Joined`, give them up when the lifetime is short.
- **The 80th percentile as the estimate.** Quantiles do not add up over hops. With 10% of headroom it put four hops at 22 ms instead of about 14, and admission
  refused programs that had consumed 98% of their pairs. The median had no more rollbacks, and at 1.5 ms and 6 hops made 47 operations against 15 in 3.5 s.
- **One sum for admission.** Adding the whole latency to the slowest swapper's relay delay refused a route that made 92 operations. Swap bits do not wait for
  `Joined`, so the model has two limits, like the devices.
- **A model of the common case only.** Random seeds found accepted programs that never advanced: sequential swapping through processors without dedicated slots,
  `reserve-after-herald` with a commit and a network that each fit alone, a route with a single slow hop, and a cutoff shorter than a request and its herald.
  Each is now a term. Another program was suspended and resumed every few seconds, which restarted its timeout; now only progress does.
- **Compensating at every latency.** At 0.1 ms it moved starts by that much, and a contended line consumed 90.4% of its pairs instead of 91.3% over 48 seeds. Latency that
  the margin covers now changes no booking.

## Random seeds

Seeds from 2,000,000 draw such networks and settings; lower seeds draw what they did before. The check for convergence required all replicas
to be at the last index at one instant, which never happens while a shard keeps appending. It now compares them at one index beyond all entries that any of
them held. In an earlier run of the first 1,000 seeds, 58 programs were accepted and then failed for lack of a route, nearly all at 2.9 ms.

## Not done

- Calendars book a link at its full rate, although a slow network lengthens its credit loop. That probably explains most of the 37% of pairs that `pinned` wastes there.
- A clock bound directly between the two ends would remove most of the second term, and nearly double the longest route. It needs traffic between workers that share no link.
- Admission rests on a model, and nothing checks a running program's actual progress against it. A watchdog would also fail the `greedy` control, and programs that are slow under overload.
- For the first 5 s after a start of all catalog replicas, admission knows no latency.

## Accepted programs that failed

On real machines, 2 of 550 accepted pinned programs, of 2 and 3 hops, later lacked a usable route for 60 s and failed. Admission allowed for only 5% more
latency than it had measured, and I infer that the latency drifted past that. An unpinned program can move and a pinned one cannot, so a pinned one now needs
25%. In the simulator's sweep of 36 lines that refuses one more, which had consumed 32% of its pairs. Letting such a program wait without a limit would
hide the reason from its user. The same run showed a permanent refusal where latency was the only cause and a device was down; the check of a deadline had that fault too.

The headroom did not help the random seeds: in 2,000,000 to 2,000,299, 4 programs that were accepted after the measurement still failed, as did 23 that were accepted
before it. Seed 2,000,269 then missed liveness. The simulated client retries a 429 unless its message names the network's latency, and the new message did not at first.

## Tens of milliseconds

0.6.0 worked up to about 70 ms one way between all nodes. With a controller that computes ahead, one bit's path has four round trips: the heralds' storage, the
schedule, and two through the relays. A crossing program has six. Each version below was run in the simulator on a line of 4 or 6 processors, with gates that wait for their frames.

| What limits the lookahead | All nodes | Crossing | Controller to executor | Defect |
|---|---|---|---|---|
| A report's wait for the times in its rows, 300 ms | 50 ms | 22 ms | 160 ms | From 55 ms, programs were accepted and never advanced |
| Half a lease, because rows join a report only near their time | 84 ms, or 112 with one worker | 50 ms | 337 ms | At 82 ms with 25 ms of jitter, one worker's program was accepted and never advanced |
| **Two thirds of a lease, which must cover only the first 300 ms** | 87 ms | 72 ms | 470 ms | |

In the second version, a lease had to cover the lookahead, two round trips and a renewal, and admission counted only the first. No promise rests on a lease's
expiry, because epochs fence the reports. So a lease now covers only the lookahead that a fast network can have. On a slow one, pairs can be born for up to 0.7 s
after it. A worker that restarts after a forced recovery waits that much longer.

With three quarters of a lease and no other limit, runs at 130 ms were accepted and rolled back 12 to 25 times, and one did not finish in 30 s. My reading is the first report of each run, which
waits for the lease's commit, the grant and its own transit. Admission now allows 175 ms for each of those round trips, and `doctor` applies the same limit.

| Check of the last version | Result |
|---|---|
| 64 runs at 71 and 86 ms, submitted at the cluster's start or at the instant at which the latency rises | 62 completed or were refused. Two crossing programs stalled: they had `lease_duration_ms` 1000, and the latency rose beyond that limit |
| 60 fault seeds with 70 ms instead of their own latency, half of them with regions | No violation and no failed program |
| 60 concurrent programs on 24 processors, at 1, 40, 68 and 84 ms | All completed, in 17, 20, 27 and 24 s, with 0, 0, 58 and 82 rollbacks. The last run had no regions. I did not trace the rollbacks |

No check used real processes. A latency that rises after admission is a fault like an unreachable device: the program fails after `unavailable_timeout_s`, with the latency as its reason.
