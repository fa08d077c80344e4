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

The command first restarts the replica with the most recent log and waits until it answers. If that one is on another host, it leaves that group unchanged and names it.
A forced replica waits five election timeouts for the pre-votes of other voters before it campaigns, and supports no log that is less recent than theirs.

Forcing only a bare majority was rejected: the others would follow the new leader and remove the files that they had set aside.

## What further testing found

- The first version refused as a whole, so two groups whose best logs were on different hosts blocked both hosts. Each group now proceeds by itself.
- A restored replica that waited for a dead host reported no log, so its empty peers were forced and served nothing. A replica that waits with data now comes first.
- A replica with a corrupt page was salvaged and led, beside a peer that had the five lost programs, and the two never converged. If the database fails its check and an intact peer reaches its snapshot, it is now filled from that peer.
  That gives up any later entries of its log, which stay in `salvaged-*`.

## Cost

A forced recovery takes one more restart and 0.75 s. The copy needs the disk space of a snapshot and its log.

## Tests

The tests that begin with `test_forced_` in `tests/consensus/test_damage.py` and `tests/cluster/test_storage_outages.py`, and `test_forced_majority_does_not_outvote_a_running_voter_with_a_longer_log`.
The first two cases pass on real processes.
