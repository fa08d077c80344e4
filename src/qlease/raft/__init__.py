"""Raft replication with durable logs, snapshots and restart recovery.

A `replica` is the shared state and the safety rules of `member`, and one role at a time: `leader`, `follower` or
`election`. It does no I/O itself. A command passes through these modules:

    proposals      batches it into an entry
    log            appends the entry, which `storage` syncs off the event loop
    progress       sends the entry to each follower, or a `transfer` if that is too far behind
    leader         commits it once a majority of voters have synced it
    state_machine  applies it; a follower may adopt the leader's `deltas` instead

The main difference from Raft is that a disk may be old or empty. So a restarted replica counts toward no majority until
it has caught up, unless its `voter_record` shows that the disk is current. docs/consensus.md has the rules.
"""
