# A gateway that was cut off from the catalog served a revoked token

Found by an independent model, checking its record of requests under faults. A token was revoked through one gateway, with 204. Another, which reached the shards but not the catalog, served its reads for 30 s.

The grace period assumed that a silent catalog changes nothing. While it lasts, the gateway now asks the shards once a second for the minimum credential versions, which each stores before a revocation is acknowledged.
A user with a newer version gets 503, and other users keep reading.

Sending the version with every read would have changed each read request, and would not cover the endpoints that ask no shard.

Cost: while the catalog and a shard are both silent, a request waits up to 0.5 s for that shard.

Test: `test_gateway_that_is_cut_off_from_the_catalog_learns_of_a_revocation_from_the_shards`.

## Without any shard

A gateway that reached neither the catalog nor a shard still trusted its copy for 30 s. It now needs an answer of one shard from the last second, and otherwise answers 503. Every shard has an acknowledged revocation,
so the first answer suffices, which also ends the wait for a silent shard. Later answers still count.

Cost: while a gateway reaches no group, requests that need none, such as `/v1/me`, get 503 after 1 s instead of 30 s.

## Without the grace period

A revocation that got 503 was still missed by a gateway that reached only shards which lacked it. A gateway cannot tell a catalog that is down from one that stores revocations behind a cut.

| Option | Verdict |
|---|---|
| Require an answer of every shard | Misses a revocation that reached none |
| Store the revocation in a shard first | No token can be revoked while the only shard is down |
| **Trust the copy for 1 s, and no longer** | Chosen. It removes the query of the shards and two limits |

Cost: requests wait for an election of the catalog. While it lacks a majority, reads of healthy shards end after 1 s instead of 30 s. Shards still answer the query, for gateways of 0.7.0.

Test: `test_revocation_that_got_503_applies_at_a_gateway_without_the_catalog`, which was an expected failure. The tests of the grace period, named above, went with it.
