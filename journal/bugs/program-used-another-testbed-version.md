# Programs were planned, run or reported with another version than their own

Found by three independent models, testing cluster changes, the kernel and results. The last row is from a fourth, testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After an update removed a link, gates ran at 0.80 with `min_pair_fidelity = 0.95` | The compiler listed the links' fidelities in the declared order. The scheduler and the kernel read them by device number, which keeps removed links. | The compiler's last step renumbers them. Its own forecasts keep the declared order. |
| Lowering `pair_lifetime_ms` failed a running program whose route needs its own, longer lifetime | Only the ledger knew a program's lifetime. The scheduler used the latest, and the devices the lesser of both. | The demand has the lifetime. The planner selects a model of the same devices with it, and the kernel and the executors use the plan's. |
| A record that was fetched after `cluster set` named the new settings | The gateway knew only the present settings | A program stores the settings that differ from the cluster file's, which never change. That is usually an empty map. |
| A program that resumed on an added processor was sampled with the new version's noise there | Deliberate, but contrary to the manual, and invisible in the record | The added processor has the default noise of the program's version. |

The second and third need protocol version 10. A history of settings in the catalog was rejected, because a shard's submission times and the catalog's changes are on different logs' clocks.

The tests are in `tests/verify/test_testbed_updates.py`.
