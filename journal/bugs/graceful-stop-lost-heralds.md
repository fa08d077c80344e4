# A stop under load left pairs unlisted or late

Found by an independent model, testing the operator's tools.

**How it showed.** After `cluster down` under load and `cluster up`, the audit reported heralds that the ledger never listed. After a rolling restart, pairs were live for 1.34 s.

**Cause.** The supervisor stopped all nodes at once, so a worker's last heralds ended with the relays that held their copies. After a start, a replica could also win the election
while it still had its log to replay, and finalized nothing meanwhile.

**Fix.** On SIGTERM a worker stops its runs, and waits until the shards have revoked them and listed each of its heralds. The supervisor stops workers first.
A ledger replica replays its committed log before it listens.

An independent model then stopped the cluster just after a worker had moved, whose last heralds no running worker waited for. The audit only counted them, because the log ended within their limit.
After the workers, the supervisor now has each shard fetch the unreported heralds of any age. In a cluster that a command has stopped, every unlisted herald is a violation.

**Cost.** A worker's stop takes a commit longer, or 2 s if its shard does not answer. A stop under load takes 0.3 s more. A replica's start includes its replay.

**Measured.** With 40,000 to 110,000 pairs a run, three of five stops left 519 to 992 heralds unlisted before the fix. Afterwards none of eight runs did.

**What remains.** The late pairs of a rolling restart are not fixed. Two runs with three coordinators and one of two with five were clean. In the other, on four cores of an oversubscribed machine,
802 of 193,614 pairs were live for up to 1.18 s: a new leader stalled for up to 243 ms in each step while the restarted processes loaded. The simulator shows the same with steps of 130 ms after a handover,
but not with 200 ms or more. `tests/verify/test_successive_leaders.py` has that as an expected failure. I did not try restarting a coordinator's nodes one by one.

Nothing orders the stops of different hosts. The documented command stops the workers' hosts first.

**Tests.** `test_cluster_that_stops_under_load_has_listed_every_herald` in `tests/cluster/test_lifecycle.py`, and `tests/ledger/test_restart_replay.py`.
