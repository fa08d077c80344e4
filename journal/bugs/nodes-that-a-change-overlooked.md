# Changes overlooked a host, a moved worker, a policy's module or a pinned program

Found by an independent model, testing the operator's commands on deployments.

| How it showed | Cause | Fix |
|---|---|---|
| After `resize --spares 0`, an added host with replicas could not start again | `qlease node` looked for the host only in the cluster file | It also looks in the host's cached map, and then in those of the running nodes |
| A worker that had moved when `resize` removed it could not be added again | The router sent its probes to the node that had adopted it | Probes go to the node's own process |
| `set placement=` crashed the catalog's followers, which lacked the module | Only the leader loaded it before the switch | The change stays in `starting`, where it can be aborted, until each catalog replica and scheduler that answers has loaded it |
| A program that was pinned during a testbed update lost its processor | The check ran only when the update began | The update also waits for such programs before it switches. One that is admitted during that last commit can still fail |
| A command that timed out behind another change said that its own continued | One message served both cases | It says that its change has not begun |
| A release that could not run the active protocol version first wrote the map | Only the nodes checked the version | `cluster up` checks first, and the catalog no longer commits what 0.7.0 has written there |

## Tests

`test_host_that_only_the_map_names_finds_its_nodes` in `tests/cluster/test_map_copies.py`, and the last tests of `tests/verify/test_map_changes.py`.
