"""The ledger against the devices' traces when a worker cannot report its heralds. All times are virtual."""

import pytest
from msgspec.structs import replace

from qlease.ledger.state import program_registry
from qlease.model.program import ProgramStatus
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.ledger_api import CancelProgram
from qlease.protocol.versions import FIRST_GATED_VERSION, RELEASE_0_8_VERSION
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import START_UNIX_NS
from tests.verify.harness import (
    WAITING_SETTINGS,
    build_line_testbed,
    create_cluster,
    list_heralds,
    submit_mirror_program,
    wait_for_results,
)

LINK = 1
CONTROLLER = "worker-0"
NETWORK_LATENCY_NS = MILLISECOND


def wait_for_herald(cluster):
    """Run until a new herald of `LINK` has reached its ends, and its report has not left."""
    start_ns = cluster.time_ns

    def has_new_herald():
        return any(record.link == LINK and time_ns > start_ns for record, time_ns in list_heralds(cluster))

    assert cluster.simulator.wait_until(has_new_herald, SECOND)
    cluster.simulator.run_for(NETWORK_LATENCY_NS)


def crash_worker(cluster, worker):
    cluster.crash_node(worker)
    return lambda: cluster.start_node(worker)


def restart_worker(cluster, worker):
    crash_worker(cluster, worker)()
    return lambda: None


def isolate_worker(cluster, worker):
    return cluster.simulator.partition_network([worker], [name for name in cluster.simulator.hosts if name != worker])


def separate_from_shard(cluster, worker):
    return cluster.simulator.partition_network([worker], cluster.groups[1])


@pytest.mark.parametrize("inject_fault", [crash_worker, restart_worker, isolate_worker, separate_from_shard])
@pytest.mark.parametrize(("worker_count", "worker"), [(4, CONTROLLER), (None, CONTROLLER), (None, "worker-2")])
@pytest.mark.parametrize("partition", [(1, 2) * 4, (0, 3) * 4])
def test_every_herald_that_reached_an_end_is_final_in_time(inject_fault, worker_count, worker, partition):
    """`worker-2` is the executor of an end of `LINK`."""
    cluster = create_cluster(worker_count=worker_count)
    auditor = SimulatedAuditor(cluster)
    job = submit_mirror_program(cluster, partition, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    wait_for_herald(cluster)
    fault_ns = cluster.time_ns
    end_fault = inject_fault(cluster, worker)
    cluster.simulator.run_for(900 * MILLISECOND)
    pairs = {pair.id: pair for pair in cluster.read_pairs(job)}
    expected_ids = [
        record.pair_id
        for record, time_ns in list_heralds(cluster)
        if time_ns <= fault_ns - NETWORK_LATENCY_NS and not record.is_lost
    ]
    assert [pair_id for pair_id in expected_ids if pair_id not in pairs or pairs[pair_id].state == "live"] == []

    end_fault()
    assert auditor.audit_after_recovery().violations == []
    final_pairs = {pair.id: pair for pair in cluster.read_pairs(job)}
    assert all(final_pairs[pair_id] == pairs[pair_id] for pair_id in expected_ids)


@pytest.mark.parametrize(("settings", "max_untraced_count"), [(WAITING_SETTINGS, 1), ({}, 0)])
def test_herald_is_dated_correctly_after_log_time_stood_still(settings, max_untraced_count):
    """A pair is untraced if the controller crashes after the relays have synced its copy, and before its birth."""
    cluster = create_cluster(worker_count=4, **settings)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (1, 2) * 4, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    wait_for_herald(cluster)
    names, crash_time_s = [*cluster.disks, CONTROLLER], (START_UNIX_NS + cluster.time_ns) / SECOND
    for name in names:
        cluster.crash_node(name)
    cluster.simulator.run_for(3 * SECOND)
    for name in names:
        cluster.simulator.hosts[name].wall_clock_offset_ns = -3 * SECOND
        cluster.start_node(name)
    assert auditor.audit_after_recovery().violations == []
    traced_times = {record.pair_id: record.time_ns / SECOND for record, _ in list_heralds(cluster)}
    pairs = cluster.read_pairs(job)
    untraced = [pair for pair in pairs if pair.id not in traced_times]
    assert len(untraced) <= max_untraced_count
    assert all(pair.reason == "lease_revoked" and 0 <= pair.heralded_at - crash_time_s <= 0.01 for pair in untraced)
    revoked = [pair for pair in pairs if pair.reason == "lease_revoked" and pair.id in traced_times]
    assert revoked
    assert [pair.heralded_at - traced_times[pair.id] for pair in revoked] == pytest.approx([0] * len(revoked), abs=0.01)


@pytest.mark.parametrize("inject_fault", [crash_worker, restart_worker])
@pytest.mark.parametrize("lifetime_ms", [4900, 8000])
def test_copies_of_heralds_outlast_a_long_pair_lifetime(inject_fault, lifetime_ms):
    cluster = create_cluster(build_line_testbed(4, pair_lifetime_ms=lifetime_ms), worker_count=1)
    auditor = SimulatedAuditor(cluster)
    wait_for_results(cluster, submit_mirror_program(cluster, (1, 2) * 4, gate_count=200), 5 * SECOND)
    wait_for_herald(cluster)
    end_fault = inject_fault(cluster, CONTROLLER)
    cluster.simulator.run_for(lifetime_ms * MILLISECOND + 2 * SECOND)
    end_fault()
    assert auditor.audit_after_recovery().violations == []


def cancel_with_unreported_heralds(cluster):
    """Cancel a program whose workers are cut off. Return its job and the function that ends the partition."""
    cluster.run_until(SECOND)
    job = submit_mirror_program(cluster, (1, 2) * 4, gate_count=400)
    assert cluster.simulator.wait_until(lambda: list_heralds(cluster), 5 * SECOND)
    workers = cluster.layout.list_workers()
    end_partition = cluster.simulator.partition_network(workers, sorted(cluster.simulator.hosts.keys() - workers))
    cluster.call(cluster.groups[1], CancelProgram(job.id, None), ProgramStatus)
    return job, end_partition


def list_unlisted_heralds(cluster, job):
    traced_ids = {record.pair_id for record, _ in list_heralds(cluster)}
    return sorted(traced_ids - {pair.id for pair in cluster.read_pairs(job)})


@pytest.mark.parametrize(("coordinator_count", "is_crash"), [(3, True), (3, False), (1, False)])
def test_heralds_of_a_cancelled_program_are_listed_after_a_long_outage(coordinator_count, is_crash):
    cluster, outage_ns = create_cluster(worker_count=1, coordinator_count=coordinator_count), 130 * SECOND
    job, end_partition = cancel_with_unreported_heralds(cluster)
    cluster.simulator.run_for(SECOND // 10)
    assert list_unlisted_heralds(cluster, job)
    for name in cluster.groups[1]:
        if is_crash:
            cluster.crash_node(name)
            cluster.simulator.schedule(cluster.time_ns + outage_ns, cluster.start_node, name)
        else:
            cluster.simulator.pause_node(name, outage_ns)
    cluster.simulator.run_for(outage_ns)
    end_partition()
    cluster.simulator.run_for(10 * SECOND)
    assert list_unlisted_heralds(cluster, job) == []


def test_small_time_scale_does_not_shorten_the_wait_for_unreported_heralds():
    cluster = create_cluster(build_line_testbed(4, time_scale=0.001), worker_count=1)
    job, _ = cancel_with_unreported_heralds(cluster)
    assert list_unlisted_heralds(cluster, job)
    cluster.simulator.run_for(900 * MILLISECOND)
    assert list_unlisted_heralds(cluster, job) == []


def cancel_without_controller(monkeypatch, relay_count, protocol_version=RELEASE_0_8_VERSION):
    """Crash the controller and `relay_count` relays, cancel their program, and run beyond the linger timeout."""
    monkeypatch.setattr(program_registry, "OPEN_WORKER_LINGER_NS", 4 * SECOND)
    layout = build_layout(build_line_testbed(4), 4, coordinator_count=3, settings=Settings(trace=True))
    cluster = SimulatedCluster(replace(layout, protocol_version=protocol_version))
    job = submit_mirror_program(cluster, (1, 2) * 4, gate_count=400)
    wait_for_results(cluster, job, 5 * SECOND)
    wait_for_herald(cluster)
    relays = cluster.layout.list_relays()[:relay_count]
    for name in (CONTROLLER, *relays):
        cluster.crash_node(name)
    cluster.call(cluster.groups[1], CancelProgram(job.id, None), ProgramStatus)
    cluster.simulator.run_for(7 * SECOND)
    return cluster, job, relays


def is_in_memory(cluster, job):
    return job.id in cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state.programs


@pytest.mark.parametrize("is_controller_restarted", [False, True])
@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_heralds_are_listed_if_the_relays_return_after_the_linger_timeout(
    monkeypatch, is_controller_restarted, is_leader_replaced
):
    cluster, job, relays = cancel_without_controller(monkeypatch, 3)
    assert list_unlisted_heralds(cluster, job)
    if is_controller_restarted:
        cluster.start_node(CONTROLLER)
    if is_leader_replaced:
        cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    cluster.simulator.run_for(2 * SECOND)
    for name in relays[1:]:
        cluster.start_node(name)
    cluster.simulator.run_for(3 * SECOND)
    assert list_unlisted_heralds(cluster, job) == []
    assert not is_in_memory(cluster, job)


@pytest.mark.parametrize(
    ("relay_count", "protocol_version", "is_kept"),
    [(1, RELEASE_0_8_VERSION, False), (2, RELEASE_0_8_VERSION, True), (2, FIRST_GATED_VERSION, False)],
)
def test_finished_program_of_a_lost_controller_waits_only_for_a_relay_majority(
    monkeypatch, relay_count, protocol_version, is_kept
):
    cluster, job, _ = cancel_without_controller(monkeypatch, relay_count, protocol_version)
    assert is_in_memory(cluster, job) == is_kept
