# A lost program's counts could complete another program

A lead of an independent model, testing the operator's tools.

**Symptom.** A forced recovery loses a program while a paused or cut-off sampler holds it. Its idempotency key is reused for another circuit, which gets the same ID. The sampler returns and commits the first circuit's counts.
Deleting a program does not allow that, because its tombstone keeps the key in use.

**Cause.** `CommitCounts` and `FailProgram` named the program only by its ID.

**Fix.** They repeat the submission time of their claim, and the shard ignores another time. Old log entries have none, and replay as before.

**Cost.** About 20 bytes in each of these commands.

**Test.** `tests/ledger/test_stale_claims.py`.
