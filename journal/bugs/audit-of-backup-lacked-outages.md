# The audit of a backup reported pairs that an outage had delayed

Found by an independent model, testing the operator's tools. After a power failure under load, the data directory passed its audit, but its backup and a cluster restored from that had 10 violations of P5.

The audit infers outages from the starts and exits in the nodes' logs, which a backup lacked. It now has the logs of the supervisor and the replicas, and is larger by their size.
Storing the inferred outages instead would need a second source of them in the audit.

A later fix covers [deployments](audit-of-deployment-lacked-outages.md).

Test: `test_backup_keeps_the_outages_that_the_audit_excuses`.
