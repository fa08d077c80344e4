# A restore drill destroyed the original's archived programs

**Found by** a model that tested backups of a cluster with an archive. Deletion in a copy was documented; the sweep was not.

**Symptom.** Retention in a restored copy made the original's 10 programs give 404. A copy from during an upload of 24 MB, whose archive was then set to none, deleted the packs that the original was uploading.
The original committed the bundle, and its 7 programs gave 500 for good.

**Cause.** Any cluster with a pointer rewrote or swept a prefix, and a move did not check that its packs still existed.

**Fix.** Only a bundle's owner changes it, and a copy owns only what it writes until `qlease archive take-over`. See [the design](../archive-ownership.md).

**Tests.** `tests/archive/test_copies.py`, and the archive's fault campaign.

**Cost.** After a real restore or a forced recovery, erasure waits for one command.

## Cloned machines and copied deployments

A clone has the same path and inode, and a deployment's instance depended on neither. Each data directory now has `location.json`, with its path, its inode, and digests of the machine's ID and of its network adapters' permanent addresses.
A shard that finds another location records the time. A leader whose time is later than that of the present instance begins a new one, so one take-over holds for all replicas of the copy.

| Rejected | Flaw |
|---|---|
| The machine in the instance's ID | A deployment's replicas are on different machines, and an added adapter would change it |
| A counter that the owner advances in the store, and that a copy finds ahead of its log | An idle cluster would write for ever, each new leader would wait one interval before it erases, and a clone of a stopped original still wins |

**Cost.** A host whose disk moves to another machine makes its shards copies when it next leads, so erasure waits for `archive take-over`.

**Open.** A clone that keeps the machine's ID and its adapters' addresses reads the same bytes as the original after a restart, which must erase. So does a copy of a deployment that only 0.7.0 has run.

**Tests.** `tests/cluster/test_location.py`, and `test_clone_erases_nothing_until_one_take_over_that_holds_for_all_its_leaders`.
