# A leader that could not store records kept leading

Found by an independent model, testing the core.

## How it showed

Writes to the leader's `records.sqlite` failed while its log worked. It showed as healthy for 78 s, until 64 MiB of rows were unwritten. It then applied nothing for 1.5 s before it resigned, and about 300 pairs were final up to 1.7 s after their expiry.

## Cause

The handover and the status looked only at the log's queue of disk jobs, and not at that of records and snapshots.

## Fix

A queue records since when none of its jobs has succeeded, which covers errors and hanging writes alike. After 20 election timeouts the leader hands over, and a failing replica shows as `cannot write`.
A follower reports the same after half that time, and is then no successor. With equal limits, a fault of every disk caused one needless handover.

A limit on the unwritten bytes was rejected, because one large output reaches it on a healthy disk.

## Tests

`test_leader_that_cannot_store_records_hands_over_once_to_one_that_can` in `tests/consensus/test_slow_faults.py`.
