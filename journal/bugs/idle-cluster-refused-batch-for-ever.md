# An idle cluster answered a batch with a deadline with 429 for ever

Found by a model, with the simulator's [combinations of fields](../submission-combinations.md), and then on real processes. Release 0.7.0 has it too.

## How it showed

A refusal named the `deadline_s` that a batch needs. With that deadline the batch got 429, "beside the earlier deadlines the program needs 2.33 s", although nothing else was admitted, and so did every retry.
Six of the first 153 seeds ended so.

## Causes and fixes

| Cause | Fix |
|---|---|
| The reserve for the tail of the generation times shrinks as the run time grows. The idle check computed it for a sequence's time beside the others, and the schedule for its time alone. | The idle check takes the larger. |
| A deadline counted from the start of planning, which takes seconds for 128 circuits. The schedule then found it late. | It counts from the end of planning, which still precedes `submitted_at`. |
| The named time was rounded to the nearest three digits, and omitted the measured round trips that the next check adds. | It includes them, and is rounded up. |

A deadline that only the measured round trips excluded still got 429, in one seed of 200. It now gets 422 while no program is admitted and those are at most a quarter of the needed time.
Otherwise load or a fault may have raised them. The test is `test_idle_cluster_refuses_a_deadline_permanently_unless_its_network_is_slow`.

## Tests

`test_idle_testbed_admits_the_deadline_that_a_refusal_names`, `test_planning_uses_none_of_a_deadline`, and seeds 10,000,000,064 and 10,000,000,073.

## Cost

A batch of few, slow pairs needs a later deadline to avoid 422, by up to 8% in those seeds. It was never admitted with the earlier one.
