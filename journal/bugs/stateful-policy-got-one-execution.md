# A placement policy with state got the executions of its first choice

- Finder: a model that reviewed [the compiler's planner](../executions-on-real-routes.md), with a round-robin policy on a line of four processors.
- Symptom: a Bell pair over three hops had 1 execution, and its counts had 2.4 times their binomial error. A policy that always chose those processors got 86 executions, and 1.06.
- Cause: the compiler called its own instance of the policy once, got one hop, and cached the result. The scheduler's instance had another state.
- Fix, in part: the compiler plans 16 placements of a custom policy, and takes the longest routes. A placement that is rarer than that is still missed.
  Assuming the testbed's diameter would give every program under a deterministic policy the executions and barriers of its worst route.
- Cost: 16 plans in place of 1 to 4 for each new circuit under a custom policy.
- Tests: `test_executions_follow_a_placement_policy_with_state`, and the expected failure `test_executions_follow_a_rare_placement_of_a_policy`, in `tests/analysis/test_default_executions.py`.
