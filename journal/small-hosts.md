# The kernel on one-core hosts

## Questions that one machine cannot answer

The one-core model was 16 to 70% optimistic, and has no tunnels, no unequal cores and no stalls of a hypervisor.

1. Does one controller on a one-core host sustain `reference` at its peak, with TLS and a real round trip?
2. Does the lookahead cover the stalls of such hosts, or do runs roll back without a fault?
3. What does each role cost there? The planner needs those figures.

The smallest cluster that answers them has the 24 hosts of the target, and one load generator.
4. Do the limit on the controller's CPU share and the longer lead end the collapse under overload, and the rollbacks of `pinned`?

## Runs

24 one-core hosts, TLS, fsync on, `time_scale` 1, 5 coordinators on 4, 4, 4, 3 and 3 hosts, a controller, 4 executors and a spare. I chose that split in the inventory: the planner makes equal
groups, and then put two workers on one host and left no spare. No checked answer was wrong. Each line is one run.

| Code | Workload | Operations/s | Consumed, % | Rollbacks |
|---|---|---|---|---|
| First | `adjacent` | 3,700 | | 7,009 |
| Pieces on request, 3 shards | `adjacent --rate 50` | 66,486, all that was offered | 99.1 | 48 |
| The same, 5 shards | `adjacent --rate 62` | 19,700 | | |
| | `pinned` | 6,708 | 91.0 | 694 |
| | `mixed --rate 21`: p99 15.6 s, median 1.63 s | | | 53 |

After the last two changes below, on other hosts:

| Workload | Goodput | Pairs consumed, % | Rollbacks |
|---|---|---|---|
| `adjacent --rate 56` | 76,069; 74,720, which is 99% of what was offered | 99.9; 99.9 | 0; 0 |
| `adjacent --rate 64 --burst 100`, which is overload | 75,688 | 99.3 | 125 |
| `pinned --rate 8 --burst 150` | 9,221 | 98.0 | 0 |
| `mixed --rate 21` | 29,943; 27,663; 29,770 | 99.8 | 0; 4; 1 |

The waits of `mixed`, up to the counts, had medians of 1.67, 1.39 and 1.48 s, and a p99 of 17.0, 13.1 and 11.8 s. So short a run of `pinned` favors its short routes, which finish first.

- **The first collapse** was a loop. After a rollback the leaders sent every plan again, 40 MB/s in all, which delayed the reports and caused the next rollback. A worker now keeps a plan's pieces for 3 s and asks for those it lacks.
- **The second** was a saturated controller. At real-time priority it starved its host's network tunnel. It now rests for 15% of the time.
- **The rollbacks of `pinned`** followed stalls of over 200 ms of executors' hosts, which lost up to 40% of their time to the hypervisor. Under load the controller now keeps a longer lead, and remembers a stall 15 times longer.
  I applied this and the previous change together, on other hosts, so their separate gains are not measured.

## A controller on a slow host

On other hosts, whose controller was slower, `adjacent --rate 56` collapsed again. The controller's rest of 15% went to the hypervisor, so its tunnel starved, and the relays' receipts took 300 to 500 ms.
One run of 30 s each, on the same 24 hosts:

| Option | Goodput | Rollbacks |
|---|---|---|
| As it was | About 30,000 | 3,683 |
| A lookahead that grows while the links pause. I had guessed that the lead was too short | 29,493 | 3,380 |
| Turns and the loading of plans wait for receipts that are late by the *least* recent round trip. The median had followed the queue | 50,087 | 467 |
| **That, and no raised priority on a one-core host** | **59,252** | **140**, none for a late step |

The last run's controller was 97% busy, and its rollbacks followed changes of a shard's leader.

## Cost of each role

Shares of a core at 66,000 operations/s with 3 shards. Tunnels add 0.1 to 0.3 per host.

| Role | Cores |
|---|---|
| Controller | 0.75 |
| Each of 4 executors | 0.3 |
| Shard leader, at 22,000/s | 0.5 to 0.6 |
| Shard follower | 0.10 to 0.17 |
| Each of 5 relays; gateways; samplers | 0.1; 0.3; 0.11 |
| Catalog leader; follower | 0.32; 0.06 |

## With backpressure, stored heralds and the refitted planner

5. Do those changes keep the waits of `mixed`, and end the rollbacks of `adjacent` near its peak, in the planner's own plan for 24 hosts?

Three shards, chosen by the planner with each host's speed. The same hosts and seeds for both versions, one run each.

| | Heralds stored first, as it landed | With the three changes below |
|---|---|---|
| `adjacent --rate 56`: operations/s; rollbacks | 41,323; 4,104 | 76,069; 0 |
| `mixed --rate 21`: rollbacks | 229; 154; 41 | 0; 4; 1 |
| Its p99, s | 19.7; 15.3; 11.4 | 17.0; 13.1; 11.8 |

The simulator had shown nothing, because its controller computes in no time. On a host, a turn takes longer than the round trip to the relays. So the controller looked at its timers after a turn, with the receipts still unread in its sockets,
and repeated nearly every batch, uncompressed, to five relays. That delayed the next receipts, until it cancelled its pairs. I changed three things together, so their separate gains are not measured:

- It releases and repeats batches just after it has read its sockets, and sends released steps before it computes again.
- It computes nothing while the relays are late.
- Batches are compressed: 2.9 MB/s at 76,000 operations/s, where five plain copies are 27.

I also raised the smallest part of a report from 32 heralds to 256, to spare the backbone 1,000 reports a second. A leader with a tenth of the speed that it needs then finalized a pair after 1.064 s, so it is 32 again.
The runs above had 256. At these rates a report has thousands of heralds, and four parts with either value.
