# A damaged log tail was lost silently after a power failure

**Found by** a model's [independent check](../independent-recovery-check.md) of recovery. Outside the fault model, and the manual listed it, while the changelog promised that such a group does not serve.

**Symptom.** After a power failure under load and damage to the end of a majority's logs, the group elected a leader without acknowledged entries, and a backup succeeded.

**Cause.** The voter record ends with the boot, and a busy replica writes no superblock. Nothing else showed that the last frames had been complete, so they passed for a torn write.

**Fix.** Each write of the log or of detached entries also updates [the end marker](../end-marker.md), before it is acknowledged. A disk that ends before its marker vouches for no shorter log.

**Cost.** A second synchronous write for each frame; the design entry has the figures.

**Tests.** `tests/raft/test_lost_tail.py` flips, zeroes and truncates the last one or four frames. `tests/cluster/test_lost_log_tail.py` removes the voter records of real processes.
