# A bad first sector of `records.sqlite` was never repaired

Found by an independent model, testing storage with injected read errors.

**How it showed.** The replica exited with "disk I/O error" at every start, and `cluster up` stopped the whole cluster. Any other bad sector was repaired.

**Cause.** `sqlite3.connect` reads the header, and ran outside the detection of corruption.

**Fix.** Replicas, backups and the audit open the database through `connect_database`, which reports such an error as corruption. It costs nothing.

**Test.** `test_database_whose_header_is_unreadable_is_set_aside`.
