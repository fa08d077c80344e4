# Deadlines for batches of different circuits

A batch with a deadline reserves a few *sequences*, each of which runs its programs one after another on the same data qubits.
That assumed equal programs, and [gave them one placement](bugs/batch-shared-first-placement.md). Three ways to admit different ones were considered; only the last was built.

| Design | Problem |
|---|---|
| Plan one demand that covers all circuits, and give each program its part of that placement | 127 Bell circuits beside one long circuit count as 128 long ones. The union of the graphs is denser than any circuit, so a Bell circuit could get a longer route, and more noise, than alone. |
| A sequence for each distinct circuit | All must fit the data qubits and the running limit at once. Two pinned circuits that each fill their processors could never be admitted, although they can run in turn. |
| Each sequence has a plan for every distinct demand, and reserves their union | Planning time grows with sequences times distinct demands. |

The last keeps a batch of equal programs as it was. A demand with the parts and edges of a larger one only measures that one's placement.

Counting every distinct demand toward the budget of 2,048 planned edges was a mistake: it left 128 different circuits [one sequence](bugs/many-circuits-got-one-sequence.md).
Beyond the budget, only the first sequence now has every plan. Each other begins with one of the longest circuits, and the rest are divided by their nominal durations and planned where they go.
The checks use the resulting plans, so a poor division costs time but no deadline. Giving all circuits of a sequence the same processors would plan faster, but lengthen their routes.

| 128 circuits on `reference` | Least `deadline_s` in 0.7.0 | With one budget | With sparse sequences |
|---|---|---|---|
| Equal chains of 10 parts | 2.48 | 2.48 | 2.48 |
| The same, with different local gates | 2.48 | 51.7 | 2.51 |
| Complete graphs of 6 parts, with different local gates | 1.62 | 24.7 | 1.63 |
| Random graphs of 20 parts | 429 while idle | 57.4 | 14.2 |

A reservation has the maximum of its plans' data qubits on each processor, the sum of their work on each resource, and their highest utilization and delay factor.
The mean utilization would be tighter, but it hides 100 short programs that saturate one link behind one long program on another.

The first program is planned for itself in every sequence, and a placement passes only to a demand with no more remote operations. Otherwise a batch
that begins with a tiny circuit would give its single route to the large one under load but not on an idle testbed, and an idle cluster would answer 429 for ever.
