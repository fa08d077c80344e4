# Pairs were late if no replica could query the holder of their copies

Found by the simulator, in seeds 6002069 and 7007315.

**Cause.** A leader's query went directly and through a follower. In these partial partitions neither reached the one relay or worker with the copies, although another relay did.

**Fix.** While a worker is silent, the relays take turns to forward a third query.

**Cost.** Half again as many queries and responses while a worker is silent.

**Test.** `test_heralds_are_listed_within_the_limit_if_no_replica_reaches_the_relays_with_copies` in `tests/verify/test_herald_copies.py`.
A test of the audit plants a worker that repeats no copies. The new path repaired that defect, so that worker now also withholds its copies from queries.
