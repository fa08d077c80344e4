import pytest

from qlease.devices import frame_tracker, row_table, timeline
from qlease.devices.timeline import CHUNK_LENGTH, Timeline
from qlease.devices.turns import MAX_TURN_INTERVAL_NS, compute_turn_interval_ns
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results


def test_chunks_cover_all_items_in_order_and_yield_to_other_timers():
    clock_ns, chunks = [0], []
    timers = Timeline(lambda: clock_ns[0])
    timers.schedule(SECOND, print, None)
    timers.run_in_chunks(chunks.append, range(2 * CHUNK_LENGTH + 1))
    for chunk_count in (1, 2, 3, 3):
        assert len(chunks) == chunk_count
        clock_ns[0] += 1
        timers.run_due_timers(MILLISECOND)
    assert [item for chunk in chunks for item in chunk] == list(range(2 * CHUNK_LENGTH + 1))


def test_turns_are_long_only_on_a_busy_worker_whose_runs_all_wait():
    assert compute_turn_interval_ns([SECOND, SECOND], 0.9) == MAX_TURN_INTERVAL_NS
    assert compute_turn_interval_ns([SECOND, 2 * MILLISECOND], 0.9) < MILLISECOND
    assert compute_turn_interval_ns([SECOND], 0.05) == compute_turn_interval_ns([], 0.9) == 0


@pytest.mark.parametrize("turn_interval_ns", [0, MAX_TURN_INTERVAL_NS])
def test_program_survives_a_rollback_with_the_smallest_chunks(monkeypatch, turn_interval_ns):
    monkeypatch.setattr(timeline, "CHUNK_LENGTH", 1)
    monkeypatch.setattr(row_table, "BLOCK_LENGTH", 3)
    monkeypatch.setattr(frame_tracker, "MAX_NODES_PER_STEP", 8)
    monkeypatch.setattr("qlease.devices.worker.compute_turn_interval_ns", lambda *_: turn_interval_ns)
    cluster = create_cluster(worker_count=4)
    auditor = SimulatedAuditor(cluster)
    job = submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=300, condition_count=4)
    wait_for_results(cluster, job, 5 * SECOND)
    cluster.simulator.pause_node("worker-1", 600 * MILLISECOND)
    assert auditor.audit_after_recovery().violations == []
    assert list(job.status.counts) == [job.expected]
    assert job.status.rollback_count > 0
