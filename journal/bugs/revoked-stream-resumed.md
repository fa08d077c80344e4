# A revoked token's stream resumed after its gateway's partition

Found by an independent model, testing the core. After a partition of 3.3 s, the stream delivered about 700 results that executed after the revocation was acknowledged.

**Cause.** A gateway without the catalog asks the shards for revocations, and kept their silence for 1 s as if it were an answer. By reading, a plain read was also checked only before it waited for its shard.

**Fix.** Only a query that every shard answered is kept. Otherwise each check needs a query that began after it. Every read is checked again before its response, as each chunk of a stream already was.

**Cost.** While both the catalog and a shard are silent, each check takes up to 1 s. A read of a healthy shard then took 1.01 s instead of 4 ms.

**Tests.** `test_silence_of_a_shard_is_not_cached_as_the_absence_of_a_revocation` and `test_read_that_outlasts_its_token_returns_nothing` in `tests/gateway/test_authentication.py`.
