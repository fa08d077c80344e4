# A forced recovery as root left files that the replicas could not read

Found by an independent model, testing an upgrade under a service user. `force-recovery` wrote each waiting replica's `identity` with root as its owner and mode 0600, and the replicas then crashed at every start.

Every file that root replaces atomically now keeps its owner, and a new one gets its directory's. That includes `admin.token` and `cluster.json`. A lock file that only root can write is locked read-only.

The test is `test_identity_that_root_writes_belongs_to_the_owner_of_the_directory` in `tests/cluster/test_identity.py`.
