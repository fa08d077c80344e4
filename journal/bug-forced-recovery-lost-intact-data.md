# A forced recovery lost data that was intact

Found by an independent model, testing the core with read errors on 3% of the reads for 6 s.

## How it showed

The leaders failed one after another, while the earlier ones were being rebuilt. The advised `force-recovery` then lost 35 s of history, although no byte was damaged, and the one complete replica exited with the advice to empty it.
In a second case the catalog's replicas crashed at every start after the command.

## Causes

- The salvage restored the files that were set aside only if the replica had no snapshot. An unfinished rebuild has one, but not yet its log.
- The forced replicas started together, and the first majority elected a leader. The complete replica was the slowest, because it had rows to copy.
- A database without rows counted as unreadable, and the catalog's never has one.

## Fix

The salvage tries each snapshot with each set of segments, and copies the pair that ends last. It fails only if reading the database gave an error and no row.

The command first restarts the replica with the most recent log and waits until it answers. If that one is on another host, it refuses and names it.
A forced replica waits five election timeouts for the pre-votes of other voters before it campaigns, and supports no log that is less recent than theirs.

Forcing only a bare majority was rejected: the others would follow the new leader and remove the files that they had set aside.

## Cost

A forced recovery takes one more restart and 0.75 s. The copy needs the disk space of a snapshot and its log.

## Tests

The three tests that begin with `test_forced_recovery` in `tests/consensus/test_damage.py` and `tests/cluster/test_storage_outages.py`, and `test_forced_majority_does_not_outvote_a_running_voter_with_a_longer_log`.
Both cases pass on real processes.
