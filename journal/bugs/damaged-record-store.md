# One replica's damaged record store was believed

Found by independent models that tested storage, reviewed the code and tested the operator's tools.

## How it showed

One flipped bit in an index of `records.sqlite`, or an old write-ahead log, on one replica:

- gave 404 for an acknowledged program, after which a keyed retry replaced its results on every replica;
- made retention delete a program that was a minute old;
- ended every transfer early, so that three successive disk replacements lost 13 of 20 programs.

Damage that was noticed was often never repaired. A bad `version` made the repair refuse every good copy, a bad type broke the connections to the peers,
and a bad `coverage` row or header kept the cluster from starting. Three replicas of one corrupt backup each discarded their files and elected an empty leader.

## Cause

A row's CRC-32 covers it only once a query returns it. SQLite has no page checksums, so a damaged index returns fewer rows, or older ones, without an error.

## Options

| Option | Verdict |
|---|---|
| Check the whole database at each start | It makes every restart as slow as the database is large, and misses damage while the replica runs |
| Confirm each miss with peers | A round trip for each submission, followers that lag by a delta, and nothing for a backup or a single coordinator |
| A second copy of each index | An old write-ahead log or file rolls both back |
| Digests of key ranges in memory | Memory would grow with the stored programs, and listings by time stay unchecked |
| A tree of sums in the database, for each order in which rows are read | Chosen |

## Fix

`digest_tree.py` keeps sums of row fingerprints by key hash, by version, by order, and by owner and order. A query adds the nodes outside its range to the rows that it got,
and compares the result with the total. The total is in a checksummed row with the covered log index, which ties it to the snapshot, and with a count of transactions, which ties it to the running process.
Lookups, listings and transfers share this one check. The digests are local, since replicas of an upgraded cluster may encode old rows differently.

Any failure of it, and any SQLite error that is not the host's, ends the process, and the next start rebuilds the replica. Only a corrupt value under a proven header is still fetched alone,
because that also cures replicas that each have a different bad row. A rebuild keeps the old files, and supports no leader that lacks their entries. Forced recovery salvages the readable rows.
A scrubber finds damage that nothing reads.

Found on the way: a read error of the log, vote or snapshot ended every start, and an old copy of one log segment could splice replaced entries into the log. Each frame now names the term before it.

## Wrong guesses

- The first scrubber only looked up each row through each index. In 150 seeds it left five damaged pages that changed no answer, but that made a backup refuse the replica. It now ends with SQLite's integrity check, in its own thread.
- The mark of a rebuild was first a file with content, which a full simulated disk refused. It is now an empty file.

## Cost

With 100,000 programs in one shard (3 coordinators, 32 cores, fsync on), in three runs that alternated with 0.5.0 on a copy of its data:

| | 0.5.0 | With the fix |
|---|---|---|
| Database | 311 MB | 333 MB |
| `cluster up` | 3.0; 6.3; 2.3 s | 4.3; 4.5; 2.6 s, and 14.6 s for the first, which migrates |
| A follower's restart, median of three | 2.9; 2.2; 1.4 s | 1.0; 1.0; 1.0 s |
| Median of reading a program | 2.2; 4.6; 2.4 ms | 2.7; 2.6; 2.6 ms |

The restarts mostly measure how much log each copy had to replay. `cluster up` waits for a migration however long it takes.

## Limits

The migration trusts a database of 0.5.0 that passes SQLite's integrity check. Rows that an earlier transfer omitted show only against a peer; see `upgrade-trusted-missing-rows.md`.

## Tests

`tests/consensus/test_damage.py`, and the sweep `tests/consensus/damage_sweep.py`.
Its seeds 0 to 2,099 lost and changed nothing, and each ended with three verified replicas; in 353 of them a running replica found the damage and ended itself.
`tests/cluster/damage_processes.py` did the same for seeds 0 to 49 on real processes, half of them on the running leader.
