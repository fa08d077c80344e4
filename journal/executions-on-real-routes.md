# Default executions on the routes that a program gets

## Problem

[Default executions](default-executions.md) are chosen at compilation, and routes at admission. The compiler guessed the routes, and had two predicates for "waits matter": T1 or T2 for barriers,
and also hops for batches. So [error bars were 4 to 8 times too small](bugs/executions-assumed-one-hop.md) on repeaters, and [the mean fell with the shots](bugs/shots-changed-the-mean.md).

## Where the routes come from

| Option | Verdict |
|---|---|
| Teach the guess about repeaters and poor links | No. It would be a second placement policy, and cannot know a researcher's own. |
| Ask the scheduler for a placement before each compilation ends | No. It doubles the scheduler's planning and adds a round trip to every small program. |
| The scheduler refuses a plan with longer routes, and the gateway compiles again | No. The executions would follow the load, and a queued program is planned again anyway. |
| **The compiler runs the scheduler's planner on an idle network** | Chosen. It needs the settings, the regions and the excluded devices, which `CompileContext` carries. |

On a large testbed a program's ID selects its neighborhood. The compiler plans in four and takes the longest routes, so that a compilation stays independent of the ID, and cached.
The planner's route profiles also replace the compiler's own sample of retries.

Both planners must see the same demand, or the placement would depend on the shots. So the scheduler divides a demand by its `repetition_count`.

## Concurrent gates

I measured the shot correlation from the recorded fidelities of 400 executions behind barriers, as the largest over ranges of consecutive gates. The table has its ratio to the model of one lone gate, with the default noise.

| Concurrent gates | 1 | 2 | 4 | 8 | 24 |
|---|---|---|---|---|---|
| Two hops | 0.73 | 1.84 | 2.85 | 4.37 | 3.64 |
| Four hops | 0.32 | 0.55 | 0.94 | 0.94 | 1.00 |
| Two hops, `greedy` | 0.73 | | | 11.9 | |

I had expected more slots to raise the ratio. With 32 in place of 8 it was the same, because a link has three bookings at once. The factor is therefore the number of gates, up to 1.5 times the bookings.
Under `greedy` it is 1.5 times the gates, up to the slots. The 1.5 is fitted to this table.

## Ordering a batch

Refusing a batch that exceeds one program would break programs that work. A predecessor's ID in each demand would give 128 distinct demands to plan.
So all programs have the batch's ID, and the rule is that no two run at once. A rule on *started* programs was rejected: one that waits for a failed device would hold the others, and they would fail one timeout after another.

## Many executions for uniform counts

A deep noisy circuit with 10,000 shots got 3,345 executions, although its counts are uniform. I left that. The bound holds for every statistic, and a circuit of the same size may prepare a fresh qubit before its last wait,
whose bit then has the whole correlation. Telling the two apart needs the propagation of errors through the circuit. `qlease estimate` shows the executions, and `executions` overrides them.
