# Ordinary circuits and bindings files were refused

Found by models that tried input from other tools.

| Input | Cause | Fix |
|---|---|---|
| IBM's `MidCircuitMeasure` | An instruction without a definition | `measure_*` and `reset_*` without a definition are a measurement and a reset. |
| Aer's Pauli errors | The same, for the `kraus` that they unroll to | The export writes Braket's `kraus` pragma, which the compiler already reads and checks. Its qubit order is the reverse of Qiskit's. |
| PennyLane's plugin | It compares `backend.num_qubits`, which was `None` | It is the compiler's limit. The target still has no width, so nothing is padded, unless the caller also passes `basis_gates` and `coupling_map`. |
| A title, a text column or another case in a bindings file | The reader took the first line as the header, and did not know the circuit | It gets the inputs' names, and the header is the line that has most of them. That replaced the guesses at the delimiter and at NumPy's commented header. |
| Decimal commas | Not read | Read after semicolons, or if one value, such as `0,5`, rules out thousands. `1,571` alone, or beside decimal points, is refused. |
| A header in a partition file | Read as a value | Leading lines without a number are skipped. A lost value still fails the count of qubits. |

A number was not enough for PennyLane. Running it showed that IBM Runtime then compares with the target's width unless the backend says `simulator`, and deep-copies the backend for each job, which failed on its lock. A copy now shares the cluster.

An unknown column of numbers is still refused, because its author expects an effect. So is a blank line in a table of one column, which is how a spreadsheet saves a missing value.

Of 181 generated variants of seven bindings, partition and testbed files, none was misread. A partition with an empty cell loses that value, and then fails the count.

Tests: `tests/client/test_bindings_files.py`, `test_sources.py` and `qiskit/test_vendor_instructions.py`.
