# A `PauliEvolutionGate` silently ran as one Trotter step

**Found by.** A model in the role of a new user ([trial](../new-user-trial.md)).

**Symptom.** The counts differed from Qiskit's state vector by a total variation distance of 0.05.

**Cause.** The gate has two meanings in Qiskit: its matrix is the exact exponential, and its default synthesis is one
Lie-Trotter step.

**Fix.** Where they differ, because terms do not commute, the circuit is refused, and the message names both ways to choose.
Commuting terms, `MatrixExponential`, an explicit product formula and transpiled circuits run as before.

An independent model, testing clients, found the same step within `MCMTGate`, whose synthesis uses its base gate. Such a gate is now replaced by its definition, like a user's.

**Cost.** A program that relied on the implicit step needs `transpile` or `decompose`.

**Tests.** `test_pauli_evolution_matches_its_matrix` and the refusal test beside it, in `tests/client/test_qiskit_names.py`.

**Attempts and limits.** Always synthesizing the exact unitary was rejected: its gate count is exponential, and the default
cannot be told from an explicit `LieTrotter()`, so studies of Trotter error would have become wrong instead.
