# Membership with disks that can be old

## Problem
A group's members were fixed, so no coordinator could be added or removed, and a dead host stayed a member for good. After it, two reboots stopped the service.
Raft's single-server changes assume that a disk never forgets. Here one may be old, and an old disk also holds an old configuration: a unanimous election among
*its* members can leave out everyone who has the later entries.

## Design
- A configuration is a field of a log entry and of a snapshot's position. A group that never changes writes none, so earlier logs need no migration.
- The target and its map version are in the configuration. The group's own leader takes the steps, and the catalog only watches.
- `protocol/quorum.py` has the arithmetic that was in about 16 places. The audit keeps its own, because it checks the others.

## Options

### What a member ID is
| Option | Flaw |
|---|---|
| The name, used again after a shrink | An empty newcomer stands in for its namesake in an old configuration's unanimous election |
| The name and a number in every message | Two processes of one name need two addresses during a move, and every lookup is by name |
| A name with a generation, `catalog-c2r1` | Chosen. Coordinators keep their numbers, so gateways, relays and samplers do not change |

### The members before the first configuration
A newcomer replays the log from its start, where no entry names the members.

| Option | Flaw |
|---|---|
| The map's present members | Wrong for any replica that has only the early log |
| The first leader writes a configuration | A replica refilled with only the entries before it still guesses, and after a forced recovery guesses another set than its peers |
| The founding members in the superblock, passed on in every append | Chosen. It costs about 60 bytes an append. A new history resets them, and ignores configurations with another history ID |

### Who takes part in a unanimous election
Each row was found by reasoning, and is now a planted mistake of the model or a scripted test.

| Without | Loss, with one damaged disk |
|---|---|
| The learners | `a` and a newly promoted `n` commit; `a` is rolled back, and elects a leader with the lagging `b` |
| The previous members | `b` holds an uncommitted removal of `x`; `a` and `x` commit in a later term; `a` is rolled back |
| The map's target | Three grow to five while `c` is down; `a` and `b`, a minority of five, are rolled back |

The last row cannot be closed from the disks alone: if all three founders of a group of seven are rolled back together with their maps, nothing shows the other four
[until one of those campaigns](bugs/rolled-back-founders.md).
Waiting until every voter has stored a change would shrink that case, but would let one dead member block the repair of another.

### Replacing a member within its failure domain
| Option | Flaw |
|---|---|
| Promote, then remove | Two of four votes are in one domain |
| Remove, then promote | My first choice, since the window is a few milliseconds. In 3 of 150 seeds a host was lost in it, and two voters then needed a forced recovery |
| Promote, then remove, and count domains instead of members | Chosen. A domain counts only with all its voters, which is joint consensus for this case in two lines |

### Throttling
A fixed eighth of the transfer rate never ended in the seeds whose transfers outlasted the leader's log. Each repetition now doubles it.
Promotion first used the test for a handover, which includes applying. A group whose followers applied more slowly than its leader then promoted nobody, so it now tests only the log.

### `--lost`
The declaration is in the replicas' memory, and the command repeats it until a leader has logged the removal. The map cannot carry it, because the catalog has no leader then.
A list of lost replicas in the map turned out to be redundant: a leader reports what it has removed, and the repair replaces that.

### No wave of replacements
| Option | Flaw |
|---|---|
| No repair for hosts that fell silent together | To a new leader all dead hosts fell silent together, including a worker that died last week |
| No repair while two hosts are silent | It stops exactly when the next failure would end the service |
| Twelve times the delay while several hosts with replicas are silent, and one host at a time | Chosen |

### Voter records after `cluster down`
A deployment already kept them. A local cluster draws a new secret at each start, which named the records, so they now move with it. Only a cluster without an owner process
keeps them, because a test suite would otherwise leave thousands in `/dev/shm`. A link beside them lets any later cluster remove those of a deleted directory.

## Checks
The model's first version had a commit index and a restart flag for each replica, and passed 2 million states without an end. Both only take rights away, so the model now gives
every replica full knowledge of what is committed, and has no restart on an intact disk. Two terms take 145,000 states, and three 1.03 million, or 1.06 million with a shared domain.
An election is one step there, so forgotten votes in an open election are left to the simulator.

Seeds 0 to 9,999 of the simulator committed 125,537 configurations, with 3,789 destroyed members, 709 restores and 1,653 forced recoveries.
Only seed 3500 failed, which is the last row below. It passes now, and seeds 2,000 to 4,999 were not repeated after that fix.

| Found by | Bug |
|---|---|
| 3 of 100 seeds | A target of only newcomers founded a second, empty history. A name with a generation now shows that the group is not new |
| 1 of 2,000 seeds, after that | Such newcomers blocked a group that had had a leader but no stored commit |
| Seeds with a restore | A restored replica took its peers from the backup's configuration |
| 1 of 28 seeds | A forced recovery's merge of rows was refused by a replica whose salvaged log had an old configuration |
| 1 of 3 runs of a real-process test | A new catalog leader took a lost host for alive, because it had not yet been silent for 2 s, and put the new replicas on it. A host must now have answered |
| Reading the client | A caller follows no redirect to a name outside its map, so an outgoing leader now hands over first, not last |
| 1 of 3,500 seeds, with damage on every disk | A deposed leader's longer log passed as complete. One disk showed the commit index, and only another's quarantined frames the later term. The proof now combines them |

## On real processes
`benchmarks/online_changes.py local` and `members`, reduced to one closed-loop client and two shards, on 3 shared cores with fsync on and `time_scale` 1. One to three runs each.

| Step | Longest pause (s) |
|---|---|
| One machine: 3, 5, 3, 7 and 3 coordinators | 0.75, 0.27, 1.39, 0.46 |
| A deployment grows to 5 coordinators and 2 shards | 0.64, 0.73 |
| A coordinator's host is killed and replaced by a spare | 0.52 to 1.24 |
| That host returns with its old disk | 1.40, while its processes start on the same cores |

The first run paused for 3.3 and 3.5 s, each time that a sampler's host went away. A sampler's claim lasted 3 s, and that of a short program now lasts 1 s.
With four shards, three clients and a fault campaign on the same cores, the growth paused for 3.0 s. [Later trials](deployment-trials.md) found the cause.
