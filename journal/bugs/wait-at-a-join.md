# Default executions ignored the wait where two chains join

Found by a model that tested error bars on a real cluster.

**Symptom.** With T1, a qubit that was excited after one chain of 1,000 remote gates, and then met another such chain, scattered 2.7 times its binomial error.

**Cause.** The model took every wait to be a sum of waits for pairs, whose variance over its mean does not grow with their number. At a join, the wait is the positive part of a *difference* of sums.
That ratio is then up to 0.87 standard deviations of the difference, and grows with the square root of the chains' length.

**Fix.** `count_join_waits` finds the most remote gates between any join and its chains' last common gate, with vector clocks. It covers measured bits, and a chain that meets a `delay`.

| Option | Why not |
|---|---|
| The program's remote depth | A single chain of 1,000 gates would get about 40 times the executions for nothing |
| The last gate on the same two qubits | In a QFT no pair meets twice, so this is the depth again |
| A simulation of the graph | It would trust the mean lead of one chain, which depends on the placement |

**Cost.** Executions for 1,024 shots on four processors of `reference` with T2 = 1 s. The count takes about 5 us for each two-qubit gate.

| Circuit | Before | After |
|---|---|---|
| Bell pair; GHZ state of 16 qubits | 4; 31 | 4; 31 |
| QFT of 16 qubits | 52 | 86 |
| 20 layers on 8 qubits | 31 | 61 |
| 200 random gates on 8 qubits | 52 | 205 |

**A regression.** On `superconducting`, whose links retry once in 1,000 pairs, the normal approximation gave ordinary circuits 5 to 171 executions instead of one, and an independent tester's submissions were refused.
My first repair limited the deviation to the mean time of the retries. The next tester then measured 2.5 times the binomial error on links that retry 2% of their attempts, without readout errors.
A rare wait's variance over its mean is one whole retry. What makes it harmless on `superconducting` are the readout error and the decay during a measurement, so the model now adds both to the mean.
With the readout error alone, a program that set it to 0 got one execution for each shot. A statistic that suppresses both errors can still get too few executions on such links.
A third tester measured that for a qubit whose expected outcome is 0: 1.32 to 1.55 times the binomial error with a measurement of 30 ms, and 1.01 with 0.1 ms. The case of 30 ms in the second test below is an expected failure.
`test_join_adds_no_executions_on_links_that_almost_never_retry` and `test_executions_cover_a_rare_retry_at_a_join` show the two sides.

**Not modelled.** A gate's queue behind the program's other gates on its link counts as one wait. The summed error rate of all those gates' qubits offsets that, by my estimate for up to 16 gates at once.

**Tests.** `test_executions_cover_the_wait_at_a_join` and `test_join_counts_only_the_waits_since_a_common_ancestor`.
