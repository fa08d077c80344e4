# A gate's route depended on the shots

Found by a model that compared runs of 12 and of 480 shots beside a slow link.

**Symptom.** With routes of one and of three hops between two parts, the first gate took the same route in every run of one execution, and both kinds in a run of many. So its mean error depended on `shots`.

**Cause.** The kernel chose a gate's first route by a hash of its number, which includes the execution.

**Fix.** Behind barriers, the hash is of the index within the execution. Executions that overlap keep the whole number, because a short circuit needs it to spread over the routes.

**Test.** `test_route_of_each_gate_does_not_depend_on_shots`.
