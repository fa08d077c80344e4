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
