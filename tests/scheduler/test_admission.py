import contextlib
import itertools
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND
from qlease.protocol.catalog_api import User
from qlease.scheduler.admission.decision import Admission
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.planner import load_policy
from qlease.scheduler.reservations.dispatch import Dispatcher
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable
from qlease.workloads.topologies import apply_topology
from tests.scheduler.demands import (
    build_demand,
    build_line_spec,
    build_network,
    list_chain_edges,
    list_complete_edges,
    list_ring_edges,
)
from tests.scheduler.steps import run_steps

SMALL = BUILT_IN_TESTBEDS["small"]
BELL = build_demand(remote_count=1, depth=1, qubit_count=1)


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
        self.dispatcher.validate_state()
        return program

    def admit_until_refused(self, user, demand=None):
        """Return the admitted programs and the refusal."""
        programs = []
        with pytest.raises(OverloadedError) as caught:
            for _ in range(1000):
                programs.append(self.admit_program(user, demand))
        assert msgspec.json.decode(msgspec.json.encode(caught.value.to_detail()))["retry_after_s"] >= 1
        assert caught.value.message.startswith(caught.value.resource)
        return programs, caught.value

    def finish_programs(self, *programs, elapsed_s=1.0):
        for program in programs:
            self.dispatcher.remove_program(program)
        self.time_s += elapsed_s
        run_steps(self.dispatcher.dispatch_programs(self.time_s))
        self.dispatcher.validate_state()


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


def test_flood_is_refused_while_a_light_user_starts_next_with_priority():
    scheduler = Scheduler(SMALL, max_running_programs=16, max_queued_programs=16)
    flood, error = scheduler.admit_until_refused("flooder", build_demand(remote_count=50))
    assert (error.resource, len(flood)) == ("queue", 16 + 15)
    with pytest.raises(OverloadedError):
        scheduler.admission.check_user("flooder")
    light = scheduler.admit_program("light", build_demand(remote_count=50))
    scheduler.finish_programs(flood[0], elapsed_s=0.01)
    assert light.is_running
    assert light.delay_allowance_ns == 0
    assert max(program.delay_allowance_ns for program in flood) > 40 * MILLISECOND


def start_flood():
    scheduler = Scheduler(max_running_programs=32)
    for _ in range(80):
        scheduler.admit_program("flooder")
    assert scheduler.table.running_count == 32
    return scheduler


@pytest.mark.parametrize(("demand", "wait_s"), [(BELL, 0.42), (build_demand(), 5.0)])
def test_light_user_preempts_a_flood_that_fills_the_running_limit(demand, wait_s):
    scheduler = start_flood()
    newest = scheduler.table.list_running()[-1]
    light = scheduler.admit_program("light", demand)
    scheduler.finish_programs(elapsed_s=wait_s / 2)
    assert not light.is_running
    scheduler.finish_programs(elapsed_s=wait_s / 2)
    assert scheduler.table.running_counts == {"flooder": 31, "light": 1} and not newest.is_running
    scheduler.finish_programs(light)
    assert newest.is_running


@pytest.mark.parametrize("demand", [BELL, build_demand()])
def test_no_program_is_preempted_for_the_running_limit_while_others_keep_ending(demand):
    scheduler = start_flood()
    programs = scheduler.table.list_running()
    lights = [scheduler.admit_program(f"light-{index}", demand) for index in range(8)]
    for program, light in zip(programs, lights, strict=False):
        scheduler.dispatcher.advance_time(scheduler.time_s + 1)
        scheduler.finish_programs(program)
        assert light.is_running
    assert not any(program.preemption_count for program in programs)


def test_short_program_preempts_one_of_many_users_once_no_program_ends():
    scheduler = Scheduler(max_running_programs=32)
    programs = [scheduler.admit_program(f"user-{index % 8}") for index in range(32)]
    bell = scheduler.admit_program("light", BELL)
    scheduler.finish_programs(elapsed_s=0.4)
    assert bell.is_running and sum(program.preemption_count for program in programs) == 1


@pytest.mark.parametrize(("user_count", "preemption_count"), [(16, 0), (8, 1)])
def test_long_program_preempts_only_a_user_with_three_times_its_rank(user_count, preemption_count):
    scheduler = Scheduler(max_running_programs=32)
    programs = [scheduler.admit_program(f"user-{index % user_count}") for index in range(32)]
    scheduler.admit_program("light")
    scheduler.finish_programs(elapsed_s=10)
    assert sum(program.preemption_count for program in programs) == preemption_count


def test_step_of_an_optimizer_passes_the_bulk_work_of_its_own_user():
    scheduler = start_flood()
    step = scheduler.admit_program("flooder", BELL)
    scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=0.01)
    assert step.is_running


def test_program_that_has_ended_cannot_start():
    scheduler = Scheduler()
    scheduler.finish_programs(program := scheduler.admit_program("ada"))
    with pytest.raises(AssertionError, match="FINISHED cannot become"):
        scheduler.dispatcher.bind_program(program, program.plan, scheduler.time_s)


@pytest.mark.parametrize("pinned", [None, (2, 3)])
@pytest.mark.parametrize("deadline_s", [None, 1e6])
def test_program_that_holds_every_data_qubit_yields_to_a_short_one_and_keeps_its_turn(pinned, deadline_s):
    scheduler = Scheduler(SMALL)
    demand = build_demand(list_chain_edges(8), qubit_count=256, remote_count=100_000, deadline_s=deadline_s)
    wide = scheduler.admit_program("heavy", demand)
    other = scheduler.admit_program("other")
    bell = scheduler.admit_program("light", msgspec.structs.replace(BELL, pinned_processors=pinned))
    scheduler.finish_programs(elapsed_s=0.3)
    scheduler.finish_programs(elapsed_s=0.1)
    assert (wide.is_running, other.is_running, bell.is_running) == (False, False, True)
    scheduler.finish_programs(bell, elapsed_s=0.1)
    assert (wide.is_running, other.is_running) == (True, False)
    scheduler.finish_programs(elapsed_s=5)
    assert (wide.is_running, other.is_running) == (False, True)


@pytest.mark.parametrize(("remote_count", "expected_counts"), [(1, range(25, 33)), (47, range(8, 9))])
def test_a_few_short_programs_of_each_user_start_on_a_hot_link_and_on_slow_hosts(remote_count, expected_counts):
    scheduler = Scheduler()
    scheduler.admit_until_refused("flooder", build_demand(pinned=(0, 1), depth=10))
    running_count = scheduler.dispatcher.capacity.running_limit = scheduler.table.running_count
    demand = build_demand(pinned=(0, 1), remote_count=remote_count, depth=1, qubit_count=1)
    while scheduler.admit_program("light", demand).is_running:
        pass
    assert scheduler.table.running_count - running_count in expected_counts


def test_program_with_a_deadline_waits_only_for_the_next_free_position_and_in_its_users_turn():
    scheduler, demand = start_flood(), build_demand(deadline_s=100.0)
    with pytest.raises(OverloadedError, match="would not start in time"):
        scheduler.admit_program("flooder", demand)
    with pytest.raises(OverloadedError, match="would not start in time"):
        scheduler.admit_program("light", msgspec.structs.replace(BELL, deadline_s=0.5))
    other, urgent = scheduler.admit_program("other"), scheduler.admit_program("light", demand)
    scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=0.1)
    assert urgent.is_running and not other.is_running


def test_priority_offset_of_a_running_program_follows_its_users_load():
    scheduler = Scheduler()
    assert not any(scheduler.admit_program("spread", build_demand(depth=300)).delay_allowance_ns for _ in range(16))
    first, *others = (scheduler.admit_program("user", build_demand(pinned=(0, 1))) for _ in range(4))
    assert first.delay_allowance_ns == 0
    scheduler.dispatcher.priority_offsets.update_offsets()
    assert first.delay_allowance_ns == 400 * MILLISECOND
    scheduler.finish_programs(*others)
    scheduler.dispatcher.priority_offsets.update_offsets()
    assert first.delay_allowance_ns == 0


@pytest.mark.parametrize(("user_count", "expected_ms"), [(2, 80), (6, 0)])
def test_users_on_a_saturated_testbed_yield_only_with_a_quarter_of_the_usage(user_count, expected_ms):
    scheduler, demand = Scheduler(), build_demand(list_chain_edges(6))
    programs = [scheduler.admit_program(f"user-{index % user_count}", demand) for index in range(198)]
    for _ in range(30):
        scheduler.dispatcher.priority_offsets.update_offsets()
    assert {program.delay_allowance_ns for program in programs} == {expected_ms * MILLISECOND}


def test_queue_is_bounded_for_any_number_of_users():
    scheduler = Scheduler(SMALL, max_running_programs=4, max_queued_programs=8)
    for index in range(12):
        scheduler.admit_program(f"user-{index}")
    with pytest.raises(OverloadedError, match="queue holds 8 of 8"):
        scheduler.admit_program("last")
    assert len(scheduler.admit_until_refused("interactive", BELL)[0]) == 8


def test_moderate_users_leave_capacity_in_the_queue_for_light_users():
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
    assert "max_backlog_s" in error.message and len(programs) < 100
    assert (error.resource, scheduler.table.running_count) == ("link", 32)
    moderate = [scheduler.admit_program("moderate") for _ in range(5)]
    scheduler.finish_programs(*programs[:4])
    assert [program.is_running for program in moderate].count(True) >= 3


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


def test_program_that_waits_for_a_hot_link_starts_when_it_has_capacity():
    scheduler = Scheduler()
    programs = [scheduler.admit_program("user", build_demand(pinned=(0, 1), depth=10)) for _ in range(5)]
    assert not programs[-1].is_running
    scheduler.finish_programs(programs[0])
    assert programs[-1].is_running


def test_only_a_user_who_holds_much_of_a_pinned_processor_loses_its_data_qubits():
    scheduler = Scheduler(SMALL)
    demand = build_demand(edges=(), pinned=(0,), qubit_count=16)
    elsewhere = [
        scheduler.admit_program("heavy elsewhere", build_demand(pinned=(2, 3), qubit_count=80)) for _ in range(3)
    ]
    held = [scheduler.admit_program("holder", demand) for _ in range(16)]
    waiting = scheduler.admit_program("heavy elsewhere", demand)
    scheduler.finish_programs()
    assert [program for program in (*elsewhere, *held, waiting) if not program.is_running] == held[-1:]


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
    scheduler.admit_program("long", build_demand(qubit_count=8))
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
    ],
)
def test_measured_condition_refuses_and_names_the_resource(name, value, resource):
    scheduler = Scheduler(SMALL)
    setattr(scheduler.admission.conditions, name, value)
    programs, error = scheduler.admit_until_refused("user", build_demand(sampling_cost_s=1.0))
    assert (programs, error.resource) == ([], resource)


def test_sampler_backlog_of_another_user_does_not_refuse():
    scheduler = Scheduler(SMALL)
    scheduler.admission.conditions.sampler_backlogs_s = {"flooder": 35.0, "light": 1.0}
    scheduler.admission.conditions.sampling_counts = Counter(flooder=450, light=1)
    assert scheduler.admit_program("light", build_demand(sampling_cost_s=1.0)).is_running


def test_deadline_counts_the_users_own_sampling_backlog_and_only_a_fair_share_of_the_others():
    scheduler, demand = Scheduler(SMALL), build_demand(sampling_cost_s=0.1, deadline_s=5.0)
    scheduler.admission.conditions.sampler_backlogs_s = {"heavy": 20.0}
    assert scheduler.admit_until_refused("heavy", demand)[1].resource == "sampler backlog"
    assert scheduler.admit_program("light", demand).is_running


def test_deadline_counts_the_sampling_of_admitted_programs_that_still_run():
    scheduler, demand, admitted_count = Scheduler(SMALL), build_demand(sampling_cost_s=3.0, deadline_s=8.0), 0
    for index in range(4):
        with contextlib.suppress(OverloadedError):
            admitted_count += scheduler.admit_program(f"user-{index}", demand).is_running
    assert admitted_count * demand.sampling_cost_s <= demand.deadline_s


def test_deadline_on_fast_links_allows_for_the_time_of_real_workers():
    spec = build_line_spec(4, success_probability=1.0, time_scale=0.01)
    demand = build_demand(pinned=(0, 3), remote_count=38_400, depth=600, deadline_s=1.5)
    # The lease window must not be the limit.
    demand = replace(demand, operation_count=38_400)
    assert Scheduler(spec).admit_program("user", demand).is_running
    scheduler = Scheduler(spec)
    scheduler.network.model.has_real_hosts = True
    with pytest.raises(ProgramRefusedError, match=r"cannot be met.*workers [1-9]"):
        scheduler.admit_program("user", demand)


def test_impossible_deadline_is_not_retryable():
    with pytest.raises(ProgramRefusedError, match=r"deadline_s = 1 cannot be met.*busiest link 1\.2 s") as caught:
        Scheduler(SMALL).admit_program("user", build_demand(deadline_s=1.0))
    assert caught.value.retry_after_s is None


def test_deadline_is_refused_under_load():
    scheduler = Scheduler(build_line_spec(2), max_running_programs=4)
    programs = [scheduler.admit_program("other") for _ in range(3)]
    with pytest.raises(OverloadedError, match="under the present load"):
        scheduler.admit_program("user", build_demand(deadline_s=3.0))
    programs.append(scheduler.admit_program("other"))
    with pytest.raises(OverloadedError, match="would not start in time"):
        scheduler.admit_program("user", build_demand(deadline_s=9.0))
    scheduler.finish_programs(*programs)
    assert scheduler.admit_program("user", build_demand(deadline_s=3.0)).is_running


def test_admitted_deadline_is_protected_from_later_programs():
    scheduler = Scheduler(build_line_spec(2))
    urgent = scheduler.admit_program("urgent", build_demand(deadline_s=2.61))
    with pytest.raises(OverloadedError, match="to its deadline"):
        scheduler.admit_program("other", build_demand(deadline_s=100.0))
    assert scheduler.admit_program("light").is_running and urgent.delay_allowance_ns == 0


def test_program_that_needs_a_drained_processor_is_retryable_unless_impossible():
    scheduler = Scheduler(SMALL)
    scheduler.dispatcher.set_network(Network(scheduler.network.model, {0}), 0.0)
    assert scheduler.admit_until_refused("user", build_demand(pinned=(0, 1)))[1].resource == "devices"
    with pytest.raises(ProgramRefusedError) as caught:
        scheduler.admit_program("user", build_demand(pinned=(0, 1), qubit_count=300))
    assert caught.value.retry_after_s is None


@pytest.mark.parametrize(("remote_count", "expected_count"), [(600, 8 + 54), (6000, 8 + 21)])
def test_slow_hosts_queue_a_burst_only_if_it_is_little_work(remote_count, expected_count):
    scheduler = Scheduler(SMALL, max_running_programs=52, max_queued_programs=16)
    scheduler.dispatcher.capacity.running_limit = 8
    programs, error = scheduler.admit_until_refused("user", build_demand(remote_count=remote_count))
    assert error.message.startswith("worker CPU: the hosts' CPU time limits the cluster to 8 running programs")
    assert len(programs) == pytest.approx(expected_count, abs=1)


def test_shedding_suspends_the_heaviest_user_first():
    scheduler = Scheduler(SMALL)
    for user in ["heavy"] * 6 + ["light"]:
        scheduler.admit_program(user)
    scheduler.dispatcher.capacity.running_limit = 3
    scheduler.dispatcher.shed_programs(scheduler.time_s)
    assert scheduler.table.running_counts == {"heavy": 2, "light": 1}


def test_shedding_counts_load_and_not_programs():
    scheduler = Scheduler()
    scheduler.admit_program("heavy", build_demand(list_chain_edges(20), remote_count=100_000, depth=100))
    for demand in (build_demand(), build_demand(), BELL, BELL):
        scheduler.admit_program("light", demand)
    scheduler.dispatcher.capacity.running_limit = 2
    scheduler.dispatcher.shed_programs(scheduler.time_s)
    assert scheduler.table.running_counts == {"light": 4}


def test_table_is_empty_after_every_program_has_finished():
    scheduler = Scheduler(SMALL, max_running_programs=4)
    programs = [scheduler.admit_program(f"user-{index}", build_demand(pinned=(index, 7))) for index in range(7)]
    scheduler.table.set_remaining_fraction(programs[0], 0.3)
    for program in programs:
        scheduler.finish_programs(program)
    table = scheduler.table
    assert not table.active_counts and not table.running_counts and not table.running_count
    load = table.running_load
    assert not (
        load.utilization.any()
        or load.backlog_s.any()
        or load.data_qubits.any()
        or scheduler.dispatcher.shares.backlog_s
    )


def test_deadlines_of_one_user_are_refused_beyond_that_users_lease_window():
    scheduler = Scheduler()
    tight = msgspec.structs.replace(BELL, operation_count=900_000, deadline_s=30.0)
    programs, error = scheduler.admit_until_refused("heavy", tight)
    assert (len(programs), error.resource) == (2, "lease window")
    assert scheduler.admit_program("other", tight).is_running
    assert scheduler.admit_program("heavy", msgspec.structs.replace(tight, deadline_s=1e5)).is_running
