"""A backbone with too little CPU time holds crossing runs back. All times are virtual."""

from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from qlease.devices.kernel.sharing import BackboneScheduler
from qlease.devices.region import start_gate
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.reports import Lease
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import submit_mirror_program

ROW_COUNT, COLUMN_COUNT = 6, 8


@pytest.fixture
def cluster(monkeypatch):
    """Each row of the grid has one link between the two regions. Two such links fill the backbone's core."""
    monkeypatch.setattr(start_gate, "INITIAL_RUN_LIMIT", 1)
    monkeypatch.setattr(start_gate, "MIN_RUN_LIMIT", 1)
    spec = TestbedSpec(ROW_COUNT * COLUMN_COUNT, build_grid_links(ROW_COUNT, COLUMN_COUNT))
    cluster = SimulatedCluster(build_layout(spec, 5, region_count=2, coordinator_count=1))
    take_schedule = BackboneScheduler.take_schedule

    def take_schedule_slowly(scheduler):
        schedule = take_schedule(scheduler)
        cluster.simulator.hosts["worker-0"].process.local_time_ns += MILLISECOND * len(schedule.heralds)
        return schedule

    monkeypatch.setattr(BackboneScheduler, "take_schedule", take_schedule_slowly)
    return cluster


def list_crossing_links(cluster):
    controllers = cluster.layout.processor_controllers
    return [tuple(ends) for ends in cluster.layout.testbed.links if controllers[ends[0]] != controllers[ends[1]]]


def submit_crossing_programs(cluster, executions):
    links = list_crossing_links(cluster)
    return [
        submit_mirror_program(cluster, ends * 4, gate_count=200, executions=executions, is_clifford=True)
        for ends in links
    ]


def get_backbone(cluster):
    return cluster.simulator.get_node("worker-0")._controller


def test_held_runs_finish_without_a_rollback_after_longer_than_the_stall_timeout(cluster, monkeypatch):
    monkeypatch.setattr(start_gate, "WINDOW_NS", 3600 * SECOND)
    jobs = submit_crossing_programs(cluster, executions=8)
    cluster.run_until(2 * SECOND)
    assert len(get_backbone(cluster)._started) == 1 and len(get_backbone(cluster).list_busy_runs()) >= 3
    assert cluster.run_until_done(120 * SECOND)
    assert cluster.time_ns > 2 * 1000 * cluster.simulator.get_node("ledger-0-c0").state.stall_timeout_us
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]
    assert [job.status.rollback_count for job in jobs] == [0] * len(jobs)


def test_small_program_and_one_with_a_deadline_are_not_held(cluster, monkeypatch):
    monkeypatch.setattr(start_gate, "WINDOW_NS", 3600 * SECOND)
    first, second, *_ = list_crossing_links(cluster)
    submit_mirror_program(cluster, first * 4, gate_count=200, executions=200, is_clifford=True)
    cluster.run_until(2 * SECOND)
    program = generate_mirror_program(Random(1), second * 4, 200, pinned=True, executions=8, is_clifford=True)
    jobs = [
        submit_mirror_program(cluster, second, gate_count=4, executions=1),
        cluster.submit(msgspec.structs.replace(program.submission, deadline_s=60), expected=program.expected),
    ]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 15 * SECOND)
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]


def test_oldest_run_starts_in_an_overloaded_window_and_otherwise_the_most_urgent():
    gate = start_gate.StartGate(0)
    gate.held_runs = {number: SimpleNamespace(number=number, lease=Lease(number, 1, -number)) for number in range(6)}
    gate.busy_ns = start_gate.WINDOW_NS
    assert gate.release_runs(100, start_gate.WINDOW_NS) == [0]
    assert gate.release_runs(100, start_gate.WINDOW_NS + 1) == []
    assert gate.release_runs(88, start_gate.WINDOW_NS + 2) == [5, 4]


@pytest.mark.parametrize(("busy_share", "paused_share", "expected"), [(0, 0, 144), (0.8, 0, 90), (0.1, 0.5, 90)])
def test_limit_grows_with_the_idle_capacity_and_falls_below_the_started_runs(busy_share, paused_share, expected):
    gate = start_gate.StartGate(0)
    gate.held_runs = {0: None}
    gate._update_limit(100, busy_share, paused_share)
    assert gate.run_limit == expected
