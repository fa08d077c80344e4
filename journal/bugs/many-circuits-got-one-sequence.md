# A batch of many different circuits needed 20 times the deadline, and held up other admissions

Found by a model that tested the [fix for batches of different circuits](batch-shared-first-placement.md) on real processes, beside 0.7.0. No release has it.

## How it showed

128 circuits on 10 processors that differed only in their local gates needed `deadline_s` = 51.7. Release 0.7.0 admitted 2.48, and met it.
Without a deadline, 128 random circuits on 48 processors were admitted after 11.9 s instead of 2.1 s, and on 64 processors the first request timed out.
Another user's wide program waited for all of that planning.

## Cause

Every sequence had a plan for every distinct circuit, within a budget of 2,048 edges, so such a batch got a single sequence.
A new leader had no budget at all, and measured each waiting circuit on the placement of each running one.
Without a deadline every graph was planned, in a lane that ran one task to its end.

## Fix

Beyond the budget, sequences are [sparse](../mixed-batches.md), also after a failover. Without a deadline, circuits on the same parts are checked by the union of their edges, and one by one only if that is infeasible.
A slow task lets other users pass every 128 steps. Its own user's next task still waits, because that may be the request's retry.

## Tests

`test_circuits_that_differ_by_local_gates_get_the_deadline_of_equal_ones`, `test_new_leader_measures_each_waiting_circuit_a_few_times`, `test_circuits_on_the_same_parts_are_admitted_by_their_union`
and `test_long_task_lets_another_user_pass_but_not_its_own_successor`.

## Cost

With a deadline, each distinct graph is planned up to twice on an idle cluster, and four times under load. 128 random circuits on 20 processors take 7 to 11 s,
so the first request can get 503 after 10 s. The planning continues, and a retry with the same key gets its result.
