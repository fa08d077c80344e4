# `backup` copied a replica of an abandoned history

Found by an independent model, testing restores. A host returned with data from before a restore, and its group ignored it. A backup on that host still succeeded, and lacked every program since the restore.

The command compared only term and index, which were higher on the abandoned branch. It now copies only a replica that follows a leader or leads, which the [check of histories](replica-of-abandoned-history.md) never lets that one do.

The test is `test_replica_of_an_abandoned_history_is_not_copied` in `tests/cluster/test_backup.py`.
