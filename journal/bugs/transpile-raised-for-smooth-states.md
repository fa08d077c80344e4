# `transpile` raised for smooth states

**Finder.** An independent model, testing `gates_to_uncompute()` against 0.5.0.

**Symptom.** At its default level, `transpile(circuit, backend)` raised `TwoQubitWeylDecomposition: failed to diagonalize` for 43 of 256 smooth states.
It also raised for a plain `prepare_state` of 18 of 20 wide Gaussians on two qubits.

**Cause.** The target keeps states and multiplexers. Qiskit's optimization stage factorizes the matrix of each such gate on two qubits, which it computes from a definition that is not exactly unitary.

**Fix.** The backend has a translation stage, `client/qiskit_translation.py`, which replaces those gates by the checked synthesis at levels 2 and 3.

**Failed attempt.** Keeping the whole of `gates_to_uncompute()` in the target helped only from three qubits.

**Cost.** qlease registers an entry point, so every `transpile` in its environment imports that module. `transpile(circuit, target=backend.target)` does not use the stage.

**Tests.** `test_transpiled_state_preparation_of_two_qubits`, `test_transpiled_decomposition_of_an_inverse_state_preparation`.
