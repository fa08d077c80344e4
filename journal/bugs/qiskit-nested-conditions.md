# A condition within a Qiskit block read other bits, or crashed the client

**Found by** a model's differential fuzzing of Qiskit circuits against its own simulator. Of 305 random circuits, 31 crashed the client. An independent model,
testing clients, found the jumps too, and the shadowed names.

| Effect | Cause | Fix |
|---|---|---|
| `KeyError` for a condition or store in a block that was built as its own circuit, or in a composed circuit | `compose` and the exporter look up a nested bit or register by name, although a block's bits correspond to its instruction's by index | `append_circuit` rebuilds each block on the outermost bits |
| The wrong bit was tested after `compose` with permuted `clbits`, if both circuits name their bits alike | `compose` maps a nested condition but not its block, so the exporter mapped it again | Refused as ambiguous |
| `RecursionError`, or a refusal that listed every gate, for `break_loop` and `continue_loop` | They count as control flow without a block, and as gates to synthesize | They are exported |
| A loop's variable, even an unused one, or a block's variable shadowed a register, variable or parameter of its name, which gave wrong counts | The exporter renames only global names | Every local variable gets a unique name |
| A sum in an index did not wrap around | Its literals got no cast | One traversal serves every expression |

**Why a refusal.** The composed circuit equals one that was built by index and means the other bit. Aer and Qiskit's exporter read such a block differently.

**Cost.** The source has generated names for local variables. A block that is appended to a permutation of bits with its own bits' names is refused, if it has a nested condition or store. So is a jump beside a unitary,
because `transpile` does not order a jump relative to the stores of variables.

**Tests.** `tests/client/test_qiskit_control_flow.py`, from `test_literal_in_an_index_wraps_around` on.
