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

From level 2, Qiskit's init stage, which a backend cannot replace, refused a jump on more than two qubits. Level 2 creates that stage after ours, from the same configuration, so our stage now
adds the jumps to the configuration's target. A pass manager without our stage still refuses them. 60 random nested loops give the same outcome with and without `transpile`.

**Open.** Level 3 creates its init stage first, so that case of `test_transpile_keeps_a_jump_on_three_qubits` is an expected failure.
