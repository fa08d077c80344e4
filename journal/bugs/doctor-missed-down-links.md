# The doctor missed links that were down

Found by an independent model, testing the operator's tools.

With a firewall between two workers, `doctor` counted 12 of 12 links and exited with 0, while the catalog listed four as down. Workers probed only two relays.

Now each worker connects to the workers of its links, every relay and every shard replica, and the catalog's down links count as unusable. That costs one short connection for each of those pairs.

The test is `test_doctor_fails_if_one_worker_cannot_reach_another` in `tests/cluster/test_deployment.py`.
