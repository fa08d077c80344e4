"""Slow disks of the relays only slow the programs. All times are virtual."""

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


@expect_failure("a commit outlasts the timeouts of reports and leases", "run_until_done(40")
def test_program_completes_if_the_replicas_disks_are_as_slow():
    cluster = create_cluster(worker_count=3)
    submit_mirror_program(cluster, (0, 1), gate_count=4)
    assert cluster.run_until_done()
    cluster.disk_delays_ns.update(dict.fromkeys([*cluster.layout.list_relays(), *cluster.disks], 600 * MILLISECOND))
    submit_mirror_program(cluster, (0, 1, 3), gate_count=200, executions=3)
    assert cluster.run_until_done(40 * SECOND)
