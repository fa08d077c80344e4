# Packed tombstones

**Problem.** A deleted program left 1.2 to 1.4 kB on every replica for ever. The ledger's own tombstone, `deleted/ID`, is one of seven or more rows:
the record store keeps a tombstone for `program/`, `counts/`, `circuit/`, each page and each blob piece, so that a transfer by version tells a follower
of the deletion. Each row cost about 175 bytes, with its key in the table and in two indexes, and its nodes in the digest tree. The catalog keeps nothing of a program.

`benchmarks/stored_bytes.py` measures the SQLite file in the simulator. Bytes per deleted program, after 20,000 deletions:

| Programs | Rows each | Before | After |
|---|---|---|---|
| small | 7.0 | 1,207 | 45 |
| `adjacent` | 7.5 to 7.8 | 1,347 | 47 |
| `mixed` | 7.8 to 8.1 | 1,402 | 49 |

## Options

| Option | Bytes | Verdict |
|---|---|---|
| Drop the store's tombstones once every follower has them | 175 (one row) | An old disk or a restored backup is behind any horizon, and would need a comparison of all keys. It misses the target anyway |
| One row that stands for all rows of its program | 175, less in a table of its own | Blobs are keyed by number, so new keys and a migration. A replay or a repair can write a row again after the one that covers it |
| Buckets of IDs in the ledger | - | The state machine never reads the store, so it cannot extend a bucket. The store's tombstones would remain |
| **Keep every tombstone, but pack it** | 45 to 49 | Chosen |

The first three were estimated, not built. Packing changes no logical row: the log, the snapshots, the messages and the state machine are as before, so
old logs replay to the same rows. The tests compare the table with a dictionary under writes in any order.

## Design

A *segment* holds about 1,024 tombstones of consecutive versions, with each ID once and in binary, compressed: 26 bytes per program, of which 12 are the
ID. That order serves transfers. For lookups, *buckets* map a 32-bit hash of the ID to its segments: 11 bytes per program. A collision only costs the read of
a segment. Both are pages that a replica writes for itself. The digest tree covers them, so a missing, stale or corrupt page is an error and never "not deleted".

- A write above the last packed version needs no lookup, which is every write outside a replay. An ordinary row hides the packed tombstones of its key.
- A segment's tombstone is not removed when its key is written again. A transfer may send it, which is harmless, because it is a committed write and the
  later one follows. `iterate_rows` filters it out.
- The pages are rows of `records`, so format 3 needs no conversion and no free space, and a forced recovery copies the segments with the other rows.
  A page has its content in `owner`, because whatever is in `value` counts as repairable from a peer.
- The scrubber finds the tombstones of formats 1 and 2, and has them packed.

My first version measured 91 bytes on `mixed`, with only 39 of content. Each rewrite gave a page a new rowid, and SQLite merges its own pages only
below a third full, so half of the file was holes. With a rowid that follows from the position:

| Rows per segment, entries per bucket | 256, 64 | 384, 96 | 512, 96 | 1,024, 96 | 2,048, 128 |
|---|---|---|---|---|---|
| Bytes on `mixed`, with index entries one byte shorter than now | 63 | 60 | 49 | 49 | 47 |

## Costs

CPU microseconds on one loaded core, in memory, with 6,000 deleted programs; three alternating runs:

| | Before | After |
|---|---|---|
| Write a deletion, 20 per transaction | 296 to 333 | 263 to 322 |
| Look up an ID that was never used, as each submission does | 74 to 97 | 100 to 127 |
| Look up a deleted ID, which decodes a segment | 88 to 116 | 957 to 1,276 |
| Transfer a deletion | 258 to 278 | 83 to 119 |
| Iterate over a deletion, in the audit | 31 to 37 | 164 to 204 |

A damaged page makes its replica rebuild itself, like a damaged index. If a forced recovery has only that copy, a corrupt segment loses the
tombstones of about 140 programs, where a corrupt row lost one; [their keys stay used](bugs/forced-recovery-freed-keys.md). A program with many pages leaves a few more bytes for each.

## Moving to an archive

This was the plan; [the archive](archive.md) purges the segments instead.

A full segment does not change, except by a replay of superseded rows, and has a checksum, so it can become an object as it is, named by shard and
version range. The buckets stay on disk, at 11 bytes per program. They answer "never used" for a submission without the archive, except on a collision: one in 400 at
10 million deletions on a shard, so a longer hash would be in order. A replica that is rebuilt needs the segments once, to compute its buckets with its own salt.
