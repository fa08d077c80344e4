# A bindings file's row of totals ran as a point

Found by a model that saved bindings files as spreadsheets do.

**Symptom.** With a column of text, a last row labeled `Total` ran as one more point, without a warning.

**Cause.** Columns of text were dropped before anything read them.

**Fix.** A row is refused with its label if that is a word for a sum or an average. So is a last row that has the sums or means of the others, if its label contains such a word or is the only
one without a number. That covers other languages. The values alone would not do: 1, 2, 3 is an ordinary scan. The row is not skipped, because a point may be labeled `mean`.

**Remaining.** A summary without a label, or with an unknown word among other words, still runs.

**Test.** `test_summary_row_is_refused_with_its_label` in `tests/client/test_bindings_files.py`.
