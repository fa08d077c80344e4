# Admission saw only the nominal critical path and the full lease window

- Finder: an independent model, testing the tightest admitted deadlines on an idle cluster.
- Symptoms and causes:
  - 1,000 conditions on a register of 200 bits took 12.1 s with `deadline_s=4.31`. The shard divides the lease window of a program with many edges, and admission did not.
  - `delay[10s]` on 20,000 qubits took 20.3 s with `deadline_s=14.3`, and on 1,000 qubits 30.9 s beside their user's other runs. Both the estimate and the reserved window assumed
    that an operation holds its lease for one cycle, but a delay holds it until it ends.
  - A chain over four hops took 7.8 s with `deadline_s=5.58` if an unrelated qubit had `delay[3300ms]`. That delay was the critical path at nominal times, so no route counted.
- Fix: the `Demand` of a program with a deadline has the window's divisor, the total duration of its local operations, and the depths of its longest chain of remote steps.
  No chain is longer than the critical path plus that chain's excess over nominal times, so admission adds the excess.
- Option not taken: the longer of the two chains alone. A third chain with half of each can exceed both by half.
- Cost: such a program's compilation finds one more longest path, and admission refuses some deadlines that it took before. The fields need protocol version 10.
- Tests: `test_tightest_deadline_allows_for_work_off_the_critical_path` and `test_simultaneous_delays_keep_their_leases_beside_their_users_other_runs`.
