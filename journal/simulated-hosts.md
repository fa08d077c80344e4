# One-core hosts in the simulator

## Problem
Computing took no time in the simulator, so long routes looked as good on small hosts as on one large machine, and real machines disagreed.

## The first model
`verify/host_costs.py` charges a core 90 us for each frame in or out and 45 us for a wakeup, and suspends it for 10 to 28 ms in every 100 ms in which it was more than
60% busy. Those figures are from `one-core-roofline.md`. A worker also pays 15 us for each clock read, of which it makes one per device event, and a shard leader
100 ns per byte of a report. These two are guesses from the planner's costs per operation, and were not fitted. Measuring the simulator's own CPU time instead would end exact replay.

## Comparison
`python benchmarks/simulated_goodput.py WORKLOAD --one-core --workers N --latency-us 800 --warm-up 1.2 --duration 1 --max-operations 10000`: `reference`, 200 programs, 5 coordinators,
5 shards, 10 relays, `time_scale` 1. Each figure is one run, and the model's window is only 1 s. The real runs had TLS and fsync on, and device code that was up to an hour older.

| | Without costs | Model | Real machines |
|---|---|---|---|
| `adjacent`, 30 workers | | 75,100/s | 74,300/s |
| `adjacent`, 16 workers | | 74,600/s | 74,300/s |
| Busy share of workers, relays, leaders | | 58%, 21%, 28% at 75,100/s | 64%, 37%, 39% at 46,700/s |
| `pinned`, 30 workers | 7,230/s, 97% of pairs consumed | 1,980 and 2,700/s, 48 to 51% | 4,120/s, 79 to 88%; on noisier hosts with 39 workers 2,170/s, 63% |

The table's runs charged 40 ns for every byte that a replica received. That made uploads of programs stall a leader into elections, so only reports count now;
with later devices, `adjacent` on 30 workers then made 73,700/s with shares of 55%, 18% and 23%.

The links bound `adjacent`, so that agreement says little. The model does reproduce the loss on long routes, which the simulator had hidden, and overstates it: `pinned`
keeps workers at the threshold for stalls. It underrates relays and leaders by a third or more. Use it to compare designs, and not to size a deployment.

## The collapse with 48 workers

In 0.6.0, `adjacent --one-core --latency-us 800 --workers 48 --duration 0.6` gave 1,460 operations/s with 213 rollbacks, and 23 workers gave 86,345. No test ran the model at that size.

A trace of each 100 ms showed the cause. Since 0.6.0 a worker sends a copy of its heralds to three relays in every turn. That is 10,000 payloads/s for each of the script's 10 relays, and the model charged
90 us for each. One turn of a relay took 36 ms in the first 100 ms of load and 100 ms two periods later, so corrections were late and every program rolled back.

A real relay that is behind reads all of a connection's data in one call. I fed 3,318 recorded copies (304 bytes on average, 20 TLS records per read) through `TlsSession`, `FrameDecoder` and a `Relay`: 8.4 to 10.3 us each, on a busy machine.
So the 90 us are now two halves, as `one-core-roofline.md` measured them: 45 us for each packet, which no backlog saves, and 45 us for each socket call. Each further payload of a call costs 10 us, and a turn writes once to each peer.

| 48 workers, 10 relays, 5 shards; single runs | Operations/s | Relays busy | Frames per operation |
|---|---|---|---|
| The model of 0.6.0 | 1,460 | 86% | |
| Only with coalesced wakeups, which workers and shard leaders have in production | 3,634 | 84% | 36 |
| Only with one read for a backlog, at 5 us per payload | 83,545 | 80% | 1.97 |
| Both, at 5 us | 83,449 | 79% | 1.89 |
| Both, at 10 us (kept) | 86,910 | 79% | 1.82 |
| Both, at 5 us, without the copies (which breaks P5) | 83,510 | 16% | 0.79 |

I first blamed the missing coalescing, expecting far fewer turns and so fewer copies. It saves 4% of the frames. I kept it, because it is what the nodes do.

So the collapse was the model's, but the load is the product's: the copies are 58% of all frames and four fifths of the relays' time. The script also had fewer relays than the planner's 15 for so many workers.
With 52 workers and 15 relays, 90 us per payload does not collapse either (86,789/s). So the real runs of that size do not tell the two models apart, and no real run had 48 workers on 10 relays.

| Present model against real one-core hosts | Model | Frames per operation | Real |
|---|---|---|---|
| `adjacent`, 23 workers, 6 shards | 80,470/s | 0.87 | 62,516/s (0.6.0, 60 hosts) |
| `adjacent`, 52 workers, 9 shards, 15 relays | 82,789/s | 2.10 | 67,252 to 71,366/s (0.5.0, 137 hosts) |
| `pinned`, 23 workers, 6 shards, `--warm-up 1.2 --duration 1` | 4,844/s, 97% of pairs consumed | 12.1 | 2,850/s, 86% (0.6.0, 60 hosts) |

The model now errs on the high side, most on long routes. Its window is under a second, its hosts are equal, and each role has its own, whereas 60 hosts share roles. I did not fit it.
A frame counts once, at its sender. Counts at both ends are twice as high.

`benchmarks/worker_replay.py` is deleted. It patched the worker's constructor, and a recording lasted only until a message changed. `benchmarks/role_costs.py` measures workers in a real cluster instead.
