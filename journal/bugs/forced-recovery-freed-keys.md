# A forced recovery freed the keys of deleted programs

**Found by** the model that [packed the tombstones](../packed-tombstones.md), by reasoning. The manual listed it.

**Symptom.** With one segment corrupt on every running replica, the keys of about 140 deleted programs were accepted again, so a late retry ran its program a second time under the same ID.

**Cause.** A salvage copied the intact segments and dropped the buckets, which are an index. But the buckets are other pages, and still hold a 32-bit hash of each lost ID.

**Fix.** A salvage stores the hashes that no intact segment explains, with their database's salt, in one permanent row. The row is replicated, unlike a bucket. For an ID without any record,
a shard's leader checks those hashes, and answers as for a program that was lost in a forced recovery. With 140 lost hashes, one new key in 30 million is refused by mistake, with the advice to use another.

**What no byte shows.** The key of a program whose entries and rows are all lost, and a tombstone whose bucket is destroyed with its segment. The surviving bytes are then those of a shard that never
saw the key, which must accept it. A database that SQLite could not open kept no hashes either, until the salvage scanned its pages for the salt.

**Cost.** One more pass over a damaged database in a salvage, and one query when a replica first leads. Release 0.7.0 stores the row and ignores it.

**Test.** `test_key_of_a_deleted_program_stays_used_if_its_segment_is_corrupt_on_every_replica` in `tests/ledger/test_salvage.py`.
