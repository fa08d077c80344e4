# A gateway that was cut off from the catalog served a revoked token

Found by an independent model, checking its record of requests under faults. A token was revoked through one gateway, with 204. Another, which reached the shards but not the catalog, served its reads for 30 s.

The grace period assumed that a silent catalog changes nothing. While it lasts, the gateway now asks the shards once a second for the minimum credential versions, which each stores before a revocation is acknowledged.
A user with a newer version gets 503, and other users keep reading.

Sending the version with every read would have changed each read request, and would not cover the endpoints that ask no shard.

Cost: while the catalog and a shard are both silent, a request waits up to 0.5 s for that shard.

Test: `test_gateway_that_is_cut_off_from_the_catalog_learns_of_a_revocation_from_the_shards`.
