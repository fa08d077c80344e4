# A second forced recovery chose the abandoned history

A lead of an independent model, testing the operator's tools, and reproduced on real processes.

After a forced recovery and a reboot, one replica returned with the abandoned history, one had the current one, and one was empty. No leader was elected, and nothing named the cause. `force-recovery`
began with the highest term, which was the abandoned one's, so the group lost what it had acknowledged since the first recovery.

Terms do not order two histories. A replica without a leader now reports the peers whose commits contradict its own. `force-recovery` then changes nothing, and it, `cluster status` and the 503 name the replicas and the
times of their last commits. Choosing the later commit automatically was rejected, because an abandoned majority may have run more recently.

A history that has only its leader's first, empty entry is not known to be committed after a reboot, so the abandoned one can still win against it. It has acknowledged nothing.

One run of the test showed a second cause. A commit is stored only with the next entry of the same process, so an idle catalog that had only rebooted knew of no commit after the fork, and won the election with its higher term.
A candidate whose last entry has a later term than a committed entry that it lacks is now of another history too; see also [uncommitted entries](abandoned-uncommitted-entries.md).

Test: `test_second_forced_recovery_refuses_beside_a_replica_of_the_abandoned_history`.
