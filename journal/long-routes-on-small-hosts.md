# Long routes on small hosts

## Problem

With 0.4.0, `pinned` made 6,750/s on one large machine and 3,179/s on one-core hosts. The aims are 7,100/s, and 80% of that on the small
hosts with 90% of the pairs consumed. I had blamed the hypervisor's stalls. But the one-core model gave 22,461 pairs/s with stalls and 22,348 without.

## Tools

- **Simulator:** `benchmarks/simulated_goodput.py pinned --max-operations 1500`, so that the mix of routes settles within 2 s. It gave 6,814/s for 0.4.0 with
  `--latency-us 300`, and 3,492/s (with 1,000 operations) with `--one-core --latency-us 800 --workers 48`. Both are close to the real figures. Single runs of 1.5 to 2.5 s; the second
  kind varies by about 5%. An operation takes about 6 pairs.
- **Model:** a throwaway C++ event model of declared time alone, with the planner's routes and with calendars that are stale by a transit time.
- **Machines:** 48 workers on one-core hosts with TLS, 5 coordinators, 3 shards, fsync on, `time_scale` 1, seed 1, single runs of about 10 s. Equal runs differed by 7%.

## What limits them

1. A slot's loop crosses the network twice: the credit goes to the generator and the herald comes back. Eight slots serve four swaps at a time, so 3.4 ms per hop allows
   about 26,000 pairs/s.
2. That limit did not show as lag. A freed slot was dated after the heralds of every competing link, so a link that was computed late lost declared time, and its routes timed out.
3. A probe and its booking take 15 ms each. By then others had taken the period, and the backlog check, made 15 ms early, released good bookings: 1.5 lost bookings per operation.
4. Programs have about 3.5 operations ready at both ends. I first counted 7, at the first end only, and my model was 20% too high for it.

## Changes

One-core model, in pairs consumed per second. The first rows use `claim_protocol=calendar` at a spacing of 1.35, without stalls, to separate the links from the release rule.

| Change | Pairs/s | Consumed, % |
|---|---|---|
| 0.4.0 with its defaults; without releases and throttle at a spacing of 1.4 | 19,802; 7,486 | 94; 29 |
| Two fixed slots per link, which no order of computation can distort (spacing 1.6; not kept: 14% less on one machine) | 22,352 | 94 |
| A credit follows its own link's herald only, a link without one-hop requests keeps no slot, and credits go out ahead of heralds in flight | 26,629 | 96 |
| Offers: both workers compute a birth | 26,685, with a p90 lag of 1.1 ms instead of 6.5 | 97 |
| Three bookings may overlap, each three times as long (spacing 1.15) | 27,777 | 93 |
| A full link counts a booking in a later interval instead of refusing it: 0.14 conflicts per operation instead of 0.9 (spacing 1.45) | 28,502 | 94 |
| Defaults: the spacing follows the transit time; relays hold bits for 30% of the lookahead, with 11,300 frames/s instead of 21,000 | 28,429 | 96 |
| The spacing also follows the share of late pairs. At a lower base spacing, that took 84% consumed to 97% for 2% of goodput | 26,400 to 27,000 | 97 |

Offers gain 8% in the final model, and more on machines, whose latency varies:

| Machines | Goodput | Consumed, % | Rollbacks |
|---|---|---|---|
| 76 hosts: before these changes | 4,036 | 81 | 35 |
| The spacing that the model prefers (factor 1.65) | 3,489; 3,575 | 61; 64 | 94; 79 |
| Factor 2.4, without offers | 3,646 | 84 | 48 |
| Factor 2.4, with offers | 4,580 | 90 | 48 |
| 130 hosts: factor 2, with the share of late pairs and the longer holds | 4,989; 5,096; 4,663 | 92; 92; 92 | 51; 2; 9 |
| Factor 1.7; a lead of 2.5 transit times instead of 1.5; 96 workers | 4,561; 4,421; 4,185 | 86; 91; 88 | 45; 14; 73 |

The rollbacks came from the few hosts that lost 10 to 36% of their time to the hypervisor. Four more runs, with other layouts, were lost because I cut off their output.

On one large machine the simulator went from 6,814/s to 6,969 with the slot rules, 7,117 with a spacing of 0.8, 7,233 with offers and 7,281 with overlaps. A spacing of 0.8 alone gave
7,128, so most of that gain needed none of the rest. Ordering requests by their start alone, not by their route's window, changed nothing and removed a constant.

## Real processes on one machine gained nothing

I trusted those 7,281/s for too long. Real processes, 22 workers, from 3 s to 11 s, alternating on an idle machine:

| Code | Goodput | Consumed, % | Workers' cores |
|---|---|---|---|
| 0.4.0 | 7,948; 7,787; 7,807 | 96 to 97 | 12.4 |
| The defaults above | 7,640; 7,651; 7,665 | 94 to 95 | 14.4 |
| A lead of 2.5 transit times, a stricter release, a kept slot and the earlier order | 7,548; 7,498; 7,579 | 95 to 96 | 14.2 |
| That without offers, and with no wider spacing below 6 ms of transit | 7,500; 7,518; 7,511 | 94 | 14.5 |
| That with offers, no later intervals, the strictest release and a spacing of 0.9 | 7,821; 7,788; 7,915 | 96 | 15.9 |

So the tolerances now apply only on a slow network; the kept slot and the earlier order did not return. Over 60 s that gives 6,755/s, as 0.4.0 did, for about a third more CPU time with 20 workers instead of 16.

## Changes without a figure of their own

- A swap allows for one more stall before the ends measure, and a worker keeps the tightest bound on each sender's clock. Both causes appeared among the rollbacks on machines. The four lost runs were their measurement.
- A cutoff waits for its own path's latency, not the median. Without the kept slot, one path of 15 ms had timed out 377 attempts and finished no program.
- The default on 32 cores is 20 workers instead of 16. In single short runs on a busy machine, 21 gave 52,670/s of `mixed` against 47,912, and 6,817/s of `pinned` against 5,915. A series of 16, 20 and 24 on another machine had
  too much steal to compare. I chose 20 to limit the CPU time of `adjacent`; 60 s runs then showed no gain over 0.4.0.

## A later set of machines was far worse

On hosts with up to 54% steal, `pinned` made 1,830 to 2,525/s, and seven crossing programs never consumed a pair (scaling.md). 0.4.0 did not run there, so a regression is not excluded. Under simulated pauses of 10 to 80 ms
all programs finish, with about twice the route timeouts of 0.4.0. One path with 48 ms of latency each way gives such a livelock in both versions, probably because the bound on a birth is then wider than the lifetime; a longer lookahead changed
nothing. Whether the machines had such a path is unknown.

## What did not help

| Idea | Result |
|---|---|
| Wait for an earlier slot instead of lending a late one | 1 point more consumed in the model, none on machines (4,460/s), and it could deadlock |
| An integrating throttle on queue length or lag | It overshot at the start and filled calendars for seconds: 16,500 to 28,500 pairs/s between runs |
| Booking when the predecessor is booked | 3 to 6% in the C++ model, for a second walk of the graph |
| Never refusing a booking; a density instead of a count | 32,000 and 35,400 in that model, against 35,100 for the count. The density has no hard limit on a link's rate |
| A calendar for each processor's slots, on the grid | Less goodput at every limit tried |
| Flushing all channels together, at the busier side's interval | 4 points less CPU in the model. On machines 4,989 and 4,663/s with it, 5,096 without |
| Frames every 2.5 ms, or up to 7 ms | 4,473 against 4,580/s; 4,894/s |

## What is left

An end holds its slot until `Joined` has really crossed the route. Releasing it early, as a diagnosis that breaks the physics, gave 30,500 pairs/s: 70% of one large machine. The C++ model has no real slot
loop and no stalls at all, and its best calendars reach 35,000 pairs/s, or 37,000 with booking ahead: 80 to 85%. So the aim needs a network that costs nothing but stale calendars.

Two designs would remove the loop, and I built neither. One process could compute all long routes, but one-hop traffic shares their slots, and it would not scale to `large`. Ends could measure without waiting for the
route, but then every timeout touches a data qubit.
