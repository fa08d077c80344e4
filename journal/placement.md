# Placement and routing

## Problem

The reference grid makes 90,000 pairs/s, and the aim is 72,000 remote operations/s from 200 programs. A program runs at
the pace of its most loaded link, and an edge that takes two hops costs 3.2 times the link time of one (two links, each
booked for 1.6 mean generation times). Placement therefore has to load 180 links evenly with one hop per edge, in a few
milliseconds per program, on the event loop of a Raft leader whose election timeout is 150 ms.

The first half of this entry describes the first design. [The queueing model](#second-design-a-queueing-model) replaced its prices
for placement; routing still uses its link prices.

## First design

A link's price is `generation time x (1 + 4 x^2 + 8 x^3)`, where x is its planned load divided by the mean load, or by 1
if the mean is lower. Dividing keeps the trade against hops and relay delay the same however deep the overload is. A
processor's communication qubits are a resource with the same price curve. Mapping parts to processors is then a
quadratic assignment problem: a vectorized beam search, with a look-ahead that lets rings close, and then exchanges.
Routes come from A* under the same prices, raised after each route. Planning is a generator that yields every 600 hops.

## How it was measured

Both tools keep 200 programs running and replace each one that ends. All figures are one seed, in virtual time.

- **Simulator:** the production catalog, ledger and devices; one coordinator, one shard, one worker, no CPU cost. Goodput
  over 2.5 s after 1.5 s (pinned: 4 s after 4 s). That window is short against a program's life, so differences under
  about 3% mean little. The mixed figure is the most flattered, because slow programs have not yet accumulated.
- **Mean-value model:** each program is a closed queueing class over its resources; 800 completions. It takes seconds, so
  the sweeps used it.

| Workload, topology | Simulator: `load-aware` | `shortest-path` | Model: `load-aware` | `shortest-path` |
|---|---|---|---|---|
| adjacent, grid | 76,399 | 62,837 | 69,353 | 62,494 |
| all-pairs, grid | 40,316 | 32,968 | 34,919 | 26,988 |
| deep, grid | 20,327 | 17,446 | 19,605 | 17,125 |
| pinned, grid | 6,200 | 5,624 | 6,038 | 3,597 |
| mixed, grid | 46,486 | 32,776 | 33,937 | 29,840 |
| adjacent, random | 61,427 | 48,862 | 60,202 | 50,653 |
| adjacent, weak links | 67,413 | 52,853 | 62,823 | 51,385 |
| adjacent, thin cut | 72,935 | 64,588 | 67,124 | 59,570 |
| adjacent, hub-heavy | 27,514 | **29,251** | 32,696 | 28,234 |

The table was taken with a routing hop penalty of 6; it is 30 now (below).

## One change at a time (mean-value model, grid)

| Variant | adjacent | all-pairs | deep | mixed |
|---|---|---|---|---|
| As built | 69,353 | 34,919 | 19,605 | 33,937 |
| No relay-delay term | 69,304 | 34,739 | 16,818 | 33,591 |
| Relay-delay term x 3 | 67,387 | 34,402 | 19,306 | 33,553 |
| Flatter price (2 x^2 + 2 x^3) | 67,090 | 34,350 | 19,337 | 33,799 |
| Steeper price (8 x^2 + 24 x^3) | 69,392 | 34,910 | 19,248 | 33,793 |
| No data-qubit term | 69,353 | 34,925 | 19,611 | 33,925 |
| Beam width 32, not 160 | 68,627 | 34,581 | 19,591 | 33,968 |

The delay term gives deep programs 17% and costs the others nothing. The data-qubit term gains no goodput here; it is
what spreads programs without remote operations, and all that spreads `shortest-path`.

## Wrong guesses

- **Several routes per pair should raise pinned goodput.** At 200 programs they do not: 1, 6 and 16 routes gave 6,199,
  6,200 and 6,178 in the simulator, because 200 load-aware single routes already average out. Six are kept so that a
  program on a lightly loaded testbed is not limited to one calendar per hop.
- **Detours should help.** A routing hop penalty of 6, 20 and 100 generation times gave 6,200, 6,332 and 6,434. Links
  carry about 210 of the 312 bookings/s that a calendar allows, so the limit is finding a period that is free on every
  hop, which each extra hop makes harder. The penalty is now 30, which still leaves a hot link. The link bound for this
  workload is 10,840/s before calendar slack, so routing is not where the rest is.
- **Pricing hubs higher should fix hub-heavy.** It did not. Placement hop penalties of 12, 100 and 1,000 gave 27,989,
  28,059 and 26,707; with hub qubits priced 1.6 times higher, 26,504, 24,814 and 26,379. The hubs (degree 49, 26, 17)
  touch half of the links and delivered 1,000 to 1,500 pairs/s each, against about 2,700 in the model, and a program
  with one edge on a hub runs at that pace on all its links. `load-aware` gains nothing there. On the random topology
  hop penalties of 40 and 200 gave 59,322 and 58,562, against 61,427 at 12.
- **The generation window opens at the first herald.** The devices open it at the booked start. The first model
  underestimated the pairs of one pinned program by 20%; the model now follows the devices.

## Planning time

One core of a busy 32-core machine, links loaded at random between 0.8 and 1.2. Milliseconds: total (longest step).

| Program | 96 processors | 320 processors |
|---|---|---|
| Ring of 6 | 3.6 | 3.8 |
| All-to-all of 8 | 5.0 | 5.0 |
| Pinned, 2 parts, 13 hops | 1.2 | 0.8 |
| Chain of 96 | 5.9 (4.6), 1.21 hops | 10.0 (8.3), 1.03 hops |
| All-to-all of 96 | 215 (9.3) | 153 (11.9) |
| Ring of 320 | | 73 (67) |
| All-to-all of 320 | | 7,500 (104) |

Searching only 96 processors around the least loaded neighborhood makes the time independent of the testbed's size. The region later shrank to 40 processors; see scaling.md.
Counting only a part's 24 heaviest edges in the beam search cut the longest step of the last row from 448 ms. Very wide
programs embed poorly: the 8 x 12 grid itself, as a program, gets 2.04 hops per edge where 1 is possible.

## Estimates against the simulator

Twelve programs of each kind, each alone on the grid, before the window correction above.

| Workload | Estimated / actual duration (least, median, most) | Fidelity error |
|---|---|---|
| adjacent | 0.96, 1.02, 1.06 | 0.0001 |
| all-pairs | 1.03, 1.06, 1.08 | up to 0.0005 |
| deep | 1.03, 1.05, 1.07 | under 0.0001 |
| pinned | 1.11, 1.23, 1.39 | up to 0.003 |

## Second design: a queueing model

With 200 programs, `mixed`, `all-pairs` and `adjacent` on `hub-heavy` missed their targets even in the simulator.

**Tool.** The simulator needs minutes for a few seconds, and programs live for up to a minute. I wrote a throwaway event model
with the real circuits' dependency graphs, the real planner, credits, calendars and slots, but no messages or ledger. It
gave 73,707 on `adjacent` and 40,748 on `all-pairs`, where the simulator gave 73,900 and 40,300. Its hubs are more efficient than the
real ones, and it jams at times under multi-hop traffic. Figures called *model* are one seed and a window of 15-30 s, and repeat within
about 1% on the grid and 3% elsewhere.

### Where the time went

Model, first design. *Link* is the time from ready to herald on the critical path; the rest of a step is mostly the relay.

| Case | Step, ms | Link, ms | Mean link utilization | Limit |
|---|---|---|---|---|
| `adjacent`, grid | 24.3 | 11.4 | 0.82 | Queues; the median link is at 0.83 of a possible 0.96 |
| `all-pairs`, grid | 23.7 | 7.0 | 0.61 | Latency. The target needs 21.3 ms. |
| `mixed`, grid | 22 to 38 by kind | 8 to 16 | 0.71 | Both. `deep` and `pinned` do 14% of the operations in 36% of the positions. |
| `mixed`, `random` | 21 to 38 | 7 to 19 | 0.52 | Slots of the processors with 8 to 11 links |
| `adjacent`, `hub-heavy` | 39.5 | 36.6 | 0.40 | Hub slots, and data qubits |

I first blamed the search for the 1.2 hops per edge on `hub-heavy`, since a flow over embeddings reaches 45,600/s with 1.03.
The cause was data qubits. A processor holds 21 parts of 12 qubits, and 25 of them were full, so later rings could not close.
A prototype gave 34,192 as declared, 43,624 with unlimited data qubits (a diagnosis only), and 41,188 with 140 programs.
Admission that stops at fewer programs there gains about a tenth; see mixed-traffic.md.

### Design

The catalog keeps a mean-value solution for the running programs, and iterates it twice per plan. An edge costs its own latency
plus the time that its pairs add to all other programs, both per dependent step. So a program behind a hub no longer counts at full
speed on its other links, and relay delay weighs more for a program with little parallelism. If a small program gets a multi-hop
edge, the search repeats with a beam five times as wide. The constants come from two rounds of fractional factorial sweeps in the model.

| Workload, topology | Model: before | after | Simulator: before | after |
|---|---|---|---|---|
| `adjacent`, `hub-heavy` | 33,656 | 38,122 | 29,636 | 32,775 |
| The same, testbed seeds 2 and 3 | 35,185; 38,198 | 41,793; 43,352 | | |
| `mixed`, `hub-heavy` | 25,937 | 26,611 | 26,840 | 26,638 |
| `adjacent`, `random` | 64,158 | 64,642 | 58,010 | 60,165 |
| The same, testbed seeds 2 and 3 | 68,011; 68,310 | 67,204; 67,296 | | |
| `mixed`, `random` | 39,392 | 43,417 | 35,806 | 36,072 |
| `mixed`, grid | 45,213 | 46,063 | | |
| `adjacent`, grid | 74,898 | 74,676 | | |
| `all-pairs`, grid | 41,199 | 41,120 | | |
| `deep`, grid | 19,964 | 20,106 | | |
| `pinned`, grid | 6,429 | 6,406 | 6,852 | 6,909 |

The simulator ran programs of 700 to 7,000 operations, seed 2, from 3 s to 7 s. On real processes, the commits before and after ran
alternately (32 cores, 5 coordinators, 5 shards, 16 workers, fsync on, `time_scale` 1, 200 programs, a 16 s window). The host withheld up to 312
vCPU-seconds from a pair of runs, most from the first one after.

| Workload, topology | Before | After |
|---|---|---|
| `adjacent`, `hub-heavy` | 27,557; 27,863; 28,702 | 27,802; 31,462; 32,081 |
| `mixed`, `random` | 33,446; 33,153; 36,035 | 35,343; 37,405; 37,492 |

| One term removed, model | `adjacent`, `hub-heavy` | `mixed`, `random` |
|---|---|---|
| None | 38,122 | 43,417 |
| The wide second search | 36,220 | 42,663 |
| The price of data qubits | 36,297 | 43,176 |
| The program's own latency | 37,654 | 42,086 |
| The price of slots in routing | 25,174 | 40,796 |

### What failed

- **The exact marginal price**, which grows with the square of the queue, gave 63,307 on `adjacent` against 66,734 for a linear one, in an early
  prototype. Programs took detours to avoid queues that were gone a second later.
- **A first beam step without costs** dropped a third of the processors at random, and left their links idle: 67,400 against 74,600.
- **Routing by the model's prices** gave 6,245 on `pinned` against 6,543, and none of 30 variants closed the gap. Routing keeps the planned load of
  links and takes only the price of slots from the model.
- **A better search.** A cost-to-go from the part graph's spanning tree, and a penalty on links that lie on no short cycle, changed goodput by -3% to +2%.
- **Better priorities.** Without slack, links lose 9% on `adjacent`. But the exact slack over a whole program gains only 0.7% there, 1.6% on `all-pairs` and 1.9% on
  `mixed`, and a part's own view about half of that. Paths weighted by the real placement gain nothing, and priority for programs with little
  parallelism 0.7% on `mixed`. None is built.

Two changes to the devices gained more on `all-pairs` in the model. Two-hop operations that skip the calendar, and raise the priority of
their second hop at the first herald, gave 4%. For the other, see early-requests.md. Automatic partitions and moving a running program were not tried.

### Planning time

Milliseconds per program with two running programs per processor, on a busy machine where repeats differ by up to a factor of two.

| Program | 96 processors: before | after | 320 processors: before | after |
|---|---|---|---|---|
| `adjacent` | 4.6 | 1.4 | 3.6 | 1.1 |
| `all-pairs`, which searches twice | 4.1 | 3.0 | 2.7 | 1.2 |
| Two parts | 2.1 | 0.5 | 1.4 | 0.5 |
| `pinned` | 0.4 | 0.5 | 1.6 | 3.4 |

The gain is from cached regions, cached search orders per graph shape, a beam of 64, and route prices from tables of shortest routes where there was an
all-pairs Dijkstra. The model first collected every footprint for each plan, which undid that gain at 640 programs, so it keeps them in columns.
`pinned` on the large testbed became slower; each of its programs has about 100 resources.

### Estimates

Twelve programs of each kind, alone in the simulator. Cells give the median and the range of estimated / actual duration. Fidelity is overestimated
by at most 0.0012, or 0.005 on `pinned`.

| `request_lead` | `adjacent` | `all-pairs` | `deep` | `pinned` |
|---|---|---|---|---|
| 0 | 1.06 (0.97-1.13) | 0.98 (0.96-1.00) | 1.04 (1.03-1.06) | 1.02 (0.96-1.14) |
| 0.5 | 1.15 (1.05-1.24) | 1.06 (1.03-1.09) | 1.15 (1.12-1.17) | 1.07 (1.03-1.43) |
