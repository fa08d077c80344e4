# The control of `queueing-delay` met its target again

**Found by** a model that reran the experiments. On `small`, the control had 99.957% of corrections on time, so the verdict was `inconclusive`.

**Cause.** It paused only the leaders, for 80 ms. The lookahead grows to 140 ms after a stall, and a worker may forward through a follower, or changes to one after 60 ms. A pause was also no load.

**Fix.** Every ledger replica now gets bursts of status requests, which it serves in arrival order with the corrections. A feedback loop sizes each burst to last 250 ms,
so the delay does not depend on the cores. The run `bursts`, which replaces `stalls`, has the same load and settings with relays. `default` and all targets are unchanged.

| Single runs on four cores | Control: on time, remote operations/s | `bursts` |
|---|---|---|
| `--testbed small` | 99.57%, 1,253 | 100%, 2,162 |
| The same again | 99.48%, 1,157 | 100%, 1,418 |
| `--load 0.4 --coordinators 3 --shards 1 --workers 2` | 99.69%, 3,585 | 100%, 3,958 |
| `--load 0.1 --shards 3 --workers 3` | 99.75%, 1,340 | 100%, 2,793 |
| `small` with three replicas, and the listings and estimates removed to give each about a core | 99.01%, 1,337 | Not run |

Bursts had about 5,500 requests in the first control and 23,000 in the last. `bursts` had 2 to 99 rollbacks, whose cause I did not examine, and the controls 106 to 454.

**Cost.** Both runs set `election_timeout_ms=1000`, and use one more process for each shard.

**Test.** `tests/experiments/test_queueing_control.py` requires the control to miss that target, and no other, on real processes.

**On overloaded cores** the control met its target again in 3 of 3 runs. The senders ran at niceness 10 and were spawned after the load had begun, so one run had no burst and the others
had bursts of 122 and 202 ms. They now start first, at the caller's priority. Beside similar load, 3 of 3 runs missed the target (99.36% to 99.72%), with bursts of 228 to 239 ms.
