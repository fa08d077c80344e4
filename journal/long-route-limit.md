# How far long routes can go

## Problem

`pinned` reached 46% of its flow bound on real processes and about 55% in the simulator. The aim is 80%. I did not know
whether a better claim protocol could close that gap, and a simulator run of one variant takes a minute.

## Method

A throwaway discrete-event model in C++ (4 s per run) has the links, the slot pool, the declared delays plus 0.05 ms per
message, the cutoffs, and 200 programs with random dependency graphs like those of `pinned`. It replays the processor pairs of
the workload's first 1,500 programs at 15% of their length, and measures from 8 s to 20 s, so every route length has its true
share (6.1 hops). Their flow bound is 11,148/s, and 80% of it is 8,918/s. Three seeds differ by under 1%. For `calendar-release`
at slack 1.25 the model gives 6,257/s and the simulator 6,349/s.

## Protocol families

*Central* is not a protocol that could be built. Every 0.25 ms it sees every link's queue and starts, oldest first, each waiting
operation that has a route with fewer than k unserved requests on every link. *Window* is the same, but a link counts an
operation until the whole route is joined, as a circuit with its own flow control would.

| Scheduler | Remote operations/s | Of the bound | Consumed |
|---|---|---|---|
| Calendars, slack 1.35 / 1.25 / 1.0 / 0.9 | 6,024 / 6,257 / 6,695 / 6,700 | 54-60% | 97.7 / 97.0 / 94.9 / 92.6% |
| Window, k = 3 / 4 / 5 | 6,692 / 7,039 / 6,504 | 58-63% | 97.4 / 93.4 / 82.3% |
| Window, k = 4, acting 2 ms late | 6,812 | 61% | 96.1% |
| Central, k = 2 / 3 / 4 | **7,600** / 7,293 / 6,324 | 68% | 97.7 / 92.0 / 78.0% |
| Central, k = 2, acting 1 ms / 3 ms late | 7,100 / 5,775 | 64% / 52% | 98.3 / 98.7% |
| Central, k = 3, with 12 / 16 / 32 slots (diagnosis only) | 8,928 / 9,122 / 9,136 | 80-82% | 95% |
| Calendars, slack 1.0, with 12 / 32 slots (diagnosis only) | 7,069 / 7,088 | 63% | 96% |

A message takes 1.5 ms along six hops, so a real protocol acts at least 1 ms late. The calendars are within 6% of that row.
The best scheduler that I found needs 12 slots for 80%. This is evidence and not a proof that 8 do not suffice.

The arithmetic agrees. With no queueing at all, six hops take 12 x 2.61 slot-milliseconds to generate and return their slots,
10 more while halves wait for five swaps, and 8 while the ends wait for the route. At 8,900/s that is 57% of all slots, and the
processors in the middle of the grid carry about 1.3 times the mean. Any queue on a link adds to it. The flow bound counts none of
the waiting.

## What did not help

Each against calendars at slack 1.0 (6,695/s, 94.9%) unless it names the central scheduler (7,600/s).

| Idea | Result |
|---|---|
| Probe all six routes and take the earliest period | 6,745, 92.5% |
| Quarter-period start times | 6,670, 95.0% |
| Two or three bookings per double or triple period (slack 1.2) | 6,486 and 6,403 |
| Overbook (slack 0.8) and release at a backlog of 2 or 3 | 6,152 and 6,464 |
| A link prefers the operation whose neighboring pair exists | 6,651 |
| A link waits until the operation is first, or among the first two, at its neighbors | 4,489 and 6,460; central 5,925 |
| Delay the other hops while one link is behind, instead of releasing | 3% less |
| Release sooner on routes with a short window | 5% less, 2 points more consumed |
| Three credits per link; no kept slot | 6,608; 6,690 |
| 12 routes; cheaper detours | central 7,619; 7,544 |
| The ends measure without waiting for the route | 6,925; central 8,025 |

The last one also makes every timeout touch a data qubit, and would need a second correction rule in the sampler. I expected it
to gain 15% and it gains 4-6%.

Serving or admitting short routes first would raise the figure, by changing the mix of operations that the bound assumes. It
adds few useful pairs, and I did not build it.

## What was kept

| Change | Simulator, steady, one seed | Real processes |
|---|---|---|
| Slack 1.05 instead of 1.35 | 6,199/s to 6,623/s; 97.2% to 96.4% consumed | The default is 1.1 |
| A cutoff counts from the oldest known birth instead of the booked start | 6,639/s; 96.4% to 97.3% consumed | 94.7% to 95.2% consumed, one 10 s run each |

My first version of that cutoff caused up to 3 rollbacks in 2 fault-free simulated seconds. Each end of a late hop applied its own
cutoff to the births on its own side, so a slow processor never saw an old pair on the other side. Both now apply the earlier of the
two cutoffs: no rollback in seven runs, and 0.3 to 0.6 points fewer pairs consumed.

Each millisecond less of `latency_margin_ms` would consume 1.6 points more of the pairs. I dropped an adaptive margin: a
`Joined` message is about 0.3 ms late per hop and a correction 0.75 to 1.5 ms, which already uses most of the 4 ms.

## CPU time per hop

A consumed pair took 19 events and 480 calls, with no function above 8% of the profile. These changes went in together, so
their single gains are unknown. Thread CPU time of 16 workers inside the simulator fell from 239-244 us to 159-182 us per pair.

- Only the first end probes unprompted, which removes a quarter of the probes' passes and the rule for probes that cross.
- One end of a link requests a booked pair, not both.
- One timer per processor serves all cutoffs.
- Ports and timing are cached per route.
- A calendar is trimmed every 32 periods, and a hub counts its booked links incrementally.
- Slots are lent from a list of waiting ports, not by a scan.

With these and cheaper frames (worker-latency.md), `pinned` on real processes is no longer short of CPU at 16 workers.

The throttle on worker lag is still needed. With 6 workers, single 8 s runs gave 4,979/s with its limit of 0.75 ms, 4,352/s with
2.25 ms, and 2,623/s without it. With 16 workers and 9% of every core taken in bursts of 1.5 ms, they gave 7,054, 6,270 and 6,745/s.

## Routing by slots, and better packing

No link is more than 68% busy under calendars, although operations wait about 80 ms for a period. So I tried two more ideas in the model, against
6,682/s at slack 1.05.

| Idea | Result |
|---|---|
| Price a route by the total load of each processor on it, so that routes turn away from the middle (three weights) | 6,577 to 6,682; central 7,609 to 7,656 against 7,578 |
| Take the earliest period of 16 routes, with 32 slots so that only packing matters (diagnosis only) | 7,292, against 6,969 for the present choice |

Packing and slots each stop the calendars near two thirds of the bound, so removing one gains little.

Starting an operation at once, without a booking, when no link of its route has three unserved or imminent requests gave 6,851/s with 95.5% consumed, against
6,609/s and 97.0% at slack 1.1. With two requests as the limit it gave 6,689/s and 96.8%. That is about 2% more than a smaller slack buys for the same waste, and real
processes have under one point of waste to spare. In the simulator, letting every two-hop operation skip the calendar took `all-pairs` from 40,077/s to 40,250/s.
Neither is kept.
