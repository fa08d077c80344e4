# Partial partitions failed accepted programs

Found by independent models, checking histories and testing the devices.

## Relays that reach the sender but not the receiver

A worker that lost two of five coordinators got no corrections if its neighbor had selected those two relays, since they answered the neighbor's own pings. The program failed after about 200 rollbacks.

Workers that share a run now send each other a keepalive every 250 ms through their selected relays. One that hears none for 750 ms says so through all of its relays, and the sender then adds all of its own for that receiver.
The request stands until a keepalive arrives directly, so a lasting partition costs a few rollbacks once.

- Not built: telling peers which coordinators a worker has lost. In a large deployment the two use different relays of one coordinator, on different hosts.
- Not built: using every relay after a rollback. Overload causes rollbacks too, and would then multiply its own traffic.

The first version assumed that both workers know that they are peers. With `feed_forward=ledger`, seed 3000761 showed otherwise: one had forgotten the other,
so it sent no keepalive and never noticed its silence, and the run rolled back for as long as the cut lasted. A batch now also says that its sender needs keepalives.
An answer to such a request asks for none itself, so two idle workers still fall silent.

Seed 3202137 showed a worker that heard a relay but could not send to it. Keepalives arrived, but bits with birth times waited for ever for a bound on that relay's clock.
A keepalive now counts only if its relay answers the receiver's pings (`tests/devices/test_relay_paths.py`). The default `feed_forward` had the same bug with two such relays.

Two workers that share no relay at all still make their programs fail with a reason. One of them has then lost a majority of the coordinators.

## A cut between the ends of a link

With a worker per device, only a cut between a generator and an end took a link down, although the ends also talk directly. Now either does.

## Tests

`test_corrections_reach_a_worker_that_has_lost_two_relays` in `tests/verify/test_partial_partition.py`,
`test_feed_forward_through_the_ledger_avoids_a_replica_that_cannot_reach_a_worker` in `tests/verify/test_seeds.py`, and
`test_link_is_down_if_its_ends_cannot_reach_each_other_although_its_generator_is_elsewhere` in `tests/catalog/test_capacity.py`.
