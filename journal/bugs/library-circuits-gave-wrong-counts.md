# Circuits of Cirq, PennyLane and pytket gave wrong counts

Found by three models, which tested as a researcher, against outside sources, and by comparing results with each library's simulator.

| Symptom, each without an error | Cause |
|---|---|
| `rx(Symbol("tau", real=True))` ran with 2 pi at every point | The substitution looked for a symbol without assumptions, so the user's name reached the OpenQASM text |
| Boolean `control_values`, `UniformSuperpositionGate` and a `ThreeQubitDiagonalGate` on unordered qubits ran as other gates | Cirq 1.7 decomposes them wrongly, and nothing compared the result |
| With any symbol, pytket's `(a + b) >> 1` stored 1 instead of 5 | The text was relabeled as OpenQASM 3, which wraps each intermediate value around |
| Without `wires`, PennyLane's `probs()` had its bits in the order of first use | `default.qubit` sorts the labels 0 to n - 1 |
| `probs(op=Z(0) @ I(1))` read wire 1 in another measurement's basis | The identity was taken to be diagonal in every basis, but `probs` reports its bit |
| `var(I(0))` was 1; found while reading PennyLane's source | `split_non_commuting` treats every measurement of an identity as an expectation value |

**Fix.** [Each gate is compared with its library's matrix](../checked-library-exports.md). Expressions are printed from their trees, so no name of the user reaches the text.
pytket's classical operations get explicit widths. PennyLane's measurements are grouped by the gates before each wire that they read.

**Cost.** Exporting a composite gate takes 1.7 to 20 times as long: 0.7 to 4.4 ms per gate in the measured circuits of small gates. pytket's `ZZMax` is always one `cz`, and its `TK2` three `cx`.
A symbolic `ZZPhase` no longer rebases the whole circuit.

**Tests.** The three `test_*_differential.py` files in `tests/client/libraries`. With nine times as many other seeds, 8 of 2,358 cases failed: six for a PennyLane decomposition that raises, which is fixed, one for a power whose matrix in PennyLane is not unitary, which is refused, and one for a wrong variance of `default.qubit`.
