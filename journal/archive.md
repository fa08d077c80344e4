# An archive in an object store

## Problem

Every coordinator stored every program for ever. At 50,000 remote operations/s, `adjacent` adds 37.4 bytes per operation to each copy: 6.7 GB an hour, and 1.1 billion programs a year.
For 32 GiB to last that year on a host that holds every shard, a program may leave 30 bytes there. Even a deleted one left 45 to 49 ([packed tombstones](packed-tombstones.md)).

Three promises pull against that. A repeated idempotency key returns its program, or a conflict if that was deleted. A delayed request never restores a deleted program. And a store that is down stops no
new program. So a shard must know, without the store, that an ID is new, which takes some bits for each ID that it has ever seen.

## What stays on a replica

| Option | Bytes per program | Verdict |
|---|---|---|
| A pointer row per program | about 400, with its indexes and digest nodes | Too large |
| The buckets of the packed tombstones, and a replicated list of IDs per object from which to rebuild them | 11 + 6 | Near the limit, and a false hit for one new ID in 400 |
| A filter on disk, and the map from ID to object in the store | about 3 | Needs a second, mutable index in the store |
| One hash table of rows | 6 | Each object of 512 programs rewrites 512 buckets through the log |
| **A trie of buffers, with 48-bit fingerprints** | measured below | Chosen |

Only the last was built. Its nodes are ordinary rows that the leader computes and commits, so transfers, repair, backups and salvage needed no new mechanism. A false hit only costs the read of a manifest.

Listings go by time, so objects are grouped in *periods* of submission time, and each user has a bitmap of the periods that hold their programs. I first planned to merge a program that finishes late into its period's
object. It gets a bundle of its own in that period instead, because then a bundle only ever shrinks, on which backups depend (below).

## Tombstones

Dropping a program's seven rows leaves seven tombstones of the record store, for replicas with old disks. Removing those after some time would make an old disk serve deleted programs.

- Not built: wipe and rebuild a replica that is behind. That throws away a copy just when one is needed, and changes Raft.
- Chosen: one replicated row, the *horizon*, says that every row up to a version is gone. An old disk receives it like any row, and purges itself.

The rule is destructive, so the leader does not compute it from what should be stored. It scans the table in version order, and stops before the first live row. The ledger's own tombstones that it passes go to a
bundle first. A program that runs for days holds the horizon back, which costs 47 bytes per program meanwhile.

## Objects, deletion and backups

Rows are opaque values, compressed one by one, so a read is one range request. Names have the SHA-256, and the chain of digests goes from the replicated pointer to the manifest, each head and each row.

A name by content alone is not safe to delete: a deposed leader's late request could remove what its successor has just uploaded again. Names therefore also have a random prefix and a generation, and an object is deleted only if
no later state can refer to it. The prefix is committed before the upload, so whatever a crash leaves is found (see [interrupted moves](#interrupted-moves)).

Deleting one program rewrites a pack and deletes the old one, to which every earlier backup points. That would cost a restored cluster the *other* programs of the pack.

| Option | Verdict |
|---|---|
| Copy the objects into each backup | 60 TB a year |
| Overwrite the program's bytes in place | Nothing is verified before the old copy is gone, and a late upload brings them back |
| **If a manifest is missing, read the bundle's last complete one** | Chosen. Later generations only have more tombstones |

The state machine never reads the record store, so a deletion's command says what it releases. The leader locks a program from that read until the command is applied. Without the lock, a deletion that races the move
would leave the program's bytes in the store, and two deletions would release its quota twice.

## Interrupted moves

This is the design of 0.7.0, in which a copy could still erase the original's objects. [Ownership](archive-ownership.md) has since limited the repetition to a prefix's owner.

A backup, or a copy of a running cluster's disks, can hold a prefix whose upload the original commits later. Nothing in its own log says whether that happened.

| Rule for an upload that the log has not committed | Flaw, each shown by `test_interrupted_moves.py` or its predecessor |
|---|---|
| Delete it, unless a restore has changed the history ID | A copy has the same ID, and deleted the only copy of the original's programs. After a restore the upload stayed for ever, with the bytes of programs that were deleted later |
| Also keep it if a marker object is gone, which the original deletes after its commit | The same loss if the original stopped, or lost the store, between the two |
| Decide with a conditional write in the store | Not built. Some S3 servers ignore the condition |
| **Repeat it as the next generation of the same bundle** | Chosen |

The row that precedes the upload lists the bundle's programs, so every cluster that has the row writes the same ones, less those that it has deleted. That is the relation that generations already had.
The repetition first applies the deletions that it finds under the prefix, or a copy would bring back a program that the original has deleted. It replaced the marker and the history ID, and saves two requests per bundle.

Two cases still leave objects. An upload is abandoned if the URL has changed, because the admin may have removed that store, and it then stays if it has a manifest. And a restored cluster does not know the bundles that were begun after its backup.
Only an admin can know that the original is gone and that no later backup needs them, and there is no command for that.

## Reads

A request runs as before. If the cache lacks a value, it raises, a thread fetches and verifies the value, and the request runs again. No read path has a second, asynchronous version. Listings are the exception: one may need
200 manifests, so it is a coroutine that keeps its position. The leader's coroutines get 2 ms slices, and half of its time at most.

obstore's local store does not sync, so directories use the replicas' own file code. S3 needs an explicit endpoint and a static key, because the default chain of credentials ends at a cloud's metadata address.

## The quota

Shards count compressed bytes as they write them. Gateways enforce the quota, so that admission gains no work: from a sample of all users that is at most 1 s old, each grants its share of a user's room, and near the limit it asks the shards.
Unfinished programs count with an estimate, or one large program could pass any quota. Programs of earlier releases count as 0: replicas replay those from different snapshots, and would disagree.

## Measurements

`benchmarks/storage.py`, with copies of real programs of 20 operations from 300 users. Three coordinators, one shard, fsync on; the whole cluster and SeaweedFS 4.18 shared two cores of a machine with a load average of 15 to 45. One run each.

| | On the disks | In the archive |
|---|---|---|
| Programs | 1,001,000 | 200,300 |
| Database | 3,305 MiB | 1.83 MiB, from 707 MiB |
| Start of a replica | 1.05 s, 54 MiB | 1.04 s, 64 MiB |
| Rebuild from an empty disk | 399 s, 180 MiB | 1.04 s, 58 MiB |
| Median status; results; own listing of 100 | 3; 4; 9 ms | 15; 22; 200 ms |

An archived program leaves 9.6 bytes: 5.5 in the index, 0.5 in periods and bitmaps, and the rest in SQLite's and the digest tree's overhead. By arithmetic, a year of `adjacent` at 50,000/s then leaves 11 GB, and the default hour
before archiving 7 GB, on a host with every shard. No run was longer than 18 minutes. The write-ahead log keeps 64 MiB, and the file shrinks at its next checkpoint.

The shard archived 191 programs/s, with at most 185 MiB and a longest step of 18 ms of CPU in the minute that I sampled. Half of the leader's cost is the digest check of each row that it reads, and half the writing of tombstones.
At the end it handed over and back once, when it purged the whole backlog in jobs of 65,536 rows. They now have 16,384; I did not repeat the run.

Retention deleted 200,300 local programs in 218 s, which is 919/s on that one shard.

`python -m tests.archive.fault_campaign` passed seeds 0 to 63. One seed first failed because the test waited 120 s for the shard to settle, which is how long a program stays in memory after its worker crashes. Writing the salvage test found a real
bug: a lookup stopped at a lost node of the index, so the rebuilt shard gave archived programs tombstones.
