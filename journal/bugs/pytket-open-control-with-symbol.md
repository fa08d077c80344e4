# A pytket `QControlBox` with a symbol lost its control state

Found by a model that compared wide boxes with pytket's simulator, when its own reference was wrong.

**Symptom.** With a control state other than all ones, 0.7.0 ran the box under closed controls. The comparison with the matrix then refused it.

**Cause.** pytket's `symbol_substitution` resets the control state. 0.7.0 used it to rename symbols, and the comparison to compute the expected matrix.

**Fix.** The comparison rebuilds the box around the substituted operation. It rebuilds a `CircBox` command by command too, so the box can be inside another `QControlBox`. If that circuit has implicit swaps, the box is still refused by name.

**Test.** `test_controlled_box_with_symbols_keeps_its_control_state` and its `_inside_another` variant in `tests/client/libraries/test_pytket_differential.py`.
