# A worker stayed on a cut-off spare, and an election returned it to its cut-off home

**Found by** an independent model, testing successive partitions. A pinned program stalled for 58 s beside an idle spare.

**Cause.** The catalog could not tell whether a move would help, so it allowed one per minute. Only the leader knew which homes to avoid.

**Fix.** `PathProbe` probes the worker's node and the adopter through the worker's relays, and through each shard that has reported it silent. An adopter with more paths gets the worker at any time.
The limit of one move per minute remains where probes find no difference, as with loss or lag. The leader's hints pass the avoided nodes to its followers.
The real case now resumes after 7.5 s.

**Cost.** A first move takes 125 ms longer. A further move, and each adopter that is cut off too, takes 1 s of probes. `LeaderHints` has a new field.

**Tests.** `tests/cluster/test_disconnected_worker.py`. The expected failure for the spare had no running program during the second partition, and nothing reports an idle worker's paths. It now starts one.
