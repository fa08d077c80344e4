# A repeat-until-success loop of ten rounds was refused

**Found by** an independent model, testing answers. `if (!c) c = run_attempt(q);` exceeded the limit on terms in a condition in its tenth round.

**Cause.** An assignment under a guard stores "new if the guard holds, else old" as a tree. If the guard reads the same variable, the tree triples in each round.

**Fix.** A stored value with many terms for each bit that it reads is rebuilt from its binary decision diagram, and the smaller tree is kept.
A flag now compiles with 250 rounds, a two-bit syndrome with 100, and a count of attempts beside an assigned flag with 50.
`popcount` is a tree of carry-save adders, which takes 63 measured bits. A running sum took 9, and a sum of halves 38.

**Two regressions**, which a second model found before a release. The diagram turned a parity into `and` and `or`, so its Pauli left the frame and waited for a coordinator: five times the physical time, and other noisy counts.
A parity is now only flattened. And a smaller tree could be so deep that the next operator exceeded the nesting limit, so one is kept only within half of that limit.

**Cost.** At most a million steps on diagrams for each circuit. An operation no longer waits for a bit on which its simplified condition does not depend.

**Running counts.** A count of more than 10 independent measured bits has a small diagram, but not a small tree. Shared subexpressions would need a new circuit format in the graph, the rewriter,
every sampler and the audit, and were not built. Storing a value with a skipped measurement makes a qubit [wait and relax](added-operations-got-noise.md), so it starts only once a variable's bit has
10,000 terms, at the tenth bit of a count. From then on every bit of over 16 terms is stored, as in a loop on measured bits. A count of 24, 100 and 400 bits in a `uint[10]` compiles
in 1.2, 2.1 and 4.6 s of CPU time (one run each), with 3 to 7 stores for each bit. Storing `bit` variables too was tried, and dropped because it added a measurement after a final `popcount`.

**Still refused.** A wider `popcount`, and a count of 400 bits in an `int` without a width, which gains a bit in each round.

**Tests.** `tests/compiler/test_simplification.py`.
