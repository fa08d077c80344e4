# The cluster filled its own disk

Found by an independent model, testing storage. On a full disk no log entry commits, so nothing could be read or deleted afterwards.

| Trigger | Cause | Fix |
|---|---|---|
| Retention on a nearly full disk | Debian's SQLite overwrites each freed page, and the vacuum moved any number of pages in one transaction. Both went to the write-ahead log, which kept its size after the rollback | `secure_delete = FAST`, a vacuum in steps of 4 MiB, and a truncation of that log after `SQLITE_FULL` and before a start on a full disk |
| One output of 125 MB with 767 MiB free | Admission compared only the present free space | It reserves the outputs and results of every unfinished program, for each copy on the same disk, and their passage through both logs |
| A rebuild | The damaged database was kept for ever | It is removed at the end, or during the transfer when space is short |

I expected the write-ahead log to stay nearly empty during a deletion. The vacuum still fills it to its usual 32 MiB.

## Cost

On one machine with five coordinators, an output needs up to 15 times its size above `min_free_disk_mib`, or it is refused with `disk`.

## Tests

`tests/catalog/test_disk_reservation.py`, `test_deleting_64_mib_does_not_grow_the_write_ahead_log_beyond_its_usual_size` and `test_rebuild_removes_the_damaged_database_before_it_fills_the_disk`.
