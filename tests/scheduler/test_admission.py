import itertools
from collections import Counter

import msgspec
import pytest

from qlease.benchmark.topologies import apply_topology
from qlease.model.catalog_api import User
from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.node import MILLISECOND
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.scheduler.admission import Admission, ResourceExhaustedError
from qlease.scheduler.dispatch import Dispatcher
from qlease.scheduler.network import Network
from qlease.scheduler.planner import load_policy, run_steps
from qlease.scheduler.table import ProgramTable, ScheduledProgram
from tests.scheduler.demands import (
    build_demand,
    build_line_spec,
    build_network,
    list_chain_edges,
    list_complete_edges,
    list_ring_edges,
)

SMALL = BUILT_IN_TESTBEDS["small"]


class Scheduler:
    def __init__(self, spec=None, users=(), **settings):
        self.network = build_network(spec, **settings)
        self.table = ProgramTable(self.network, {user.name: user for user in users})
        self.dispatcher = Dispatcher(self.network, load_policy("load-aware"), self.table, lambda program: None)
        self.admission = Admission(self.dispatcher)
        self.time_s = 0.0
        self._ids = itertools.count()

    def admit_program(self, user, demand=None):
        self.time_s += 0.001
        program = ScheduledProgram(str(next(self._ids)), user, demand or build_demand(), self.time_s)
        run_steps(self.admission.admit_program(program))
        return program

    def admit_until_refused(self, user, demand=None):
        """Return the admitted programs and the refusal."""
        programs = []
        with pytest.raises(ResourceExhaustedError) as caught:
            for _ in range(1000):
                programs.append(self.admit_program(user, demand))
        assert msgspec.json.decode(msgspec.json.encode(caught.value.to_detail()))["retry_after_s"] >= 1
        assert caught.value.message.startswith(caught.value.resource)
        return programs, caught.value

    def finish_programs(self, *programs, elapsed_s=1.0):
        for program in programs:
            self.table.remove_program(program)
            self.dispatcher.record_finish(self.time_s)
        self.time_s += elapsed_s
        run_steps(self.dispatcher.dispatch_programs(self.time_s))


@pytest.mark.parametrize("kind", ["chain", "complete", "pinned"])
def test_burst_of_200_programs_from_one_user_runs_concurrently(kind):
    scheduler = Scheduler()
    for index in range(200):
        edges = {"chain": list_chain_edges(8), "complete": list_complete_edges(4), "pinned": [(0, 1)]}[kind]
        pinned = (index * 7 % 96, (index * 7 + 1 + index * 31 % 95) % 96) if kind == "pinned" else None
        scheduler.admit_program("one", build_demand(edges, remote_count=600 + index * 997 % 5400, pinned=pinned))
    assert scheduler.table.running_count == 200


@pytest.mark.parametrize(("topology", "counts"), [("grid", range(200, 201)), ("hub-heavy", range(120, 180))])
def test_programs_wait_once_they_fill_the_processors_that_hubs_leave_usable(topology, counts):
    scheduler = Scheduler(apply_topology(BUILT_IN_TESTBEDS["reference"], topology))
    for index in range(200):
        edges = (list_ring_edges if index % 2 else list_chain_edges)(6)
        scheduler.admit_program(f"user-{index}", build_demand(edges))
    assert scheduler.table.running_count in counts


def test_flood_is_refused_while_a_light_user_starts_at_once_with_priority():
    scheduler = Scheduler(SMALL, max_running_programs=16, max_queued_programs=16)
    flood, error = scheduler.admit_until_refused("flooder", build_demand(remote_count=50))
    assert (error.resource, len(flood)) == ("queue", 28)
    with pytest.raises(OverloadedError):
        scheduler.admission.check_user("flooder")
    light = scheduler.admit_program("light")
    assert light.is_running
    assert light.delay_allowance_ns == 0
    assert max(program.delay_allowance_ns for program in flood) > 40 * MILLISECOND


def start_flood_with_turnover():
    scheduler = Scheduler(max_running_programs=32)
    for _ in range(80):
        scheduler.admit_program("flooder")
    assert scheduler.table.running_count == 28
    scheduler.finish_programs(*scheduler.table.list_running()[:8], elapsed_s=0.1)
    return scheduler


def test_heavy_user_fills_the_limit_only_while_programs_end_frequently():
    scheduler = start_flood_with_turnover()
    assert scheduler.table.running_count == 32
    light = scheduler.admit_program("light")
    scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=0.1)
    assert light.is_running and scheduler.table.running_count == 32
    for _ in range(6):
        scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=3)
    assert scheduler.table.running_count == 28


def test_program_with_a_deadline_reserves_a_small_part_of_the_limit_for_later_ones():
    scheduler, demand = start_flood_with_turnover(), build_demand(deadline_s=100.0)
    with pytest.raises(OverloadedError, match="never queued"):
        scheduler.admit_program("light", demand)
    scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=0.1)
    scheduler.finish_programs(*scheduler.table.list_running()[:2], elapsed_s=0.1)
    assert scheduler.table.running_count == 31
    assert not scheduler.admit_program("light").is_running
    with pytest.raises(OverloadedError, match="never queued"):
        scheduler.admit_program("flooder", demand)
    assert scheduler.admit_program("light", demand).is_running


def test_allowance_of_a_running_program_follows_its_users_load():
    scheduler = Scheduler()
    assert not any(scheduler.admit_program("spread", build_demand(depth=300)).delay_allowance_ns for _ in range(16))
    first, *others = (scheduler.admit_program("user", build_demand(pinned=(0, 1))) for _ in range(4))
    assert first.delay_allowance_ns == 0
    scheduler.dispatcher.update_allowances()
    assert first.delay_allowance_ns == 400 * MILLISECOND
    scheduler.finish_programs(*others)
    scheduler.dispatcher.update_allowances()
    assert first.delay_allowance_ns == 0


def test_queue_is_bounded_for_any_number_of_users():
    scheduler = Scheduler(SMALL, max_running_programs=4, max_queued_programs=8)
    for index in range(12):
        scheduler.admit_program(f"user-{index}")
    with pytest.raises(OverloadedError, match="queue holds 8 of 8"):
        scheduler.admit_program("last")


def test_moderate_users_leave_room_in_the_queue_for_light_users():
    scheduler = Scheduler(SMALL, max_running_programs=4, max_queued_programs=160, max_backlog_s=1e6)
    scheduler.admit_until_refused("flooding")
    scheduler.admit_until_refused("moderate")
    assert scheduler.table.waiting_count <= 152
    for index in range(8):
        scheduler.admit_program(f"light-{index}")


def test_running_programs_are_shared_by_weight():
    scheduler = Scheduler(SMALL, [User("triple", weight=3)], max_running_programs=4)
    first = [scheduler.admit_program("first") for _ in range(4)]
    for user in ["single"] * 6 + ["triple"] * 6:
        scheduler.admit_program(user)
    scheduler.finish_programs(*first)
    assert scheduler.table.running_counts == {"triple": 3, "single": 1}


def test_backlog_refuses_the_heaviest_user_only():
    scheduler = Scheduler(SMALL)
    programs, error = scheduler.admit_until_refused("heavy", build_demand(qubit_count=1, remote_count=3000))
    assert (error.resource, len(programs)) == ("link", 60)
    assert scheduler.table.running_count == 32
    assert [scheduler.admit_program("moderate").is_running for _ in range(5)] == [True] * 4 + [False]


def test_measured_capacity_replaces_declared_capacity():
    scheduler = Scheduler(SMALL)
    scheduler.admission.conditions.capacity = 800.0
    assert len(scheduler.admit_until_refused("heavy", build_demand(qubit_count=1))[0]) == 40


@pytest.mark.parametrize(("qubit_count", "resource"), [(1, "link"), (100, "data qubits")])
def test_hot_link_does_not_exclude_programs_elsewhere(qubit_count, resource):
    scheduler = Scheduler()
    demand = build_demand(
        pinned=(0, 1),
        qubit_count=qubit_count,
        depth=10 if resource == "link" else 600,
        remote_count=600 if resource == "link" else 6,
    )
    programs, error = scheduler.admit_until_refused("user", demand)
    assert error.resource == resource
    assert len(programs) < 70 and scheduler.table.running_count < 20
    assert scheduler.admit_program("user", build_demand(pinned=(40, 41))).is_running
    assert scheduler.admit_program("user").plan.placement.routes != (((0, 1),),)


def test_program_that_waits_for_a_hot_link_starts_when_it_has_room():
    scheduler = Scheduler()
    programs = [scheduler.admit_program("user", build_demand(pinned=(0, 1), depth=10)) for _ in range(5)]
    assert not programs[-1].is_running
    scheduler.finish_programs(programs[0])
    assert programs[-1].is_running


def test_reserve_of_data_qubits_binds_only_a_user_who_holds_much_of_that_processor():
    scheduler = Scheduler(SMALL)
    demand = build_demand(edges=(), pinned=(0,), qubit_count=16)
    assert [scheduler.admit_program("holder", demand).is_running for _ in range(15)] == [True] * 14 + [False]
    for _ in range(4):
        scheduler.admit_program("heavy elsewhere", build_demand(pinned=(2, 3)))
    assert scheduler.admit_program("heavy elsewhere", demand).is_running


def test_wide_program_does_not_starve_behind_a_stream_of_narrow_ones():
    scheduler = Scheduler(build_line_spec(4, data_qubits=8))
    narrow = build_demand(qubit_count=2)
    programs = [scheduler.admit_program(f"user-{index}", narrow) for index in range(4)]
    wide = scheduler.admit_program("wide", build_demand(list_chain_edges(4), qubit_count=8))
    for index in range(4, 20):
        programs.append(scheduler.admit_program(f"user-{index}", narrow))
        assert index > 5 or programs[-1].is_running
        if not wide.is_running:
            scheduler.finish_programs(programs.pop(0))
    assert wide.is_running


def test_short_program_backfills_reserved_data_qubits():
    scheduler = Scheduler(build_line_spec(2, data_qubits=8))
    scheduler.admit_program("long", build_demand(qubit_count=2, remote_count=100_000))
    scheduler.admit_program("wide", build_demand(qubit_count=8))
    scheduler.finish_programs(elapsed_s=10)
    assert scheduler.admit_program("short", build_demand(qubit_count=2)).is_running
    assert not scheduler.admit_program("long", build_demand(qubit_count=2, remote_count=100_000)).is_running


def test_quota_counts_unfinished_programs():
    scheduler = Scheduler(SMALL, [User("limited", max_active_programs=2)])
    programs, error = scheduler.admit_until_refused("limited")
    assert (error.resource, len(programs)) == ("quota", 2)
    scheduler.finish_programs(programs[0])
    assert scheduler.admit_program("limited").is_running


@pytest.mark.parametrize(
    ("name", "value", "resource"),
    [
        ("free_disk_bytes", 100 << 20, "disk"),
        ("sampler_backlogs_s", {"user": 100.0}, "sampler backlog"),
        ("sampling_counts", Counter(user=401), "sampler backlog"),
        ("runtime_latency_ns", 38 * MILLISECOND, "worker latency"),
    ],
)
def test_measured_condition_refuses_and_names_the_resource(name, value, resource):
    scheduler = Scheduler(SMALL)
    setattr(scheduler.admission.conditions, name, value)
    programs, error = scheduler.admit_until_refused("user", build_demand(sampling_cost_s=1.0))
    assert (programs, error.resource) == ([], resource)


def test_slow_commits_refuse_a_multi_hop_program_under_pooling():
    scheduler = Scheduler(build_line_spec(4, coordinator_round_trip_ms=(1, 10)), policy="reserve-after-herald")
    scheduler.admission.conditions.commit_latency_ns = 15 * MILLISECOND
    with pytest.raises(
        ProgramRefusedError, match=r"^commit latency: on an idle testbed .* must leave 30\.0 ms"
    ) as caught:
        scheduler.admit_program("user", build_demand(pinned=(0, 3)))
    assert caught.value.retry_after_s is None
    assert scheduler.admit_program("user", build_demand(pinned=(0, 1))).is_running
    assert scheduler.admit_until_refused("user", build_demand(pinned=(0, 3)))[1].resource == "commit latency"


def test_sampler_backlog_of_another_user_does_not_refuse():
    scheduler = Scheduler(SMALL)
    scheduler.admission.conditions.sampler_backlogs_s = {"flooder": 35.0, "light": 1.0}
    scheduler.admission.conditions.sampling_counts = Counter(flooder=450, light=1)
    assert scheduler.admit_program("light", build_demand(sampling_cost_s=1.0)).is_running


def test_impossible_deadline_is_not_retryable():
    with pytest.raises(ProgramRefusedError, match=r"deadline_s = 1 cannot be met.*busiest link 1\.2 s") as caught:
        Scheduler(SMALL).admit_program("user", build_demand(deadline_s=1.0))
    assert caught.value.retry_after_s is None


def test_deadline_is_refused_under_load_and_never_queued():
    scheduler = Scheduler(build_line_spec(2), max_running_programs=4)
    programs = [scheduler.admit_program("other") for _ in range(3)]
    with pytest.raises(OverloadedError, match="under the present load"):
        scheduler.admit_program("user", build_demand(deadline_s=3.0))
    programs.append(scheduler.admit_program("other"))
    with pytest.raises(OverloadedError, match="never queued"):
        scheduler.admit_program("user", build_demand(deadline_s=100.0))
    scheduler.finish_programs(*programs)
    assert scheduler.admit_program("user", build_demand(deadline_s=3.0)).is_running


def test_admitted_deadline_is_protected_from_later_programs():
    scheduler = Scheduler(build_line_spec(2))
    urgent = scheduler.admit_program("urgent", build_demand(deadline_s=2.2))
    with pytest.raises(OverloadedError, match="to its deadline"):
        scheduler.admit_program("other", build_demand(deadline_s=100.0))
    assert scheduler.admit_program("light").delay_allowance_ns > urgent.delay_allowance_ns == 0


def test_program_that_needs_a_drained_processor_is_retryable_unless_impossible():
    scheduler = Scheduler(SMALL)
    scheduler.dispatcher.set_network(Network(scheduler.network.model, {0}))
    assert scheduler.admit_until_refused("user", build_demand(pinned=(0, 1)))[1].resource == "devices"
    with pytest.raises(ProgramRefusedError) as caught:
        scheduler.admit_program("user", build_demand(pinned=(0, 1), qubit_count=300))
    assert caught.value.retry_after_s is None


@pytest.mark.parametrize(("capacity", "expected_count"), [(1e6, 59), (100.0, 7 + 14)])
def test_slow_hosts_queue_a_burst_only_if_it_is_little_work(capacity, expected_count):
    scheduler = Scheduler(SMALL, max_running_programs=52, max_queued_programs=16)
    scheduler.dispatcher.running_limit, scheduler.admission.conditions.capacity = 8, capacity
    programs, error = scheduler.admit_until_refused("user")
    assert error.message.startswith("worker CPU: the hosts' CPU time limits the cluster to 8 running programs")
    assert len(programs) == pytest.approx(expected_count, abs=1)


def test_shedding_suspends_the_heaviest_user_first():
    scheduler = Scheduler(SMALL)
    for user in ["heavy"] * 6 + ["light"]:
        scheduler.admit_program(user)
    scheduler.dispatcher.running_limit = 3
    scheduler.dispatcher.shed_programs()
    assert scheduler.table.running_counts == {"heavy": 2, "light": 1}


def test_table_is_empty_after_every_program_has_finished():
    scheduler = Scheduler(SMALL, max_running_programs=4)
    programs = [scheduler.admit_program(f"user-{index}", build_demand(pinned=(index, 7))) for index in range(7)]
    scheduler.table.set_remaining_fraction(programs[0], 0.3)
    for program in programs:
        scheduler.finish_programs(program)
    table = scheduler.table
    assert not table.active_counts and not table.running_counts and not table.running_count
    for load in (table.running_load, table.committed_load):
        assert not (load.utilization.any() or load.backlog_s.any() or load.data_qubits.any())
