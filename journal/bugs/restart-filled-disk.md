# A restart on a nearly full disk filled it

Found by an independent model, testing upgrades. With 4 to 25 MiB free, `cluster down` and `cluster up` left no byte, and nothing could be read or deleted.

| Cause | Fix |
|---|---|
| The start ran a checkpoint to free the write-ahead log. It first extends the database, and keeps that space if it fails | It runs only if the growth fits |
| The replay wrote every row since the last snapshot again | A row that is stored with the same header and value is skipped. Comparing only headers would also have skipped repairs |
| A conversion ran under SQLite's default threshold, and so ended with a checkpoint | The replica's threshold is set first, and the check of the space counts a checkpoint that is due |

The finder's script then read and deleted a program with 4, 12 and 25 MiB free, and after an upgrade from 0.5.0 with 2 and 12 MiB.

Tests: `test_replayed_rows_take_no_disk_space_but_replace_a_damaged_value` and `test_checkpoint_before_a_start_runs_only_if_it_fits` in `tests/consensus/test_disk_storage.py`,
and `test_conversion_extends_the_database_by_no_more_than_the_estimate` in `tests/upgrade/test_conversion_space.py`.
