# Default executions missed a route that changed after the compilation

Found by a model that drained a link between a program's compilation and its start.

**Symptom.** A Bell circuit that was compiled for one hop kept its single execution on a detour of three, where 1,024 shots need over 20. Its error bars were several times too small.
The same held after a failure, under load, in a neighborhood that the compiler had not planned, and for a rare placement of a custom policy.

**Cause.** The executions were [fixed at compilation](../executions-on-real-routes.md), from a sample of placements.

**Fix.** The scheduler evaluates the compiler's model for every placement that it commits, and sends the shot correlation with it if that is higher. After the last result, the shard [adds the missing executions](../repeated-executions.md), behind barriers.
The model moved below the catalog. It takes a program's `noise` as three numbers, because building that testbed would stall the scheduler.

Refusing such a placement would fail programs that can run. Reducing the shots would break the explicit ones, so that is left for the case in which a deadline or a limit allows too few executions.
With a deadline, each run at most doubles the executions: the time of one predicted 2.0 s for what took 2.8 s.

In a simulation of `service` at `--scale 0.13` on `reference`, none of 167 small programs added an execution.

**Tests.** `test_executions_follow_a_link_that_is_drained_after_the_compilation`, `test_executions_follow_a_rare_placement_of_a_policy` and those on detours in `tests/analysis/test_default_executions.py`.
