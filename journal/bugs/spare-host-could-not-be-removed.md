# `remove-host` was refused for the wrong reason

Found by a model that tested the operator's commands on deployments. The tests are the last two of `tests/cluster/test_repair.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Of two spare hosts that never started, the earlier could not be removed | The later spare takes the free number, which looked like a move to a silent host | A renumbered spare is no move, and the command waits for no spare |
| After a restore that lacked one host, `--lost` said that the other replicas do not answer | A replica that waits to join its group answers with an error | The message has its reason, and names `replace-host` and `force-recovery`. The command still cannot work there |
