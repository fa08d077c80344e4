# A bindings file's row of totals ran as a point

Found by a model that saved bindings files as spreadsheets do.

**Symptom.** With a column of text, a last row labeled `Total` ran as one more point, without a warning.

**Cause.** Columns of text were dropped before anything read them.

**Fix.** A row is refused with its label if that is a word for a sum or an average. So is a last row that has the sums or means of the others, if its label contains such a word or is the only
one without a number. That covers other languages. The values alone would not do: 1, 2, 3 is an ordinary scan. The row is not skipped, because a point may be labeled `mean`.

**Rows without a label.** The last one to eight rows are refused if each has another statistic of the rows above them: the sum, mean, standard deviation, minimum, maximum or median. The message names the statistic,
and two ways to say that they are points. `Min`, `Max` and `Count` in a label count together with their values. I ran each rule on 2,604 ordinary scans, grids and random lists:

| Rule | Refused wrongly |
|---|---|
| Any statistic in each cell, within 1% | 40: repeated scans, small grids, and 1.2% of the random lists |
| The same, if a row has a value that no earlier one has | 276, because a fine scan's last point is within 1% of the maximum |
| Exact minima and maxima, and 1% only for cells of up to four decimals | 12, among them the grid of 3 by 3 |
| **One statistic for a whole row, and another for each row** | 3: the scans 1, 2, 3 and 0, 1, 2, 3 and their multiples, whose last point is the sum |

A tester found that one unknown statistic, such as a count after the sums, admitted the whole block. Half of its rows may now be unknown. A doubling scan of rounded values, such as 0.01 to 1.28, is also refused, because it ends within 1% of the sum.

A last row whose label is the only empty one is refused with any statistic, also the maxima. A single count or variance is refused unless it continues the steps of the scan, as the 2 of 0, 1, 2 does.

**Remaining.** In a file without labels, a row that only repeats values, such as the maxima, runs. That file equals a grid byte for byte, so refusing it would refuse every grid. So does a single row with a rarer statistic, and a summary with an unknown word among other words.

**Tests.** `test_summary_row_is_refused_with_its_label` and `test_row_with_the_statistics_of_the_others_is_refused` in `tests/client/test_bindings_files.py`.
