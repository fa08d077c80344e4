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

A processor with more links than slots lends them on demand, and a link acquires its two ends in processor order. Taking
the hub last instead seemed better, because its slots are the scarcest. In the simulator (`adjacent`, `hub-heavy`, about
265 programs, one seed, 1 s window) it gave 23,371/s against 24,096/s, so the simpler order stayed.

## Lost messages

Credits are counts, so one lost message would shrink a link for good. Cumulative windows would repair credits but not
requests. A reliable channel between neighboring workers repairs both in one place, and its frames also carry the clock
echo that bounds pair ages. Only a restart loses messages, and it resets the credit accounts on both sides.
