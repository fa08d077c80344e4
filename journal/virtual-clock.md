# The speed of the virtual clock

The kernel was expected to make the virtual clock five times faster. For one program at a time it was 1.05 to 1.7 times, because a run pays for virtual seconds and not for
operations: heartbeats of three replicas, a turn of the controller every 5 ms, a report every 10 ms. Each costs about a millisecond of NumPy calls or of Raft's bookkeeping.

CPU time in ms of one `VirtualCluster.submit` on `reference`, in single runs beside other load:

| Step | Bell | 60 operations | 2,000 operations in 1.4 s | 20,000 in 10.5 s |
|---|---|---|---|---|
| 0.6.0 | 190 | 243 | 927 | 5,923 |
| The kernel | 113 | 150 | 883 | 4,626 |
| One coordinator | 78 | 69 | 510 | 2,590 |
| One tick for the whole buffer | 64 | 45 | 294 | 1,343 |
| A testbed that is resolved only once | 39 | 64 | 358 | 1,108 |

- No coordinator fails, so replicas change no time. Admission reserves a failover for a deadline, so such a run keeps three.
- Short ticks keep the buffer full for a stall, which cannot happen. Under `reserve-after-herald` the ages of spare pairs depend on the tick, so that policy keeps it.
- I did not keep the cache of testbeds. Resolving each distinct device once is nearly as fast, and helps every node's start.

Three alternating runs of the final code against 0.6.0 took 40, 52, 63 against 182, 223, 133 ms for Bell; 44, 39, 53 against 158, 247, 174 for 60 operations; 341, 268, 334 against 606, 822, 542 for 2,000;
and 1,043, 1,426, 1,221 against 6,119, 7,469, 4,922 for 20,000. So only the longest reaches five times.

## Sweeps

120 trials of `grover.qasm` on 4 cores took 16.5 and 20.4 s with 0.6.0, and 13.7 and 14.1 s after the steps above. Most was start-up: the command imported matplotlib, pandas and the
simulator, then the pool imported the simulator again, and hwloc made Mt-KaHyPar's first call visit every core of the machine. Without those, and with one compilation per point, it took 8.9 and 9.6 s against 15.7 and 17.6.
Four trials of 35 `adjacent` programs took 10.7 s against 19.1. Their mean turnaround was 0.78 s with long ticks, 0.81 with short ones and 0.78 with 0.6.0. A sweep is therefore twice as fast, not five times.
