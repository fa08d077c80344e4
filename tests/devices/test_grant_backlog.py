"""A worker that has fallen behind sends its reports first, and starts no revoked run. All times are virtual."""

from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.shard_session import ShardSession
from qlease.devices.worker import Worker
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, submit_mirror_program


def add_cost(monkeypatch, cluster, owner, name, cost_ns):
    """Make each call of the method `name` take `cost_ns` on the worker. Return the list of the calls' arguments."""
    method, calls = getattr(owner, name), []

    def call_slowly(*arguments):
        cluster.simulator.hosts["worker-0"].process.local_time_ns += cost_ns
        calls.append(arguments)
        return method(*arguments)

    monkeypatch.setattr(owner, name, call_slowly)
    return calls


def create_cluster(shard_count=1):
    layout = build_layout(build_line_testbed(16), 1, coordinator_count=1, shard_count=shard_count)
    cluster = SimulatedCluster(layout)
    submit_mirror_program(cluster, (0, 1), gate_count=200, executions=200, is_clifford=True)
    cluster.run_until(SECOND)
    return cluster


def count_revocations(cluster):
    """Return the rollbacks for which the shards took the worker to be late or lost."""
    counters = cluster.get_cluster_status().counters
    return counters.get("rollbacks_late_report", 0) + counters.get("rollbacks_worker_change", 0)


def test_run_that_is_revoked_during_a_stall_is_reported_as_stopped_without_a_start(monkeypatch):
    cluster = create_cluster()
    starts = add_cost(monkeypatch, cluster, Worker, "_start_run", 0)
    cluster.simulator.pause_node("worker-0", 200 * MILLISECOND)
    job = submit_mirror_program(cluster, (4, 5), gate_count=20)
    cluster.cancel(job, cluster.time_ns + 100 * MILLISECOND)
    cluster.simulator.run_for(SECOND)
    runs = cluster.simulator.get_node("ledger-0-c0").state.programs[job.status.id].record.runs
    assert [run.open_workers for run in runs.values()] == [[]]
    assert job.status.id not in [plan.program_id for _, plan, *_ in starts]


def test_burst_of_slow_starts_delays_no_report(monkeypatch):
    cluster = create_cluster()
    add_cost(monkeypatch, cluster, Worker, "_start_run", 40 * MILLISECOND)
    jobs = [submit_mirror_program(cluster, (2 + index % 13, 3 + index % 13), gate_count=4) for index in range(30)]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 20 * SECOND)
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]
    assert count_revocations(cluster) == 0


def test_long_turns_delay_the_reports_of_no_shard(monkeypatch):
    cluster = create_cluster(shard_count=4)
    for index in range(2, 15):
        submit_mirror_program(cluster, (index, index + 1), gate_count=200, executions=200, is_clifford=True)
    cluster.simulator.run_for(SECOND)
    add_cost(monkeypatch, cluster, Scheduler, "advance", 50 * MILLISECOND)
    add_cost(monkeypatch, cluster, ShardSession, "_send_report", 3 * MILLISECOND)
    cluster.simulator.run_for(4 * SECOND)
    assert count_revocations(cluster) == 0
