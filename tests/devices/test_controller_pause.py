"""A controller that is paused within a turn continues at once afterwards. All times are virtual."""

import pytest

from qlease.devices.kernel.scheduler import Scheduler
from qlease.model.time_units import SECOND
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results

PAUSE_NS = 20 * SECOND


@pytest.mark.parametrize("worker_count", [1, 3])
def test_programs_run_right_after_a_pause_of_all_nodes(monkeypatch, worker_count):
    cluster = create_cluster(worker_count=worker_count, coordinator_count=1)
    simulator, take_schedule = cluster.simulator, Scheduler.take_schedule
    wait_for_results(cluster, submit_mirror_program(cluster, gate_count=200), 5 * SECOND)

    def take_schedule_and_pause(scheduler):
        monkeypatch.undo()
        for name in simulator.hosts.keys() - {"worker-0"}:
            simulator.pause_node(name, PAUSE_NS)
        simulator.hosts["worker-0"].process.local_time_ns += PAUSE_NS
        return take_schedule(scheduler)

    monkeypatch.setattr(Scheduler, "take_schedule", take_schedule_and_pause)
    simulator.run_for(PAUSE_NS + SECOND // 2)
    submit_mirror_program(cluster, (0, 1), gate_count=2)
    assert cluster.run_until_done(2 * SECOND)
