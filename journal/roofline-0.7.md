# The roofline of each role

What each role's job needs at the least, beside what it takes before the redesign of the data plane. Measurements are counts. Floors are estimates from the unit costs below, and none has been reached.

## Setup
**4 cores** of a shared 32-vCPU AMD EPYC virtual machine, which also ran the load generator. `reference`, 5 coordinators, 1 shard, 2 workers, 5 relays, 5 gateways, 5 samplers, no TLS, ext4, fsync on, `time_scale` 1.
The data plane is that of 0.6.0; run A is commit 748e74b, and run B is 54c8ef8.

```sh
P="--set max_running_programs=50 --set max_queued_programs=10 --burst 50 --no-drain --check-streams 0 --seed 41 --warm-up 6 --window 15"
python benchmarks/role_costs.py adjacent --rate 20 $P     # mixed --rate 12, pinned --rate 3
python benchmarks/role_costs.py bell --rate 60 --warm-up 4 --window 15 --check-streams 0
python benchmarks/role_costs.py idle --warm-up 4 --window 10
```

The three workloads are overloads, so the cluster refused some programs and the cores were the limit. No checked answer was wrong; Bell circuits have no single answer to check. CPU times and bytes come from `/proc`, and system calls and fsyncs from
`perf stat` on tracepoints, whose overhead the times include. This machine has no counters of cycles or instructions. A role's figure is the sum over its processes, so "followers" are four.

| Run | The rest of the machine | `adjacent`, operations/s | `mixed` | `pinned` | Bell, programs/s |
|---|---|---|---|---|---|
| A | Nearly idle | 21,320 | 11,431 | 1,618 | 61 |
| B | Busy; the hypervisor took 9% of these cores | 14,731 | 8,620 | 1,361 | 62 |
| Discarded | Load average about 79 | 6,405 | 2,028 | 501 | 8 |

The discarded run had elections and rollbacks, and 474, 1,400 and 5,960 us per operation. It shows how far a starved cluster falls, and nothing about floors.
Run A's count of fsyncs missed the log, which is written with `O_DSYNC`. In its `mixed` the shard's leader changed, so only the sum of leader and followers is given.

## Unit costs behind the floors
| Unit | Cost | Source |
|---|---|---|
| A device event loop over arrays, compiled | 2.2 us for one hop, 9.5 us for six | A prototype without frames, conditions, leases, rollbacks or messages. A complete worker is assumed to take 3 times that |
| A frame | About 35 us at each end here, with its wakeup, and 2 system calls at each end; 90 us on a one-core host | `one-core-roofline.md`, and earlier measurements of loopback TCP |
| A durable append | 1 system call, 1 fsync, about 100 us of CPU time and at least one 4 kB page | Assumed |
| Checking and storing a pair's row in columns | 1 us on a follower, and 3 us on the leader, which also leases | Assumed |
| A request of HTTP or between nodes, in Python | 200 us | Assumed |
| Parsing, ranking and encoding a circuit; sampling a Clifford circuit | 1 us and 0.3 us per operation, so 3.4 and 1 us per remote operation | Assumed |

The floors are for this layout at 20,000 one-hop operations/s, or at 6,000 six-hop ones. A program has 1,400 remote operations. A worker sends one frame to each peer every 5 ms: to the other worker and three relays.
The ledger appends one block every 25 ms. Frames and fsyncs are then costs per second and not per operation, so they fall with load and rise with the number of peers.

An operation's bytes: 40 of source text, 37 as a compiled program, 8 for its result, 12 for each pair's link, birth and state, and 8 for its bits with their address.

## CPU time, us per remote operation
Cells are run A; run B; **floor**. `mixed` has 1.3 pairs per operation, and its floor weights the other two by that.

| Role | `adjacent` | `mixed` | `pinned` | What the floor consists of |
|---|---|---|---|---|
| Workers | 87; 103; **12** | 166; 207; **14** | 1,160; 1,360; **46** | 6.6 or 29 us of events; 1,600 frames/s sent and 1,400 received |
| Relays | 11; 17; **4** | 24; 38; **5** | 158; 251; **12** | 1,200 frames/s received and 800 sent, without decoding |
| Ledger leader | 19; 24; **4** | 52 with followers; 28; **5** | 128; 168; **21** | 3 us per pair; 40 appends and 480 frames/s |
| Ledger followers | 18; 23; **5** | see leader; 38; **7** | 102; 148; **29** | 1 us per pair, 40 appends and 80 frames/s, each |
| Catalog, 5 replicas | 14; 20; **2** | 22; 32; **2** | 104; 158; **2** | 3 ms per program: placement, and two commits |
| Gateways | 7; 12; **1** | 10; 16; **1** | 50; 83; **1** | Two requests, and passing the program on |
| Compilers | 17; 22; **3** | 20; 30; **3** | 7; 1; **3** | `pinned` admitted few programs in its window |
| Samplers | 9; 11; **1** | 12; 16; **1** | 36; 42; **1** | `deep` programs of `mixed` need more; not estimated |
| Total | 182; 232; **32** | 305; 404; **38** | 1,740; 2,210; **115** | |

Per program, multiply by 1,400 for the floor: 45, 53 and 161 ms. Runs A and B took 264 and 322 ms per completed `adjacent` program, and 409 and 512 ms for `mixed`.
`pinned` completed only 7 to 10 programs in the window; at 1,400 operations, one costs 2.4 to 3.1 s. The kernel's part is 11 to 15% throughout.

With only two workers, few hops cross between workers. That is why these totals are below those of 32 cores with 20 workers (246, 539 and about 3,400 us).

## System calls, fsyncs and bytes, per 1,000 remote operations
Cells are run B / **floor**. Bytes are those written to files, pipes and sockets, in kB. Multiply by 1.4 for a program.

| Role | Calls, `adjacent` | Calls, `mixed` | Calls, `pinned` | kB, `adjacent` | kB, `mixed` | kB, `pinned` |
|---|---|---|---|---|---|---|
| Workers | 232 / **300** | 742 / **350** | 4,610 / **1,000** | 476 / **80** | 558 / **110** | 2,470 / **400** |
| Relays | 348 / **200** | 1,070 / **230** | 5,920 / **670** | 176 / **16** | 159 / **21** | 559 / **96** |
| Ledger leader | 189 / **50** | 256 / **58** | 1,230 / **170** | 2,530 / **360** | 1,840 / **380** | 2,200 / **720** |
| Ledger followers | 485 / **40** | 618 / **47** | 1,820 / **130** | 2,170 / **230** | 2,600 / **240** | 2,200 / **470** |
| Catalog | 247 / **40** | 382 / **40** | 1,840 / **40** | 31 / **3** | 38 / **3** | 164 / **3** |
| Gateways | 245 / **10** | 366 / **10** | 1,880 / **10** | 280 / **77** | 267 / **77** | 221 / **77** |
| Compilers | 23 / **2** | 241 / **2** | 2 / **2** | not counted / **37** | not counted / **37** | not counted / **37** |
| Samplers | 160 / **6** | 265 / **6** | 1,330 / **6** | 134 / **57** | 146 / **61** | 51 / **117** |

Workers already make fewer calls on `adjacent` than a tick of 5 ms would, because a saturated worker's turns are longer. The count of bytes omits `send` calls, which the compilers use.

| Role | fsyncs, `adjacent` | `mixed` | `pinned` | kB to disk, `adjacent` | `mixed` | `pinned` |
|---|---|---|---|---|---|---|
| Ledger leader | 1.9 / **2** | 3.5 / **2.3** | 18 / **7** | 609 / **65** | 533 / **70** | 317 / **144** |
| Ledger followers | 7.0 / **8** | 14 / **9** | 75 / **27** | 2,130 / **260** | 2,150 / **280** | 2,490 / **580** |
| Catalog | 9.9 / **7** | 16 / **7** | 75 / **7** | 43 / **29** | 63 / **29** | 229 / **29** |

No other role writes to disk.

## One Bell circuit, at 60 a second
Default options and 1,024 shots. The floor has two commits in the ledger (creation with the lease; results with the counts) and two in the catalog, none shared with another program. Batching at a higher rate would go below it.

| Role | CPU ms: A; B; **floor** | Idle, ms/s: A; B | System calls: A; B; **floor** | fsyncs: B; **floor** | kB written: B; **floor** |
|---|---|---|---|---|---|
| Workers | 3.7; 4.0; **0.4** | 16; 21 | 54; 33; **16** | | 1.1; **0.3** |
| Relays | 1.2; 1.4; **0.2** | 5; 5 | 38; 26; **10** | | 0.6; **0.1** |
| Ledger leader | 11.0; 6.5; **1.3** | 69; 110 | 171; 51; **46** | 0.5; **2** | 67; **3** |
| Ledger followers | 10.1; 5.2; **1.4** | 87; 131 | 277; 101; **40** | 2.1; **8** | 132; **2** |
| Catalog | 9.2; 10.9; **3.0** | 95; 135 | 166; 121; **56** | 5.9; **10** | 8.9; **4** |
| Gateways | 3.8; 5.4; **0.8** | 31; 53 | 86; 81; **14** | | 10; **2** |
| Compilers | 4.0; 5.3; **0.5** | 0; 0 | 10; 10; **3** | | not counted |
| Samplers | 4.9; 6.3; **0.5** | 41; 69 | 70; 64; **8** | | 1.5; **0.3** |
| Total | 47.9; 44.9; **8** | 344; 524 | 872; 487; **193** | 8.4; **20** | 221; **12** |

The idle cluster's cost is 5.6 and 8.5 ms of each program at this rate. Run B already shares each fsync among several programs.

## What follows
- Workers are half of the CPU time on `adjacent` and two thirds on `pinned`, at 7 and 25 times their floor. Almost all of it is user time, so it is the Python objects and not the system calls.
- Free workers would leave 95 us on `adjacent`. The compiler, sampler, gateway and catalog are half of that, and none of them is on the data plane.
- A replica writes about 0.6 kB to disk per remote operation, 9 times the floor, and 27 kB for one Bell circuit. I did not trace how the log, snapshots and record store divide it.
- The number of fsyncs is near its floor. Their size is not.
- An idle cluster takes a third to a half of a core, 7,900 system calls/s and 100 fsyncs/s. On `pinned` that is over a tenth of all CPU time, and most of the catalog's and samplers' part.
- Two workers hide the cost of frames. On 23 one-core hosts the model sends 0.87 frames per one-hop operation and 12 per `pinned` operation, at 180 us each for both ends: 157 and 2,200 us. There, frames alone cost about as much as the totals above; see `simulated-hosts.md`.
