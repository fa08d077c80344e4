# An independent check of start-up, backup and forced recovery

A model that wrote none of [the design](recovery.md) ran it on real processes: four shared and overloaded cores, fsync on, `time_scale` 1. Each scenario ran once.

## Promises and records

Clients recorded each accepted program, the results of finished ones, a prefix of running ones, deletions, and valid and revoked tokens. All were read again after the fault.

| Promise | Scenario | Result |
|---|---|---|
| P1 to P6 with a minority faulty | Two runs of 80 s on five coordinators: 656 programs, 589,000 results, 136,000 pairs, and 16 kills, pauses, and empty, old or corrupt disks | No violation. Two cancelled programs still had live pairs, within P5's limit |
| An entry that is intact on any replica is recovered | A flipped bit, or a zeroed header, in each log of a shard or the catalog; a snapshot, a database and a log on three replicas; every superblock | Nothing lost, no operator |
| A known loss stops the group | The last frame after a clean stop, one catalog frame, or every log, snapshot or database, on all replicas; two empty disks | No service and no backup until `force-recovery` |
| A forced recovery can be repeated | Killed, also with every node; from the plan and from a worker's host | It finished |
| A rebuilt shard is usable | List, delete, new programs, audit, backup and restore | All worked. What it served was unchanged |
| Full and read-only disks cost time only | One of each beside a corrupt log; a forced recovery on full disks, and beside a read-only one | Nothing lost; refused with the cause until there was space; recovered without that replica |
| A restore has everything acknowledged before | One coordinator, two with backups of different ages, backups of 0.6.0 | Complete |
| An abandoned replica stays out | After a restore, also without superblocks, and after a forced recovery | It waited, and named the remedy |
| `cluster init` | A silent host, with and without `--assume-new`, and repeated | As documented |
| Data of 0.6.0 opens whole | Killed with running programs, in a deployment too; a corrupt frame in each log; a replica with a corrupt database; one in its first transfer; the archives | Complete, after the fix below |

## A bug: one damaged disk stopped its group

A replica that had lost both superblocks and also its snapshot or first frame had no commit to compare, and was given the history of 0.6.0. It then ignored its peers. A cold start needs every
replica, so the group stayed down, and `force-recovery` refused its "two histories". Records without any log got no history, with the same effect. An emptied 0.6.0 replica is in that state during its transfer.

| Option | Flaw |
|---|---|
| Adopt the peers' history | Nothing shows that the fragments are of that history, and they would go to candidates |
| Move the files to `unverified-*` and refill, unless the peers have the history of 0.6.0 | Chosen. It is what happens to a log that is too far behind |

## Losses outside the fault model, which the manual understated

| Damage on every replica | Loss |
|---|---|
| The last 4 KiB of the log zeroed, after a kill under load | Acknowledged results of two running programs changed, without an error. The backup succeeded and the audit was clean. A busy log never writes its commit to the superblock, so nothing shows the frames of a lost *tail*, however many. The voter record knew of them, and could supply `lost_end` |
| Every snapshot, then `force-recovery` | 2 to 8 programs that had just finished answered 404, because they were [not yet archived](shard-salvage.md#limits) |
| A different page of each database, then `force-recovery` | 2 finished programs. Rows are salvaged from one replica, and are not merged as entries are |
| The first sector of each database, without its write-ahead log, then `force-recovery` | 24 finished programs. SQLite cannot open such a file, which is kept |

With every superblock lost and every log corrupt, `cluster up` refuses logs that share no entry, and the operator must choose one.

Wrong guess: that a `force-recovery` that is killed before it restarts the workers leaves them unusable. A program ran, and workers restart by themselves when a shard has lost entries.

## Changed fault tests

| Test | Verdict |
|---|---|
| `FoundingRun` counted late members as damaged | Weaker: fewer disks were damaged. Its seeds pass without that, so it is reverted |
| An unstored vote: a wait before the crash | A changed schedule. The original is back, and asserts that nobody votes. It fails if such a vote counts |
| Exact replay of a seed; restores that span groups | Deleted without a replacement. Both are tested again |
| A stall at fragment 35, not 39 | As strict: 37 is the last count between two steps |
| `find_safety_violation`, and the second patch in `vote_before_catch_up` | As strict: a safety violation is still required |
| A second `init`, and a forced recovery after a majority is emptied | They follow the documented rule for empty disks. The final state is still checked |
| The other changes in `tests/storage`, `tests/cluster`, `tests/migrations` and `test_histories.py` | As strict, or they tested removed code. The witness on a worker's host is gone, so `--assume-new` alone guards that case |

## Earlier bugs

Of 47 scripts for earlier storage and operator bugs, 31 passed. One more exceeded its 20 s for a start beside other load, and passed alone. One cannot reach its trigger, as in 0.6.0.
Three were stopped or timed out, including an upgrade of 2,400 programs from 0.3.0, and 11 were not run.

`test_forced_recovery_does_not_abandon_a_replica_that_waits_for_a_dead_host[upgrade]` failed twice on overloaded cores and passed with less load. The catalog then needed over the 10 s
for which `force-recovery` waits for a starting replica. The command says to repeat it.
