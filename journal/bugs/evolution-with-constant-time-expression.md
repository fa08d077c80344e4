# A `PauliEvolutionGate` whose time cancels to a constant raised `TypeError`

**Finder.** An independent model, testing Qiskit circuits.

**Symptom.** Exporting a sweep with the time `t - t` or `t / t` raised `TypeError`. With `MatrixExponential`, the time was refused as unbound.

**Cause.** Such an expression still lists its parameter, and Qiskit's synthesis fails to convert it to a number.

**Fix.** The export evaluates a constant time, in a copy of the gate. No attempt failed, and there is no cost.

**Test.** `test_evolution_whose_time_cancels_to_a_constant`.
