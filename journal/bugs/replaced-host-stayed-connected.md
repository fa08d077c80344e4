# A replaced host kept its connections

Found by an independent model, testing the operator's tools.

## How it showed

If the old host still ran after `replace-host`, two processes sent under each worker's name, and those workers' processors stayed down.

## Cause

Epochs were compared only in the handshake, and the cluster file was read only for one.

## Fix

A connection remembers its peer's epoch. A deployment's nodes check the cluster file four times a second, and close the connections of earlier epochs.

Two related defects were suspected from reading and confirmed by tests. A failed read of the changed file was never repeated. Hanging name lookups filled the event loop's shared thread pool, so each now has its own thread.

## Tests

`test_running_host_that_was_replaced_loses_its_connections` in `tests/cluster/test_deployment.py`, the last two of `tests/transport/test_runner.py`, and `test_failed_read_of_the_cluster_file_is_repeated` in `tests/cluster/test_admin_files.py`.
