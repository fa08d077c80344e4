"""The simulation's comparison of replicas, on a shard that never stops appending."""

import pytest

from qlease.model.time_units import SECOND
from qlease.verify.simulation import audit as simulated_audit
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program

FOLLOWER = "ledger-0-c2"


@pytest.fixture
def busy_cluster(monkeypatch):
    monkeypatch.setattr(simulated_audit, "RECOVERY_TIMEOUT_NS", SECOND)
    cluster = create_cluster()
    submit_mirror_program(cluster, executions=100)
    cluster.run_until(SECOND)
    return cluster


def list_violations(cluster):
    return [(violation.promise, violation.subject) for violation in SimulatedAuditor(cluster)._check_convergence()]


def test_equal_replicas_converge(busy_cluster):
    assert list_violations(busy_cluster) == []
    assert not busy_cluster.jobs[0].is_done


def test_a_different_state_is_found(busy_cluster):
    """The leader's deltas replace the small fields, so the difference is planted in a column."""
    (program,) = busy_cluster.simulator.get_node(FOLLOWER).state.programs.values()
    program.progress.states[0] += 8
    assert list_violations(busy_cluster) == [("P3", FOLLOWER)]


def test_a_replica_that_stays_behind_is_found(busy_cluster):
    busy_cluster.simulator.partition_network([FOLLOWER], busy_cluster.groups[1])
    busy_cluster.simulator.run_for(SECOND // 10)
    assert list_violations(busy_cluster) == [("liveness", "ledger-0-c0")]
