# More than one controller

## The problem

One controller scheduled the whole testbed. On a one-core host it took 0.75 of the core at 66,000 operations/s ([measurements](small-hosts.md)), which suffices for `reference` and not for `large`.
0.5.0 made 208,000/s there on 430 hosts. I had deleted the message engine before I had an answer to this, which was the wrong order.

## Options

| Option | Verdict |
|---|---|
| **One controller for all links, which streams its schedule** | Built. The best wherever one core suffices, so it stays the default up to 128 processors |
| **Regions, and a backbone for crossing runs that computes further ahead** | Built. The default above that |
| A program's home controller orders foreign links by message | Not built. Each gate of a chain would wait for a real round trip and a lookahead, about 9 times its declared time by estimate |
| A foreign route preempts a region's slots | Unsound: the region has already computed, and sent, steps that use them |
| Fixed periods of each link for crossing routes | Not built. It idles the links while no route crosses. A fixed calendar made 5,150/s against 7,490 in a prototype |
| A crossing run gets whole links | Not built. About 70 such runs with 15 links each are live in `service`, which would take half of all links |

## The backbone

`worker-0` schedules the runs that span regions, and one controller per about 96 processors the others. `link_workers` names the regions, so no stored field is new.

- **Links.** The backbone announces the period of each generation. Attempts are independent, so a region needs no event to suspend a link: it ignores a success that overlaps a period, and draws again.
- **Time.** Each turn, the backbone names the time up to which it has announced everything, and a region computes no further. This is conservative parallel simulation in one direction.
  My first design had no such limit, and rolled a crossing run back when a period came too late. A late backbone now only pauses the regions, and its lookahead follows theirs instead of being the maximum.
- **Failures.** The backbone's steps pass through the regions. One that has waited for 200 ms stops forwarding and continues alone, so it needs no lease and no reply, and no result rests on a link that was used twice.
  That also gives the backbone a channel per region instead of one per executor.
- **Slots.** A processor of a crossing run gives the backbone up to half of its slots. The region drains them first, and takes them back a lifetime after the run. Meanwhile it [borrows the idle ones](#idle-slots).
- **Fairness.** Precedence alone would let a crossing run starve a local one. The region knows the leases of both, and gives the backbone a share of each common link by their allowances.

With links whose every attempt succeeds, the local program first starved in spite of its share: the gaps were one attempt long, and off its grid. It now starts an attempt at a period's end, and the backbone rests for at least four.

## What regions cost with a static split of slots

In the simulator, with 1 ms of one-way latency and a stall of 5 to 25 ms per worker and second: `reference` at its peak, seed 12, 5 s after 3 s, one deterministic run each. No run had a rollback.

| Operations/s | One controller | Two regions |
|---|---|---|
| `adjacent` | 82,518 | 77,852 |
| `mixed` | 54,479 | 41,157 |
| `mixed` on `hub-heavy` | 35,151 | 26,134 |
| `pinned`, which favors short routes in so short a run | 10,986 | 7,331 |

The large programs of `service` on a 16 x 24 grid at their full rate per processor, for 16 s, without sampling:

| Layout | Turnaround of all: median, p99, s | Of `pinned`: median, p90 |
|---|---|---|
| One controller, with free CPU time | 1.39, 13.3 | 4.0, 10.9 |
| **Four regions** | **1.82, 18.4** | **6.1, 18.3** |
| Without the limit on the backbone's share | 1.76, 18.0 | 5.9, 17.6 |
| If the regions kept all their slots, which is unsound | 1.55, 15.5 | 4.7, 14.8 |
| With 16 slots, so that each side has 8 | 1.59, 14.2 | 3.9, 10.6 |

I had expected the later start and the shares to matter. They cost about 0.2 s, and the rest is the static split of slots: four links with one credit each make 77% of their rate.

## Idle slots

Over 40 s the loss was larger, because programs accumulated: a median of 2.55 s against 1.55, and 135,000 operations/s against 141,000. The backbone uses about one of its four slots on average.
The same workload with another seed, for 24 s, without the first third:

| Slots of a lent processor | All: median, p90, s | `adjacent`: median, p99 | `pinned`: median, p90 |
|---|---|---|---|
| Four each | 2.00, 6.5 | 1.60, 8.1 | 7.4, 20.7 |
| The same, with four bookings each instead of three, which can deadlock | 2.11, 6.5 | 1.70, 8.1 | 6.4, 15.0 |
| The region lends credits from all eight, which is unsound | 1.56, 5.2 | 1.20, 5.1 | 6.6, 17.7 |
| **The same, but a success counts only if a slot was really free** | **1.60, 5.4** | **1.28, 5.2** | **7.1, 19.4** |

The backbone sends each processor's peak use per millisecond. A peak per turn of 25 ms would have been three of four slots nearly always. I had first thought that credits must be revoked, but the rule that shares the links
serves here too: ignore the success, and draw again. A half that can wait for a lifetime still needs one of the region's own slots, so no announcement has to reach that far.

A crossing route was still limited to three bookings at each end, which is 330 operations/s over six hops and less than `service` offers to its busiest pairs. An end needs no spare slot, so it may now take a fourth
while no booking swaps there: 1,666 operations instead of 1,306 in the first 4 s. One controller has seven.

## Overbooked ends

I had planned a larger loan at the ends, which a region must be able to recall for a purifying program. But an end holds its slot mostly while the other hops generate, and a booking can do that before it has the slot.
With fewer than twice as many bookings as slots, no cycle of waits is possible. The scheduler alone, with three copies of a pinned program of `service` for 1.5 s, in operations/s:

| Bookings at an end with four slots | 4 | 5 | **6** | 7 | One controller |
|---|---|---|---|---|---|
| 11 hops, several routes | 319 | 396 | **459** | 502 | 535 |
| 5 hops, several routes | 457 | 523 | **591** | 611 | 706 |
| 4 hops, one route | 319 | 323 | **323** | 323 | 355 |
| 62 different programs at once | 13,435 | 13,539 | **13,422** | 13,261 | 18,425 |

99% of the pairs were consumed in each case, and they were stored up to 6% longer. Four of nine sampled programs had one route, whose links are the limit: placement takes a detour only around links that are overloaded.
My first rule yielded to any waiting swap, even a later one, and the two then woke each other for ever.

## On one-core hosts

Questions that one machine cannot answer, because its stalls hit all processes at once and its frames are ten times cheaper:

1. Does goodput grow with the regions when each has its own hosts?
2. How often do the stalls of separate hosts pause a region or roll back the crossing runs?
3. What does the backbone cost per crossing operation, and so where is its limit?

The smallest testbed with regions is `large`, which needs about 100 hosts at its peak.

100 one-core hosts, 5 coordinators, 10 shards, 4 regions with 4 executors each, TLS, fsync on, `time_scale` 1, with the static split. One run each. No checked answer was wrong.

| Workload | Operations/s | Rollbacks | Waits, s |
|---|---|---|---|
| `service` at 200 programs/s | 74,600 | 569 | Large: median 2.8, p99 22.2. Small: 0.75, 7.1 |
| At 250 programs/s | 85,360, with 6% refused | 808 | |
| `adjacent`, 162,000/s offered | 119,612 | 8,373 | 50 programs unfinished after 20 s more |

The regions were not the limit, and no region gave up on the backbone. The hosts lost up to 55% of their time to the hypervisor. A shard's leader took 0.8 of its host at 7,500 operations/s, with 2,700 packets/s,
and most rollbacks came from a leader that found all of its workers late at once. Under overload a controller then resent copies of heralds at 42 MB/s, fell silent, and was moved.
A regional controller took 0.65 of its host at 18,000 operations/s and 50 programs/s, and the backbone 0.5. Most of both is per shard and per turn.

The next questions, again on `large` but with its share of 400 hosts, which is 125:

4. With regional schedulers, slower pacing on slow hosts and bounded copies, does `service` hold its full rate per processor?
5. Does storing the heralds before the steps leave cause rollbacks where relays stall?

[The runs on 125 hosts](service-at-scale.md#before-125-hosts) are three. The first was before heralds were stored first, and all were before the [fix of that change](small-hosts.md) and the fourth booking at an end.
They had two changes that I did not keep: parts of at least 256 heralds, and a report interval that grew with the commit latency, which lowered the one-core model from 74,167/s to 65,890.

4. Yes for goodput, and no for the slowest programs. After the load had ended, 35 programs on three hot pairs made 1,000 operations/s in all.
5. Leaders no longer rolled back runs of late workers, but executors found more steps late. Two executors' hosts also lost half of their time in that run, so it does not separate the causes. The 24 hosts did.

Hosts' shares in the first run: shard leaders 0.6 to 0.8, regional controllers 0.5 to 0.85, the backbone 0.54, executors 0.5, relays 0.57, gateways 0.48, schedulers 0.38, samplers 0.22, and the catalog's leader 0.48.
A leader still sends 90 queries for heralds a second without a fault. By the simulator, the backbone needs 0.6 to 0.7 of a fast core on `xlarge` before any frame, so it should be the next limit.

6. Is it? `large` has too few shards and crossing routes to show that, so this needs `xlarge` and its 400 hosts, for a minute of `service`.

It was not the first. That run collapsed in the control path, and [service-at-scale.md](service-at-scale.md) continues from there.
