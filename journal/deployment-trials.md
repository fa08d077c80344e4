# Trials of a changing deployment

Membership, the cluster map, the archive and the playbooks had each been tested by itself. These trials combine them. Every figure is for fsync on and `time_scale` 1, on
four cores of a machine whose other cores were busy.

## Simulated deployments

The seeds with changes had no hosts, so they never ran a repair, `remove-host`, an upgrade or an archive. Seeds from 200,000,000 put each coordinator and worker on a host, and use the
production functions that place nodes and plan repairs.

| How a seed upgrades | Result |
|---|---|
| A version range for each simulated process | The product would carry a switch that only tests use |
| **The whole simulator runs as the later release, and the cluster begins at the earlier protocol version** | Chosen. It covers the activation under faults, with a gated message and a gated `apply`. Only real processes mix two builds |

The simulated operator declares a host lost after 0 or 6 s if no repair has finished by then, because a power failure needs that. So a repair that never starts would pass a seed; scripted tests cover that.

| Found by | Bug | Fix |
|---|---|---|
| At least 3 of the first 134 seeds | A host that was declared lost within 2 s of its death looked as if it had returned, and got the new replicas | The chosen host must answer again before the repair is proposed. That also covers a spare that has just died |
| Writing the operator | A host that died while a change was `starting` blocked the change, and the change blocked the repair | The repair runs in that phase too, and moves the added replicas |
| Seed 200,000,232 | A group never served: after a unanimous election, the outgoing leader handed over before its successor knew that it could vote, and then won again | It waits for the successor. My first fix applied to every handover, and refused requested ones for a heartbeat |
| Seed 200,002,069 | A program that arrived while `pair_lifetime_ms` rose used a pair at 45 ms of its own 40 | Each run's plan has its lifetime. Draining such programs would have let one long program stop all submissions |
| Seeds 200,001,016, 200,001,211 and 200,002,305 | In the simulator: the audit began before the operator had, a replacement counted toward a majority before its promotion, and a moved replica's empty disk did not count as damaged | |

**2,309 seeds have run, and the goal was 10,000**: one takes 4 to 6 s of a core. They ran on five successive versions, and 10 failed. None of the 492 on the last version did. Of all, 700 had an automatic repair,
691 a declared loss, 700 an upgrade, and 320 both an archive and added shards. 633 were from the ranges with regions, 258 of those with a scheduler for each. [Later campaigns](fault-simulation.md#campaigns-before-070) ran more.

## Pauses

Growing to 5 coordinators and 4 shards paused clients for 3.0 s. I expected the rollback or the new members to be the cause. The pause was over before either: the supervisors started 26
interpreters at once, each of which imports for 0.7 to 1.4 s, and the catalog's stalled leader handed over twice.

| Supervisor | Longest pause (s) |
|---|---|
| Starts an interpreter for each node, without cached bytecode | 2.6 |
| With cached bytecode, as after `pip install` | 2.1 |
| **Forks a node's first process, unless the installed release has changed** | 0.7, 0.9, 1.1 |

A start at idle priority would be general, but an unprivileged process cannot leave that priority.

A rolling restart of that deployment then paused for 2.45 s. A gateway opened its port 1.7 s before its compilers ran, and held the submissions that it got. It now opens the port last.
I took that for the cause, but the pause stayed at 2.5 to 2.9 s. Three more changes followed:

| Cause | Pause (s) | Fix |
|---|---|---|
| A host's next processes all loaded at once | Up to 1.7 | One at a time for every four cores |
| Each shard gave one more program to the open poll of the stopped sampler | 1.1 | A disconnection drops the poll |
| A client learned the gateways only once. After two repairs and a `remove-host`, it knew only the one that restarted | 2.5 | A response header changes with the gateways' URLs |

`benchmarks/online_changes.py members` then gave these longest pauses, on `small` with four closed-loop clients. Up to ten hosts share the four cores, so a starting process stalls every host.

| Step | Run 1 (s) | Run 2 (s) | With an S3 archive (s) |
|---|---|---|---|
| 3 coordinators and 1 shard to 5 and 4 | 1.25 | 1.54 | 1.75 |
| A coordinator's host is killed and replaced, the worse of two | 1.19 | 1.38 | 1.73 |
| It returns with its old disk | 0.96 | 0.83 | 1.93 |
| `remove-host` of a running coordinator | 1.07 | 0.88 | **2.30** |
| A rolling restart to a later release, and `upgrade` | 1.50 | 1.26 | 1.73 |
| Back to 3 coordinators | 1.06 | 0.99 | 0.94 |

No program failed, earlier results were byte-identical, and the audits were clean. Two earlier runs with the archive had pauses of 3.2 and 7.8 s, and 724 and 2,943 pairs that were final too late for P5.
The second shared its cores with the transfer below. In the first, replicas logged stalls of up to 500 ms while a coordinator's processes started.

On 192 processors in two regions, with and without their own schedulers, resizes, testbed updates and a repair paused for at most 1.1 s, in one run each.

## The throttle

`benchmarks/storage.py repair` replaces a replica of a shard with a million programs (3.3 GiB), and runs `adjacent` at 8 programs/s for 40 s, alternately with the learner stopped and running. Three
coordinators, one shard, two workers and the generator had three cores, and the learner the fourth. Each window has 250 to 300 programs, so its p99 is its third-longest wait.

| Seed | Median wait (s), without and with the transfer | p99 (s) | Change of p99 | Transferred (MiB) |
|---|---|---|---|---|
| 0 | 0.59, 0.61 | 1.02, 0.91 | -10% | 310 |
| 1 | 0.61, 0.66 | 0.86, 0.94 | +9% | 156 |
| 2 | 0.60, 0.62 | 0.89, 0.90 | +1% | 108 |

A saturated cluster was not measured. The transfer ran at 3 to 8 MiB/s, also without load, and the learner was a voter after 1,003 s, of which it was stopped for about 140. Its peak memory was 172 MiB, and the leader's 217.

## The playbooks over SSH

`benchmarks/ssh_deployment.py` makes five hosts from namespaces, each with an sshd, a login user with `sudo`, and its own installation. A real systemd would change the machine's control groups, so a script stands in for
`systemctl`. It applies the unit's user, environment, directories and read-only file system, but not its limits or restarts.

The first run showed that the service user had no writable cache. Every start of a worker or spare compiled the kernel for 28 s, so after a power failure `remove-host --lost` found the added host silent.
The unit now has a cache directory. `deploy.yml` also did not copy the archive's credentials, which a spare host needs once it takes replicas.
The second run passed every step with TLS, paused clients for at most 1.33 s, and had a clean audit of 3,922 programs.
