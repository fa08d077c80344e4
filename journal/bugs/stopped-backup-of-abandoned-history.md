# A stopped cluster's backup copied a replica of an abandoned history

This follows [an earlier fix](replica-of-abandoned-history.md).

A third model found that the backup of a stopped cluster copied such a replica, whose term is higher. It now compares the committed positions of the stopped logs, omits one that
contradicts a majority, and trusts neither side of any other conflict (`test_stopped_backup_omits_a_replica_of_an_abandoned_history`).
