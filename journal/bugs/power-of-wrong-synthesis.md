# A replaced state preparation did not cancel with its own matrix

Found by an independent model, testing the replacement of Qiskit's synthesis. For 2 of 324 Gaussian states, amplitude amplification with `Gate.power` or `Operator(gate).adjoint()` had a total variation distance of 0.39 to 0.71.
0.5.0 was right, because its wrong gate cancelled with the equally wrong matrix.

Those methods multiply out Qiskit's circuit, together with any other gates, so a `UnitaryGate` does not show where it came from. The input is ambiguous: a gate with a wrong synthesis is now refused beside a `UnitaryGate` of at least its width.

Cost: an unrelated unitary causes the refusal too.

This refusal missed decomposed matrices and other bases. [One rule](derived-gates-beside-a-replaced-gate.md) has replaced it.

Test: `test_gate_beside_the_matrix_of_its_wrong_expansion_is_refused`.
