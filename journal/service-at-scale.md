# `service` on 400 hosts

All runs: `xlarge`, 400 one-core hosts with TLS, 5 coordinators, 38 shards, 11 regions, 65 gateways, fsync on, `time_scale` 1, every answer checked.
The hosts' speeds differ twofold, their traffic passes through a tunnel on the same core, and they lose up to half of their time to the hypervisor.

## The first run collapsed

At `--scale 1.03` goodput reached 299,420/s after 10 s and then averaged 70,996/s. Half of the programs were refused, and no answer was wrong.
I had predicted that the backbone would be the limit. It took 0.69 of its host, and the schedulers 0.9 to 1.0.

A scheduler sent 750 responses/s to gateways for 91 programs/s. Nearly all answered probes. A gateway whose call waited 370 ms searched for the leader, by probing every replica each 107 ms,
so 65 gateways sent 600 probes/s to every scheduler and catalog replica. That kept them slow, and the search going. The catalog had 19 elections, and regions moved 117 times.
The model of the catalog had 30 gateways and no cost for the tunnel, and `large` has 20, so neither showed it.

| Cause | Change |
|---|---|
| Probes grew with the number of gateways | The interval is 6 ms per gateway and sampler. A new leader answers the probes of the last 3 s again, so a slower search finds it sooner |
| Each redirect started another round of probes | Only the first does |
| A scheduler resigned after 8 ticks on which any shard was unreachable, and a shard counts as that until its first answer | The ticks count by shard |
| Restoring 300 programs took 730 ms, after which the catalog replaced the new scheduler too | The timeout grows with the records |

## Questions for real hosts

1. Without that feedback, which role fills first as the load rises, and what is in its profile? The tunnel's and the hypervisor's shares of a frame's cost exist only there, and the probes' cost only with 65 gateways.
