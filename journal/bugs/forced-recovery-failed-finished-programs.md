# A forced recovery failed programs that had finished two minutes earlier

**Found by** a model that compared the manual with real processes. The manual said "the last few seconds".

**Cause.** A shard that is [rebuilt from its records](../shard-salvage.md) has only the closed programs. A program closes 2 s after it has finished, but 120 s after if one of its workers has not
reported the end of the run. The fault that leads to a forced recovery often kills workers too.

| Option | Flaw |
|---|---|
| Close after 2 s in any case | Late heralds would never be listed |
| Write the `program/` row early | Listings, retention and the archive would see the program twice, or move it while it changes |
| Read the program from a snapshot | A rebuild happens because no snapshot is usable |
| A `finished/` row that only a salvage reads | Chosen |

**Fix.** A program that cannot close after its 2 s stores its confirmed pairs and that row, which is deleted when it leaves memory. A rebuild closes the program from it. Pairs that were heralded later are not listed then.
This changes what an entry writes, so it needs protocol version 10.

**Cost.** One row and one tombstone for each program that outlasts the 2 s. Without faults, none does.

**Tests.** `test_finished_program_that_waits_for_late_heralds_is_served` and `test_row_of_a_finished_program_ends_with_its_time_in_memory` in `tests/ledger/test_salvage.py`.
