# An audit made a backup unrestorable

Found by an independent model, testing the operator's tools.

A read-only SQLite connection created `-shm` and `-wal` files, which `restore` took for corruption. `restore` now ignores unlisted files, and the
audit reads each stopped replica from a temporary copy, which costs that much temporary space in each of its processes. SQLite's `immutable` option
needs no copy, but would ignore the write-ahead log that a crash leaves.

Test: `test_backup_needs_one_replica_and_the_audit_changes_no_file`.
