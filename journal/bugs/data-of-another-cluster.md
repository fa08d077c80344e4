# Data was not bound to its cluster, layout or group

Found by independent models, testing storage and the operator's tools.

## How it showed

After two shards' directories were swapped, or a backup was started under another plan, the replicas voted and later answered 404. After an interrupted restore, `cluster up` created an empty cluster.

## Cause

No stored file named its owner, and Raft's check of index and term accepts any log that also counts from 1.

## Fix

Each replica's directory has an `identity` with the cluster's ID, a digest of the layout and the group. The ID derives from the first admin token's hash, which every release's cluster file has.
A copy has the same ID, so a single machine also keeps a random ID for each start, and a replica whose last start is unknown belongs to a copy. A mismatch is refused before any write.
The file has a checksum, so damage reads as no identity, which is then written again. A directory with a restore's staging directory, a backup, and a cluster that has lost every replica of a group are refused too.

`collect.yml` omits the directories of replicas that now run on another host. It was run with its systemd tasks replaced.

Earlier releases and backups have no `identity`, so their snapshot and log are read first. The encoding gives the role, program IDs give the shard, and the catalog's first command gives the cluster.
The record database is not opened, because SQLite changes files even as a reader.

The first version then only looked for a conflict between the committed entries of peers on one machine. Three of 21 tested replacements had none: snapshots left no index in common, and the times were in order.
A log now needs positive evidence, which is an entry with the same index, term and nanosecond in a majority's logs or in that of a peer with an identity. The newest log of an intact group always has that.
A log without it that is older than a verified one is either foreign or far behind. Refusing it would block a legitimate upgrade, and joining would mix its records with the group's, so its files are set aside.
A newer one is refused. In a deployment, the replicas exchange these positions through probes before they open their storage, and `force-recovery` ends a wait for a missing peer.

A start costs one small synced file for each replica, and up to three more reads of a log without an `identity`. A replica that was far behind at the upgrade needs a full transfer, and disk space for both copies.
If another one is empty or damaged at the same time, the operator must empty the former. These mistakes stay undetected:

- A replica moved into a copy that was taken while the original ran, from that same run.
- An earlier release's directories that replace all data of a group, or a majority with a later log, if they have no program of another shard and no first admin token. No file of the cluster is overwritten then.

## Tests

`tests/cluster/test_identity.py`, `tests/upgrade/test_misplaced_data.py`, and `test_killed_restore_is_refused` in `tests/cluster/test_backup.py`. The finder's script waits for the swapped replicas to lead, which they now never do.
A copy that checks the refusal and swaps them back read 40 of 40 programs. Data and backups of 0.1.0 to 0.5.0 opened with all of four programs each, two of them after SIGKILL.
