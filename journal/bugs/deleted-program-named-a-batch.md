# The ID of a deleted program named a batch of the later programs

**Found by** an independent model, testing the clients. A second `qlease delete` of the fourth of a batch's six programs deleted the
fifth and sixth too, and `cancel` stopped them.

**Cause.** A batch outlives its first program, so the gateway searched the IDs after a tombstone for a program whose points fit its
distance. The last program may have fewer points than the others, so points 10 and 11 of 12 fit the indices 1, 2 and 5.

**Fix.** The gateway also looks up the batch ID that each higher fitting index implies. A batch's first program is always created first,
so a program or tombstone there shows that the requested ID is not the batch's. Storing the index would not have covered existing batches.

**Cost.** Two reads for each such index, only for a batch without its first program.

**Test.** `test_deleted_program_does_not_name_a_batch_of_the_later_programs`.
