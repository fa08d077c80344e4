# The order of simultaneous events changed the waits

**Finders.** A test of [repeated executions](../repeated-executions.md), whose loosened assertion an independent review found. Then a model that compared the points of batches on a real cluster.

**Symptoms.**

- After a controller's restart, or at one start time in four, 7 of 264 operations of three overlapping executions differed by up to 1.1 ms.
- On links that always succeed, 40 equal points had one of two values, and scattered 5 times their binomial error. Under `reserve-after-herald` they scattered 8 times.
- On `superconducting`, a qubit in a layer of 32 remote gates decayed with probability 0.03 at the first point and 0.06 at all others. With random waits, its mean likewise depended on `shots`.

**Causes and fixes.** I compared the relative times of 4 to 30 executions of random circuits on links without random waits, and removed one difference after another.

| Cause | Fix |
|---|---|
| Equal keys left a heap in an order that followed its shape, and so the start time | A node's creation number is the second key |
| The first execution started from a stack of inputs in the order of the qubits' *last* operations, and later ones from a heap | Both start by descending row. Inputs are sorted in slices of 16,384 |
| A link kept its booking turn from the previous execution or program | An execution that books routes resets the turns of its idle links |
| A barrier dropped the stored spares, but not the one being generated | It cancels that order too |
| A local operation within the horizon ends at once, and a later one by an event. So the lookahead, and thus any other program, decided the order and the slack of the gates behind equal delays | Simultaneous remote operations begin after all other events, by rank, and measure their slack then |

An independent tester found the last cause after the other fixes: a program on other processors moved a qubit's decay from 0.048 to 0.069. It is now 0.049 and 0.048.

All executions are then equal in 45 of 45 random circuits, 15 of them with pools.

Starting later executions by rank left the first one different. A term for the order in the model of the waits would have repaired the scatter, but not the mean.

**Cost.** A node has 80 bytes instead of 72. A seed gives other waits on the virtual clock than in 0.7.0.

**Tests.** `tests/analysis/test_equal_executions.py`, `test_start_time_changes_no_random_wait_of_overlapping_executions` and `test_fault_changes_no_random_wait_of_crossing_routes`.
