# `initialize` prepared a state with wrong phases

**Finder.** An independent model, testing counts against NumPy and Aer.

**Symptom.** For a narrow Gaussian on 3 qubits, counts in the X basis had a total variation distance of 1, without a note. Other valid
states were refused. `Isometry` and `UCGate` were wrong too.

**Cause.** The export trusted Qiskit's definitions. All three use its decomposition of `UCGate`, which is unstable for nearly equal blocks.

**Fix.** Every matrix or state is a multiplexed isometry to `compiler/gates/checked_synthesis.py`. It applies Qiskit's circuit to probe
vectors and keeps it if it is exact. Otherwise it uses QR, cosine-sine and Schur factorizations, and checks that result too. A controlled gate whose
definition came from an inexact synthesis is rebuilt from its base gate. The backend's target lists these operations, so `transpile` keeps them.

**Failed attempts.** With `unitary` in the target, `transpile` leaves merged Clifford gates as matrices, whose synthesis had non-Clifford
angles; they now get Clifford gates. A state from a label or an integer stayed unexpanded for the same reason, and is now inlined.

**Cost.** A replaced state of 8 qubits has 508 `cx` instead of 247. Exporting a state of 14 qubits takes 7.3 s instead of 5.0 s. The fix caused
[a wrong answer](replaced-gate-did-not-cancel.md) and [refusals](checked-synthesis-refused-circuits.md).

**Open.** `UCGate.inverse()`, `Isometry.inverse()`, and `transpile` of some controlled forms expand the gate before the export sees its matrix.

**Tests.** `tests/client/test_qiskit_matrices.py`, `tests/compiler/test_matrix_synthesis.py`.
