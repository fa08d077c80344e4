"""A batch is admitted or refused as a whole, and the programs of a shard fit the memory of its replicas."""

import pytest

from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.testbed import TestbedSpec
from qlease.protocol.catalog_api import User
from qlease.protocol.ledger_api import MemoryStatus
from qlease.scheduler.admission.memory import summarize_memory
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.program import ScheduledProgram
from tests.scheduler.demands import build_demand
from tests.scheduler.steps import run_steps
from tests.scheduler.test_admission import BELL, SMALL, Scheduler

MIB = 1 << 20


def admit_batch(scheduler, user, count, demand, memory_bytes=0):
    return admit_demands(scheduler, user, [demand] * count, memory_bytes)


def admit_demands(scheduler, user, demands, memory_bytes=0):
    scheduler.time_s += 0.001
    programs = [
        ScheduledProgram(f"{scheduler.time_s}/{index}", user, demand, scheduler.time_s, memory_bytes=memory_bytes)
        for index, demand in enumerate(demands)
    ]
    run_steps(scheduler.admission.admit_program(*programs))
    run_steps(scheduler.dispatcher.dispatch_programs(scheduler.time_s))
    return programs


@pytest.mark.parametrize("settings", [{}, {"max_queued_programs": 0}], ids=["default", "no queue"])
@pytest.mark.parametrize(
    "demand",
    [build_demand(remote_count=50_000), build_demand(pinned=(0, 1)), build_demand(remote_count=2, deadline_s=3600)],
    ids=["long", "pinned", "deadline"],
)
def test_idle_cluster_accepts_a_batch_that_exceeds_its_running_limit(demand, settings):
    scheduler = Scheduler(SMALL, **settings)
    scheduler.dispatcher.capacity.running_limit = 16
    admit_batch(scheduler, "ada", 96, demand)
    assert len(scheduler.table.programs) == 96 and 1 < scheduler.table.running_count < 96


def test_deadline_that_only_the_first_programs_of_a_batch_would_meet_is_refused_for_good():
    scheduler, demand = Scheduler(SMALL), build_demand(pinned=(0, 1), deadline_s=10.0)
    with pytest.raises(ProgramRefusedError, match="the 96 programs of the batch") as caught:
        admit_batch(scheduler, "ada", 96, demand)
    assert caught.value.http_status == 422 and not scheduler.table.programs
    admit_batch(scheduler, "ada", 2, demand)


def test_deadline_of_a_batch_allows_for_the_cpu_time_of_all_its_pairs():
    """With the default `lease_window`, the leases would need a later deadline than the CPU time."""
    scheduler = Scheduler(TestbedSpec(time_scale=0.1), lease_window=16_384)
    demand = build_demand(remote_count=600, deadline_s=2.0)
    scheduler.network.model.has_real_hosts = True
    with pytest.raises(ProgramRefusedError, match=r"the 100 programs of the batch need 2\."):
        admit_batch(scheduler, "ada", 100, demand)


def test_successor_takes_over_the_reserved_plan():
    scheduler = Scheduler(SMALL, max_running_programs=2)
    first = admit_batch(scheduler, "ada", 8, build_demand(deadline_s=10.0))[0]
    _, cancelled, successor, last = first.sequence
    scheduler.finish_programs(cancelled, first)
    assert successor.is_running and successor.plan is first.plan and successor.sequence == [successor, last]


def test_batch_is_divided_again_after_a_processor_fails():
    scheduler = Scheduler(SMALL, max_running_programs=4)
    programs = admit_batch(scheduler, "ada", 16, build_demand(deadline_s=12.0))
    failed_processor = programs[0].plan.placement.processors[0]
    scheduler.dispatcher.set_network(Network(scheduler.network.model, {failed_processor}), scheduler.time_s)
    for _ in range(2):
        scheduler.finish_programs(elapsed_s=0.25)
    assert all(program.sequence for program in programs)
    for _ in range(5):
        running = scheduler.table.list_running()
        assert not any(failed_processor in program.plan.placement.processors for program in running)
        scheduler.finish_programs(*running)
    assert not scheduler.table.programs


def test_programs_of_one_instant_with_different_parts_share_no_plan():
    scheduler = Scheduler(SMALL, max_running_programs=1)
    first = scheduler.admit_program("ada", build_demand(deadline_s=100.0))
    second = ScheduledProgram("second", "ada", build_demand([(0, 1), (1, 2)], deadline_s=100.0), first.admitted_at_s)
    scheduler.dispatcher.add_program(second)
    scheduler.finish_programs()
    scheduler.finish_programs(first)
    assert second.is_running and len(second.plan.placement.processors) == 3


@pytest.mark.parametrize(
    ("quota", "resource"), [(50, "quota"), (None, "queue")], ids=["beyond the quota", "beyond the queue"]
)
def test_refused_batch_holds_nothing(quota, resource):
    scheduler = Scheduler(
        SMALL, [User("ada", max_active_programs=quota)], max_running_programs=4, max_queued_programs=40
    )
    scheduler.admit_program("ada")
    with pytest.raises(OverloadedError) as caught:
        admit_batch(scheduler, "ada", 50, build_demand())
    assert caught.value.resource == resource and len(scheduler.table.programs) == 1
    admit_batch(scheduler, "ada", 20, build_demand())


def test_programs_that_can_never_fit_the_memory_are_refused_for_good():
    scheduler = Scheduler(SMALL)
    scheduler.admission.memory.update_shard(0, MemoryStatus(800 * MIB), ())
    with pytest.raises(ProgramRefusedError, match="needs 1,920 MiB") as caught:
        admit_batch(scheduler, "ada", 96, BELL, 20 * MIB)
    assert (caught.value.http_status, caught.value.resource) == (422, "memory")


def test_memory_counts_each_program_once_until_its_shard_releases_it_and_leaves_capacity_for_others():
    def assert_refused(user, size):
        with pytest.raises(OverloadedError, match="memory: "):
            admit_batch(scheduler, user, 1, BELL, size * MIB)

    scheduler = Scheduler(SMALL)
    memory = scheduler.admission.memory
    memory.update_shard(0, MemoryStatus(800 * MIB), ())
    (program,) = admit_batch(scheduler, "ada", 1, BELL, 690 * MIB)
    statuses = [
        (MemoryStatus(800 * MIB), ()),
        (MemoryStatus(800 * MIB, {}, {program.id: 500 * MIB}), ()),
        (MemoryStatus(800 * MIB, {"ada": 690 * MIB}), [program.id]),
    ]
    for status, created_ids in statuses:
        memory.update_shard(0, status, created_ids)
        assert_refused("ada", 20)
        assert_refused("bob", 100)
        scheduler.finish_programs(*admit_batch(scheduler, "bob", 1, BELL, 90 * MIB))
    scheduler.finish_programs(program)
    memory.update_shard(0, MemoryStatus(800 * MIB, {"ada": 690 * MIB}), ())
    assert_refused("ada", 20)
    memory.update_shard(0, MemoryStatus(800 * MIB), ())
    admit_batch(scheduler, "ada", 1, BELL, 690 * MIB)


def test_small_programs_are_admitted_while_another_user_holds_more_than_the_budget():
    scheduler = Scheduler(SMALL)
    scheduler.admission.memory.update_shard(0, MemoryStatus(800 * MIB, {"ada": 2000 * MIB}), ())
    admit_batch(scheduler, "bob", 3, BELL, MIB)
    for user in ("ada", "bob"):
        with pytest.raises(OverloadedError, match="memory: "):
            admit_batch(scheduler, user, 1, BELL, MIB)


def test_memory_summary_keeps_the_total_and_names_only_the_large_users():
    status = MemoryStatus(1024 * MIB, {"ada": 100 * MIB, "bob": MIB - 1, "eve": 1}, {"a" * 24: MIB})
    assert summarize_memory(status) == MemoryStatus(1024 * MIB, {"ada": 100 * MIB, "": MIB}, {"a" * 24: MIB})
