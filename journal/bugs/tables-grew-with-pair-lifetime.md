# Tables grew, and a long route starved, under a long pair lifetime

Found by an independent model, testing the kernel with extreme but valid testbeds.

| How it showed | Cause | Fix |
|---|---|---|
| With a lifetime of 120 s and a short `cutoff_ms`, another user's Bell circuits took up to 2 s | The shard kept an aborted attempt's rows for a pair lifetime, and each join sorts all rows | From protocol version 10, they leave after the report timeout alone. A herald that came later still would expire in time by itself. |
| By extrapolation, 5 GB of events in an hour | An obsolete event was freed only at the root of the distant heap, so one valid event kept all later ones | The heap is rebuilt without them whenever it has taken 1,024 more events than it kept the last time. A count triggers that, so no result depends on when an array grew. |
| With a lifetime of 60 s, a route of 8 hops got no pair beside 2-hop traffic, and failed | An attempt became overdue after 2.5 lifetimes | That is capped at 50 typical generation times, or 100 ms if that is longer. On `reference` the value stays as it was. |
| By reading: the backbone's slot use could wrap in 16 bits, and six times a slack in 64 | | The first saturates at a value that stands for all of the backbone's slots. The second is limited before the multiplication. |

The tests are `test_aborted_attempt_does_not_stay_for_a_long_pair_lifetime`, `test_obsolete_events_behind_a_valid_one_take_no_memory`,
`test_long_route_does_not_starve_behind_short_routes_that_claim_its_slots` and `test_slot_use_beyond_its_type_stands_for_all_of_the_backbones_slots`.
The limit on the slack has no test.
