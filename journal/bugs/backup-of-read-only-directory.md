# `backup` failed on a read-only data directory

Suspected by an independent model, testing the operator's tools. That is the state of a file system after a disk error, or of a snapshot, when a backup matters most.

The command opened the supervisor's lock for writing, and SQLite creates the index of its write-ahead log even as a reader. The lock is now taken read-only. A database without that index is read with the index in memory,
or as immutable if it has no write-ahead log. Opening every such database as immutable would have ignored the rows in the log.

The test is `test_read_only_directory_is_backed_up` in `tests/cluster/test_backup.py`.
