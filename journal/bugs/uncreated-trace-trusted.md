# The audit did not notice a trace file that was never created

Found by an independent model, testing the fix for traces on a full disk.

**Symptom.** A worker restarted while its disk had no free inode. The audit reported hundreds of false violations of P1 and P5, also after the cluster stopped.

**Cause.** There was no file to rename as abandoned, and all earlier files were complete.

**Fix.** The worker creates an empty abandoned file instead, and retries that or the rename every second and when it stops. It costs nothing on a working disk.

That left a disk that accepts no file until the worker exits. No file can record that, so the audit now asks for which times a trace vouches:
from its creation to the exit that its trailer records, or while a process holds its lock. Outside those times, the records of a worker may be missing,
but only for an epoch in which that worker has none at all, because a restart ends the epoch. Such pairs count as `pairs_with_lost_traces`.
The ledger could have recorded each untraced process instead. That is positive evidence, but needs a new command and a stored list for a debugging aid.

**Test.** `test_trace_that_cannot_be_created_is_marked_when_the_disk_recovers` in `tests/cluster/test_options.py`, and `tests/verify/test_untraced_workers.py`.
