# Wide gates whose decomposition is rounded were refused

Found by a model that scanned angles and number types of gates on 7 to 10 qubits. No release had the refusals.

| Refused input | Distance of the library's decomposition from its matrix |
|---|---|
| PennyLane's `AmplitudeEmbedding` of `float32` values: a Gaussian on 7 wires, or random values on 10 | 2.6e-5 for the Gaussian |
| PennyLane's `RX(1.999 pi)` under 6 controls | 2.0e-4 |
| Cirq's `Z**1e-4` under 6 controls | 1.2e-5 |

**Cause.** The comparison allows 1e-6, and only a matrix on up to 6 qubits could replace a decomposition. PennyLane computes in the precision of the parameters, and both libraries round some angles.

**Fix.** Parameters in single precision are converted before the decomposition. A wide matrix that is a one-qubit gate under controls is written as three controlled rotations and a controlled phase.
A wider tolerance would have accepted these errors in every gate.

**Tests.** `test_state_in_single_precision_keeps_its_decomposition` and `test_controlled_rotation_near_a_full_turn_is_exact` in `tests/client/libraries/test_pennylane_differential.py`,
and `test_small_rotation_under_six_controls_is_exact` in `test_cirq_differential.py`.
