# Consensus: stalls, failover and the record store

Setup: one group of five processes over loopback TCP on a shared 32-core virtual machine, fsync on, `time_scale` 1. The
leader proposes 1,000 commands of 3,000 bytes per second. The state machine does almost nothing, and its snapshot is
50 MiB. The figures are from the last of three runs, during which other work raised the load average to 28.

| Measure | Result |
|---|---|
| Proposal to applied, 15 s | p50 4.0 ms, p99 7.9 ms, maximum 86 ms (the leader's snapshot) |
| CPU under that load | Leader 38% of a core, follower 21% |
| CPU when idle | Leader 2.6%, follower 1.2% |
| First leader, after the last process listens | 14 ms |
| Leader killed (3 times) or paused (3 times), to a new leader | 156-174 ms |
| Leader paused for 100 ms, 4 times | No election |
| Restart to voter, under load | 0.7 and 1.1 s; 1.6 s from an empty disk |
| Gap in a handover to the preferred leader | 5-11 ms |
| One 200 MiB command | 3.2 s, no election, peak memory 686 MiB on the leader |

## Stalls of the leader
Creating the snapshot usually took 70-90 ms, but 290-520 ms three times in about 25. Joining the 200 MiB command took
560 ms. The likely cause is first-touch page faults; it was not profiled.

1. The leader announced a snapshot and asked for twice its previous duration as grace. One of two runs still had an
   unexplained election at the time of the leader's second snapshot. The previous duration is a poor predictor. The
   long command, which was not announced, caused two elections.
2. Chosen: at least four election timeouts of grace, and ten while a long command is being reassembled. The last run had
   no unplanned election. Failover is slower only if the leader fails during such a stall.
3. Not built: snapshots in a forked child. That would remove the stall, but reference counts defeat copy-on-write and
   the process has threads. Try it if the stall shows in goodput.

## Decisions that were reasoned, not compared
- Long commands are split into entries, not into messages. Every message, write and window is then bounded by one rule.
- The leader writes in parallel with replication but applies only what it has synced. Records are therefore never ahead
  of the local log, which is what makes a live backup consistent.
- Log files are opened with `O_DSYNC`. An append is one system call, and the thread takes the interpreter lock back once.
- Idle CPU is the 30 ms heartbeat. A slower idle heartbeat would delay failover by the same amount.

## Record store
100,000 programs, each a 300-byte row and a 4,000-byte row, four of them with 30 MiB instead; 644 MiB in all.

| Measure | Result |
|---|---|
| Opening the directory | 3 ms |
| Scan of 100 rows | p99 2.1 ms; 4.1 ms for one owner |
| Get of a 4,000-byte row | p99 0.015 ms |
| Resident memory of the writing process | 23 MiB at 1,000 programs, 83 MiB at 100,000 |

The store keeps nothing per row in memory. The growth is probably allocator retention from the 30 MiB rows; that was not
checked.

## The layer's own cost at peak
Sampled with `py-spy` at 70,000 remote operations/s on 32 cores, 5 coordinators and 5 shards. A shard commits 40 entries/s. A
follower sends 41 frames/s, one acknowledgement per entry, and heartbeats never fall due. Its log writer uses 0.03 of a core, the
thread for records and snapshots 0.04, and its event loop 0.26, of which about a tenth is checksums, encoding and frames. No
consensus function stood out, on a leader either, so nothing was changed.
