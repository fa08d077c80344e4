# What limits `mixed`, and what placement can still gain

## Problem

With 200 programs, real processes gave `mixed` 47,100/s on the grid, 40,500 on `random` and 27,900 on `hub-heavy`, against aims of 50,000, 50,000 and
36,000. `benchmarks/simulated_goodput.py` gave 58,800, 47,300 and 30,000, so I suspected the hosts.

## Tools

- **Simulator:** the benchmark's open-loop arrivals and users, seed 1, from 10 s to 40 s.
- **Model:** the throwaway event model of placement-with-frames.md, from 10 s to 50 s, with 2,800 of the workload's programs. Repeats differ by about 0.5%
  on the grid and 1% elsewhere. Slowing long routes postpones their work beyond any window. So I also divided the pair rate by the pairs per operation of
  the workload's whole mix, and kept only changes that raise both figures.

## Where the difference was

Most of it was the window. That script measures from 1 s to 3 s, when 16 of the 200 programs are `pinned`. They take six pairs per operation and
live longest, so after 40 s there are 49 of them, and the simulator makes 50,400/s at the same pair rate.

On `random`, from 10 s to 25 s on a busy machine, real processes heralded 56,300 pairs/s and the simulator 59,300. A quarter of the frame interval and a tick of
0.3 ms gave 57,600. Neither 16 workers nor 0.8 ms of latency costs the simulator anything, so the rest is probably the workers' own computing time.

`benchmarks/placement_bound.py --programs 1200` mixes placements by linear programming, with links 96% busy and every slot always in use:

| | Grid | `random` | `hub-heavy` |
|---|---|---|---|
| Remote operations/s | 59,200 | 61,200 | 39,900 |
| The aim's share of that | 84% | 82% | 90% |
| Median link in the model: generating; out of slots (mean) | 0.81; 0.09 | 0.73; 0.16 | 0.47; 0.21 |

The rest of a link's time is an empty queue. On the grid that is 0.10 at a mean of 5.7 requests, and on `adjacent` 0.05 at 13: random generation times empty a
queue of that length however evenly it is loaded. With links 83% and slots 75 to 85% busy, a prototype of the program gave 49,300 on `random` and 33,000 on `hub-heavy`.

## Changes

Each row is the change's own gain in the model, in percent, on top of some of the others.

| Change | Grid | `random` | `hub-heavy` | `adjacent`, grid |
|---|---|---|---|---|
| A program counts less as it nears its end | 1.0 | 2.3 | | 2.7 |
| A deadline gives priority only behind schedule | 1.5 | 2.3 | | |
| 70% of a resource's sensitivity is the mean | 0.3 to 0.7 | 0.7 to 1.3 | 0.9 to 2.6 | 0 |
| Routes take fewer detours | -0.2 | 0 to 0.7 | 1.0 to 1.6 | |
| Waiting halves count as load on slots | 0 | 0 to 0.5 | 1.1 | |
| Dearer data qubits (measured at twice the final price) | 0 | -0.9 to 0.1 | 0 to 1.7 | |
| [Partitions count hops](automatic-partitioning.md) | 0.2 | 1.4 | 0.3 | |
| All together, simulator | 2.9 | 5.9 | 6.4 | 1.9 (first row only) |

**Ending programs.** The model had promised 82,400/s for `adjacent`, where real processes made 80,000, and discounting gained nothing in it. It lacked the 0.3 s
between a program's last operation and its successor's first. With that delay it gave 80,100, and the discount restored 82,400. The links of an ending
program now get their next program before they run short. Horizons of 60 and 120 generation times are equal, and 250 loses half of the gain.

**Deadlines.** A wide program with priority takes its links entirely. The others there stall, and so do their other links. Such a program now goes first only when
it is behind a schedule that ends at 40% of its deadline, so a deadline under 4.8 s has priority from the start. Programs that started beside one also yielded 30 ms for life;
the lead is 30 ms longer instead. Three programs with their tightest admitted deadlines and two later competitors took 0.62, 0.87 and 0.90 of them.

**The heaviest user.** Zipf arrivals sometimes give one user a quarter of the programs. The allowance then slowed them enough to keep them there for 10 s, which cost
`adjacent` 1% of a 20 s window. Raising it gradually up to a share of 40% slowed a chain beside four users' wide programs 2.3 times, so I reverted that.

## Bookings at hubs

Bookings are spaced while three one-hop requests wait at their link. At a hub the requests wait for slots, one or two on each of many links, so that rule seldom applied.
On a star with four two-hop and eight one-hop programs, the latter got 4% of the pairs. I tried two remedies, which apply while a hub has as many open one-hop requests
as slots. Simulator, with the overlapping calendars, one run each:

| Variant | `random`, 10-20 s | 10-40 s | `hub-heavy`, 10-20 s | 10-60 s | Its `pinned` programs at 60 s |
|---|---|---|---|---|---|
| Neither | 45,955 | | 30,500 | | |
| The hub spaces all bookings 2.5 times | 48,835 | 47,865 | 34,412 | 31,877 | 73 |
| Bookings get 2/3 of their capacity there | 47,517 | 47,100 | 33,512 | 32,632 | 42 |
| Half, with two overlapping bookings on spaced links | | | 33,238 | 32,301 | 58 |

I first built the spacing, from the short window. It postponed work, and had fallen to 29,300/s by 60 s. The share is now 0.6, between the last two rows, because 2/3
leaves the star's one-hop programs only 15%.

## Real processes

32 cores, 5 coordinators, 5 shards, fsync on, `time_scale` 1, unfinished programs cancelled, no wrong answer. *After* includes other changes to the devices.
Only the first row had an idle machine, where the versions alternated.

| `mixed` | Window | 0.4.0 | After, 16 workers | After, 22 workers |
|---|---|---|---|---|
| Grid, seed 4 | 50 s | 48,653; 48,519; 48,724 | 48,168; 48,845; 50,044 | |
| Grid | 15 s | | 50,250; 48,722 | 51,909; 53,475 |
| `random` | 15 s | 40,133 | 42,735 | 45,302 |
| `random`, seed 4 | 60 s | | 40,670 | |
| `hub-heavy`, seed 4 | 60 s | 28,827 (15 s) | 30,201 | |

The simulator's gain on the grid hardly appears. The 16 workers are 81 to 84% busy there, and goodput follows their CPU time per operation.

## A deadlock that looked like a wrong estimate

Three random lone programs with `sequential` swapping took 2 to 8 times their estimate, and I expected a fault of the route model. All crossed the center of a star with two slots. It lent
both to the first link, and the two halves waited for the second hop until their cutoff. No link gets every slot now, and they take 0.75 to 0.9 of their estimate.
Seed 1258 then showed the same deadlock with `parallel` swapping under `wound-wait`. With that fixed too, none of the 1,018 programs that ran among seeds 120 to 1,499 failed.

## What did not help

Model, `mixed`, unless it says otherwise.

| Idea | Result |
|---|---|
| Moving up to 10 running programs every 0.24 s | 0.7 to 1.3%, or -0.5% in another series; that ignores the unreported operations that each rollback loses. Not built. |
| Prices from long-run mean queues; routing by the queueing model's prices | Within 1% |
| Three generations of an evolution strategy over 19 constants | No sample beat its start by more than 3% |
| Each operation takes the route with the shortest queues: known exactly; as its last probe saw them | 0.6 to 1.3%; 0.3 to 0.5% |
| A link serves first the request whose successor feeds an empty link | 0.6% |
| Beams of 170 and 1,500; the best of nearly all embeddings for `adjacent` | Within 1%; 0.2% |
| 16 routes per edge | -0.9% |
| No spacing of long routes' bookings, so that they free their positions sooner | -14%: 21 `pinned` programs instead of 44, but each stalls its links |
| Spacing by a window of 9 or 17 periods | -2% |

Choosing which waiting program starts gains nothing in steady state, except by refusing the expensive ones. I did not build it.

## Long routes

The busiest link of `pinned` would saturate at 10,400/s with the chosen routes, and at 11,100 with the best multi-commodity flow. The earlier prices reached 10,800 through more detours.
Both make 7,350 to 7,380/s in the model, as do four other price curves within 1.5%; a price on the planned load of slots loses up to 2%. Routing is not the limit.

## Turnaround

Twelve lone `all-pairs` programs take 13.8 s in the simulator, and real processes take as long. The aim is about 10.7 s. A T of processors, whose routes share
fewer links than a square's, takes 13.3 s, also when no two routes share a link. So the chain of two-hop operations is the limit, and 3% is not worth 12% more pairs.

The slowest 2% of `mixed` at 21 programs/s are long `deep` and `pinned` programs. In the model their p99 is 14.3 s, and 11.6 s at 3 programs/s, against an aim of 12.7 s.
Weighting a program's own latency by its length gave 13.5 to 14.7 s. Keeping others off long programs' links gave 13.5 to 14.2 s, for a median that is 13 to 30% longer. Neither is built.
