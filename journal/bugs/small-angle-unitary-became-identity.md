# A unitary with a small interaction angle became the identity

**Finder.** An independent model, testing counts against NumPy and Aer.

**Symptom.** 4,000 repetitions of the matrix of `rxx(5e-5)` had no effect, as a `UnitaryGate` and as a Braket pragma.

**Cause.** Qiskit's two-qubit decomposition, which larger matrices use too, rounds a gate to a nearby special case.

**Fix.** The client and the compiler use the [checked synthesis](state-preparation-has-wrong-phases.md). For two qubits, its first
replacement is the Weyl decomposition without rounding, which has at most 3 `cx`. No attempt failed.

**Cost.** A short Ising evolution of 4 qubits has 160 `cx` instead of 94. Exporting 1,000 two-qubit unitaries takes 1.0 s instead of 0.4 s,
and lowering a pragma of 6 qubits 71 ms instead of 43 ms.

**Tests.** `test_gate_has_its_matrix`, `test_repeated_unitary_pragma_keeps_a_small_angle`.
