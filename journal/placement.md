# Placement and routing

## Problem

The reference grid makes 90,000 pairs/s, and the aim is 72,000 remote operations/s from 200 programs. A program runs at
the pace of its most loaded link, and an edge that takes two hops costs 3.2 times the link time of one (two links, each
booked for 1.6 mean generation times). Placement therefore has to load 180 links evenly with one hop per edge, in a few
milliseconds per program, on the event loop of a Raft leader whose election timeout is 150 ms.

## Design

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
