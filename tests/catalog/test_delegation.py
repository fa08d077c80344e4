"""On a large testbed, followers plan for the leader."""

from functools import partial

import pytest

from qlease.catalog.planning import delegation, standby
from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitProgram, CheckAdmission, SetDrained
from qlease.protocol.ledger_api import PlaceProgram
from qlease.scheduler.reservations import dispatch
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand

LARGE = BUILT_IN_TESTBEDS["large"]


@pytest.fixture
def planners(monkeypatch):
    """The role of the replica that made each plan."""
    roles = []
    for module, role in ((dispatch, "leader"), (standby, "follower")):

        def plan_program(*arguments, role=role, original=module.plan_program):
            roles.append(role)
            return original(*arguments)

        monkeypatch.setattr(module, "plan_program", plan_program)
    return roles


def admit_at_once(cluster, demands, users=None):
    """Return the placements of programs whose admissions reach the leader together."""
    results, process = [], cluster.simulator.hosts["gateway-0-c0"].process

    def send_requests():
        for index, demand in enumerate(demands):
            request = AdmitProgram(f"f{index:023x}", users[index] if users else f"user-{index}", demand)
            process.node.call(cluster.replicas, request, PlaceProgram | None, results.append, 10 * SECOND)

    process.call_later(0, send_requests)
    assert cluster.simulator.wait_until(lambda: len(results) == len(demands), 10 * SECOND)
    return [result.placement for result in results if result]


def test_followers_place_programs_as_the_leader_would(planners, monkeypatch):
    placements = admit_at_once(CatalogCluster(LARGE), [build_demand()] * 8)
    assert planners == ["follower"] * 8
    monkeypatch.setattr(standby.Standby, "handle_hints", lambda *_: None)
    assert admit_at_once(CatalogCluster(LARGE), [build_demand()] * 8) == placements
    assert planners[8:] == ["leader"] * 8


def test_concurrent_followers_never_overcommit_data_qubits(planners):
    placements = admit_at_once(CatalogCluster(LARGE), [build_demand(qubit_count=LARGE.data_qubits)] * 40)
    assert len({processor for placement in placements for processor in placement.processors}) == 80
    assert "leader" in planners


def test_flood_of_one_user_does_not_delay_the_plan_of_another():
    demands = [build_demand(remote_count=1, qubit_count=1)] * 200 + [build_demand(pinned=(0, 5))]
    placements = admit_at_once(CatalogCluster(LARGE), demands, ["flooder"] * 200 + ["light"])
    assert [placement.processors for placement in placements].index((0, 5)) < 100


def test_lasting_backlog_of_plans_refuses_its_user_and_no_other(monkeypatch):
    monkeypatch.setattr(delegation.PlanDelegator, "send_batches", lambda _: None)
    cluster = CatalogCluster(LARGE)
    process = cluster.simulator.hosts["gateway-0-c0"].process
    for index in range(100):
        request = AdmitProgram(f"f{index:023x}", "flooder", build_demand())
        process.call_later(0, partial(process.node.call, cluster.replicas, request, PlaceProgram, id, 10 * SECOND))
    cluster.run_for(1)
    cluster.call(CheckAdmission("flooder"))
    cluster.run_for(2)
    cluster.call(CheckAdmission("light"))
    with pytest.raises(OverloadedError, match="100 programs are waiting to be placed"):
        cluster.call(CheckAdmission("flooder"))


def test_follower_plans_queued_and_displaced_programs(planners):
    cluster = CatalogCluster(LARGE, max_running_programs=1)
    first, second = cluster.submit_program(), cluster.submit_program()
    assert second.placement is None
    cluster.finish_program(first)
    cluster.run_for(0.05)
    drained = second.placement.processors[0]
    cluster.call(SetDrained(True, processor=drained))
    cluster.run_for(0.05)
    assert drained not in second.placement.processors
    assert planners == ["follower"] * 4


def test_leader_explains_a_refusal_itself():
    with pytest.raises(ProgramRefusedError, match="pinned processor 999 does not exist"):
        CatalogCluster(LARGE).submit_program(build_demand(pinned=(0, 999)))


def test_another_follower_takes_over_from_a_dead_one(planners):
    cluster = CatalogCluster(LARGE)
    cluster.crash_replica(cluster.replicas[0])
    assert all(cluster.submit_program().placement is not None for _ in range(2))
    assert planners == ["leader", "follower"]


def test_leader_plans_when_no_follower_answers(planners, monkeypatch):
    cluster = CatalogCluster(LARGE)
    monkeypatch.setattr(standby.Standby, "run_step", lambda _: False)
    assert all(cluster.submit_program().placement is not None for _ in range(3))
    assert planners == ["leader"] * 3


def test_retransmitted_admission_is_planned_once(planners, monkeypatch):
    monkeypatch.setattr(delegation, "CALL_TIMEOUT_NS", 5 * SECOND)
    cluster = CatalogCluster(LARGE)
    cluster.simulator.pause_node(cluster.replicas[0], 2 * SECOND)
    cluster.submit_program()
    cluster.run_for(0.1)
    assert planners == ["follower"]


def test_new_leader_keeps_the_load_and_delegates_again(planners):
    cluster = CatalogCluster(LARGE)
    demand = build_demand(qubit_count=LARGE.data_qubits)
    programs = [cluster.submit_program(demand) for _ in range(5)]
    cluster.run_for(1)
    cluster.crash_replica(cluster.get_status().leader)
    cluster.run_for(1)
    programs += [cluster.submit_program(demand) for _ in range(5)]
    assert len({processor for program in programs for processor in program.placement.processors}) == 20
    assert planners == ["follower"] * 10
