# Pairs were late while the majority needed voters that were catching up

Found by independent models, checking the promises on many hosts and on one.

## How it showed

Two of five replicas are down while 150 MB are stored. They return, and two others are killed. In one run, 425 of 3,088 pairs were final late, by up to 2.07 s after their expiry.

## Cause

A log has no gaps, so a voter acknowledged no new entry until it had the records, the snapshot and the entries before it.

## Fix

When a commit has waited for half an election timeout, the leader also sends the entries after its commit index to each voter that is far behind. The voter syncs them to
`detached-*` files and acknowledges them. It removes the files when its log is at least as recent.

Raft's argument needs one thing of a replica that acknowledged an entry: that it afterwards votes only for logs that are at least as recent. So votes compare the detached
entries too, and the voter record covers them. That alone would block elections, because the only log with those entries may be the dead leader's. A refusing voter therefore sends
its detached entries to the candidate. Any log may adopt a more recent one: its last entry only grows, so it loses no entry for whose commit it was counted.
Each run starts after a committed entry, which some member of any majority holds, so the extensions always reach the newest run.

## Designs that lost

- **The snapshot first, the records afterwards.** Installing a snapshot discards the follower's log, which may be one of the three copies of an entry whose rows it does not have yet. A minority's disks could then lose data.
- **Runs that start after an uncommitted entry of the follower's own log.** A later leader may replace that entry. Nobody could then attach the run, and its holder would refuse every candidate.
- The first version started a sender under one condition and stopped it under another. When both held, each step sent the same entries again, and the random fault test did not end.
- An independent model broke the second version with two failovers during one catch-up. A candidate adopted the entries but not their commit index, so as leader it detached them all again, into
  one file that exceeded the largest message. No leader could then be elected. Runs now carry the commit index. They are also read outside the job queue, which a full disk blocks, and the audit counts them.

## Cost

Nothing is sent or stored while a current majority commits. Otherwise the newest entries reach a lagging voter twice, and use at most a ninth of its free disk space.
A backup of a stopped cluster is refused if only detached entries hold the newest state.

**Still open:** the audit of a cluster that was stopped during a transfer calls that replica damaged, because its records are ahead of its log, as after a loss. Its check of client records ignores detached entries.
`tests/verify/test_catching_up.py` has the expected failure.

## Tests

`tests/consensus/test_detached_entries.py`, and `SlowTransferRun` in `tests/consensus/test_random_faults.py`.
