# Losses after damage on every replica

**Found by** [an independent check](../independent-recovery-check.md) on real processes. All are outside the fault model. [Just-finished programs](../shard-salvage.md#programs-that-had-just-finished) have their own entry.

## A zeroed log tail passed for a torn write

A busy log never writes its commit to the superblock. The voter record knew the last durable entry, but a start only cleared it.

| Option | Flaw |
|---|---|
| Write the superblock under load too | It lengthened the commit gap on slow disks, and still leaves a window |
| Keep the commit index in the voter record | A follower learns a commit one message late |
| The record's last entry becomes `lost_end` | Chosen. The disk then vouches for no shorter log, by the existing rule |

The entry may never have been committed. That stops no group inside the fault model, because the intact majority still vouches. A local cluster removed its records at `down` and `up`, so it now copies
the end to the superblock of each replica that was killed. After a reboot no record exists, which [the end marker](../end-marker.md) later made up for.

## A database that SQLite cannot read

| Option | Flaw |
|---|---|
| Scan the table from both ends, as before | It needs the header, the schema and the root, and loses the rows between two bad pages |
| Graft a new first page on a copy | It needs the space of a copy, and repairs one page |
| SQLite's recovery extension | Python's `sqlite3` does not expose it |
| Decode every leaf page of the file and of its write-ahead log | Chosen. Each row has its own checksum and version, so outdated pages do no harm |

Wrong guess: that quarantine kept the write-ahead log. With a bad header, SQLite treated it as empty, and its frames were gone before the quarantine. The header is now checked first.
A bad frame in the middle still makes SQLite ignore and overwrite the later ones.

## Rows that only another replica had

| Option | Flaw |
|---|---|
| Exchange all rows before the salvage | Every pair copies a whole table, even if one replica turns out to be complete |
| Rebuild in the first salvage, and merge afterwards | The rebuilt state would delete the merged programs' pages, and reuse their blob numbers |
| Salvage, merge into the survivor only, and rebuild in a second salvage | Chosen. An interrupted merge is simply repeated |

On real processes, with two thirds of each replica's leaf pages, every header and every first log frame zeroed, all 40 closed programs were served after 9 s.
The fault runs now fail if a row is lost that a running replica had, and if the forced recovery of an empty majority loses an acknowledged command.

One of 900 seeds showed that a restored copy kept its `lost_end`, so that no replica vouched for the restored log. A restore now clears it.
