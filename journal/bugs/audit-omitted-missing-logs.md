# The audit did not say that it lacked the evidence of an outage

**Finder.** An independent model, testing the operator's tools.

**Symptom.** On one host's directory, or after the loss of logs, pairs that an outage had delayed were violations of P5 without an explanation.

**Cause.** A replica without recorded starts counts as running, so that [missing evidence excuses nothing](audit-of-deployment-lacked-outages.md).

**Fix.** The verdict stays. Each late interval names the replicas that have no recorded start before it, and the remedies.

**Cost.** The logs of a shard with late pairs are read once more.

**Test.** `test_audit_names_the_replicas_whose_logs_it_lacks`.
