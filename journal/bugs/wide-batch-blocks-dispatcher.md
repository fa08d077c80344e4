# A batch of wide circuits kept every other waiting program from starting

- Finder: an independent model, testing what one user can do to others within the documented limits.
- Symptom: behind 128 points of an all-to-all circuit on 96 parts, another user's four Bell circuits took 49 s, even with an admitted `deadline_s` of 10.
- Cause: a cycle of the dispatcher plans each waiting program in turn, and only one cycle runs at a time. Whatever arrived or became urgent meanwhile waited for all 128 plans.
- Fix: once a cycle has run for 0.2 s, it reviews all programs that are cheap to plan before its next costly one, at the present time. The Bell batches now take 0.6 and 0.4 s.
- Option not taken: ending the cycle after one costly plan. The first blocked programs would be due again by then, and later ones might never be planned.
- Cost: one more review for each costly plan at most, and narrow programs can take qubits ahead of wide ones that have no reservation.
- Test: `test_batch_starts_after_at_most_one_further_wide_plan`.
- Another user's wide program still waited for the whole cycle, up to 50 s. Each review now also plans other users' wide programs, in the fair order, for up to 0.2 s. The test is the `wide` case of `test_batch_starts_after_at_most_one_further_wide_plan`.
- The batch's admission also [caused elections](wide-batch-caused-elections.md).
