# A program that purifies could not resume on an added link

Found by a model that tested testbed updates.

**Symptom.** An update removed a link of a running program's only route and added another route. With `purification_rounds` or `min_pair_fidelity`, the program failed after `unavailable_timeout_s`.

**Cause.** Its demand has the fidelities of its own version's links only, and the planner took no link whose fidelity it did not know.

**Fix.** The shard adds the fidelity with which each later link was added to the run's plan, so the devices enforce the minimum with the value that the results report. The planner adds the present fidelities.
Programs from before protocol version 10 keep the old rule, because their shard may still run 0.7.0.

The version's default fidelity was the first idea. It would have reported a poor added link as a good one.

**A second update.** If that changed an added link's fidelity, the planner chose routes and rounds for the new value, and a program that could not reach its minimum failed as stalled.
A regional scheduler has no history of the testbed, so the catalog's leader now sends each scheduler the first fidelities of such links with its other conditions. A field of the layout would have changed the stored cluster map.

**Tests.** `test_program_with_a_fidelity_option_resumes_on_added_links`, `test_minimum_fidelity_holds_on_a_poor_added_link` and
`test_minimum_fidelity_holds_on_an_added_link_that_a_later_update_improves`.
