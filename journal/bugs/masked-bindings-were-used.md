# Masked values in rows of bindings were used

Found by an independent model, testing bindings.

**Symptom.** A 2-D masked array ran with the values under its mask. A 0-d array as a column raised `TypeError`.

**Cause.** `numpy.asarray` drops a mask, and a 0-d array is an `Iterable` that cannot be iterated.

**Fix.** Both raise `InvalidInputError` with the input's name.

**Cost.** One more copy of the rows.

**Tests.** `tests/client/test_array_bindings.py`.
