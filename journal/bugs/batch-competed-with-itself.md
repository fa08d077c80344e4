# A large batch competed with itself

- Finder: an independent model, testing results on an idle cluster. A second one found the cases of feed-forward and of Qiskit's primitives.
- Symptom: 64 equal points with T2 had an error share of 0.148, and 6 points had 0.046. Sixteen equal points whose parts exchange only bits varied from 0.145 to 0.236, in steps.
  A pub with a parameter in a `delay` gave 0.77 with one point and 0.56 with 48.
- Cause: the compiler asked for one program, but the limits of a program divided the batch again, and nothing ordered the parts. `sources` were never ordered, and neither were the
  programs into which the client divides a pub. The predicate ignored that round trips, durations and link delays differ by device.
- Fix: the programs have a `Demand.sequential_batch_id`, and the dispatcher starts none while another runs. With a deadline they form one sequence. The predicate includes
  measured bits, durations and link delays. A primitive runs its submissions in turn. The first case now gives 0.047 and 0.048.
- Another trigger, found while testing the fix: in a wide one-hop batch, 2 of 20 programs got three hops on one edge, because the batch itself held the neighbors' data qubits.
  A program whose executions were chosen for single hops now waits for such a placement.
- Cost: those batches lose their parallelism, so a `deadline_s` that was admitted may be refused; `executions` restores it. The order needs protocol version 10.
  A primitive with several submissions on routes of several hops runs them twice, because only the first run shows the routes.
- Open: `QleaseBackend.run` returns at once, so its separate circuits still run together.
- Tests: those with `in_turn` in their names, and `test_programs_side_by_side_keep_single_hops`, in `tests/analysis/test_default_executions.py`;
  `test_primitive_runs_programs_in_sequence_if_waits_change_their_noise`.
