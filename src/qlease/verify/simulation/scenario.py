"""One seeded simulation: a random cluster, workload and fault schedule, then recovery and an audit."""

import contextlib
import traceback
from collections.abc import Iterator
from random import Random
from types import NoneType
from typing import Any, Final

import msgspec

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import ProgramNoise, Testbed, TestbedSpec, build_grid_links
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.catalog_api import CreateUser, SetArchivePolicy, User
from qlease.protocol.layout import Layout
from qlease.protocol.tokens import hash_token
from qlease.storage.replica_storage import DEFAULT_LIMITS, Limits
from qlease.verify.audit.evidence import AuditReport, Violation
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import NodeTypes, SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.deployment import SimulatedDeployment
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.gateway import SimulatedGateway
from qlease.verify.simulation.lasting_faults import LASTING_KINDS, LastingFault
from qlease.verify.simulation.map_changes import SimulatedOperator, draw_change
from qlease.verify.simulation.map_monitor import MapMonitor
from qlease.verify.simulation.restores import AbandonedHistory, SimulatedRestore
from qlease.verify.simulation.retries import RetrySchedule
from qlease.verify.simulation.scheduling_monitor import SchedulingMonitor

FAULT_PERIOD_NS: Final = 2 * SECOND
MAX_FAULT_DURATION_NS: Final = 2 * SECOND
# Some faults last three times as long, past the lease duration and the time for which finished programs stay in memory.
LONG_FAULT_PROBABILITY: Final = 0.05
# Most faults start within a typical program's duration of a submission, and then wait for the devices to be at work.
AIMED_FAULT_PROBABILITY: Final = 0.7
MAX_FAULT_DELAY_NS: Final = SECOND
PROGRAM_DURATION_NS: Final = 300 * MILLISECOND
# Lower seeds use the default `claim_protocol`. From this one on, seeds take the others in turn.
FIRST_CLAIM_PROTOCOL_SEED: Final = 1_000_000
SLOW_HOST_SETTINGS: Final = Settings(election_timeout_ms=400.0, max_late_share=0.01)
OTHER_CLAIM_PROTOCOLS: Final = ("calendar-release", "calendar", "try-release", "wound-wait")
# From this seed on, the network is slower and has jitter, and most seeds use the settings for one-core hosts.
FIRST_SLOW_NETWORK_SEED: Final = 2_000_000
SLOW_LATENCIES_US: Final = (50, 400, 800, 1200, 2200)
# Half of those seeds stay idle for this long, until the catalog has measured the network.
MEASURED_START_NS: Final = 6 * SECOND
# From this seed on, seeds draw like the first ones, but also slow disks and partial partitions, of which one lasts.
FIRST_LASTING_FAULT_SEED: Final = 3_000_000
# From this seed on, seeds have every kind of fault, none of which lasts, and an operator changes the cluster map.
FIRST_MAP_CHANGE_SEED: Final = 100_000_000
# From this seed up to the next range, submissions are also repeated, delayed and refused while shards are added.
FIRST_RETRY_SEED: Final = 150_000_000
# From this seed on, the cluster is also a deployment whose hosts are lost, removed and upgraded, and may archive.
FIRST_DEPLOYMENT_SEED: Final = 200_000_000
# From this seed on, the deployment was restored, hosts return from the abandoned history, and changes are aborted.
FIRST_RESTORE_SEED: Final = 300_000_000
# From this seed on, the testbed has regions, and the ranges above repeat.
FIRST_REGIONAL_SEED: Final = 1_000_000_000
# From this seed on, most programs purify or have a minimum pair fidelity, and the ranges above repeat.
FIRST_PURIFYING_SEED: Final = 2_000_000_000
# From this seed on, each region has its own scheduler, more programs compete for few data qubits, and the ranges below
# `FIRST_REGIONAL_SEED` repeat.
FIRST_SCHEDULER_SEED: Final = 5_000_000_000
# From this seed on, a stream of short programs also keeps the schedulers' leases, so that they admit many early.
FIRST_STREAM_SEED: Final = 7_000_000_000
MAP_CHANGE_TIMEOUT_NS: Final = 60 * SECOND
# Small limits make short runs split commands, roll segments, compact the log and transfer snapshots.
SMALL_LIMITS: Final = Limits(
    message_bytes=4096, window_bytes=32_768, segment_bytes=8192, snapshot_interval_bytes=16_384
)


class SeedResult(msgspec.Struct):
    """`fingerprint` digests the final replicated state and the event count, so equal runs have equal ones."""

    seed: int
    description: str
    faults: list[str]
    fault_counts: dict[str, int]
    report: AuditReport
    virtual_time_s: float
    fingerprint: str


def run_seed(seed: int, node_types: NodeTypes | None = None, is_pooling: bool = False) -> SeedResult:
    """Run the scenario of `seed`. An exception of a node is reported as a violation."""
    random = Random(seed)
    layout = draw_layout(random)
    if seed % FIRST_PURIFYING_SEED >= FIRST_REGIONAL_SEED:
        layout = draw_regions(layout, random)
    if has_schedulers := seed >= FIRST_SCHEDULER_SEED:
        testbed = msgspec.structs.replace(layout.testbed, data_qubits=random.choice((2, 3, 256)))
        layout = msgspec.structs.replace(layout, testbed=testbed, has_regional_schedulers=True)
    elif seed >= FIRST_PURIFYING_SEED:
        # Otherwise two sequential rounds succeed too seldom to finish within the time for recovery.
        layout = msgspec.structs.replace(layout, testbed=msgspec.structs.replace(layout.testbed, pair_lifetime_ms=90))
    index = seed % FIRST_REGIONAL_SEED
    has_lasting_fault = FIRST_LASTING_FAULT_SEED <= index < FIRST_MAP_CHANGE_SEED
    if has_slow_network := FIRST_SLOW_NETWORK_SEED <= index < FIRST_LASTING_FAULT_SEED:
        layout = _draw_slow_host_settings(layout, random)
        is_pooling = is_pooling or random.random() < 0.15
    elif FIRST_CLAIM_PROTOCOL_SEED <= index < FIRST_SLOW_NETWORK_SEED:
        layout = _select_claim_protocol(layout, seed)
    if is_pooling:
        layout = _select_pooling(layout)
    latency_ns = random.choice(SLOW_LATENCIES_US if has_slow_network else (20, 100, 400)) * MICROSECOND
    cluster = SimulatedCluster(
        layout,
        seed,
        latency_ns=latency_ns,
        jitter_ns=latency_ns // 3 if has_slow_network else 0,
        sync_ns=(200 * MICROSECOND, random.choice((1, 5, 20)) * MILLISECOND),
        storage_limits=random.choice((DEFAULT_LIMITS, SMALL_LIMITS)),
        node_types=node_types,
        create_gateway=SimulatedGateway,
    )
    injector, auditor = FaultInjector(cluster, random), SimulatedAuditor(cluster)
    if random.random() < 0.5:
        injector.skew_clocks()
    if has_slow_network and random.random() < 0.5:
        cluster.run_until(MEASURED_START_NS)
    scheduling = SchedulingMonitor(cluster) if has_schedulers else None
    submissions_ns = _submit_programs(cluster, random) + (_add_competition(cluster, random) if has_schedulers else [])
    submissions_ns += _add_stream(cluster, random) if seed >= FIRST_STREAM_SEED else []
    kinds = [*injector.all_kinds, *LASTING_KINDS * 3] if has_lasting_fault else injector.kinds
    operator = SimulatedOperator(cluster)
    if index >= FIRST_DEPLOYMENT_SEED:
        operator = _schedule_deployment(cluster, injector, random)
    if index >= FIRST_RESTORE_SEED:
        _schedule_restore(cluster, injector, operator, layout, random)
    maps = MapMonitor(cluster) if index >= FIRST_MAP_CHANGE_SEED else None
    if index >= FIRST_MAP_CHANGE_SEED:
        kinds, submissions_ns = (
            injector.all_kinds,
            _schedule_changes(cluster, injector, operator, random, submissions_ns),
        )
    end_ns, lasting_fault = schedule_faults(cluster, injector, random, submissions_ns, kinds), None
    if isinstance(operator, SimulatedDeployment):
        # The operator has begun everything by then.
        end_ns = max(end_ns, FAULT_PERIOD_NS)
    retries = RetrySchedule(cluster, operator, random) if FIRST_RETRY_SEED <= index < FIRST_DEPLOYMENT_SEED else None
    if retries is not None:
        end_ns = max(end_ns, retries.end_ns)
    if has_lasting_fault:
        start_ns = random.choice(submissions_ns) + random.randrange(PROGRAM_DURATION_NS)
        end_ns, lasting_fault = max(end_ns, start_ns), LastingFault(cluster, injector, random, start_ns)
    report = AuditReport()
    with report_exceptions(cluster, auditor, report):
        cluster.run_until(end_ns)
        for violation in lasting_fault.check_progress() if lasting_fault else ():
            report.add_violation(violation)
        if not cluster.simulator.wait_until(lambda: not operator.pending_count, MAP_CHANGE_TIMEOUT_NS):
            change = cluster.cluster_map.change
            message = f"the operator has not finished; the change is {change and (change.description, change.phase)}"
            report.add_violation(Violation("liveness", "cluster map", message))
        for violation in maps.check_after_changes() if maps else ():
            report.add_violation(violation)
        report.merge(auditor.audit_after_recovery())
        for violation in retries.check_gateways() if retries else ():
            report.add_violation(violation)
        for violation in scheduling.check_after_programs() if scheduling else ():
            report.add_violation(violation)
    return build_seed_result(cluster, injector, auditor, report)


@contextlib.contextmanager
def report_exceptions(cluster: SimulatedCluster, auditor: SimulatedAuditor, report: AuditReport) -> Iterator[None]:
    try:
        yield
    except Exception:
        report.add_violation(Violation("liveness", f"at {cluster.time_ns / SECOND:.6f} s", traceback.format_exc()))
        # The exception may be the symptom of a broken promise, or may recur when the logs are replayed.
        with contextlib.suppress(Exception):
            report.merge(auditor.audit_disks())


def build_seed_result(
    cluster: SimulatedCluster, injector: FaultInjector, auditor: SimulatedAuditor, report: AuditReport
) -> SeedResult:
    return SeedResult(
        cluster.simulator.seed,
        _describe_cluster(cluster),
        injector.log,
        dict(injector.counts),
        report.omit_explained_violations(),
        cluster.time_ns / SECOND,
        auditor.compute_fingerprint(),
    )


def draw_layout(random: Random) -> Layout:
    row_count, column_count = random.choice(((1, 3), (1, 6), (2, 3), (2, 4), (4, 1)))
    testbed = TestbedSpec(
        processor_count=row_count * column_count,
        links=build_grid_links(row_count, column_count),
        communication_qubits=random.choice((2, 3, 8, 8)),
        memory_loss_probability=random.choice((0.001, 0.2)),
        swap_success_probability=random.choice((1.0, 0.8)),
        seed=random.randrange(1000),
    )
    settings = Settings(
        swapping=random.choice(("parallel", "parallel", "sequential")),
        feed_forward=random.choice(("relay",) * 7 + ("ledger",)),
        lease_window=random.choice((16, 2048)),
        max_running_programs=random.choice((2, 400, 400)),
        max_queued_programs=random.choice((1, 200, 200)),
        corrections=random.choice(("frame",) * 6 + ("local", "wait")),
        lookahead_ms=random.choice((Settings().lookahead_ms,) * 3 + (0.0,)),
        trace=True,
    )
    worker_count = random.choice((1, 2, 2, 3, 4, None if len(testbed.links) <= 3 else 3))
    coordinator_count, shard_count = random.choice(((3, 1), (3, 1), (3, 2), (5, 1)))
    return build_layout(
        testbed,
        worker_count,
        has_own_controller=testbed.seed % 2 == 1,
        gateway_count=random.choice((1, 2)),
        coordinator_count=coordinator_count,
        shard_count=shard_count,
        settings=settings,
    )


def draw_regions(layout: Layout, random: Random) -> Layout:
    """Return `layout` on a testbed with two or three regions."""
    row_count, column_count = random.choice(((1, 6), (2, 3), (2, 4), (6, 1), (3, 3)))
    testbed = msgspec.structs.replace(
        layout.testbed,
        processor_count=row_count * column_count,
        links=build_grid_links(row_count, column_count),
        communication_qubits=random.choice((4, 5, 8)),
    )
    region_count = random.choice((2, 2, 3))
    workers = assign_devices(Testbed(testbed), 1 + region_count * random.choice((2, 2, 3)), True, region_count)
    return msgspec.structs.replace(layout, testbed=testbed, processor_workers=workers[0], link_workers=workers[1])


def _draw_slow_host_settings(layout: Layout, random: Random) -> Layout:
    """Return `layout` with any claim protocol, and usually with `SLOW_HOST_SETTINGS`."""
    defaults = msgspec.structs.asdict(Settings())
    changes = {
        name: value for name, value in msgspec.structs.asdict(layout.settings).items() if value != defaults[name]
    }
    settings = msgspec.structs.replace(
        SLOW_HOST_SETTINGS if random.random() < 0.7 else Settings(),
        claim_protocol=random.choice((layout.settings.claim_protocol,) * 7 + OTHER_CLAIM_PROTOCOLS),
        # A program that has no usable route must fail within the time for recovery.
        unavailable_timeout_s=20,
        **changes,
    )
    return msgspec.structs.replace(layout, settings=settings)


def _select_claim_protocol(layout: Layout, seed: int) -> Layout:
    protocol = OTHER_CLAIM_PROTOCOLS[seed % len(OTHER_CLAIM_PROTOCOLS)]
    return msgspec.structs.replace(layout, settings=msgspec.structs.replace(layout.settings, claim_protocol=protocol))


def _select_pooling(layout: Layout) -> Layout:
    """Return `layout` under `reserve-after-herald`, with round trips of which two fit the pair lifetime."""
    return msgspec.structs.replace(
        layout,
        testbed=msgspec.structs.replace(layout.testbed, coordinator_round_trip_ms=(1, 10)),
        settings=msgspec.structs.replace(layout.settings, policy="reserve-after-herald"),
    )


def _describe_cluster(cluster: SimulatedCluster) -> str:
    layout, testbed = cluster.layout, cluster.layout.testbed
    return (
        f"{layout.coordinator_count} coordinators, {layout.shard_count} shards, {layout.worker_count} workers, "
        f"{len(layout.regional_controllers)} regions{' with schedulers' * layout.has_regional_schedulers}, "
        f"{testbed.processor_count} processors with {testbed.communication_qubits} slots, {len(testbed.links)} links, "
        f"{layout.settings.claim_protocol} claims, {layout.settings.swapping} swapping, "
        f"feed-forward through the {layout.settings.feed_forward}, {layout.settings.policy}, "
        f"{layout.settings.corrections} corrections, {layout.settings.lookahead_ms:g} ms of lookahead, "
        f"a worker tick of {layout.settings.worker_tick_us:g} us, "
        f"{(cluster.simulator.latency_ns + cluster.simulator.jitter_ns) / MILLISECOND:.2g} ms of one-way latency"
    )


def _schedule_deployment(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> SimulatedDeployment:
    deployment, schedule = SimulatedDeployment(cluster, injector, random), cluster.simulator.schedule
    for _ in range(random.choice((0, 1, 1, 1, 1, 2))):
        schedule(random.randrange(FAULT_PERIOD_NS // 2), deployment.start_host_change, random.random() < 0.8)
    if random.random() < 0.3:
        schedule(random.randrange(FAULT_PERIOD_NS), deployment.start_upgrade)
    if random.random() < 0.3:
        injector.record_event("archive", "after 0 s")
        cluster.object_store.put_identity("s3://archive")
        deployment.start_task(cluster.client.call(cluster.groups[0], SetArchivePolicy("s3://archive", 0), NoneType))
    return deployment


def _schedule_restore(
    cluster: SimulatedCluster, injector: FaultInjector, operator: SimulatedOperator, layout: Layout, random: Random
) -> None:
    (history := AbandonedHistory(layout, random)).make_random_changes()
    operator.start_task(SimulatedRestore(cluster, injector, history, random).return_random_hosts())
    for _ in range(random.randint(0, 2)):
        delay_ns = random.randrange(PROGRAM_DURATION_NS)
        cluster.simulator.schedule(random.randrange(FAULT_PERIOD_NS), operator.start_abort, delay_ns)


def _schedule_changes(
    cluster: SimulatedCluster,
    injector: FaultInjector,
    operator: SimulatedOperator,
    random: Random,
    submissions_ns: list[int],
) -> list[int]:
    """Begin changes near submissions, and submit more programs after them. Return the times of all submissions."""

    def choose_fields(layout: Layout) -> dict[str, Any]:
        fields = draw_change(random, layout)
        if cluster.cluster_map.addresses:
            # `add-host` and `remove-host` set the spares of a deployment.
            fields.pop("spare_count", None)
        injector.counts.update(f"changed {key}" for key in fields)
        injector.log.append(f"{cluster.time_ns / SECOND:.4f} s: change, {fields}")
        return fields

    for _ in range(random.randint(1, 3)):
        time_ns = max(
            random.choice(submissions_ns) + random.randrange(-2 * PROGRAM_DURATION_NS, PROGRAM_DURATION_NS),
            cluster.time_ns,
        )
        cluster.simulator.schedule(time_ns, operator.start_change, choose_fields)
    return (
        submissions_ns
        + _submit_programs(cluster, random, FAULT_PERIOD_NS // 2)
        + _submit_programs(cluster, random, 2 * FAULT_PERIOD_NS)
    )


def _submit_programs(cluster: SimulatedCluster, random: Random, delay_ns: int = 0) -> list[int]:
    """Return the times of the submissions."""
    processor_count, times_ns = cluster.layout.testbed.processor_count, []
    is_purifying = FIRST_PURIFYING_SEED <= cluster.simulator.seed < FIRST_SCHEDULER_SEED
    for index in range(random.randint(2, 5)):
        processors = random.sample(range(processor_count), random.randint(2, 3))
        program = generate_mirror_program(
            random,
            partition=processors * random.randint(1, 2),
            gate_count=random.randint(10, 50),
            pinned=random.random() < 0.6,
            executions=random.choice((1, 1, 2, 4)),
            condition_count=random.choice((0, 3)),
            is_clifford=random.random() < 0.6,
        )
        at_ns = cluster.time_ns + delay_ns + (random.randrange(FAULT_PERIOD_NS * 3 // 4) if index else 0)
        job = cluster.submit(
            _draw_quality(program.submission, random) if is_purifying else program.submission,
            f"user-{random.randrange(2)}",
            at_ns=at_ns,
            expected=program.expected,
            retry_overload=random.random() < 0.7,
            follow_results=random.random() < 0.7,
        )
        if random.random() < 0.15:
            cluster.cancel(job, at_ns + random.randrange(PROGRAM_DURATION_NS))
        times_ns.append(at_ns)
    return times_ns


def _add_competition(cluster: SimulatedCluster, random: Random) -> list[int]:
    """Submit a burst, in which one user has a quota and some programs a deadline. Return the time of each."""
    user = User("limited", max_active_programs=random.randint(1, 2))
    cluster.client.start_task(cluster.client.call(cluster.groups[0], CreateUser(user, hash_token(user.name)), User))
    start_ns = cluster.time_ns + random.randrange(FAULT_PERIOD_NS // 2, FAULT_PERIOD_NS * 3 // 4)
    times_ns = [start_ns + random.randrange(PROGRAM_DURATION_NS) for _ in range(random.randint(3, 8))]
    for at_ns in times_ns:
        processors = random.sample(range(cluster.layout.testbed.processor_count), random.randint(2, 4))
        program = generate_mirror_program(random, partition=processors * 2, gate_count=30, pinned=random.random() < 0.7)
        submission = msgspec.structs.replace(program.submission, deadline_s=random.choice((None, None, 600.0)))
        name = random.choice((user.name, "user-0", "user-1"))
        cluster.submit(submission, name, at_ns=at_ns, expected=program.expected, retry_overload=random.random() < 0.7)
    return times_ns


def _add_stream(cluster: SimulatedCluster, random: Random) -> list[int]:
    """Submit short programs at random times within about a second. Return the time of each."""
    start_ns = cluster.time_ns + random.randrange(FAULT_PERIOD_NS // 2, FAULT_PERIOD_NS * 3 // 4)
    times_ns = [start_ns + random.randrange(SECOND) for _ in range(30)]
    for at_ns in times_ns:
        program = generate_mirror_program(random, partition=[0, 1], gate_count=6, pinned=False)
        job = cluster.submit(program.submission, "user-0", at_ns=at_ns, expected=program.expected, retry_overload=True)
        if random.random() < 0.1:
            cluster.cancel(job, at_ns + random.randrange(100 * MILLISECOND))
    return times_ns


def _draw_quality(submission: Submission, random: Random) -> Submission:
    minimum, round_count = random.choice(((None, None), (None, 1), (None, 2), (0.8, None), (0.88, None)))
    noise = random.choice((None, ProgramNoise(initial_fidelity=0.93)))
    return msgspec.structs.replace(submission, noise=noise, min_pair_fidelity=minimum, purification_rounds=round_count)


def schedule_faults(
    cluster: SimulatedCluster, injector: FaultInjector, random: Random, submissions_ns: list[int], kinds: list[str]
) -> int:
    """Return a time by which every fault has ended."""
    start_ns = end_ns = cluster.time_ns
    # A seed uses few kinds, so that rare combinations of them repeat within one run.
    kinds = random.sample(kinds, random.randint(1, 5))
    cluster.simulator.schedule(start_ns + random.randrange(FAULT_PERIOD_NS // 2), injector.copy_disks)
    for _ in range(random.randint(1, 7)):
        duration_ns = round(MAX_FAULT_DURATION_NS / 400 ** random.random() ** 2)
        duration_ns *= 3 if random.random() < LONG_FAULT_PROBABILITY else 1
        time_ns = deadline_ns = start_ns + random.randrange(FAULT_PERIOD_NS)
        if random.random() < AIMED_FAULT_PROBABILITY:
            time_ns = random.choice(submissions_ns) + random.randrange(PROGRAM_DURATION_NS)
            deadline_ns = time_ns + MAX_FAULT_DELAY_NS
        end_ns = max(end_ns, deadline_ns + duration_ns)
        fault = (random.choice(kinds), duration_ns, deadline_ns)
        cluster.simulator.schedule(time_ns, injector.inject_fault_when_busy, *fault)
    return end_ns
