# Changes reported success while a group's voters differed from the map

Found by an independent model, testing changes of running clusters.

| How it showed | Cause | Fix |
|---|---|---|
| After an aborted resize, a shard kept 3 voters among 5 coordinators | The aborted shard's directories were used again, and its log had removed two names that the map later reused. The catalog trusted the leader's own target. | A change waits until the voters equal the map, and a name that a group has removed gets a successor, on one machine too. From protocol version 10, an abort retires the added shard's names, because a founded group of 7 cannot elect with 3. |
| `replace-host` left a voter on the old host | It read the plan's cached map. | It asks the catalog, or else the running nodes. |
| A host that returned during its repair stopped its voters, and one more failure ended the service | The repair dropped the old replicas from the map at once. | The map lists them as outgoing until their groups have settled. |

Two leads were confirmed by reading and fixed. An aborted `remove-host` left the host's services moved and its failure domain forgotten, and `replace-host` of a spare lost its domain.

## Tests

`test_shard_of_an_aborted_change_gets_the_voters_of_later_maps`, `test_host_that_returns_during_its_repair_votes_until_its_successor_does`,
`test_abort_of_remove_host_moves_its_services_back` and `tests/cluster/test_map_copies.py`. Every simulated change now checks that the map lists each committed voter, and that both agree at the end.
Two tests of `tests/cluster/test_repair.py` asserted that a replaced replica stops at once; they now assert that no layout has it, and that it stops exactly when its group has settled.

## Cost

A repair commits one more map. `resize --coordinators` and `--shards` wait while a host is declared lost and has no successor.
