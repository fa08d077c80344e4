"""Credits slow a controller only for an executor that is really behind. All times are virtual."""

import pytest

from qlease.devices.backpressure import MIN_WINDOW_ROW_COUNT
from qlease.model.time_units import MILLISECOND
from tests.devices.overload import OverloadedCluster


def start_cluster(monkeypatch, topology, attempt_period_us=1000):
    overloaded = OverloadedCluster(monkeypatch, "executor", topology, attempt_period_us)
    overloaded.submit_programs()
    overloaded.measure(2)
    return overloaded


@pytest.mark.parametrize("topology", ["single", "both"])
def test_short_stalls_within_turns_pause_no_link(monkeypatch, topology):
    overloaded = start_cluster(monkeypatch, topology)
    for duration_ms in (13, 20, 30):
        for read_count in range(1, 11):
            overloaded.cluster.simulator.pause_node(overloaded.name, duration_ms * MILLISECOND, read_count)
            sample = overloaded.measure(0.1 + duration_ms / 500)
            assert (sample.paused_share, sample.rollback_count) == (0, 0)


def test_dead_executor_stops_limiting_its_controller(monkeypatch):
    overloaded = start_cluster(monkeypatch, "single")
    overloaded.cluster.simulator.crash_node("worker-2")
    overloaded.measure(0.35)
    assert overloaded.measure(0.1).unit_rate > 0


def test_executor_with_slow_turns_catches_up_after_a_rollback(monkeypatch):
    """The rows of stopped runs are in its backlog, and take a turn's fixed time like any other."""
    overloaded = start_cluster(monkeypatch, "single", attempt_period_us=200)
    simulator, unloaded = overloaded.cluster.simulator, overloaded.measure(0.5)
    host = simulator.hosts[overloaded.name]
    host.costs = host.costs._replace(clock_read_ns=2 * MILLISECOND)
    window = simulator.get_node(overloaded.name)._processor._window
    simulator.pause_node(overloaded.name, 400 * MILLISECOND)
    window.row_count = MIN_WINDOW_ROW_COUNT
    assert overloaded.measure(2).rollback_count > 0
    sample = overloaded.measure(2)
    assert sample.rollback_count == 0 and sample.goodput > 0.5 * unloaded.goodput


def test_long_stall_of_an_executor_rolls_back_only_runs_with_a_late_step(monkeypatch):
    overloaded = start_cluster(monkeypatch, "single")
    cluster = overloaded.cluster
    assert [cluster.layout.processor_workers[index] for index in (3, 5, 6)] == [1, 2, 2]
    cluster.simulator.pause_node("worker-1", 150 * MILLISECOND)
    overloaded.measure(1)
    assert [cluster.get_status(job).rollback_count for job in cluster.jobs] == [1, 1, 0]


def test_executor_whose_turns_have_a_high_fixed_cost_causes_no_rollback(monkeypatch):
    overloaded = OverloadedCluster(monkeypatch, "executor", "single", attempt_period_us=400, is_clifford=False, seed=0)
    overloaded.submit_programs()
    overloaded.measure(0.4)
    unloaded, host = overloaded.measure(0.2), overloaded.cluster.simulator.hosts[overloaded.name]
    host.costs = host.costs._replace(clock_read_ns=5 * MILLISECOND // 2)
    overloaded.measure(2)
    sample = overloaded.measure(2)
    assert sample.rollback_count == 0 and sample.unit_rate > 0.7 * unloaded.unit_rate
