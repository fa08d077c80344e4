# Points labeled with a symbol were refused as summaries

Found by a model that labeled bindings files as a physicist would. No release had the refusals.

**Symptom.** The labels `0`, `pi/3`, `2pi/3`, `pi` were refused, as was a label of a small sigma. A row `Sum of theta` that a row `Count` followed ran as a point.

**Cause.** `pi` was the only label without a digit, and had the sum of the other values. The capital sigma was matched in any case. Values were compared only for the last row.

**Fix.** A label that is part of another is no unknown word for a sum, and the sigma must be capital. The first and the last label with a summary's word are compared with the rows above them.

**Remaining.** A point labeled `mean` or `std` is refused, as is a last point with the only remark whose values happen to be the sums or means. The message names the label.

**Tests.** `test_point_that_is_labeled_with_a_symbol_runs` and `test_summary_row_is_refused_with_its_label` in `tests/client/test_bindings_files.py`.
