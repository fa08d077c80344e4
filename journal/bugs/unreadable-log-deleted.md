# A read error deleted an intact log

Found by an independent model, testing storage after the fix for damaged record stores, which had introduced it.

## How it showed

On one machine all replicas share a disk. `EIO` on the catalog's segments during one start removed them everywhere, and the group elected a leader from the empty logs: a revoked token
worked again. On a shard the records prevented that election, but a forced recovery then lost programs whose bytes were never damaged.

## Causes

- Recovery took an unreadable file for an empty one, and removed it as invalid. Only records or a snapshot could show that the log had been longer, and a young catalog has neither.
- If a start failed twice before it had written the lost index, the second, empty database replaced the one that was set aside.

## Fix

Reading now raises, so a backup or an audit cannot take an unreadable log for a short one either. A replica sets its snapshot and log aside together, and each start tries them again.
Until then its votes say that its disk is not usable, and an election needs a majority of usable ones. A file that was set aside is never replaced.

## Cost

None without read errors. With them on a majority, the group has no leader until those replicas restart.

## Tests

`tests/consensus/test_read_errors.py`.
