# An election's backoff outlasted packet loss

Found by simulator seed 50042: pairs stayed live for 2.5 s around 1.5 s of 30% loss.

## Cause

A vote was requested and granted once. One lost message cost the whole timeout, which doubles after each failure, up to 4.8 s, so that slow disks can elect a leader.

## Fix

The candidate repeats its request to the silent peers every 25 ms, and a voter repeats its grant for the same request. The request has a random ID, so a restarted candidate of the same name still gets no second vote.
The backoff stays for split votes and slow disks.

## Test

`test_election_ends_soon_after_its_messages_arrive_again` in `tests/consensus/test_slow_faults.py`.
