"""`reserve-after-herald` on the whole stack."""

import pytest

from qlease.devices.region.control import Controller
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.scenario import run_seed
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results

POLICY = "reserve-after-herald"


def create_pool_cluster(round_trip_ms=4, **fields):
    testbed = build_line_testbed(4, coordinator_round_trip_ms=(round_trip_ms, round_trip_ms), **fields)
    return create_cluster(testbed, policy=POLICY)


def run_and_audit(cluster):
    report = SimulatedAuditor(cluster).audit_after_recovery()
    assert report.violations == []
    assert all(job.status.state == "completed" for job in cluster.jobs)


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_random_faults(seed):
    result = run_seed(seed, is_pooling=True)
    assert result.report.is_clean, "\n".join(map(str, [*result.faults, *result.report.violations]))


def test_operations_consume_pairs_that_were_heralded_before_they_were_ready():
    cluster = create_pool_cluster()
    job = submit_mirror_program(cluster)
    run_and_audit(cluster)
    pairs = {pair.id: pair for pair in cluster.read_pairs(job)}
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert (list(job.status.counts), job.status.rollback_count) == ([job.expected], 0)
    assert {len(result.pairs) for result in results} == {1, 2, 3}
    assert any(pairs[result.pairs[0]].heralded_at < result.ready_at for result in results)
    assert {"consumed", "expired"} <= {pair.state for pair in pairs.values()}


def test_measurement_follows_a_declared_round_trip_and_a_commit():
    cluster = create_pool_cluster(round_trip_ms=10)
    job = submit_mirror_program(cluster, partition=(0, 1))
    run_and_audit(cluster)
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert min(result.measured_at - result.ready_at for result in results) > 0.014
    assert min(result.pair_age_ms for result in results) > 24


def test_route_without_time_for_two_trips_is_refused_with_the_numbers():
    cluster = create_pool_cluster(round_trip_ms=18)
    job = submit_mirror_program(cluster, partition=(0, 1))
    assert cluster.run_until_done()
    assert isinstance(job.refusal, ProgramRefusedError)
    assert "22.25 ms from herald to reservation" in str(job.refusal)
    assert "lifetime of 40 ms" in str(job.refusal)


def test_placement_avoids_processors_without_time_for_two_trips():
    overrides = tuple(ProcessorOverride(index, coordinator_round_trip_ms=4) for index in (2, 3))
    cluster = create_pool_cluster(round_trip_ms=25, processor_overrides=overrides)
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2];' + "cx q[0],q[1];" * 10
    job = cluster.submit(Submission(source, partition=(0, 1), shots=0))
    run_and_audit(cluster)
    assert sorted(job.status.processors) == [2, 3]


def test_slots_are_free_after_the_last_program():
    cluster = create_pool_cluster(communication_qubits=3)
    for partition in ((0, 3), (1, 2), (0, 2)):
        submit_mirror_program(cluster, partition, gate_count=10)
    run_and_audit(cluster)
    statuses = [cluster.simulator.get_node(name).get_status() for name in cluster.layout.list_workers()]
    assert any(status.link_herald_counts for status in statuses)
    assert [status.occupied_slots for status in statuses] == [{}] * len(statuses)


def test_pool_hides_the_generation_time_of_slow_links():
    testbed = TestbedSpec(4, build_grid_links(1, 4), coordinator_round_trip_ms=(2, 2), success_probability=0.005)
    gates = "".join(f"cx q[{qubit}],q[{(qubit + 1) % 4}];" for qubit in range(4))
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[4];' + gates * 200
    counts = []
    for policy in ("reserve-ahead", POLICY):
        cluster = create_cluster(testbed, coordinator_count=1, policy=policy, corrections="wait")
        job = cluster.submit(Submission(source, partition=(0, 1, 2, 3), pinned=True, shots=0))
        cluster.run_until(3 * SECOND)
        counts.append(cluster.get_status(job).acknowledged_remote_operation_count)
    assert counts[1] > 1.2 * counts[0] > 0


@pytest.mark.parametrize(
    "delays",
    [{"sync_ns": (40 * MILLISECOND,) * 2}, {"replica_delay_ns": 39 * MILLISECOND}, {"latency_ns": 5 * MILLISECOND}],
    ids=str,
)
def test_slow_disks_and_networks_change_no_storage_time(delays):
    def list_storage_times_ms(replica_delay_ns=0, **arguments):
        cluster = SimulatedCluster(
            create_pool_cluster(success_probability=1, memory_loss_probability=0).layout, **arguments
        )
        cluster.disk_delays_ns.update(dict.fromkeys(cluster.disks, replica_delay_ns))
        cluster.run_until(3 * SECOND)
        job = submit_mirror_program(cluster, (0, 1))
        run_and_audit(cluster)
        return [result.storage_ms for result in cluster.read_results(job) if result.pairs]

    assert list_storage_times_ms(**delays) == list_storage_times_ms()


def count_traces_after_the_leases_lapse():
    """Return how many trace records the workers add once their shard has been down for `lease_duration_ms`."""
    cluster = create_pool_cluster()
    submit_mirror_program(cluster, gate_count=400)
    wait_for_results(cluster, cluster.jobs[0], 10 * SECOND)
    for replica in cluster.groups[1]:
        cluster.crash_node(replica)
    cluster.simulator.run_for(round(cluster.layout.settings.lease_duration_ms) * MILLISECOND)
    trace_count = len(cluster.traces)
    assert trace_count > 0
    cluster.simulator.run_for(500 * MILLISECOND)
    return len(cluster.traces) - trace_count


def test_links_stop_generating_when_the_leases_of_a_shard_that_is_down_lapse(monkeypatch):
    assert count_traces_after_the_leases_lapse() == 0
    monkeypatch.setattr(Controller, "_is_leased", lambda self, expires_ns: True)
    assert count_traces_after_the_leases_lapse() > 0
