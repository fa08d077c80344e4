# Rebuilding a shard from its records

## Problem

With one flipped bit in every replica's snapshot, a forced recovery started the shard empty, and five finished programs
answered 404 although every row of them was intact. A finished program is not in the snapshot at all: reads, listings,
deletion and retention use only the record table.

## Options

| Option | Result |
|---|---|
| Keep the table under an empty `ShardRecord` | It serves the old programs, but `upload_count` is 0, so the next program overwrites `blob/0/0`, the circuit of the first. A corrupt `program/` row blocks every listing and all retention for good, because no peer can repair it. |
| Rebuild the counters too, and ignore the unfinished programs | Their clients get 404. A retry with the same idempotency key runs the program again from epoch 0, under pair IDs that users have read. |
| Start every later program at a high epoch | It protects the pair IDs, but shows in every result from then on, and the lost programs still get 404. |
| **Rebuild, and let the catalog name the lost programs** | Chosen. |

The table cannot name the lost programs: one with fewer than 4,096 results has only blob rows, whose keys are numbers,
and no page has a user. The catalog has the ID and the user of each. So the rebuilt shard answers 503 for unknown IDs
until the catalog has sent that list, and stores each listed program as failed.

## Details that I first got wrong

- I meant to repair the table in the rebuild. Repairs are now `pending_writes` of the state, which the first entry
  applies. The rebuild only reads, and the repaired rows get versions that a transfer finds.
- The catalog first listed every admitted program, so one that was submitted just after the recovery failed as lost.
  It now leaves out those that it admitted after the shard's first new entry.
- A set of the owned blob numbers grows with the stored programs, so the join of pieces and owners runs in a temporary
  SQLite database.

## Programs that had just finished

A program leaves the catalog when it finishes and gets its row at least 2 s later. In a test on real processes, 2 to 8 programs in between answered 404, and a retry would have run them again.

| Option | Flaw |
|---|---|
| The catalog keeps released programs | For up to 120 s each, in its replicated state |
| A placeholder row at the creation | One more row write for every program |
| The blob's rows carry the ID and the user | Rows are written every 500 ms, and a short program can finish sooner |
| The `Create` commands of the old log | A snapshot compacts them |
| **The last two together** | Chosen. A snapshot is written after the rows that it covers, so one of them has each program |

## Limits

A program whose rows and log entries are all lost, except for some pages, has no known user. It gets a tombstone, and a 404 that names the forced recovery. The counters no longer include
deleted programs, nor reservations that committed nothing.
