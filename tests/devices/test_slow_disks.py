"""Slow disks only slow the programs. All times are virtual."""

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.expected_failures import expect_failure
from tests.verify.harness import create_cluster, submit_mirror_program


@pytest.mark.parametrize("write_ms", [200, 400, 600])
def test_program_completes_after_the_lead_has_followed_the_disks(write_ms):
    cluster = create_cluster(worker_count=3)
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, (0, 1), gate_count=4)
    assert cluster.run_until_done()
    cluster.disk_delays_ns.update(dict.fromkeys(cluster.layout.list_relays(), write_ms * MILLISECOND))
    job = submit_mirror_program(cluster, (0, 1, 3), gate_count=200, executions=3)
    assert cluster.run_until_done(30 * SECOND) and job.status.rollback_count <= 4
    cluster.disk_delays_ns.clear()
    assert auditor.audit_after_recovery().violations == []


def submit_after_slowdown(relay_write_ms, replica_write_ms, **settings):
    cluster = create_cluster(worker_count=3, **settings)
    submit_mirror_program(cluster, (0, 1), gate_count=4)
    assert cluster.run_until_done()
    cluster.disk_delays_ns.update(dict.fromkeys(cluster.disks, replica_write_ms * MILLISECOND))
    cluster.disk_delays_ns.update(dict.fromkeys(cluster.layout.list_relays(), relay_write_ms * MILLISECOND))
    submit_mirror_program(cluster, (0, 1, 3), gate_count=200, executions=3)
    return cluster


@pytest.mark.parametrize("relay_write_ms", [0, 300, 600])
def test_program_completes_if_a_commit_outlasts_the_timeout_of_workers(relay_write_ms):
    assert submit_after_slowdown(relay_write_ms, 600).run_until_done(40 * SECOND)


@pytest.mark.parametrize(
    "lease_duration_ms",
    [pytest.param(1500.0, marks=expect_failure("a commit and the lead outlast a lease", "run_until_done(40")), 3000.0],
)
def test_program_completes_with_synced_writes_of_400_ms(lease_duration_ms):
    """A simulated write of a log takes one delay, and a real one two, because of the end marker."""
    assert submit_after_slowdown(400, 800, lease_duration_ms=lease_duration_ms).run_until_done(40 * SECOND)
