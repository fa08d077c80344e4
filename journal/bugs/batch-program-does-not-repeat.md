# One program of a saved batch did not repeat on the simulator

**Found by.** An independent model, testing the clients.

**Symptom.** `qlease rerun DIR/program-2` differed in timing and counts, and numbered its points from 0.

**Cause.** It ran alone, whereas it had shared links with the batch's other programs.

**Fix.** The record of a simulated program includes its batch's submission. The simulator repeats that batch and returns that program. Counts are compared without point numbers.

**Cost.** The time of the whole batch, and a copy of all bindings in each simulated program's `program.json`.

**Tests.** `test_program_of_a_batch_repeats_exactly_with_its_points` and `test_program_that_was_taken_out_of_its_batch_repeats_exactly`.

**Attempts and limits.** The first fix read the batch from the parent directory, which failed for a copy or an object. Records of
0.5.0 still need that directory; without it they run alone, and `rerun` says what differs.
