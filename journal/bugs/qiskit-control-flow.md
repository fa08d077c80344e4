# Qiskit circuits with control flow got wrong counts, or crashed the client

**Found by** an independent model, testing Qiskit circuits against its own simulator. Its random circuits showed the second row once the third was fixed.

| Effect | Cause | Fix |
|---|---|---|
| `for_loop(range(3, 0, -1))` ran five times | Before 2.6.3, Qiskit's exporter ends every range at `stop - 1` | A descending range is exported as a set |
| A custom gate within `if_test` kept the angle of the first iteration, point or job, and the caller's circuit changed | `assign_parameters` copies no block's gates before it binds them | `bind_parameters` binds each block itself |
| `AttributeError`, a Rust panic or a refusal for a loop beside any custom gate | `UnrollForLoops` fails on an `if` without `else` and on local variables | A loop stays, or becomes one loop for each value if its body uses its parameter |

Requiring Qiskit 2.6.3 would have fixed only the first row.

**Cost.** A descending loop's source lists its values.

**Tests.** `tests/client/test_qiskit_control_flow.py`. It cannot install an older Qiskit, so it checks the exported set; the finder's script ran with 2.6.2.
