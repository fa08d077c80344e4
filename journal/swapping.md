# Parallel or sequential swapping

## Problem

Published models find sequential swapping comparable to parallel, and it holds only four slots on a route at a time.
Slots were the first bottleneck on long routes (claim-protocols.md), so it might have won under load.

## Options

- `parallel`: every hop is requested at the booked start, and a processor swaps once it has both halves.
- `sequential`: hop n is booked one period after hop n - 1, and is requested when that hop has heralded. A test checks
  that the heralds are in route order.

## One program alone

Simulator, a line of processors with a 15 ms round trip, 150 dependent CX gates, one seed. Cells give milliseconds per
operation and pairs heralded per pair used. The ideal is one relay, the expected slowest hop, propagation and measurement.

| Link rate | Hops | Ideal | Parallel | Sequential |
|---|---|---|---|---|
| 100/s | 2 | 30.7 | 38.8, 1.22 | 50.4, 1.29 |
| 100/s | 4 | 37.1 | 61.8, 1.78 | 384.5, 5.20 |
| 100/s | 6 | 41.2 | 99.8, 2.68 | refused |
| 100/s | 10 | 47.0 | 300.8, 7.38 | refused |
| 500/s | 2 | 18.7 | 20.4, 1.00 | 21.9, 1.00 |
| 500/s | 4 | 20.4 | 22.7, 1.00 | 28.3, 1.02 |
| 500/s | 6 | 21.6 | 24.5, 1.00 | 42.7, 1.36 |
| 500/s | 10 | 23.6 | 28.0, 1.01 | 402.3, 10.46 |
| 2,000/s | 2 | 16.5 | 18.3, 1.00 | 19.1, 1.00 |
| 2,000/s | 4 | 17.3 | 19.8, 1.00 | 22.2, 1.00 |
| 2,000/s | 6 | 17.9 | 21.4, 1.00 | 25.4, 1.00 |
| 2,000/s | 10 | 19.2 | 24.5, 1.00 | 32.1, 1.00 |

At the reference rate of 500/s, parallel takes 1.09 to 1.19 times the ideal. The excess is mostly the probe and the
booking, which each cross the route once. At 100/s the ideal ignores that the slowest hop often misses the lifetime.
Sequential pays a herald and a request per hop on top of the summed generation times, and admission refuses it where
fewer than 5% of attempts would fit.

## Under load

On the `pinned` burst of claim-protocols.md, at slack 1.15, sequential gave 3,908/s with 44% of pairs consumed, against
8,182/s and 97%. More than a tenth of its programs made no progress in the window, and its successful operations averaged
3.4 hops against 5.2. Each hop's queueing delay adds to the age of the first pair, where parallel pays only the longest.
Sequential bookings are never released, because a hop's first request waits for the previous hop and so does not
indicate a backlog.

## Decision

Parallel is the default, since it won every case. Sequential stays selectable.
