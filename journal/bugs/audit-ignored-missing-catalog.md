# The audit passed without a majority of the catalog

Found by reading. Only the shards' replicas were counted. The same check now covers the catalog.

Test: `test_audit_needs_a_majority_of_catalog_replicas` in `tests/cluster/test_backup.py`.
