# Adding shards hid accepted programs

Found by a model that tested cluster changes on real processes, with quotas, a stopped gateway and a paused one.

**Symptom.** Ten of twelve programs that were accepted after `resize --shards 3` gave 404 on the other gateways, and after a restart on all of them.
A gateway that was paused during the change answered 429 for nine keys whose programs had completed, and then 404 for those programs.

**Cause.** Three places decided who owns an ID, from different records.
- A gateway skipped the former owners for a request with `Qlease-First-Attempt`. The Python client sends that header again after a refusal. The former owner kept the ID for that refusal
  and answered "does not exist", while the added shard had the program. A retry then created it a second time. So did a repeated first attempt of an accepted key, without any refusal.
- For `RefuseProgram`, the leader passed on the state machine's "moved". The state machine cannot see closed programs, archived ones or tombstones, and the gateway cached the answer.

**Fix.** `LedgerQueries.check_ownership` alone disowns an ID, over every kind of record, and the leader asks it again when the state machine has said "moved". `gateway/owners.py` asks the owners with a read
before any request, caches only the answers to that read, and skips owners only for a key that it has generated itself. It also looks behind an owner that has only a refusal, which makes the hidden programs readable.
No message or log entry changes, so all of this applies under protocol version 9. [The options](../cluster-map.md#who-owns-an-id) are in the journal of the cluster map.

A key that 0.7.0 has created in two shards is served from the older one, as before.

**Cost.** Only once shards were added. A gateway's first request for an ID takes one more round trip if a former owner stores it. The first attempt with a client's key takes one for each former owner,
and gets 429 while one of them is unreachable, upon which the Python client changes the key.
After a change from one shard to three, on a loaded machine, the median submission took 27.7 ms with a key and 26.1 ms without one, which skips the former owners (200 each, alternating).

**Tests.** `tests/gateway/test_owners.py` runs the gateway's routing against a model of seals, refusals, their expiry, retries, maps and caches. `tests/ledger/test_ownership.py` compares a real shard with that model
for each kind of record. `tests/migrations/test_hidden_programs.py` starts a data directory in which 0.7.0 has hidden four of six programs.
The simulator's seeds from 150,000,000 repeat, delay and refuse submissions while shards are added. With the earlier routing, 17 of the first 24 fail. With the fix, none of the first 200 does.

**Failed attempt.** A first schedule raised the quota at a fixed time, often before the shards were added, and failed in only 3 of 20 seeds.

**The second program of one key.** Both were acknowledged under one ID, so no routing can serve both, and serving the later one would change results that have been read. The header `Qlease-Shard` names one of the ID's owners,
and the audit's message gives it. I rejected a suffix of the ID: the Python client takes the ID from the status, and would then have read the other program's results without an error.
The test is `test_both_programs_of_a_key_that_two_shards_store_are_readable`.
