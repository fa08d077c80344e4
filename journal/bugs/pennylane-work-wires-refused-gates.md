# PennyLane gates with work wires were refused, or ran with more gates

Found by a model that compared the number of two-qubit gates in each export with that of 0.7.0. No release had the bug.

**Symptom.** `Z`, `RY`, `RZ` or `PhaseShift` under 6 to 9 controls, `FlipSign` and `PCPhase` on 7 wires, and `MultiControlledX` with the work wire 0 were refused.
Narrower gates ran with the right unitary, but more noise: `RZ` under 5 controls had 130 two-qubit gates instead of 60, and a Grover operator on 6 wires 1,783 instead of 72.

**Cause.** The [comparison with the matrix](../checked-library-exports.md) renamed a gate's wires to 0, 1, ..., which collided with its work wires. PennyLane raised, and
the enclosing gate took that for a failed decomposition. Behind it was a second error: only the work wires of the first level of a decomposition were listed.
The random tests had four wires and compared only distributions, which the synthesized matrix gets right.

**Fix.** The matrix is applied without renaming, and the work wires are read from the exported text. The 41 gates of the comparison have the counts of 0.7.0.

**Test.** `test_gate_with_work_wires_keeps_its_decomposition` in `tests/client/libraries/test_pennylane_differential.py`.
