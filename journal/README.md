# Journal

Each entry records a problem, the options that were tried with their numbers, the wrong guesses, and the choice. An entry
describes the code of its time, and a later one may replace it; the [manual](../README.md#documentation) describes the present.

## The main design decisions

| Question | Answer |
|---|---|
| [Why is a pair reserved before it exists?](reservation.md) | Only one coordinator trip fits its lifetime. |
| [Why does the physics ignore when messages really arrive?](declared-time.md) | Otherwise the hosts' latency changes the results. |
| [Why are the devices a compiled kernel?](data-plane.md) | Python objects that negotiated each hop took most of the CPU time. |
| [What if one controller is not enough?](regions.md) | Each region gets its own, and a backbone runs the programs that cross them. |
| [Why do most gates not wait for corrections?](pauli-frames.md) | That wait was 15 of a dependent gate's 17 ms. |
| [How does the ledger keep up with the pairs?](leases-and-reports.md) | One lease covers a window of operations, and reports are joined in batches. |
| [What may a replica do with a disk that could be old?](restart-rule.md) | Its vote does not count until it has caught up. |
| [When is a log known to be complete?](recovery.md) | One rule decides that for starts, backups and forced recovery. |
| [How do replicas join and leave?](membership.md) | One step at a time, and safely with old disks. |
| [How does a running cluster change?](cluster-map.md) | The catalog replicates a numbered map of it. |
| [Which map counts after a restore?](map-authority.md) | Only the one in the catalog's log. |
| [How is the testbed shared?](one-share-measure.md) | By one measure of usage, in place of five that disagreed. |
| [Where does a program run?](placement.md) | Where it adds the least to all programs' durations. |
| [Why is a circuit rewritten?](circuit-rewriting.md) | One pair can serve many gates. |
| [Why does a program run many times?](default-executions.md) | Shots of one execution share its waits, which made error bars wrong. |
| [Why does an execution run again after a rollback?](repeated-executions.md) | The waits and queues that it lost cannot be rebuilt. |
| [Why are counts refused instead of approximated?](exact-relaxation-by-default.md) | A script never reads the note that says so. |
| [Why does large data move in pieces?](bulk-data.md) | One large message stalled every leader in turn. |
| [Where do old results go?](archive.md) | To an object store, because no disk holds a year of them. |
| [Who may erase an archived object?](archive-ownership.md) | The history that wrote it, until an operator hands it over. |
| [What was checked before the release?](release-check.md) | The promises under faults, the upgrade, and 10,707 seeds, of which 22 failed. |
| [How are rare failures tested?](fault-simulation.md) | The production nodes run on a virtual clock, network and disk. |

## Devices and routes

- [Claiming a multi-hop route](claim-protocols.md)
- [Parallel or sequential swapping](swapping.md)
- [Slots are lent to links, not claimed by operations](slot-credits.md)
- [Requesting a pair before its operation is ready](early-requests.md)
- [The hosts' pauses are no idle time](hosts-pauses.md)
- [Noise per program](program-noise.md)
- [Which worker hosts which device](device-assignment.md)
- [Moving a dead worker](worker-failover.md)
- [Multi-hop routes on a slow network](network-latency.md)
- [How far long routes can go](long-route-limit.md)
- [Long routes on small hosts](long-routes-on-small-hosts.md)
- [Why links idle under `adjacent`](idle-links.md)
- [Long and crossing programs](crossing-programs.md)
- [Purification](purification.md)
- [Giving a retry an idle route](idle-route-for-retries.md)

## Ledger

- [The ledger in blocks](ledger-blocks.md)
- [What remains of an operation's CPU time](remaining-cpu-time.md)
- [Followers that do not join, and batching that follows the load](ledger-deltas.md)
- [CPU time of the ledger replicas](ledger-cpu.md)
- [The cost of a shard's leader on a small host](leader-cost.md)
- [Ledger memory grew at peak load](ledger-memory-growth.md)
- [Final states that clients can read](commit-times.md)
- [Final states within a second on slow hosts](finality.md)
- [Final states in time under a slow leader](slow-leaders.md)
- [A small program waits for no interval](prompt-reports.md)
- [Followers forward a loaded leader's entries](forwarded-replication.md)
- [Load and changes of leader](load-and-elections.md)
- [Saturated shard leaders](saturated-leaders.md)
- [Final states by construction](final-by-construction.md)
- [Heralds of a lost worker](lost-heralds.md)
- [Copies before heralds](herald-copies.md)
- [Relays sync their copies of heralds](synced-herald-copies.md)
- [Final states on starved hosts](starved-hosts.md)
- [What is stored of a program](stored-programs.md)
- [The largest program](large-programs.md)
- [Listings from an index by user](listing-index.md)

## Consensus and storage

- [One function chooses the leader](leader-choice.md)
- [Consensus: stalls, failover and the record store](consensus-performance.md)
- [Losing a coordinator at peak load](failover.md)
- [Catching up at peak load](catch-up.md)
- [The record store with 100,000 programs](record-store-scale.md)
- [The end marker](end-marker.md)
- [Packed tombstones](packed-tombstones.md)
- [Rebuilding a shard from its records](shard-salvage.md)
- [A shard's outage stays with that shard](partial-outages.md)

## Scheduling

- [Admission and fair share](admission.md)
- [Admission's closed forms on the kernel](admission-on-the-kernel.md)
- [One fair queue and preemption, in place of reserves](fair-share.md)
- [Running fewer programs on slow hosts](load-shedding.md)
- [Deadlines for batches of different circuits](mixed-batches.md)
- [Estimates](estimates.md)
- [Placement once links, and not corrections, limit programs](placement-with-frames.md)
- [What limits `mixed`, and what placement can still gain](placement-horizon.md)
- [Where mixed traffic loses its goodput](mixed-traffic.md)
- [The p99 wait of `mixed`](tail-of-mixed-waits.md)
- [Scheduling by region](regional-scheduling.md)
- [The catalog leader's load at 320 processors](catalog-load.md)
- [The catalog through a failure at 320 processors](catalog-failover.md)
- [What a program costs the catalog](cost-of-admission.md)

## Compiler

- [Circuit parser](circuit-parser.md)
- [Typed evaluation of OpenQASM 3](typed-evaluation.md)
- [Loops on measured bits](loops-on-measured-bits.md)
- [Runaway loops and large Stim noise](runaway-sources.md)
- [Automatic partitioning](automatic-partitioning.md)
- [Batches](batches.md)
- [Default executions on the routes that a program gets](executions-on-real-routes.md)
- [The CPU time of small programs](small-programs.md)
- [Taking coordination out of a small program's submission](early-admissions.md)

## Sampler

- [Sampling Clifford circuits](sampling-clifford.md)
- [Sampling non-Clifford circuits](sampling-state-vector.md)
- [Exact sampling of wide circuits](sampling-wide-circuits.md)
- [Errors as sparse bits, and the noise of data qubits](sampling-noise.md)
- [The sampling budget and its cost model](sampling-cost-model.md)
- [Sharing the samplers](sampling-fair-share.md)
- [Pauli targets in Stim's observables](pauli-targets-in-observables.md)

## Gateway and clients

- [Gateway: incomplete streams, unknown outcomes, tokens and the dashboard](gateway-http.md)
- [Sharing a gateway's compilers](gateway-compile-queue.md)
- [Authorization at the commit, and requests that outlive their outcome](authorization-and-stale-requests.md)
- [No server can stop an attempt that a proxy delays past a refusal](delayed-attempts.md)
- [Results as an Arrow stream](arrow-results.md)
- [The dashboard during failures](dashboard-failover.md)
- [Failover in the client and the load generator](client-failover.md)
- [The client on other systems, and its lowest dependencies](client-portability.md)
- [Circuits of PennyLane, Cirq and pytket](library-exporters.md)
- [Their exports are compared with their matrices](checked-library-exports.md)
- [`transpile` is checked against its own input](transpile-input.md)
- [Explanations, sweeps and the Qiskit adapter](researcher-tools.md)
- [Output directories only gain files](output-directories.md)
- [Dashboards on many gateways](aggregators.md)
- [One request for a dashboard's refresh](dashboard-refresh.md)

## Processes and deployment

- [Planning a deployment](deployment-layout.md)
- [Trials of a changing deployment](deployment-trials.md)
- [Immutable testbed versions](testbed-versions.md)
- [Starting and stopping node processes](process-supervision.md)
- [Running without real-time priority](unprivileged-scheduling.md)
- [The socket runner](socket-runner.md)
- [What it costs to move a message between workers](worker-transport.md)
- [Keeping corrections on time on a busy machine](worker-latency.md)
- [Connections that do not grow with the cluster](connections.md)

## Measurements

- [The baseline](baseline.md)
- [What limits goodput](roofline.md)
- [The roofline of each role](roofline-0.7.md)
- [The roofline of a one-core host](one-core-roofline.md)
- [A worker's CPU time is cache misses](worker-cpu.md)
- [What a controller's time goes to](controller-cost.md)
- [The kernel on one-core hosts](small-hosts.md)
- [A worker or a relay that needs more than its core](executor-overload.md)
- [Throttles, stall detectors and constants](throttle-count.md)
- [One-core hosts in the simulator](simulated-hosts.md)
- [Scaling to a thousand one-core machines](scaling.md)
- [`service` on 400 hosts](service-at-scale.md)
- [Where the time goes](where-the-time-goes.md)
- [Waits at full size](waits-at-full-size.md)
- [Release 0.8.0 at full size](release-at-full-size.md)
- [The cost per program outside the devices](cost-per-program.md)
- [The wait of a small program on an idle cluster](idle-wait.md)
- [The speed of the virtual clock](virtual-clock.md)
- [What the fixes of 0.6.0 and 0.8.0 cost](cost-of-correctness-fixes.md)
- [Benchmark workloads and their bound](benchmark-workloads.md)
- [Waits, `service`, and a load generator in several processes](service-workload.md)
- [Reproducing the failures at scale](scale-failures.md)
- [Measurements for the releases](release-measurements.md)
- [Measuring the peers](peers.md)
- [The run time of the tests](test-run-time.md)

## Independent checks

- [Checking the promises from outside](promise-check.md)
- [Bugs found by the simulator and by chaos runs](bugs-found.md)
- [Simulating all combinations of submission fields](submission-combinations.md)
- [Checking the changes since 0.1.0](upgrade-check.md)
- [An independent check of declared time and Pauli frames](independent-device-check.md)
- [An independent check of changes to a running cluster](independent-change-check.md)
- [An independent check of the kernel](independent-kernel-check.md)
- [An independent check of regions](independent-region-check.md)
- [An independent check of start-up, backup and forced recovery](independent-recovery-check.md)
- [An independent review of the tests that changed since 0.7.0](independent-test-review.md)
- [Independent review of 0.5.0](independent-review.md)
- [An independent trial of 0.4.0](independent-trial.md)
- [Trial as a new user](new-user-trial.md)

## Bugs

[`bugs/`](bugs) has one entry for each plain bug, with its symptom, cause and fix.
