# Earlier releases refused upgraded data without a reason

Found by an independent model, testing upgrades. `cluster up` of 0.4.0 and 0.5.0 printed a warning about a coroutine, which was the last line of a replica's log.

Those releases explain a refusal only for the cluster file, whose version had not changed. A new cluster or plan, and the `cluster up` that converts the data, now write version 3, with the same fields.
Both releases then say that the file has version 3, and start no process. `replace-host` keeps a plan's version, because its hosts may still run an earlier release. After the downgrade of such a deployment, the reason is in the replicas' logs.

Test: `tests/upgrade/test_cluster_file_version.py`.
