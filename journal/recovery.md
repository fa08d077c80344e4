# One rule for start-up, backup and forced recovery

## Problem
Five ways to lose data were known in 0.6.0, all outside the running protocol:

| Trigger | Loss |
|---|---|
| Backup of a stopped group with one old disk and one replica that held only detached entries | The backup succeeded without an acknowledged program |
| One flipped bit in each catalog log, in different frames | 12 of 23 users gone, a revoked token valid, the audit clean |
| The same in a shard, then `force-recovery` | 7 of 10 finished programs deleted, with no copy |
| Every snapshot corrupt, then `force-recovery` | An empty shard beside intact records |
| `cluster init` while the restored host was down | Empty groups that answered 404 |

Each command judged a disk by its own reading of 16 kinds of marker file, forks were recognized from wall-clock times, and the simulator ran none of it.

## Design
- **`DiskCopy` and `proves_complete`.** Four fields say what a disk shows, and one function of five lines decides. Votes carry the copy.
- **A superblock,** in two files, replaces the markers and holds a random history ID that every message carries.
- **The log reader continues behind damage.** Intact frames behind it become *fragments*, which go to candidates by the path that detached entries already used. So the
  protocol-aware recovery of Alagappan et al. (FAST 2018) needed no new message: the best log is extended until no peer can add to it.
- **Forced recovery is a restore from the best survivor,** driven by a sans-I/O class that the command and the simulator share.

## Options

### Telling corruption from a torn write in the last frame
| Option | Flaw |
|---|---|
| Judge by appearance: a torn write is short or has zeroed sectors | A zeroed sector is also a common corruption, and some file systems expose stale bytes |
| A trailing "seal" frame | One lost sector takes the frame and its seal |
| The segment and byte offset in the superblock | Segment numbers restart, and compaction removes the named file |
| The last stored entry in the superblock | A leader may overwrite it with entries of a *lower* term, which then looks like a loss |
| The last *committed* entry in the superblock, after 100 ms of idleness and at a clean stop | Chosen. It only grows. A busy log needs none, because each frame shows the earlier ones |

The first version wrote it 250 ms after any commit. On disks of 400 and 800 ms a write that made it fire after every entry, and the longest commit gap rose from under 1,200 and 2,400 ms to 1,280
and 3,160 ms. It now needs an idle log and an idle bulk queue.

The search for the next frame can end inside a command, whose bytes a user chose. Frames therefore carry the replica's random member ID.

### Who draws the history ID
| Option | Flaw |
|---|---|
| A constant for the first history | A second bootstrap on new machines would accept a disk of the first |
| A hash of all members' nonces, exchanged before Raft starts | One disk wiped during the exchange gives two IDs and no majority |
| One proposer before Raft starts | The same if the proposer is wiped, and it needs a rule to switch histories |
| The first leader; a replica without data accepts any history | Chosen for the bootstrap. The unanimous election is already a consensus |

A deployment's restore runs on several hosts that share nothing, so there the ID is a hash of the restored replicas' member IDs, which are durable before any node starts.

### Forced recovery
0.6.0 forced each replica on its own host, and needed an order of hosts, a listening period and a "peer commit index" so that the best log would win. A unanimous election among the forced
replicas would pick it, but one hiccup during a long transfer would then need the command again, and old disks that still held the forced state could found the history twice. Now the command reads every running
replica, and gives all of them the new ID together with the survivor's log end as a commit that no leader may lack. They vote at once.

Wrong guess: that the peers' extension would be finished before an operator's command arrived. In a test it was not, and 20 committed detached entries were quarantined. The command now waits
until the best log has been unchanged for ten election timeouts before it salvages anything.

### Whether an empty disk vouches
In 0.6.0 one old disk beside two empty ones won a unanimous election. Now an empty disk does not vouch, and the operator must consent. First a replica counted as empty until it had become a voter. That stopped 1 of 200
seeds inside the fault model, and needed a durable write before each promotion. It now counts as empty until it has stored a leader's commit index, which bounds what it has forgotten. A blank replica that votes for a history's first
leader counts at once.

The price: a group that was founded by three of five, whose late members have never run, needs `force-recovery` if a founder loses its disk and the others reboot. Two tests of the bootstrap expected a leader there.

### `cluster init`
New hosts with an unused plan equal a deployment whose restored host is down, so no marker can decide. Letting a restored history replace a founded one that has acknowledged nothing needs agreement across groups, and leaves
a window of wrong 404s. `--assume-new` asks the only party that knows. The witnesses on worker hosts, which only guarded `init`, are gone.

## Results
`tests/raft/recovery_faults.py` judges with its own frame parser.
Seeds 0 to 4,999 pass. They made 9,856 backups, 2,655 restores and 5,878 forced recoveries, and 4,069 groups with damage on every disk recovered without an operator.
Of the forced recoveries, 5,300 served every intact command, and the others kept the rest in files. Three runs needed one because a member that had never joined made an empty majority.

| Found by | Bug |
|---|---|
| A seed | A restored copy of a group without any commit counted as blank, and joined the history that it was to replace |
| A seed | Two founders of five, whose third order was lost, were refused by the empty members |
| 6 of 800 seeds | After a restore or a forced recovery, followers acknowledged detached entries while one disk had everything before them. Losing that disk lost all. They now refuse those until they have the first log |
| A seed, after that fix | A transfer waited for the repair of a corrupt row that no peer had. Detached entries had hidden this: the group served with one copy. Transfers now pass the row on, and both sides request it |
| 14 of 1,500 seeds, after that | A repeated `force-recovery` took a leader that was still sending its first log for none, and restarted the transfer. And one reordered chunk cost a transfer a resend timeout, so it could be slower than the load |
| 1 of 5,000 seeds | A damaged disk showed that index 137 was committed, and only its quarantined frames showed the term. A deposed leader's longer log passed as complete. The bound on the term now includes every stored entry up to the commit index |
| 1 of 5,000 seeds | The restored copy of a group that had never had a leader was still blank |
| 11 of 5,000 seeds | Mistakes of the test: it did not count a member that had never joined as an empty disk, took a salvaged disk for an empty one, and expected a lost row to stay lost after a restore. Another model found my first two corrections weaker than the test had been, so I replaced them |
| A scripted test | A forced recovery took a blank replica's first entry for the survivor's log, and then dropped it |
| A test on real processes | An erased replica did not campaign, and so never delivered its vote. The simulation now marks groups as a deployment does |

Planted defects now often stop a group instead of corrupting it, because the disks contradict the defective replica. Their tests search on until a seed shows a violation.
