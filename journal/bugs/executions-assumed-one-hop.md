# Default executions assumed one hop

- Finder: an independent model, testing error bars. A second one confirmed the case of concurrent gates.
- Symptom: an unpinned Bell pair on a chain with two repeaters got one execution, and scattered 3.9 times its binomial error. Eight concurrent gates over two hops scattered 1.64 times.
- Cause: the compiler guessed the hops from the topology. It knew no repeater, poor link, drained link or placement policy. Its model of storage also had one gate alone on the route.
- Fix: the compiler [runs the scheduler's planner](../executions-on-real-routes.md) on the devices in service, and the model has a factor for concurrent gates.
  The chain now gets 256 executions, and scattered 1.19 times in 25 runs on a cluster.
- Cost: such programs take longer, 21 s for that Bell pair. A compiler process imports SciPy once, in 0.25 s. A gateway asks the catalog for the excluded devices up to four times a second,
  from protocol version 10 on, and a drain is answered 0.25 s later, or 10 ms for each gateway.
- Open: a program keeps its executions if a device fails or is drained after its submission.
- Tests: `test_executions_follow_*` in `tests/analysis/test_default_executions.py`, `test_counts_have_their_binomial_error_on_a_route_that_the_scheduler_lengthens`,
  `test_concurrent_gates_get_the_executions_that_their_recorded_fidelities_need` and `test_default_executions_follow_the_detour_around_a_drained_link`.

## Attempts at the open cases

The executions are in the compiled program, from which the shard derives its tables and ranks, and the sampler the shots of each point. A program cannot gain any after its creation.

| Attempt | Result |
|---|---|
| The planner refuses routes that store pairs if the executions have no barriers | A pinned Bell pair beside a drained link is refused although a detour exists. An accepted one would wait for that link, and then fail |
| Executions for the longest route, wherever a placement may change | On `reference`, a Bell pair takes 16 executions and 0.74 s on eight hops, for 1 and 0.017 s. With 100,000 shots it takes 1,563 and 83 s. Any device can fail, so every program would pay that |

I kept neither. The sampler cannot repair it: one execution has one draw of each storage time, and other draws would come from a model without the other programs' load.
