# A replaced state preparation did not cancel with its expanded inverse

**Finder.** An independent model, testing the checked synthesis against 0.5.0.

**Symptom.** Amplitude amplification of a 4-qubit Gaussian had a total variation distance of 0.31, although Qiskit's error was 1.3e-9.

**Cause.** The replacement had other unspecified columns than Qiskit's circuit, from which `Isometry.inverse()` and `transpile` derive the inverse.

**Fix.** Below an error of 1e-3, Qiskit's circuit stays, after a rotation near the identity that makes it exact. A `UCGate` keeps its
unspecified diagonal. No exact gate cancels with a circuit that has a sign error, so `client/qiskit_expansions.py` searches for that circuit:
as one operation it gets the same replacement, and as separate gates it is refused. `transpile` now keeps the inverse of an `Isometry`.

**Failed attempts.** Keeping the inverse of a `UCGate` too made Qiskit's `transpile` raise for some decomposed states.
Recognizing separate gates by their set of rotation angles missed most cases. The search compares each target's
sequence of `cx` controls, and the one-qubit gates between them.

**Cost.** The corrected 4-qubit Gaussian has 95 `cx` instead of Qiskit's 11, or 14 on qubits that are unused or reset. For `ccx` only the sequence of
controls is compared, so unrelated `ccx` gates beside a state with a sign error can cause the refusal.

**Later.** The search for separate gates missed several forms, and [was replaced](derived-gates-beside-a-replaced-gate.md).

**Tests.** `test_corrected_state_preparation_cancels_with_its_expanded_inverse`, `test_replaced_gate_cancels_with_its_inverse`,
`test_gate_beside_its_wrong_expansion_is_refused`, `test_correction_keeps_the_unspecified_columns`.
