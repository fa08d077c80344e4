# The audit did not notice a trace file that was never created

Found by an independent model, testing the fix for traces on a full disk.

**Symptom.** A worker restarted while its disk had no free inode. The audit reported hundreds of false violations of P1 and P5, also after the cluster stopped.

**Cause.** There was no file to rename as abandoned, and all earlier files were complete.

**Fix.** The worker creates an empty abandoned file instead, and retries that or the rename every second and when it stops. It costs nothing on a working disk.
The false violations remain if the disk accepts no file until the worker exits.

**Test.** `test_trace_that_cannot_be_created_is_marked_when_the_disk_recovers` in `tests/cluster/test_options.py`.
