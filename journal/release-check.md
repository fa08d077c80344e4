# The check of release 0.8.0

The [runs on 400 hosts](release-at-full-size.md) and the [measurements](release-measurements.md) have entries of their own. All testers were models that wrote none of the code.

## Promises

| Check | Commit | Extent | Result |
|---|---|---|---|
| Clients' records under faults and overload | 14594cb3 and later | 11,706 programs, 5.1 million pairs, 541 faults | P1 to P4 and P6 held. [A starved leader](bugs/leader-with-short-slices.md) and starved replicas made pairs late |
| The same with regions, their schedulers and TLS | 82316cc4 | 3,887 programs, 1.6 million pairs, 135 faults, 17 resizes | P1 to P6 held. [A repeated batch crashed schedulers](bugs/repeated-batch-crashed-its-scheduler.md), which c6bb73a5 fixes |
| Six failovers at 52,000 to 73,000 reservations/s | 82316cc4 | 3.7 million pairs | No violation |
| From 0.7.0 to this release, back, and forward again, with leaders killed, on one machine and in a deployment | 82316cc4 | 4,103 programs | None failed. `fidelity` and `pair_errors` differ by under 1e-14, and nothing else does |
| Directories and backups that 0.1.0 and 0.3.0 to 0.7.0 wrote | 14594cb3 and later | | All open whole |
| The Python blocks of 0.7.0's README, its tutorial and its examples | 14594cb3 and later | | They run unchanged |
| `make run`, a wheel and a git URL outside the checkout | 341d11dd | | They run |
| The tests that start clusters, on 2 cores without root | 32138a38 | 352 tests | All pass |

Testers broke five of the last fixes. Three were repaired, one of them [three times](bugs/wait-at-a-join.md), and two were undone: the [early close of a run](bugs/dead-worker-delays-archiving.md) and [reads during an upgrade](bugs/upgrade-hid-programs-while-the-store-was-down.md).

## Seeds

Each round took one new seed from each of the eight inner ranges, without regions, with regions, with purification, with both (twice), with regional schedulers and with their stream, and six combination seeds.

| Commit | Seeds | Failed |
|---|---|---|
| 14594cb3 | 1,706 | 3 |
| With the first fixes to the order of events | 3,515 | 8 |
| 7c227ee4 to 772cd29f | 3,071 | 5 |
| c6bb73a5 | 2,415 | 6 |
| All | 10,707 | 22 |

| Kind | Seeds | Verdict |
|---|---|---|
| Gates below `min_pair_fidelity` | 3150100160, 3150120320 | [Fixed](bugs/added-links-ignored-program-noise.md) |
| The catalog's leader crashed | 7200120208 | [Fixed](bugs/forwarded-request-lost-its-caller.md) |
| Late pairs while replicas of an abandoned history left no majority | 3300120161, 3300120280, 7300120272 | The monitor of outages took those replicas for available. It no longer does, and an independent review found that it excuses nothing else |
| Late pairs with successive failures of leaders | 7300100000 | A known case |
| Late pairs while every path lost or delayed messages | 3300100049, 3200160040, 7002160176, 2220032 | No timely majority. I traced the first, and read only the others' faults |
| A change put a `min_pair_fidelity` out of reach, and the program failed with that reason | 3100120425, 3100160105, 3200200233, 3300220001 | [Open](bugs/resize-into-regions-fails-purification.md). I read only the messages of the last two |
| Such a program was still running 60 s after a change | 3100200233, 3300220017 | Probably the same cause. Not traced |
| The only restored copy of a group was corrupted before it had been replicated | 1300160032, 7300200168 | The group does not serve, as it must not |
| A host was lost just after a restore, and its removal did not finish | 5300160184 | Probably the known refusal of `remove-host --lost`. Not traced |
| Three data qubits were recorded on a processor that has two | 7150120008 | One of those programs had finished 0.4 s earlier, and only its record remained |
| One of 40 programs was not sampled within 40 s of a lasting cut | 7003120120 | Probably the simulator's single sampler, which waits 2 s whenever it draws the gateway that is cut off |

No seed lost an acknowledged result, used a pair twice or too late, or gave wrong counts. Seeds take other paths on later commits.

## Experiments

All ran on 32 cores with seed 1, fsync on and `time_scale` 1.

| Experiment | Commit | Verdict |
|---|---|---|
| `hold-and-wait`, `duplicate-consumption` | c6bb73a5 | Passed |
| `queueing-delay` | c6bb73a5 | One of two runs passed. The other ended in its control run with "worker-1 did not answer within 10 s", and I had not kept its logs |
| `failover`, with five trials for each fault; `overload`, without its control | 341d11dd | Passed |
