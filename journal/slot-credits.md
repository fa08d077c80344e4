# Slots are lent to links, not claimed by operations

## Problem

A one-hop operation needs a slot at each end while its link generates. If operations claim slots, two ends must agree on
which operation goes next, and each disagreement is either a wait while holding a slot or a release and a retry.

## Options

| Option | Messages per pair | Problem |
|---|---|---|
| Try to claim both slots, release on conflict | 4 or more, before generation starts | the link idles during every claim |
| Each end sends its request only when it has a slot | 2 | the ends give their slots to different operations and wait for each other |
| Credits: a slot belongs to the link, and the link picks the operation | 2 requests and 2 credits, both ahead of time | idle credits on processors with more links than slots |

Credits won on paper and were the only option built for one hop. On the reference grid each link owns two slots per end,
so it generates into one while the other is measured and returned.

## What limits a link

The credit loop is herald (250 us), gate and measurement (110 us), credit (250 us), plus the runtime's lateness. With loop
time L and mean generation time 2 ms, the link idles when the next pair is faster than L, so its efficiency is
`2 / (L + 2 exp(-L / 2))`: 96% at 0.61 ms, 90% at 1.0 ms and 82% at 1.5 ms.

Running the link layer on nominal times, trailing the real clock, would hide the lateness. I rejected it: a pair would be
born into a slot whose previous half had not really been measured yet. Only two things use nominal time. Back-to-back
generation starts at the previous birth, and a herald's delay counts from its birth. Both keep every declared delay.

Since attempts are independent, a link chooses the operation when the pair appears and not when generation starts. That
gives preemption by an urgent request for free.

## Hubs

A processor with more links than slots lends them on demand, and a link acquires its two ends in one order of all processors.
Taking the hub last seemed better than index order, because its slots are the scarcest, but first gave 23,371/s against 24,096/s
(simulator, `adjacent`, `hub-heavy`). That comparison was hiding a jam, which I found only by sampling what a hub's slots did.

| The hub with 49 links | Pairs/s | Slots holding a half | Slots generating | Goodput | Consumed |
|---|---|---|---|---|---|
| Before | 777 | 6.0 | 1.5 | 21,845 | 93.5% |
| A link repeats its demand when a more urgent request arrives | 1,960 | 2.2 | 3.9 | 27,114 | 98.7% |
| The hub is acquired last | 2,230 | 2.0 | 4.4 | 26,751 | 98.7% |
| A processor releases a booking when its total backlog is high | 2,063 | 2.1 | 4.4 | 28,139 | 99.3% |
| It also closes periods while more than 8% of its bookings find it behind | 2,413 | 1.4 | 4.6 | 29,854 | 99.2% |

One seed, 200 programs, windows of 0.7 to 1 s. A link asked once, with the priority of its one-hop queue. A booked pair on that
link then waited behind hundreds of one-hop operations, while the other half of its swap held a slot: hold-and-wait inside one processor.

Closing periods makes the slack adapt to each processor. At slack 1.05 without it, a hub had 20 or more unserved bookings and
`pinned` consumed 86% of its pairs on `hub-heavy` and 89% on `random`; with it, 98% and 96%. With the later cutoffs of
long-route-limit.md, tolerating 8, 15 and 25% of bookings behind gave 4,208, 4,350 and 4,402/s on `hub-heavy` and 7,333, 7,648 and
7,628/s on `random`, at 98.5, 98.3 and 97.3% consumed. The limit is 15%.

On a processor with 5 to 8 links, 2 to 4 dedicated slots sit idle. Lending all of its slots on demand was worse: 50,469/s against
57,546/s for `adjacent` on `random`. That was for lack of a second credit; see mixed-traffic.md.

## Uneven splits

Between one-core machines the credit loop of a remote end takes about 6 ms. Giving it three slots and the generator's own end
one gained nothing (231-236 heralds per link and second, against 232-241), because the worker's tick makes the local loop 1.1 ms.

## Between machines

With two slots, a link is a loss system of two customers, so it waits for a credit a share `(a²/2) / (1 + a + a²/2)` of its busy time, where
`a = L / 2 ms`. The measured share of 0.4 gave L = 4 ms. Lending slots by load could have raised 270 pairs/s to 333 at most, since
1.6 of a link's 2 slots were in use already. So I shortened the loop.

**Counting transit.** A message's delay started at an upper bound on its sending time, which is later by the path's shortest latency. The loop therefore
held the whole round trip on top of the declared 0.61 ms, even when the herald was sent early. The delay now starts half of the shortest
round trip sooner, by at most `link_transit_us`. This differs from the nominal times rejected above: a credit still leaves only after the real
measurement, and generation starts a link delay after that, but the generator may learn of it later. On an asymmetric path one
direction gains what the other loses, so the loop is never shorter than declared. Expiry keeps its bound, and the coordinator path's delay
stays on top of real latency.

**Pairing credits.** A generator that heralds a pair as soon as it has the credits often has two heralds on their way. The processor then holds
the first credit until it has measured the second pair, and both credits bring the next two heralds in one frame. Once paired they stay so.

24 processors, 42 links, 50 running `adjacent` programs, one run each. The simulator has 1.4 ms of one-way latency, no stalls and a window
of 2 s. The machines are those of scaling.md, with TLS, fsync on, `time_scale` 1 and windows of 13 s.

| Operations per link and second | Simulator | Its link frames per operation | Machines, a worker per processor | Machines, per device |
|---|---|---|---|---|
| Before | 280 | 2.01 | 242 | 238 |
| Transit counted | 365 | 1.96 | 266 | 262 |
| And a lookahead of 10 ms, not 3 | 362 | 1.94 | | |
| And credits held up to 3 ms | 354 | 1.56 | | |
| Held up to 6 ms, as planned now | 342 | 1.29 | 282 | 270 |

Pairing loses 6% where CPU time is free. On the machines it took a processor's host from 1,776 to 1,364 link frames a second, and the
stalls of over 12 ms from 251 to 124. With 96 processors, holds of 3 ms for credits and 4 ms for requests gave 48,568/s against 48,704/s,
with twice the rollbacks; a lookahead of 5 ms gave 48,987/s against 49,821 and 50,268/s.

## Lost messages

Credits are counts, so one lost message would shrink a link for good. Cumulative windows would repair credits but not
requests. A reliable channel between neighboring workers repairs both in one place, and its frames also carry the clock
echo that bounds pair ages. Only a restart loses messages, and it resets the credit accounts on both sides.
