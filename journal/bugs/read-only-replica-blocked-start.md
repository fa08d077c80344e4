# One replica on a read-only file system stopped `cluster up`

Found by an independent model, testing the operator's tools. The replica exited when it could not write its `identity`, and the first election after a full stop needs every replica.

It now starts as one on a full disk does: it opens its database read-only, fails each write, and grants its vote from memory. It exits, to be restarted, once the file system is writable again.
Letting SQLite fail the writes would not do, because its error is also that for a corrupt header, and would start a rebuild.

The first version blocked a deployment's upgrade, as another model found. The replica ran but could not store its row listing, for which its peers waited. It now serves that from memory;
see `tests/upgrade/test_unwritable_listing.py`.

A later fix covers [files that need a repair](repair-on-unwritable-disk.md). Only a remounted tmpfs was tested.

The test is `test_replica_opens_on_a_read_only_file_system_and_exits_once_it_is_writable` in `tests/consensus/test_disk_storage.py`.
