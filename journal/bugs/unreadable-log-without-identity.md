# One unreadable log stopped `cluster up` if a replica had no identity

Found by an independent model, testing storage with bad sectors. The first start after an upgrade ended with "cannot read log-000000000001", and started nothing.

The checks that infer a directory's owner from its log let the read error escape. An unreadable file is now no evidence, and the replica sets it aside and is rebuilt, as it is with an identity.

The test is `test_unreadable_log_does_not_stop_the_start` in `tests/upgrade/test_misplaced_data.py`.
