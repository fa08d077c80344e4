# Qiskit's `mcx` acted on qubits that were not its operands

**Finder.** An independent model, testing Qiskit circuits against equal OpenQASM.

**Symptom.** An `mcx` within one part had 20 remote operations, and added noise to idle qubits of another part.

**Cause.** The export ran Qiskit's synthesis on the whole circuit, where it takes any qubit as a dirty ancilla.

**Fix.** Each operation is synthesized in a circuit of only its operands. One that has no synthesis without ancillas still uses qubits
that the circuit has reset. No attempt failed.

**Cost.** In a circuit with two more qubits, `mcx` with 4, 10 and 30 controls has 36, 362 and 3,482 `cx` instead of 20, 102 and 342.
Exporting 1,000 with 4 controls takes 2.2 s instead of 0.8 s. A noisy `mcx` with 20 controls gets 352 shots by default instead of 1,024.

**Open.** A user's own `transpile` still takes ancillas. Ten circuits with idle, prepared, measured and conditionally reset qubits, and with loops, had right
ideal counts at every level. They are wrong if the result is composed after other gates, because `transpile` takes idle qubits to be 0 unless it gets
`qubits_initially_zero=False`. A backend has no interface to change that default.

**Tests.** `test_gate_acts_only_on_its_operands`, `test_transpiled_circuit_composed_after_other_gates`.
