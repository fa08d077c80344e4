# A replica that could not write stopped the start, and counted as a voter

Found by reading, after an independent model had tested the operator's tools on full disks.

## How it showed

With one replica unable to store its vote, `cluster up` waited for its whole timeout and then stopped a cluster that was serving. A voter whose writes failed was shown as a follower,
and `cluster restart` stopped one of its peers, which left the group without a majority.

## Cause

Readiness required every replica to be a voter, and a replica reported its disk only while it knew no leader.

## Fix

A replica reports failing writes in any role. Status, metrics and the outage message do not count it as a voter, and `cluster up` returns with a warning once a majority of its group serves.
An idle replica cannot know that its disk is full or hangs, so the rolling restart commits an entry and waits until the peers have applied it. That adds a commit and a heartbeat to each batch.

## Tests

The three tests with `cannot_write` in their names, in `tests/cluster/test_storage_outages.py`.
