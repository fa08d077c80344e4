# Defects in starting and restarting nodes

Independent models, testing the operator's tools and reading the code, found or suspected these. The tests are in `tests/cluster/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| SIGHUP during `cluster restart` left a replica stopped | Stop and start were two commands | The supervisor does both for one | `test_no_restart_is_stored_and_an_interrupted_restart_leaves_no_node_down` |
| The next `cluster up` forgot `--no-restart` | It was not stored | A marker file; `--restart` removes it | The same |
| With an own certificate, `cluster up` and `restart` never saw a gateway as ready | The probe checked the certificate against the node's address | It checks only the chain, and sends no secret | `test_cluster_starts_with_a_certificate_that_names_only_a_load_balancer` |
| A full disk crashed workers with `trace=true` | Write errors were not handled | The trace ends, as after a crash, until the worker restarts | `test_full_disk_ends_the_trace_and_not_the_worker` |
| `cluster up` failed on a full disk | It rewrote `cluster.json` | Writes that change no setting or address may fail | `test_launcher_starts_the_supervisor_on_a_full_disk` |
| An adopting node could start a worker within its old owner's lease | Its wait shrank with `time_scale` and omitted the round trip | The shard and the node share one function; adoption takes a round trip longer | `test_new_owner_waits_for_the_shards_lease_at_every_time_scale` |
