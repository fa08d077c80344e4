# `explain` saw no contention behind barriers

- Finder: an independent model, testing `explain` beside other users' programs.
- Symptom: a load added 1.7 s to a program with T2, and `contention` was 0. For a GHZ circuit, the critical path had no remote operation.
- Cause: the graph had no edge for the barrier between executions. A qubit that finished early seemed to wait for a lease, and the idle replay kept that wait as recorded.
- Fix: if no two executions overlap, the path crosses from the operation that finished last, and up to eight executions are replayed, each as a run of its own. The barriers are inferred, so saved records gain too.
  On a cluster, 1.45 of 1.86 added seconds are now `contention`.
- Cost: none.
- Test: `test_path_and_contention_cross_the_barriers_between_executions`.
