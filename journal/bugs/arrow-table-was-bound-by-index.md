# An Arrow table was bound by index

Found by a model that passed one table of bindings in 16 containers.

**Symptom.** With the columns `theta` and `phi` of a `pyarrow.Table`, a Qiskit circuit ran with the values exchanged. `numpy.genfromtxt` of one named row raised `TypeError`.

**Cause.** Names were read only from pandas, NumPy records and sequences of rows. NumPy converted anything else to rows without names.

**Fix.** A table with Arrow's stream interface is read as named rows, and a record without dimensions as one row.

**Tests.** `test_rows_with_names_are_bound_by_name` and `test_record_without_dimensions_is_one_point` in `tests/client/test_array_bindings.py`.
