"""Workers keep running while their shard goes back to an earlier log, as in a forced recovery or a restore."""

import contextlib

import pytest

from qlease.model.errors import NotFoundError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.job import SimulatedJob
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results

REPLICA = "ledger-0-c0"


@pytest.fixture(autouse=True)
def ignore_lost_programs(monkeypatch):
    run_job = SimulatedJob.run

    async def run_until_lost(*arguments):
        with contextlib.suppress(NotFoundError):
            await run_job(*arguments)

    monkeypatch.setattr(SimulatedJob, "run", run_until_lost)


def start_and_copy_disk():
    cluster = create_cluster(coordinator_count=1)
    submit_mirror_program(cluster)
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    return cluster, cluster.disks[REPLICA].clone()


def restore_disk(cluster, disk):
    cluster.crash_node(REPLICA)
    cluster.disks[REPLICA] = disk
    cluster.start_node(REPLICA)


def check_new_program(cluster):
    job = submit_mirror_program(cluster, (3, 0, 1, 1, 0, 2))
    assert cluster.simulator.wait_until(lambda: job.is_done, 4 * SECOND)
    assert job.status.counts == {job.expected: 8}


def list_incarnations(cluster):
    return [cluster.simulator.get_node(name).get_status().incarnation for name in cluster.layout.list_workers()]


def test_idle_workers_serve_a_shard_whose_log_is_shorter_than_their_last_grant():
    cluster, disk = start_and_copy_disk()
    submit_mirror_program(cluster, gate_count=6000)
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    restore_disk(cluster, disk)
    check_new_program(cluster)


@pytest.mark.parametrize("silence_ms", [0, 1200])
def test_lost_run_is_not_taken_for_a_new_run_with_its_number(silence_ms):
    cluster, disk = start_and_copy_disk()
    wait_for_results(cluster, submit_mirror_program(cluster, gate_count=3000), SECOND)
    heal_partition = cluster.simulator.partition_network([REPLICA], cluster.layout.list_workers())
    restore_disk(cluster, disk)
    cluster.simulator.schedule(cluster.time_ns + silence_ms * MILLISECOND, heal_partition)
    cluster.simulator.run_for(max(silence_ms - 300, 0) * MILLISECOND)
    # Reads make the new log longer than the lost one.
    for _ in range(50 * bool(silence_ms)):
        cluster.get_status(cluster.jobs[0])
    check_new_program(cluster)


def test_deposed_leader_restarts_no_worker():
    cluster = create_cluster()
    job = submit_mirror_program(cluster, gate_count=1000)
    wait_for_results(cluster, job, 5 * SECOND)
    incarnations = list_incarnations(cluster)
    cluster.simulator.pause_node(cluster.find_leader(cluster.groups[1]), 400 * MILLISECOND)
    assert cluster.run_until_done()
    assert (job.status.state, list_incarnations(cluster)) == ("completed", incarnations)
