# A leader that its callers could not reach kept the shard from serving

Found by an independent model, checking histories under partial partitions.

## How it showed

An idle shard's leader that reached only its peers kept leading, and every request got 503. A leader that was cut off only from the gateways, the samplers or the catalog had the same effect on those.

## Cause

A leader looked for a better successor only when workers of its running programs were silent. Nothing told it of callers that it never heard.

## Fix

Probing gateways and samplers as well would not help when two coordinators are cut off from each other, because then no leader suits every gateway. So a caller whose probes are answered only by followers
calls through one of them, and keeps looking for the direct way. A leader that receives such a request also compares its reach with its followers', and hands over if one reaches more workers.

The first version hid a cut between the catalog's and a shard's leader from the catalog, which then stopped handing over. It now counts a shard behind a follower as a suspect.

## Cost

The first request waits for about a second, and later ones take two more hops.

## Tests

`tests/verify/test_partial_partition.py`.
