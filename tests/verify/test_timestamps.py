"""The times that users see, when a worker's estimate of log time is wrong. All times are virtual."""

import pytest

from qlease.devices.region import reporting
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify import defects
from tests.verify.harness import (
    WAITING_SETTINGS,
    create_cluster,
    pause_relays_before_corrections,
    pause_worker_before_corrections,
    submit_mirror_program,
    wait_for_results,
)


def delay_grants(cluster, worker, delay_ns):
    """Make the estimate of `worker` lag by `delay_ns`."""
    simulator = cluster.simulator

    def intercept(source, destination, payload):
        if destination != worker or payload[0] != Kind.GRANT:
            return payload
        simulator.schedule(simulator.time_ns + delay_ns, simulator.hosts[worker].process.enqueue, source, payload)
        return None

    simulator.interceptor = intercept


@pytest.mark.parametrize("worker", ["worker-0", "worker-1", "worker-2"], ids=["controller", "end", "other executor"])
def test_no_result_is_dated_after_its_expiry_when_a_worker_lags(worker):
    cluster = create_cluster(worker_count=None)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster)
    delay_grants(cluster, worker, 30 * MILLISECOND)
    assert auditor.audit_after_recovery().violations == []
    expiries = {pair.id: pair.expires_at for pair in cluster.read_pairs(job)}
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert results
    for result in results:
        assert result.ready_at <= result.measured_at <= result.finished_at <= min(map(expiries.get, result.pairs))


@pytest.mark.parametrize(
    ("settings", "gate_count", "paused", "pause_ms"),
    [
        (WAITING_SETTINGS, 120, "worker-1", 50),
        (WAITING_SETTINGS, 120, "relay", 50),
        (WAITING_SETTINGS, 120, "relay", 90),
        ({}, 600, "worker-0", 90),
    ],
)
def test_late_use_stays_visible_when_a_processor_understates_the_age(
    settings, gate_count, paused, pause_ms, monkeypatch
):
    report_steps = reporting.report_steps

    def report_understated_ages(host, steps):
        steps["age_ns"] = steps["age_ns"].clip(max=39 * MILLISECOND)
        report_steps(host, steps)

    defects.accept_late_steps(monkeypatch)
    monkeypatch.setattr(reporting, "report_steps", report_understated_ages)
    cluster = create_cluster(**settings)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=gate_count)
    wait_for_results(cluster, job, 5 * SECOND)
    for _ in range(5):
        if paused == "relay":
            pause_relays_before_corrections(cluster, pause_ms)
        else:
            pause_worker_before_corrections(cluster, paused, pause_ms)
        cluster.simulator.run_for(150 * MILLISECOND)
    assert auditor.audit_after_recovery().violation_counts["P2"]
    expiries = {pair.id: pair.expires_at for pair in cluster.read_pairs(job)}
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert any(result.finished_at > expiries[result.pairs[0]] for result in results)
