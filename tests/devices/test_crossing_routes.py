"""The rate of routes that the backbone schedules on its half of the slots. All times are virtual."""

from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import assert_no_violation, build_line_testbed, submit_mirror_program


def create_regions(testbed):
    return SimulatedCluster(
        build_layout(testbed, 5, region_count=2, coordinator_count=1, settings=Settings(trace=True))
    )


def submit_route(cluster, ends, executions):
    assert cluster.layout.get_run_controller(ends) == cluster.layout.controller
    return submit_mirror_program(cluster, ends * 8, gate_count=200, executions=executions, is_clifford=True)


def test_ends_use_every_slot_of_the_backbone():
    cluster = create_regions(TestbedSpec(processor_count=24, links=build_grid_links(2, 12), communication_qubits=4))
    job = submit_route(cluster, (0, 18), 10)
    cluster.run_until(SECOND)
    first_count = cluster.get_status(job).acknowledged_remote_operation_count
    cluster.simulator.run_for(2 * SECOND)
    # One booking at a time, which would leave one of the backbone's two slots unclaimed, makes about 110 per second.
    assert cluster.get_status(job).acknowledged_remote_operation_count - first_count > 2 * 160


def test_route_that_swaps_at_a_busy_end_is_not_starved():
    cluster = create_regions(build_line_testbed(6, communication_qubits=4))
    auditor = SimulatedAuditor(cluster)
    bulk_jobs = [submit_route(cluster, (2, 4), 6) for _ in range(2)]
    job = submit_mirror_program(cluster, (1, 3) * 2, gate_count=40, is_clifford=True)
    assert cluster.simulator.wait_until(lambda: job.is_done, 3 * SECOND)
    assert not any(job.is_done for job in bulk_jobs)
    assert cluster.run_until_done(120 * SECOND)
    assert [list(job.status.counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]
    assert_no_violation(auditor.audit_after_recovery())
