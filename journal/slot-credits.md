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

## Lost messages

Credits are counts, so one lost message would shrink a link for good. Cumulative windows would repair credits but not
requests. A reliable channel between neighboring workers repairs both in one place, and its frames also carry the clock
echo that bounds pair ages. Only a restart loses messages, and it resets the credit accounts on both sides.
