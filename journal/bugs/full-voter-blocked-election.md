# A voter with a full disk blocked a unanimous election

Found by an independent model, testing the core.

## How it showed

One coordinator's disk filled, and the cluster served on. Two others then rebooted with intact disks. The group had no leader until space was freed, although it recovered if the third rebooted too.

## Cause

[Only a non-voter](full-disk-blocked-start.md) granted its vote from memory, since a voter's grant counts toward a majority.

## Fix

Every replica whose disk rejects writes grants from memory and says so, and such a grant counts only in a unanimous election. A repeated grant is also reported as stored only once it is.

## Tests

`test_voter_with_a_full_disk_takes_part_in_a_unanimous_election` and, for the opposite, `test_vote_that_a_voter_cannot_store_counts_toward_no_majority`, in `tests/consensus/test_restart_rule.py`. The reported case on real processes now gets 200 at once.
