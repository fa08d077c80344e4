# Documented input of Cirq, PennyLane and pytket failed

Found by two models, which tested as a researcher and by comparing results with each library's simulator.

| Input | Symptom and cause | Now |
|---|---|---|
| PennyLane: `var` or `counts` of a sum | `RuntimeError` from `split_non_commuting` | Runs as one program |
| PennyLane: statistics of a deferred measurement | Refused, with the advice to defer. Deferral keeps `mv` and only maps its wires. | Runs |
| Cirq: a symbol in `PhasedFSimGate` | "Not in the circuit", because `cirq.parameter_names` omits it | Runs |
| Cirq: a symbol in `QasmUGate`; pytket: `Abs` | SymPy's name of the function reached the text | Runs |
| Cirq: a condition within a conditioned subcircuit | The inner export did not know the outer keys | Runs |
| Cirq: a symbolic `wait` | Refused under an internal name | Refused with the gate's and the symbol's names |
| Cirq: `repeat_until` | A bare `ValueError` | Refused, with the remedy |
| pytket: nine gates, barriers on bits, a conditioned box with a condition | Its exporter lacks them, or raises `AssertionError` | Run |

**Fix.** [The exports were rewritten](../checked-library-exports.md). Any error within one becomes an `InvalidInputError` that names the operation.

**Tests.** `tests/client/libraries`. The differential tests draw every gate of pytket, and nested conditions in Cirq.
