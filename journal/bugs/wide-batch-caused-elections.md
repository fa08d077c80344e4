# One user's batch of wide circuits stopped the catalog

Found by independent models, on real processes, with 128 circuits or points that have a gate between all pairs of 96 parts. Times are from one core of a busy machine.

| Symptom | Cause | Fix |
|---|---|---|
| Five elections at the admission of 128 different circuits | One step decoded 1.2 million edges (0.12 s), one compared them (0.11 s), and one searched each for its busiest edge three times (0.09 s). The gateway compared every two demands | The demands stay encoded until a slow task decodes them, one in each step. Comparisons yield likewise, also in the gateway |
| Elections 20 or 40 s after the admission | A full garbage collection took 0.3 to 0.7 s. A footprint kept three objects for each of 4,560 routes, and a placement's tuples stayed tracked | A footprint keeps sums. Catalog replicas and schedulers collect the middle generation, which stops tracking those tuples |
| After a leader's crash, no admission for 4 to 14 s, and 8 of 14 admitted deadlines missed | The new leader measured each wide placement before anything else, which takes 0.43 s with cold route profiles | It first approximates a wide plan from its hops, of which there are at most as many as links. A slow task then measures it |

Afterwards the three scripts showed no election and no missed deadline. The catalog's longest step took 0.15 s for the different circuits, and 0.08 s for the points.

I had thought that dividing the admission needs new messages. The encoding is unchanged; only the receiver's type differs.
Collecting the middle generation in every role was not tried, because a shard's leader would pay for it without a gain.

## Cost

The approximation gives every hop the work of the longest route's, so for some seconds after a takeover a deadline beside wide programs is refused sooner.
A route that a testbed update has made unusable is found only when its plan is measured.

## Tests

`tests/catalog/test_wide_programs.py`, and `test_full_collection_does_not_visit_the_routes_of_decoded_placements`. The expected failure that demanded smaller messages is deleted.

## Still open

With regional schedulers, the records of a batch are one command, which each catalog replica decodes in one step of about 0.1 s.
A snapshot of 128 such placements takes 0.1 s too, and is announced to the followers.
