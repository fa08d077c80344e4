"""Every rollback is counted under a cause, and so are the requests of workers and the pauses of links."""

import pytest

from qlease.gateway.monitoring.metrics import GatewayMetrics
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results


def lose_corrections(cluster):
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] == Kind.RELAY_OUTPUT else payload
    cluster.simulator.run_for(100 * MILLISECOND)
    cluster.simulator.interceptor = None


def pause_controller(cluster):
    cluster.simulator.pause_node(f"worker-{cluster.layout.controller}", 2 * SECOND)


@pytest.mark.parametrize(
    ("inject_fault", "expected_metrics"),
    [
        (lose_corrections, ["qlease_rollbacks_fault_total", 'qlease_worker_faults_total{cause="late_step"']),
        (pause_controller, ["qlease_links_paused_seconds_total{"]),
    ],
)
def test_causes_sum_to_the_rollbacks(inject_fault, expected_metrics):
    cluster = create_cluster(worker_count=4)
    job = submit_mirror_program(cluster, gate_count=600)
    wait_for_results(cluster, job, 5 * SECOND)
    inject_fault(cluster)
    assert cluster.simulator.wait_until(lambda: job.is_done, 70 * SECOND, SECOND)
    cluster.simulator.run_for(2 * SECOND)
    status = cluster.get_cluster_status()
    cause_counts = {name: count for name, count in status.counters.items() if name.startswith("rollbacks_")}
    assert sum(cause_counts.values()) == status.counters["rollbacks"] == job.status.rollback_count > 0
    text = GatewayMetrics([]).format_metrics(status, [], [], {}).decode()
    assert [name for name in expected_metrics if name not in text] == []
