# A bindings table with an index of several levels was refused

Found by an independent model, testing the clients.

pandas writes an unnamed `MultiIndex` as several leading columns without a name. The check for duplicate names counted those, and refused the file with "a name appears twice". It now counts only names that are not empty.

Test: `test_unnamed_index_of_several_levels_is_ignored` in `tests/client/test_batches.py`.
