# Bulk data on a slow link caused elections

Found by independent models, testing storage and reviewing the code.

## How it showed

At 100 Mbit/s, one output of 50 MB caused dozens of elections. A majority that needed a transfer never served, because each new term discarded the batch in progress.

## Cause

Heartbeats wait behind long messages on one connection, and only a complete `Append` counted as contact.

## Fix

The transport reports bytes that complete no frame. From the leader, those and a transfer's chunks restart the election timer, and the follower answers them as it would a heartbeat.
A second connection for heartbeats was not built: they would overtake entries, and each would be rejected and cause a retransmission.

With five coordinators on 100 Mbit/s links, that output now completed in 38 s without an election, and the slowest of another user's 71 Bell circuits took 0.9 s (one run).

## Test

`test_long_message_that_is_arriving_counts_as_contact` in `tests/consensus/test_slow_faults.py`.
