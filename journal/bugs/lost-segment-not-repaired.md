# A running replica whose log segment vanished was never repaired

Found by an independent model, testing storage.

After the next election the replica opened its last segment again, got `ENOENT`, and retried for ever, as it does on a full disk. It stored nothing more but looked healthy, so stopping one other replica of three gave 503.
A truncated segment was worse: the write left a hole, and the replica acknowledged entries that no restart could read.

Reopening a file that is missing or shorter than what was written now ends the process. The next start finds the disk old, and the leader repairs it.

Test: `test_segment_that_is_lost_while_the_replica_runs_is_replaced` in `tests/consensus/test_damage.py`.
