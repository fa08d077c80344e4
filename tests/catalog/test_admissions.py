"""Admissions of batches, their renewal, and the queue of decisions. All times are virtual."""

import contextlib

import pytest

from qlease.catalog.planning import decisions, scheduler
from qlease.catalog.planning.tasks import TaskQueue
from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import (
    AdmitBatch,
    AdmitProgram,
    BatchMember,
    CreateUser,
    EstimateProgram,
    GetMemoryLimit,
    RenewAdmissions,
    User,
)
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.ledger_api import MemoryStatus, PlaceProgram
from qlease.protocol.versions import RELEASE_0_8_VERSION
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand

MEMBER_IDS = [f"{index:024x}" for index in range(100, 106)]


def build_request(memory_bytes=0):
    return AdmitBatch([BatchMember(program_id, 0, memory_bytes) for program_id in MEMBER_IDS], "user", [build_demand()])


def test_every_program_of_a_batch_starts_once_it_is_created():
    cluster = CatalogCluster()
    placements = cluster.call(build_request(), list[PlaceProgram])
    assert [placement.program_id for placement in placements] == MEMBER_IDS
    programs = [cluster.create_program(program_id, build_demand()) for program_id in MEMBER_IDS]
    cluster.run_for(0.1)
    assert all(program.placement for program in programs)


def test_admissions_hold_their_memory_while_they_are_renewed():
    cluster = CatalogCluster()
    cluster.memory = MemoryStatus(1000)
    cluster.run_for(1)
    assert cluster.call(GetMemoryLimit(), int) == 875
    with pytest.raises(ProgramRefusedError, match="one user may hold"):
        cluster.call(build_request(200), list)
    cluster.call(build_request(100), list)
    other_request = AdmitBatch([BatchMember("0a", 0, 500)], "other", [build_demand()])
    for _ in range(4):
        cluster.run_for(2)
        cluster.call(RenewAdmissions(MEMBER_IDS))
    with pytest.raises(OverloadedError, match="memory: "):
        cluster.call(other_request, list)
    cluster.run_for(4)
    cluster.call(other_request, list)
    assert cluster.get_status().running_count == 1


def create_cluster_that_plans_for_4_s(monkeypatch):
    def plan_slowly(program):
        end_ns = cluster.simulator.time_ns + 4 * SECOND
        while cluster.simulator.time_ns < end_ns:
            yield
        return (yield from plan_admission(program))

    cluster = CatalogCluster()
    admission = cluster.simulator.get_node(cluster.get_status().leader).leader.scheduler.admission
    plan_admission = admission.plan_admission
    monkeypatch.setattr(admission, "plan_admission", plan_slowly)
    monkeypatch.setattr(scheduler, "MICROSECOND", SECOND // 100)
    return cluster


def test_admission_does_not_lapse_while_it_is_planned(monkeypatch):
    cluster = create_cluster_that_plans_for_4_s(monkeypatch)
    cluster.admit_program()
    cluster.run_for(1)
    assert cluster.get_status().running_count == 1


def test_planning_uses_none_of_a_deadline(monkeypatch):
    cluster = create_cluster_that_plans_for_4_s(monkeypatch)
    demand = build_demand(remote_count=20, pinned=(0, 1), deadline_s=3.0)
    cluster.call(AdmitBatch(build_request().members, "user", [demand]), list)
    cluster.run_for(0.1)
    assert cluster.get_status().running_count == len(MEMBER_IDS)


def test_programs_that_wait_for_sampling_count_toward_the_quota_and_the_backlog_of_a_new_leader():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    program = cluster.submit_program(build_demand(sampling_cost_s=6.0))
    program.is_sampling = True
    cluster.run_for(1)
    cluster.crash_replica(cluster.get_status().leader)
    cluster.run_for(3)
    assert cluster.get_status().sampler_backlog_s == 2.0
    with pytest.raises(OverloadedError, match="has 1 unfinished"):
        cluster.admit_program()


def test_first_admission_of_a_new_leader_counts_the_programs_that_wait_for_sampling():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    cluster.submit_program(build_demand(sampling_cost_s=6.0)).is_sampling = True
    cluster.run_for(1)
    cluster.crash_replica(cluster.get_status().leader)
    cluster.simulator.crash_node(cluster.shard_name)
    cluster.simulator.schedule(cluster.simulator.time_ns + SECOND, cluster.simulator.start_node, cluster.shard_name)
    with pytest.raises(OverloadedError, match="has 1 unfinished"):
        cluster.admit_program()


def test_delayed_creation_does_not_exceed_the_quota():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    delayed_id = cluster.admit_program()
    cluster.run_for(5)
    cluster.submit_program()
    cluster.create_program(delayed_id, build_demand())
    cluster.run_for(2)
    assert cluster.get_status().running_count == 1


def create_program_beyond_quota():
    """Return the cluster, a running program, and one that was created after its admission had lapsed."""
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    order = cluster.call(AdmitProgram(MEMBER_IDS[0], "user", build_demand()), PlaceProgram)
    cluster.run_for(5)
    programs = cluster.submit_program(), cluster.create_program(MEMBER_IDS[0], build_demand(), order=order)
    cluster.run_for(1)
    return cluster, *programs


def test_delayed_creation_waits_through_an_election_until_the_quota_allows_it():
    cluster, running, delayed = create_program_beyond_quota()
    cluster.crash_replica(cluster.get_status().leader)
    cluster.run_for(3)
    running.is_sampling = True
    cluster.run_for(2)
    assert delayed.placement is None
    cluster.finish_program(running)
    cluster.run_for(1)
    assert delayed.placement is not None


def test_admission_under_a_quota_lapses_only_after_its_shard_rejects_the_creation():
    cluster = CatalogCluster(protocol_version=RELEASE_0_8_VERSION)
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    delayed_id = cluster.admit_program()
    cluster.admit_program(user="admin")
    for _ in range(60):
        cluster.run_for(0.1)
        with contextlib.suppress(OverloadedError):
            cluster.admit_program()
            break
    assert cluster.refused_ids == {delayed_id}
    assert cluster.get_status().running_count == 1


def test_program_that_has_just_finished_does_not_count_toward_the_quota():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("user", max_active_programs=1), b"token"), User)
    for _ in range(5):
        program_id = cluster.admit_program()
        cluster.finish_program(cluster.create_program(program_id, build_demand()))
    assert not cluster.get_status().refusal_counts


def send_waiting_estimates(cluster, monkeypatch, count):
    """Return the leader's decisions, which run no task, after `count` estimates have waited for 3 s."""
    queue = cluster.simulator.get_node(cluster.get_status().leader).leader.scheduler.decisions
    monkeypatch.setattr(decisions.DecisionQueue, "has_work", False)
    monkeypatch.setattr(queue.tasks, "run_step", lambda: None)
    process, request = cluster.simulator.hosts["gateway-0-c0"].process, EstimateProgram(build_demand(), "heavy")
    for _ in range(count):
        process.call_later(
            0, lambda: process.node.call(cluster.replicas, request, AdmissionEstimate, print, 10 * SECOND)
        )
    cluster.run_for(3)
    return queue


def test_retransmissions_of_an_estimate_add_no_task(monkeypatch):
    assert len(send_waiting_estimates(CatalogCluster(), monkeypatch, 5).tasks) == 5


def test_estimates_of_one_user_leave_capacity_for_the_decisions_of_another(monkeypatch):
    monkeypatch.setattr(decisions, "MAX_TASK_COUNT", 16)
    queue = send_waiting_estimates(CatalogCluster(), monkeypatch, 20)
    with pytest.raises(OverloadedError, match="14 of user heavy"):
        queue.check_admission("heavy", True)
    queue.check_admission("light", True)


def test_task_of_a_light_user_passes_the_backlog_of_another():
    def run_task(user):
        users.append(user)
        yield from ()

    queue, users = TaskQueue(), []
    for user in ["heavy"] * 100 + ["light"]:
        queue.add_task(run_task(user), user)
    while queue:
        queue.run_step()
    assert users.index("light") <= 1
