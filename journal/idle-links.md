# Why links idle under `adjacent`

## Problem

Goodput was 79,700 to 79,900/s of the links' 90,000. In the simulator only about 172 of 200 submitted programs had operations in flight, and
links had from 1 to 8 programs. For those placements a linear program allows 85,000 to 86,700/s and proportional fairness 80,300 to 83,300, while the devices
made 74,800 to 79,900. So placement and the order of service each lose a part.

## Options

A queueing model with the benchmark's circuits, 200 programs and the best embedding by programs per link; windows of 14 s, and two seeds where two figures are given.

| Variant | Goodput |
|---|---|
| The order of 0.4.0 | 83,700; 84,000 |
| Placement that misjudges each link by about one program | 81,200 |
| An allowance of 50 ms for 16% of the programs | 82,100 |
| An ended program is replaced after 100 ms instead of 200 | 83,800 |
| Slack factor 0; 3; 12 instead of 6 | 82,300; 84,200; 83,100 |
| Factor 3 and backpressure: a run yields by the mean backlog of the links of the operation's processors | 84,600; 84,800 |
| The same with the run's links on the worker (chosen, with factor 6) | 85,100; 85,400 |
| The same with all of its links, which would need messages | 85,800; 85,500 |

The evidence outside the model is weak. One pair of real runs with short turns gave 79,701/s without backpressure and 80,535 with it (the setup of worker-cpu.md). The simulator,
with one shard, gave 68,270 against 67,699 on `adjacent`, a level that I did not explain, and 55,308 against 55,640 on `mixed`.

A backlog counts only once the clock has reached its herald. The offset is at most half of a run's own allowance, so chains and deadlines stay ahead.

## A program alone

Of 446 ms for one real `adjacent` program, 24 passed before the first request and 24 after the last measurement; of 975 ms for `all-pairs`, 17 and 28. Those include
the declared delays of the grant, the last correction and its report. The rest is queueing at links. Mean times in a model, in ms:

| Variant | `adjacent` | `all-pairs` |
|---|---|---|
| 0.4.0 | 412 | 949 |
| Slack factor 2 | 405 | |
| Strictly by remaining path | 401 | 947 |
| Ranks from a backward schedule with link contention | 399 | 946 |
| Requests leave at the herald instead of after the measurement | 408 | 941 |
| Two hops with 1.5 ms less for the booking | | 908 |
| Two hops ordered by remaining path too, instead of first | | 860 |

No one-hop variant gains more than about 3%, and a lower slack factor lost 1% under load with imperfect placement, so none was built.
