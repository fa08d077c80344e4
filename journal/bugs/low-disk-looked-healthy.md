# A cluster that refused every program looked healthy

With one follower below `min_free_disk_mib`, admission refused every submission. `/readyz`, `doctor`, `cluster status` and the dashboard
checked only leaders and write errors, although each already received the replicas' free space. They and admission now share `protocol/low_disk.py`.

| Option for `/readyz` | Outcome |
|---|---|
| 503 | Every gateway sees the same disk, so a load balancer would remove all of them, and with them the deletion that ends the problem |
| 200 with `degraded` and `low_disk` | Chosen. `cluster up` waited for `ok`, and would never have returned, so it now waits for empty `outages` |

The forecast multiplies the goodput by the 45 bytes that `adjacent` stores per remote operation, and by a host's share of the ledger replicas. Sampling the free space
twice was not built: logs and compaction move hundreds of MiB within the seconds that a command can wait. Admission's 64 bytes plus 8 per operation are a bound, not an estimate.
