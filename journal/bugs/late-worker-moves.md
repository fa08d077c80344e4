# A worker's programs resumed after 6 to 10 s instead of 5

Found by an independent model, checking histories.

| Trigger | Cause | Fix | One real run afterwards |
|---|---|---|---|
| The worker can send, but receives nothing | Its status stayed fresh, so it was not probed. Its own lookups also counted as answers to probes | A worker that reports an unreachable neighbor or no relay is probed, and only an answer counts | 4.2 s |
| The catalog's leader has just restarted | A node that this leader had never heard got the 10 s that are meant for a new cluster, counted from the start of the process | Leaders pass on the catalog's uptime | 3.9 s |

I first had the shards report their lagging workers. That showed the one-way cut later than the worker's own status does, and moved a paused worker sooner than intended.

## Tests

The last two tests of `tests/cluster/test_worker_failover.py`.
