# One user could take a gateway's memory, its connections or its path to the catalog

- Finder: an independent model, testing what one user can do to others within the documented limits.
- Symptoms and causes:
  - Listings of 3,072 programs on 461 connections that read late grew a gateway to 3.1 GiB. Only streams and request bodies counted as buffered bytes.
    Prompt readers still reached 1.7 GiB, because aiohttp keeps the last response of an idle connection.
  - 16,384 keep-alive connections of one user had every later client reset. The table had no share for each user.
  - 2,000 connections that repeated `GET /v1/testbeds/latest` raised another user's Bell p99 to between 4 and 8 s. Each request went straight to the catalog.
- Fixes:
  - Every response of over 16 KiB to a `GET` is charged to its user while it is written in slices, and no connection keeps a sent body. With 700 late readers the gateway now peaks at 469 MiB.
  - A full table closes the least recently used connection of its largest owner, if that has over an eighth. Connections that have not authenticated form one owner.
  - The 16 slots that bound a user's reads of a shard now also bound their listings, storage reports, reads of testbed versions and changes of their own user.
- Options not taken: a fixed limit of connections for each user would refuse a load generator on an otherwise idle gateway. A cache of `latest` would return stale versions, and cover one route.
- Cost: a large read can get 429, a user's 17th concurrent listing waits, and an evicted connection may have had a request in progress.
  Responses to other methods are not charged, because their change has already committed.
- Tests: `tests/gateway/test_isolation.py`.

A later tester found that `/v1/dashboard`, `/v1/cluster` and `/v1/retention` took no slot of their user. With 4,000 connections to the first, another user's Bell circuit took up to 2.6 s.
They now do; the test is `test_concurrent_reads_of_the_aggregator_wait_in_the_gateway`.

## Responses to changes

Only a read's response was charged, because a refusal after a change would be false. Any large response is now charged, that of a change without a check, and a user above the limit gets 429 before the next change begins.
The test is `test_unread_response_to_a_cancellation_counts_toward_its_users_buffered_bytes`, which was an expected failure.
