"""A worker with too little CPU time slows the programs, and rolls none back. All times are virtual."""

import pytest

from qlease.devices.kernel.executor import Executor
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import decode_batch
from qlease.protocol.node import Kind
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.devices.overload import OverloadedCluster
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, submit_mirror_program

# Two busy links give an executor this many steps per second.
STEP_RATE = 2000


def start_programs():
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 2, True, coordinator_count=1))
    for partition in [(0, 1), (2, 3)]:
        submit_mirror_program(cluster, partition * 4, gate_count=400, executions=20, is_clifford=True)
    cluster.run_until(SECOND)
    return cluster


def count_events(cluster, name):
    return cluster.simulator.get_node("ledger-0-c0").state.count_events()[name]


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_worker_with_spare_capacity_loses_every_other_time_slice(worker):
    cluster = start_programs()
    operation_count = count_events(cluster, "remote_operations")
    for duration_ms in [5] * 20 + [20] * 45:
        cluster.simulator.pause_node(worker, duration_ms * MILLISECOND)
        cluster.simulator.run_for(2 * duration_ms * MILLISECOND)
    assert count_events(cluster, "rollbacks") == 0
    assert count_events(cluster, "remote_operations") - operation_count > 0.8 * STEP_RATE


def slow_down_executor(cluster, monkeypatch, load):
    """Make the steps of both programs take `load` cores."""
    process_inputs = Executor.process_inputs

    def process_slowly(executor, steps, messages, now_ns):
        cluster.simulator.hosts["worker-1"].process.local_time_ns += round(load * len(steps) * SECOND / STEP_RATE)
        return process_inputs(executor, steps, messages, now_ns)

    monkeypatch.setattr(Executor, "process_inputs", process_slowly)


def test_executor_that_needs_more_than_its_core_causes_no_rollback(monkeypatch):
    cluster = start_programs()
    slow_down_executor(cluster, monkeypatch, 1.3)
    cluster.simulator.run_for(2 * SECOND)
    assert count_events(cluster, "rollbacks") == 0


@pytest.mark.parametrize("load", [1.3, 2])
def test_overloaded_executor_settles_near_its_capacity_and_recovers(monkeypatch, load):
    cluster = start_programs()
    slow_down_executor(cluster, monkeypatch, load)
    cluster.simulator.run_for(SECOND)
    rollback_count, operation_count = (count_events(cluster, name) for name in ("rollbacks", "remote_operations"))
    cluster.simulator.run_for(2 * SECOND)
    # An operation has two steps.
    assert count_events(cluster, "remote_operations") - operation_count > 0.7 * STEP_RATE / load
    monkeypatch.undo()
    cluster.simulator.run_for(SECOND // 2)
    operation_count = count_events(cluster, "remote_operations")
    cluster.simulator.run_for(SECOND)
    assert count_events(cluster, "remote_operations") - operation_count > 0.4 * STEP_RATE
    assert count_events(cluster, "rollbacks") == rollback_count


def test_controller_does_not_fill_a_slow_path_to_its_relays():
    cluster, queue_delays_ns, free_ns = start_programs(), [], 0
    simulator, sequences = cluster.simulator, set()

    def queue_copies(source, destination, payload):
        """The path carries one batch of heralds in 12 ms, which is longer than a tick. It drops repetitions."""
        nonlocal free_ns
        if payload[0] != Kind.HERALD_COPIES:
            return payload
        if (sequence := decode_batch(payload).sequence) in sequences:
            return None
        sequences.add(sequence)
        free_ns = max(free_ns, simulator.time_ns) + 12 * MILLISECOND
        queue_delays_ns.append(free_ns - simulator.time_ns)
        simulator.schedule(free_ns, simulator._deliver, source, destination, payload)
        return None

    simulator.interceptor = queue_copies
    simulator.run_for(3 * SECOND)
    assert max(queue_delays_ns) <= 3 * 12 * MILLISECOND
    assert count_events(cluster, "rollbacks") == 0


def measure_slow_row(cluster, worker, cost_ns):
    window = cluster.simulator.get_node(worker)._processor._window
    window.add_rows(1, 0, cost_ns)
    window.record_turn(cost_ns)


def test_busy_executor_without_rows_does_not_slow_the_crossing_programs_of_its_region():
    operation_counts = []
    for cost_ns in (0, 20 * MILLISECOND):
        layout = build_layout(build_line_testbed(8), 7, region_count=2, coordinator_count=1)
        executor = layout.processor_workers[0]
        assert executor not in layout.processor_workers[3:5]
        assert layout.processor_controllers[0] == layout.processor_controllers[3] != layout.processor_controllers[4]
        cluster = SimulatedCluster(layout)
        submit_mirror_program(cluster, (3, 4) * 4, gate_count=400, executions=20, is_clifford=True)
        cluster.run_until(SECOND)
        if cost_ns:
            measure_slow_row(cluster, f"worker-{executor}", cost_ns)
        cluster.simulator.run_for(SECOND)
        operation_counts.append(count_events(cluster, "remote_operations"))
    assert operation_counts[1] > 0.9 * operation_counts[0] > 0


def test_executor_that_was_busy_with_one_row_does_not_stop_its_controller():
    """An executor that loads the plans of a rollback measures such a cost, just before the rows of all those runs."""
    cluster = start_programs()
    for _ in range(4):
        measure_slow_row(cluster, "worker-1", 100 * MILLISECOND)
        cluster.simulator.run_for(25 * MILLISECOND)
    cluster.simulator.run_for(SECOND // 2)
    operation_count = count_events(cluster, "remote_operations")
    cluster.simulator.run_for(SECOND)
    assert count_events(cluster, "remote_operations") - operation_count > 0.4 * STEP_RATE
    assert count_events(cluster, "rollbacks") == 0


AWAITED_RECEIPTS = expect_failure("steps that await receipts are late by the whole stall", "== rollback_count")


@pytest.mark.parametrize("is_awaiting_receipts", [False, pytest.param(True, marks=AWAITED_RECEIPTS)])
@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_loaded_testbed_survives_a_stall_that_follows_one_of_its_controller(worker, is_awaiting_receipts):
    """The first stall leaves the least lead. The second begins within a turn, so it delays computed steps."""
    testbed = build_line_testbed(8, success_probability=1.0, attempt_period_us=200)
    cluster = SimulatedCluster(build_layout(testbed, 3, True, coordinator_count=1))
    for first in range(0, 8, 2):
        submit_mirror_program(cluster, (first, first + 1) * 16, gate_count=2000, executions=90, is_clifford=True)
    cluster.run_until(3 * SECOND)
    rollback_count, operation_count = (count_events(cluster, name) for name in ("rollbacks", "remote_operations"))
    copier = cluster.simulator.get_node("worker-0")._controller.copier
    for read_count in (3, 6, 9):
        assert cluster.simulator.wait_until(
            lambda: bool(copier._batches) == is_awaiting_receipts, SECOND, MILLISECOND // 10
        )
        cluster.simulator.pause_node("worker-0", 200 * MILLISECOND)
        cluster.simulator.run_for(199 * MILLISECOND)
        cluster.simulator.pause_node(worker, 180 * MILLISECOND, after_clock_reads=read_count)
        cluster.simulator.run_for(600 * MILLISECOND)
    assert count_events(cluster, "rollbacks") == rollback_count
    assert count_events(cluster, "remote_operations") - operation_count > 15_000


@pytest.mark.parametrize(("topology", "turn_ms"), [("crossing", 30), ("crossing", 60), ("regional", 40)])
def test_controller_whose_turns_have_a_fixed_cost_seldom_pauses(monkeypatch, topology, turn_ms):
    """Fewer events would not shorten such a turn, so each must cover the time until the next."""
    overloaded = OverloadedCluster(monkeypatch, "controller", topology, 400)
    simulator = overloaded.cluster.simulator
    controller, process = simulator.get_node(overloaded.name)._controller, simulator.hosts[overloaded.name].process
    send_schedule = controller._send_schedule

    def send_schedule_slowly(schedule):
        send_schedule(schedule)
        process.local_time_ns += turn_ms * MILLISECOND

    overloaded.submit_programs()
    overloaded.measure(0.6)
    monkeypatch.setattr(controller, "_send_schedule", send_schedule_slowly)
    overloaded.measure(1)
    sample = overloaded.measure(1.5)
    assert (sample.paused_share, sample.rollback_count) == (pytest.approx(0, abs=0.1), 0)
