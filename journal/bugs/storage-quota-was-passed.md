# Simultaneous submissions and cutoffs passed the storage quota

**Found by** the model that wrote the quota, and listed in the manual.

**Symptom.** Two gateways each accepted a program of 0.7 MiB under a quota of 1 MiB. With `cutoff_ms` = 1 on four hops, four chains stored 2.7 times their estimate.

**Cause.** No gateway knew the submissions that were under way at the others. The estimate counted no discarded pair.

**Fix.** A gateway reserves a submission's bytes in the memory of the catalog's leader, and releases them after the creation. The answer has the earlier reservations and those of the last 3 s, which no sample of the shards may show yet.
The compiler adds 12 bytes for each pair that the route model expects to be discarded. Such a pair took 2.3 to 4.7 bytes in the simulator, and four chains discarded 1.6 times the model's number.

A shard that did not answer counted with its last answer. A tester showed that this can be of any age, and stored 1.6 MiB under a quota of 1. Such a submission now gets 429.

The same tester found two more defects of the first version. A creation that got 503 released its reservation and committed later; it now keeps it for 60 s, and its shard rejects it once its admission lapses. The rest of a partly stored batch is reserved too.
And the worst route's discarded pairs counted for every edge, so a program of 11 kB needed 1.3 MiB; they now count by edge.

| Rejected | Flaw |
|---|---|
| A share of the free bytes for each gateway, as before | One that asks the shards can take all of it while the others use their shares |
| A share for each shard | A program above one share fits nowhere, and shares from different samples add up to more than the quota |
| Read every shard after the admission | One request for each shard in every submission |

**Cost.** For users with `max_stored_mib` only: one round trip to the catalog's leader without a commit, and one message afterwards. A circuit with a cutoff or a minimum fidelity is planned once in the compiler.
Those users cannot submit while any shard is down.

**Tests.** `test_simultaneous_submissions_at_two_gateways_stay_within_the_quota` and `test_estimate_covers_the_pairs_that_a_cutoff_discards` in `tests/archive/test_quota.py`.

## Elections

A new leader lacked the reservations that were under way. They are now commands of the catalog, and part of its snapshot. I rejected a wait after each election for the gateways to repeat theirs, because a gateway that is cut off
from the catalog can still commit its creation. The cost is two commits for each submission of a user with this quota, of which it waits for one. The test is `test_reservation_outlasts_an_election`.

## What no admission can bound

Every heralded pair must be listed, an accepted program must not fail for its load, and an attempt can miss its cutoff any number of times. So no finite estimate bounds what such a program stores, and one of the three has to give.
The excess counts against the user's next submissions.
