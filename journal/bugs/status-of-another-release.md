# `cluster status` reported an outage of a healthy cluster of an earlier release

Suspected by an independent model, testing upgrades. Between installing the package and stopping the cluster, every replica refused the command's handshake. It showed them as silent, and advised starting them on empty disks.

`cluster status`, `doctor` and `reset-admin-token` now compare the supervisor's protocol version, as `restart` and `backup` did. A plan's directory has no supervisor. There, a ready gateway beside silent
catalog replicas shows that the command, and not the cluster, is at fault.

The test is `test_nodes_of_another_release_are_not_reported_as_an_outage` in `tests/cluster/test_deployment.py`.
