# The audit passed a damaged archive, and reported damage that did not exist

Found by two models, which tested the archive and updates of the testbed on real processes.

**Symptom.** The audit passed an archive that had lost a pack of detection events. While a user deleted archived programs, it called all three replicas damaged, in 10 of 10 runs.
After an update raised `measurement_duration_us`, it reported about 300 results as stored beyond their `cutoff_ms`.

**Cause.** It read only the extents that its checks needed. It took every error while reading the archive for damage of the replica, also the reader's request to retry after a rewrite.
And `check_cutoff` derived an upper limit from the testbed with the shortest durations of the program's versions.

**Fix.** `verify/audit/archive_checks.py` reads each object of the newest replica's bundles once, in full. An error counts only if the bundle's listing is the same before and after the failed read.
It is reported once, with the object's name, and the replicas and the other programs are still checked. A program that the store has deleted ahead of a replica's log is left out of the comparison of replicas.
`check_cutoff` gets the longest durations.

Reading the code showed three more of the kind. A replica that lacked the row of an output passed. A trace of a program that resumed on an added link after the ledger was read raised `IndexError`.
And traces from after a change of the map were compared with the devices from before it, so an audit that fails while the map changes now runs again, at most twice.

**Cost.** The audit reads the whole archive once, in addition to the results that it reads for each replica.

**Tests.** `tests/archive/test_audit.py` damages each pack in turn, and lets deletions take effect at every fifth request of an audit. The others are the last two of `tests/verify/test_replica_audit.py`
and of `tests/verify/test_testbed_updates.py`.
