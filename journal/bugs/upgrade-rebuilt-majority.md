# The upgrade rebuilt a majority from a replica that lagged

A lead of an independent model, testing upgrades, and reproduced on real processes from a stored history of 0.5.0.

Two of three replicas lacked one row, and the third had it but missed the last entry. Both were set aside for a rebuild, no log reached the committed entry, and `cluster up` failed with "every copy is damaged".

A replica is now rebuilt only for a peer that has all of its rows and a log that is as recent. Otherwise it copies the missing rows into its unconverted database, and logs that the audit should run,
because its state machine is kept. That also repairs two replicas that each lack rows of the other. A listing has the end of its log as an optional last field.

One rerun showed a second cause. A replica does not listen while it converts its database, so the incomplete two took the complete one for dead and compared only with each other.
A replica now asks for its peers' states before it publishes its listing, and waits for each that was verified. If such a peer then dies, the wait needs its return or `force-recovery`.

A row that only a stopped replica has is still not found, because the upgrade needs only a majority.

Tests: the last three in `tests/upgrade/test_missing_rows.py`. The first passed without the fix until it compacted the logs, since a whole log rebuilds its own database.
