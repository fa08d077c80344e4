# `transpile` is checked against its own input

**Problem.** Qiskit's synthesis of some smooth states has wrong signs, and the export replaces it wherever the matrix is still there. `transpile(circuit, backend)` expanded a controlled
circuit from its definition, so the matrix was gone: a controlled Gaussian preparation ran with a total variation distance of 1.00, and no error.

A target keeps operations by name, and a controlled circuit is called `ccircuit-85` or whatever its author chose. From level 2, the expansion happens in the init stage, which a backend cannot supply.
With `target=backend.target`, no stage is ours.

| Attempt, on Qiskit 2.6.3 | Result |
|---|---|
| A target whose `operation_names` is empty, so that nothing is unrolled | The gate survives at all four levels with a target alone. But with a backend, Qiskit then translates to an empty basis, and 197 of our tests fail. It also stops refusing `break_loop`, and moved a store in front of one at every level: a new wrong answer. |
| A synthesis plugin for `break_loop`, to refuse that | Qiskit never calls it. |
| The translation plugin edits the shared configuration before the init stage is built | Not built. Level 2 creates its stages in that order, but level 3 creates the init stage first. |
| Refusing every use of a target alone | Not built. It would break a common idiom for all circuits. |
| **Reading the running pass manager's input from the call stack** | Chosen. |

The check lists the matrices that the target does not keep. If Qiskit's synthesis of one is inexact, our translation stage discards Qiskit's work and returns the input, which the export
then synthesizes exactly. Other circuits are transpiled as before. With another basis or a layout the input is no valid result, so the stage raises if the errors exceed 1e-4.
For a target alone, the only call that reaches our code in every run is `BasisTranslator`'s iteration of `operation_names`, so that iterator raises.

**Cost and risk.** Both hooks rest on Qiskit's internals: the name of one frame and of its argument, and that iteration. If a release changes them, the check finds no input and the tests of
`test_matrices.py` fail. A restored circuit is not optimized, and loses the changes of a user's own passes before the translation stage. I had hoped to delete the export's repair code, but circuits
that skip `transpile` need all of it.
