"""The sampler's idle times are the declared ones, whatever the workers' clock offsets do. All times are virtual."""

from random import Random

import numpy as np
import pytest

from qlease.devices import open_report
from qlease.devices.shard_session import ShardSession
from qlease.ledger.archive.declared_times import compute_epoch_offsets
from qlease.ledger.state import history
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.sampler import outputs
from tests.verify.harness import build_line_testbed, create_cluster

HEADER = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c;'


@pytest.fixture
def sampling_jobs(monkeypatch):
    jobs, build_job = [], outputs.build_sampling_job
    monkeypatch.setattr(outputs, "build_sampling_job", lambda *fields: jobs.append(build_job(*fields)) or jobs[-1])
    return jobs


def submit_loop(cluster, body, iteration_count):
    source = f"{HEADER} for int i in [1:{iteration_count}] {{ {body} }} c = measure q;"
    return cluster.submit(Submission(source, shots=1, partition=(0, 3), pinned=True))


@pytest.mark.parametrize("has_failover", [False, True])
def test_idle_times_do_not_depend_on_the_estimates_of_log_time(monkeypatch, sampling_jobs, has_failover):
    random, get_offset_ns = Random(1), ShardSession.log_offset_ns.fget
    inexact_offset = property(lambda session: get_offset_ns(session) - random.randrange(3 * MILLISECOND))
    monkeypatch.setattr(ShardSession, "log_offset_ns", inexact_offset)
    monkeypatch.setattr(history, "PAGE_ROW_COUNT", 8)
    monkeypatch.setattr(open_report, "MAX_REPORTED_LOCAL_OPERATIONS", 2)
    cluster = create_cluster(build_line_testbed(4, t1_ms=1.0))
    assert cluster.layout.processor_workers[0] != cluster.layout.processor_workers[3]
    job = submit_loop(cluster, "cx q[0], q[1]; delay[1ms] q; delay[2ms] q;", 100)
    if has_failover:
        cluster.simulator.run_for(600 * MILLISECOND)
        cluster.crash_node("ledger-0-c0")
    assert cluster.run_until_done()
    assert job.status.rollback_count == 0
    times_ns = np.frombuffer(sampling_jobs[-1].executed_times_ns, np.int64)[:-2].reshape(100, 5)
    assert set((times_ns[:, 3:] - times_ns[:, 1:3]).flat) == {2 * MILLISECOND}
    # A remote gate has the time of its later end.
    assert set(times_ns[:, 1:3].max(axis=1) - times_ns[:, 0]) == {MILLISECOND}
    leads_ns = np.frombuffer(sampling_jobs[-1].end_leads_ns, np.int64).reshape(-1, 2)[:-2:5]
    assert set((times_ns[:, 1:3] - (times_ns[:, :1] - leads_ns)).flat) == {MILLISECOND}


@pytest.mark.parametrize("fault", ["jump", "restart"])
def test_new_origin_of_network_time_is_not_idle_time(sampling_jobs, fault):
    cluster = create_cluster(build_line_testbed(4, t1_ms=1.0))
    start_ns, job = cluster.time_ns, submit_loop(cluster, "cx q[0], q[1]; delay[10ms] q;", 100)
    cluster.simulator.run_for(600 * MILLISECOND)
    if fault == "jump":
        cluster.simulator.get_node("worker-0")._events.adopt_network_time(3600 * SECOND)
    else:
        names = [name for name in cluster.simulator.hosts if name.startswith(("worker", "relay"))]
        for change_node in (cluster.crash_node, cluster.start_node):
            for name in names:
                change_node(name)
    assert cluster.run_until_done()
    assert job.status.rollback_count
    delay_ends_ns = np.frombuffer(sampling_jobs[-1].executed_times_ns, np.int64)[1:-2:3]
    assert np.diff(delay_ends_ns).min() >= 10 * MILLISECOND
    assert np.ptp(delay_ends_ns) < cluster.time_ns - start_ns


def test_unconnected_processors_may_have_different_origins():
    epochs, processors = np.array([0, 0, 0, 1]), np.array([(0, 0), (1, 1), (1, 1), (0, 1)], np.int32)
    declared_ns, log_ns = np.array([9000, 10, 20, 9500]), np.array([100, 101, 114, 600])
    times_ns = declared_ns + compute_epoch_offsets(epochs, processors, declared_ns, log_ns)
    assert times_ns.tolist() == [100, 101, 111, 597]
