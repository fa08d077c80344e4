# The audit reported violations that had not happened

Found by independent models, testing storage, scheduling and the operator's tools.

| Trigger | Cause | Fix |
|---|---|---|
| A Stim program with too many shots for counts | Null counts were read as 0 shots | They are right if the detectors are stored and the counts could exceed their limit |
| Tracing was turned on while programs were unfinished | One trace record made the audit expect all | An epoch without any record is not compared, if every worker has started since |
| A restore | The new directory has no log of the downtime | A first start ends an outage that began at the last commit |
| A backup | It has one replica of each group | That one is its majority |
| `time_scale` below 1 | The audit shortened P5's second | It only stretches it, as the ledger does |
| A deleted program in clients' records | It looked lost | Its tombstone ends the check |

I considered a marker file for each change of `trace`. Data of earlier releases would have lacked it.

Tests: the last three and `test_time_scale_never_shortens_the_second_of_the_limit` in `tests/verify/test_audit.py`, `test_outages.py` and `test_replica_audit.py`.
