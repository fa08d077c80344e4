# A replica that was behind replaced two intact logs

Found by an independent model, testing the core.

## How it showed

With one replica stopped, ten programs completed. The other two then restarted during 3 s of read errors on their databases, and set their files aside. The third won the unanimous election, the rebuilds removed those files, and all ten programs gave 404.

## Cause

A rebuilding replica refuses candidates that lack what it had committed, but took that index only from its snapshot and its database. The log that it set aside with them was up to 32 MiB longer.

## Fix

The commit indices in the segments now count, also behind a gap. An entry can be acknowledged beyond those, so the replica also records the log's last term and index. Its grant to a less recent candidate says that its disk is not usable, and an election needs a majority of usable ones.

The first idea was to refuse such a candidate. One damaged former leader with an uncommitted entry would then have blocked every cold start.

## Cost

None while a majority is intact. In the case above, the group now has no leader and keeps the files, and the 503 names the forced recovery that restores them.

A second model found that message missing while the third replica was still a voter, which reported no disk. Every replica without a leader now does.

## Tests

`test_replica_that_is_behind_does_not_replace_the_logs_that_a_majority_has_set_aside` and, for the opposite, `test_group_recovers_if_no_acknowledged_entry_is_only_in_logs_that_were_set_aside`, in `tests/consensus/test_read_errors.py`.
