# One lost response locked out the only admin

Found by three independent models, testing the gateway, the client and the operator's tools.

**How it showed.** A gateway died after it had committed `qlease user rotate admin`. The client retried with the replaced token and got 401. Nobody had the new one.

**Cause.** The token was random and existed only in that gateway's memory, and nothing could set one from the data directory.

**Fix.** The token is derived from the caller's token and a secret `Idempotency-Key`, and so is the ID under which the catalog stores the outcome. The credentials that gateways
cache name each user's last change of their own token, so a gateway lets exactly that request through with the replaced token. An unknown token still adds no load to the
catalog. A user's revocation or demotion of themselves is repeated in the same way. An error of unknown outcome names the key.

Acknowledging a rotation only after [every shard](revocation-acknowledged-early.md) would have brought the lockout back for the length of a shard's outage. So a rotation of one's own
token first asks every shard, and changes nothing if one is down.

`qlease cluster reset-admin-token` sets a token with the cluster secret, for the cases that remain: a request without a key, or a token that was simply lost.

**Cost.** A user cannot rotate their own token while a shard is down. They can revoke it.

**Tests.** `test_retry_on_another_gateway_gets_the_outcome_that_withdrew_its_own_access` and `test_owner_of_the_data_directory_regains_admin_access` on real processes, and
`tests/client/test_lost_responses.py`.
