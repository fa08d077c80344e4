# A wide program with a cutoff missed its deadline on an idle cluster

Found by an independent model, testing deadlines on real processes.

**Symptom.** Eight parallel chains over two hops with `cutoff_ms` of 0.2 to 1 ended 1 to 4.8 s after the tightest admitted deadline.

**Cause.** A cutoff's closed form has one attempt on the route. The program's own bookings queue unequally on its links, so more attempts fail. Only purification and a minimum fidelity had a model of that.

**Fix.** A program with a deadline, a cutoff and parallel gates now uses the same sample of contended attempts. On the virtual clock, 13 wide cases on two to four hops
took 0.76 to 1.16 times their tightest deadline before, and 0.17 to 0.66 times after.

**Cost.** Such a program needs a deadline that is 1.3 to 5.6 times as long. Applying the model to single chains too made theirs up to four times as long for nothing, so they keep the closed form.

**Test.** `test_tightest_deadline_allows_for_the_queues_of_a_wide_program_with_a_cutoff`.
