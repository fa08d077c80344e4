# The disk reservation omitted the program itself

Found by an independent model that tested the running system.

**How it shows.** With five coordinators on one disk of 800 MiB, two circuits of 990,000 gates with random angles were accepted. They reserved about 227 MiB and took 735.

**Cause.** `estimate_disk_bytes` counts 8 bytes per operation. Random angles do not compress, and the program's blob is in the log, the database, its write-ahead log and the snapshot.

**Fix.** Admission already gets each program's memory, which includes its blob, and now reserves that part on disk too. It includes one uncompressed section, so the reservation errs high.

**Test.** `tests/scheduler/test_disk_estimate.py`.
