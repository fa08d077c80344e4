# Bindings files were misread without an error

**Found by.** An independent model, testing the clients.

**Symptom.** JSON from pandas' `to_json()` ran with the angles 0, 1, 2, 3. A CSV row that began with `#DIV/0!` disappeared,
and later counts moved to the wrong points.

**Cause.** A column could be any iterable, and a mapping iterates its keys. Every line that began with `#` was a comment, and
empty rows were skipped anywhere.

**Fix.** A mapping with the keys 0, 1, 2, ... gives its values; other mappings and sets are refused. A spreadsheet's error
cell and an empty row inside the table count as rows, and are refused with their point. Tabs at a line's ends are no longer
stripped, which had shifted the columns of pandas' tab-separated files.

The first version also refused `#TODO`, a header `#A,B` and a tab at the end of a row, which an independent model found by
comparing with 0.5.0. An error cell now makes a row only after the header, and in a wider table only if a delimiter follows it.
Another model then found rows that still disappeared: Russian and Greek errors, `###`, and any error in a table with spaces. Capitals of
every script now count, and so does any `#word` that is followed by a value for each other column.

A third found that values under a header's trailing commas were dropped, so a decimal comma cut a number. Only leading columns may now lack a name.

**Cost.** A column of remarks without a name is refused. In a table of one column, a blank line and a comment such as `#END` or `###`, which a spreadsheet's error can resemble, are refused.

**Tests.** The bindings tests of `tests/client/test_batches.py`.
