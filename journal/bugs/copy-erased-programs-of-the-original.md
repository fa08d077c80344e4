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

**Tests.** `tests/cluster/test_location.py`, and `test_clone_erases_nothing_until_one_take_over_that_holds_for_all_its_leaders`.

## Exact clones

A block-level snapshot that starts in a container, or with the same machine ID and adapters, reads the same bytes as the original. So does a machine that is reverted to a snapshot, which then ignored its own deletion markers.

I built the counter that was rejected above, without its wait. A leader commits a number and a nonce, and then stores them as an empty object, every 15 s and at the start of its term. The listing that precedes every erasure shows that object.
A log that lacks it has forked, and begins a new instance as a copy does. The number advances only once it is stored, so a log that could not write cannot overtake the other. If both store the same number, both become copies, which erase nothing.

| Rejected | Flaw |
|---|---|
| A heartbeat only with each move | An idle original leaves no trace |
| A wait of one interval after each start | It closes a window of 15 s, and delays erasure after every restart. Markers would need it too, so deletions would get 503 |
| The kernel's boot ID | It also changes at every reboot, and containers share it |

**Cost.** One commit and three requests for each shard every 15 s. An idle cluster now reports a store that is down.

**Open, and not fixable.** If the original has not run since the copy, the clone's disks and the store equal those of a restart, which must erase. The original then finds itself the copy.
The same holds for an original that has stored no heartbeat since: one that has run for under 15 s and stopped, or an idle one of 0.7.0, which writes nothing to the store. A shorter interval only narrows that time.
Only a clone that starts within 15 s beside a running original could still be recognized, by the rejected wait.

**Tests.** The three in `tests/archive/test_copies.py` with `exact_clone` or `reverted_machine` in their names; the one for a stopped original is an expected failure.

## What a review of these fixes found

An independent model showed five more losses on real processes. The first and the fourth were new with my changes.

| Trigger | Cause | Fix |
|---|---|---|
| A key is used again after a restore, its program is deleted, and a take-over erases the *original's* program of that key from an orphan | A tombstone matched by ID alone, the same wrong guess as for deletions | The lineage records each earlier instance's last shared submission, and a tombstone counts only up to it |
| An exact clone erases after `archive set none` | Only the present store got heartbeats | Every store does. A former one has its own task, since it may be gone |
| A deployment's drill under 0.7.0 gets a new disk and is upgraded, and that replica claims the original's bundles | Only a replica's own superblock showed the restore | A deployment's directory counts as existing only since its `location.json`, so every upgraded deployment has inherited the bundles of 0.7.0 |
| A copy of a directory without an archived program claims the shard's name, and its deletions reach the original's restores | Only archived programs revealed a copy | Any stored program does. A copy without one shares none with its original |
| An exact clone starts without its store, and a deletion precedes its next heartbeat | Its marker had the original's instance, so the original's restores applied it | A deletion lists the heartbeats first, and gets 503 until the clone has its own instance |

For the third, I rejected asking the peers for their marks: all of them may have been replaced, and a copied deployment has none, which the same model then showed to erase too. The cost is one `archive take-over` after a deployment's upgrade, before which deletions hold but erase no bundle of 0.7.0.
The tests are the last four of `tests/archive/test_copies.py` and the last of `tests/cluster/test_location.py`.
