# Deadlines ignored the slots that links hold while they wait for the other end

**Found by** the seeded property for batches: with reserved plans, 14 batches in 500 seeds were still late, by up to 1.7 times. All ran on processors with fewer communication qubits than links.

**Cause.** A link takes shared slots in a fixed order, and holds the first while it waits for the second. With one slot per processor these waits form chains,
so a line of seven busy links generated little more than one link does.

**Fix.** `SlotBlocking` makes the deadline schedule count other programs' work on such processors 1.5 times, an empirical factor. Connected links between processors with one slot count
as one resource, on which a deadline's requests do not overtake others.

A later case: [a deadline's own links counted as its competitors](deadline-competed-with-itself.md).

**Cost.** The bound is loose, and grows with the number of connected links in use. So a batch [avoids connecting them](batch-connected-single-slot-links.md).

**Test.** `test_deadline_is_met_where_neighbors_wait_for_shared_slots` in `tests/verify/test_batch_deadlines.py`.
