# `transpile` refused control flow that the backend runs

**Found by.** An independent model, testing the Qiskit adapter against its promises.

**Symptom.** `transpile(circuit, backend)` raised for `while_loop`, `box`, `break_loop` and `continue_loop`.

**Cause.** The backend's target did not list them.

**Fix.** The target has `while_loop` and `box`. The backend's translation stage accepts a jump that is on every wire of its block,
including the variables.

**Cost.** Each `transpile` copies the target.

**Tests.** `test_transpile_keeps_while_loop_box_and_jumps` and the refusal test beside it, in `tests/client/test_qiskit_control_flow.py`.

**Attempts and limits.** Listing the jumps in the target was rejected: the transpiler orders only instructions that share a wire,
so it moved instructions across a jump, and 7 of 365 random circuits gave wrong counts. Such a loop is refused with that reason, and runs without `transpile`.

**Open.** From `optimization_level=2`, Qiskit's first stage, which a backend cannot replace, refuses a jump on more than two qubits.
`test_default_transpile_keeps_a_jump_on_three_qubits` is an expected failure.
