# A revocation was acknowledged before every shard enforced it

Known since [authorization moved to the commit](../authorization-and-stale-requests.md).

**How it showed.** With a shard paused, a revocation returned 204 after 2 s. A submission that had been admitted before it then committed.

**Cause.** The gateway waited at most 2 s for the shards to store the user's minimum credential version, and ignored their errors.

**Fix.** It waits for all of them, and otherwise answers 503, saying that the change is stored. New requests are refused from the catalog's commit on. Only a shard can
stop a request that is already in its socket buffer, short of tickets that expire by a clock.

**Cost.** Revocations, rotations and changes of role are not acknowledged while a shard is down.

**Test.** `test_withdrawal_is_not_acknowledged_until_every_shard_enforces_it`.
