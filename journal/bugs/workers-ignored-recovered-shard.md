# Workers ignored a shard after a forced recovery

Found by an independent model, testing the core.

After a recovery from a replica that lagged by 40 s, a program of 0.7 s took 70 s. Workers drop grants below the last log index that they have seen, and the recovered log was shorter.

`force-recovery` now has every worker and spare exit, on any host, and their supervisors start them again. Accepting a lower index instead would have left the reused run numbers. The same program then took 0.6 s.
Running programs roll back once, and a worker that does not answer is named, for the operator to restart.

The test is `test_reopened_cluster_keeps_results_and_can_be_forced_to_recover` in `tests/cluster/test_lifecycle.py`.
