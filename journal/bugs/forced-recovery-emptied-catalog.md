# A forced recovery emptied the catalog and reported success

**Found by** a model that compared the manual's limits with the promise that a known loss stops a group. The manual listed it.

**Symptom.** With every snapshot of the catalog corrupt and its log compacted, or with its first frame corrupt, `force-recovery` printed its usual text. Every user, token and revocation was gone.

**Cause.** The catalog has no rows from which to rebuild a state, so the best salvaged log was the empty one, and nothing compared that with what the disks had shown.

**Fix.** Only a disk that shows more than the best log is salvaged. If one was, and the best log is still empty, the command refuses the catalog, names a restore, and recovers the other groups. A repetition refuses again,
because the salvaged status is stored. An operator who wants an empty catalog moves the directories away, which was already the documented way to start a group without its data. So no option was added.
A shard is not refused: it is rebuilt from its rows, and one without rows has closed no program.

**Test.** `test_forced_recovery_refuses_to_start_empty_until_the_directories_are_emptied` in `tests/raft/test_corrupt_logs.py`.
