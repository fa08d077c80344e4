# Rows with named fields were bound by index

Found by a model that tested the clients.

**Symptom.** A structured array with the fields `theta` and `phi` ran with the two exchanged, without an error.

**Cause.** Anything without `items` was taken for rows in the order of `circuit.parameters`, which is alphabetical.

**Fix.** If any field has a parameter's name, in any case, each row is bound by its names, and a missing or further name is refused. That covers records, named tuples, mappings and pandas' rows.

**Test.** `test_rows_with_names_are_bound_by_name` in `tests/client/test_array_bindings.py`.
