"""Known ways in which an accepted program takes far longer than admission expects. All times are virtual."""

from qlease.devices.kernel.sharing import BackboneScheduler
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, submit_mirror_program


@expect_failure(
    "a suspension discards a delay, so each next run is protected for twice as long", "max(durations_s) < 1"
)
def test_long_delay_keeps_no_short_program_waiting():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2, data_qubits=4), coordinator_count=1))
    cluster.wait_until_ready()
    cluster.submit(Submission("OPENQASM 3; qubit[4] q; delay[600s] q;", partition=(0,) * 4, pinned=True, shots=0))
    durations_s = []
    for _ in range(5):
        cluster.simulator.run_for(SECOND)
        job = cluster.submit(Submission("qreg q[1]; x q;", partition=(0,), pinned=True, shots=0), "other")
        assert cluster.simulator.wait_until(lambda job=job: job.is_done, 60 * SECOND)
        durations_s.append(job.status.finished_at - job.status.submitted_at)
    assert max(durations_s) < 1


def run_with_slow_backbone(monkeypatch, turn_ns):
    """Return the cluster and its job 3 s after each turn of the backbone has begun to take `turn_ns`."""
    cluster = SimulatedCluster(build_layout(TestbedSpec(48, build_grid_links(6, 8)), 5, region_count=2))
    job = submit_mirror_program(cluster, (0, 47), gate_count=200, executions=20, is_clifford=True)
    cluster.run_until(2 * SECOND)
    take_schedule = BackboneScheduler.take_schedule

    def take_schedule_slowly(scheduler):
        cluster.simulator.hosts["worker-0"].process.local_time_ns += turn_ns
        return take_schedule(scheduler)

    monkeypatch.setattr(BackboneScheduler, "take_schedule", take_schedule_slowly)
    cluster.simulator.run_for(3 * SECOND)
    return cluster, job


@expect_failure("the steps of a backbone's first slow turns are late", '["rollbacks"] == 0')
def test_onset_of_long_backbone_turns_causes_no_rollback(monkeypatch):
    cluster, _ = run_with_slow_backbone(monkeypatch, 150 * MILLISECOND)
    assert cluster.get_cluster_status().counters["rollbacks"] == 0


def count_rollbacks_after_backbone_slows_down(monkeypatch, turn_ns):
    """The steps of the first slow turns are late, so their rollbacks are left out."""
    cluster, job = run_with_slow_backbone(monkeypatch, turn_ns)
    before = cluster.get_status(job)
    cluster.simulator.run_for(3 * SECOND)
    after = cluster.get_status(job)
    return (
        after.rollback_count - before.rollback_count,
        after.acknowledged_operation_count - before.acknowledged_operation_count,
    )


def test_backbone_with_long_turns_only_slows_its_programs(monkeypatch):
    rollback_count, result_count = count_rollbacks_after_backbone_slows_down(monkeypatch, 150 * MILLISECOND)
    assert rollback_count == 0 and result_count > 0


def test_backbone_with_turns_beyond_the_timeout_only_slows_its_programs(monkeypatch):
    rollback_count, result_count = count_rollbacks_after_backbone_slows_down(monkeypatch, 250 * MILLISECOND)
    assert rollback_count == 0 and result_count > 0
