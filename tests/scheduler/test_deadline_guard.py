"""Admitted deadlines stay attainable whatever is submitted later, and do not exclude other users."""

import dataclasses
import sys

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from tests.scheduler.demands import build_demand, build_line_spec
from tests.scheduler.test_admission import BELL, Scheduler
from tests.scheduler.test_batch_admission import admit_batch

LINE = build_line_spec(4)
FLOOD = build_demand(pinned=(0, 3), remote_count=20_000, depth=600)


def build_idle_demand(duration_s, pinned=(0,), qubit_count=256, **fields):
    demand = build_demand(edges=(), pinned=pinned, qubit_count=qubit_count, **fields)
    return replace(demand, local_path_ns=round(duration_s * SECOND))


def run_for(scheduler, duration_s):
    for _ in range(round(duration_s / 0.25)):
        scheduler.finish_programs(elapsed_s=0.25)


def count_calls(function):
    """Return the number of Python calls that `function` makes, which the machine's load does not change."""
    events = []
    sys.setprofile(lambda frame, event, argument: events.append(event))
    try:
        function()
    finally:
        sys.setprofile(None)
    return events.count("call")


def test_admission_does_little_work_for_each_earlier_deadline_on_its_link():
    scheduler = Scheduler()
    demand = replace(BELL, pinned_processors=(60, 61), local_path_ns=100 * SECOND, deadline_s=3600.0)
    for _ in range(40):
        scheduler.admit_program("user", demand)
    assert count_calls(lambda: scheduler.admit_program("user", demand)) < 40 * 100
    assert scheduler.table.running_count == 41


@pytest.mark.parametrize("pinned", [(1, 2), (0, 3)])
def test_later_program_waits_for_a_tight_deadline_on_its_links_but_a_bell_circuit_does_not(pinned):
    scheduler = Scheduler(LINE)
    urgent = scheduler.admit_program("ada", build_demand(pinned=pinned, depth=60, deadline_s=3.7))
    flood = scheduler.admit_program("bob", FLOOD)
    assert not flood.is_running and "to its deadline" in flood.blocker.message
    assert scheduler.admit_program("carol", replace(BELL, pinned_processors=(1, 2))).is_running
    scheduler.finish_programs(urgent)
    assert flood.is_running


@pytest.mark.parametrize("deadline_s", [None, 1e4])
def test_competitor_is_suspended_once_a_deadline_has_used_its_slack(deadline_s):
    scheduler = Scheduler(LINE)
    urgent = scheduler.admit_program("ada", build_demand(pinned=(1, 2), deadline_s=10.0))
    urgent.acknowledged_count = 0
    flood = scheduler.admit_program("bob", replace(FLOOD, deadline_s=deadline_s))
    run_for(scheduler, 6)
    assert flood.is_running
    run_for(scheduler, 1.75)
    assert urgent.is_running and not flood.is_running
    scheduler.finish_programs(urgent)
    assert flood.is_running


def test_later_deadline_that_can_neither_yield_nor_share_is_refused():
    scheduler = Scheduler(LINE)
    scheduler.admit_program("ada", build_demand(pinned=(1, 2), deadline_s=10.0))
    with pytest.raises(OverloadedError, match="to its deadline"):
        scheduler.admit_program("bob", build_demand(pinned=(0, 3), remote_count=5000, depth=150, deadline_s=25.0))


def test_batch_is_protected_for_the_time_that_its_waiting_programs_need():
    scheduler = Scheduler(LINE)
    demand = build_demand(pinned=(1, 2), qubit_count=256, deadline_s=22.0)
    assert sum(program.is_running for program in admit_batch(scheduler, "ada", 10, demand)) == 1
    assert not scheduler.admit_program("bob", FLOOD).is_running


def test_running_limit_does_not_hide_that_a_deadline_lacks_data_qubits():
    scheduler = Scheduler(LINE, max_running_programs=2)
    scheduler.admit_program("ada", build_idle_demand(20))
    scheduler.admit_program("ada", build_idle_demand(1, pinned=(3,)))
    with pytest.raises(OverloadedError, match=r"^data qubits"):
        scheduler.admit_program("bob", replace(BELL, pinned_processors=(0, 1), deadline_s=8.0))


def test_short_programs_preempt_a_deadline_only_within_its_slack():
    scheduler = Scheduler(LINE)
    urgent, bell = scheduler.admit_program("ada", build_idle_demand(5, deadline_s=10.0)), None
    suspension_times_s = []
    for index in range(36):
        urgent.acknowledged_count = index
        if bell is None or bell.is_running:
            scheduler.finish_programs(*filter(None, [bell]), elapsed_s=0)
            bell = scheduler.admit_program("bob", replace(BELL, pinned_processors=(0, 1)))
        run_for(scheduler, 0.25)
        suspension_times_s += [scheduler.time_s] * (not urgent.is_running)
    assert 2 < max(suspension_times_s) < 10 - 1.2 * 5


def test_loose_deadline_yields_to_another_user_and_resumes_in_time():
    scheduler = Scheduler(LINE)
    loose = scheduler.admit_program("ada", build_idle_demand(50, deadline_s=100.0))
    other = scheduler.admit_program("bob", build_idle_demand(1000, qubit_count=1))
    run_for(scheduler, 6)
    assert other.is_running and not loose.is_running
    with pytest.raises(OverloadedError, match="beside the programs with deadlines"):
        scheduler.admit_program("carol", build_idle_demand(80, qubit_count=1, deadline_s=100.0))
    run_for(scheduler, 34)
    assert loose.is_running and not other.is_running


def test_program_that_would_wait_long_for_a_tight_deadline_is_refused():
    scheduler = Scheduler(LINE)
    scheduler.admit_program("ada", build_idle_demand(1000, deadline_s=1201.0))
    with pytest.raises(OverloadedError, match=r"^data qubits: programs with deadlines run for at least 1000 s"):
        scheduler.admit_program("bob", build_demand(pinned=(0, 1)))
    assert scheduler.admit_program("bob", build_demand(pinned=(1, 2))).is_running


def test_long_deadlines_reserve_at_most_their_users_share():
    scheduler = Scheduler(LINE, [User("light", weight=0.001)])
    demand = build_idle_demand(86_400, deadline_s=1.3 * 86_400)
    with pytest.raises(ProgramRefusedError, match=r"23\.1% of the testbed \(limit 0\.1%") as caught:
        scheduler.admit_program("light", demand)
    assert caught.value.http_status == 422
    programs, error = scheduler.admit_until_refused("ada", replace(demand, pinned_processors=None))
    assert (len(programs), error.resource) == (2, "quota")


def test_bell_circuit_starts_beside_a_competitor_that_is_about_to_be_suspended():
    scheduler = Scheduler(LINE)
    scheduler.admit_program("ada", build_demand(pinned=(1, 2), deadline_s=10.0))
    flood = scheduler.admit_program("bob", FLOOD)
    run_for(scheduler, 6.5)
    assert flood.is_running and not scheduler.admit_program("bob", FLOOD).is_running
    assert scheduler.admit_program("carol", replace(BELL, pinned_processors=(1, 2))).is_running


def test_urgent_batch_suspends_only_as_many_programs_as_it_needs():
    scheduler = Scheduler(LINE, max_running_programs=9)
    others = [scheduler.admit_program(f"user-{index}", build_idle_demand(1000, qubit_count=1)) for index in range(8)]
    admit_batch(scheduler, "ada", 8, build_idle_demand(10, (1,), 1, deadline_s=100.0))
    run_for(scheduler, 4)
    assert sum(not program.is_running for program in others) == 1


def suspend_loose_deadline(scheduler):
    """Fill every processor, and return a suspended deadline and the programs on the processors that it did not use."""
    loose = scheduler.admit_program("ada", build_idle_demand(50, None, deadline_s=1000.0))
    used = loose.plan.placement.processors
    others = [
        scheduler.admit_program(f"user-{index}", build_idle_demand(2000, (index,), 1))
        for index in range(4)
        if index not in used
    ]
    scheduler.admit_program("bob", build_idle_demand(2000, used, 1))
    run_for(scheduler, 6)
    assert not loose.is_running
    return loose, others


def test_suspended_deadline_resumes_on_another_processor():
    scheduler = Scheduler(LINE)
    loose, others = suspend_loose_deadline(scheduler)
    reserved_plan = loose.plan
    run_for(scheduler, 2)
    assert loose.plan is reserved_plan
    scheduler.finish_programs(others[0])
    assert loose.is_running and loose.plan.placement.processors == others[0].plan.placement.processors


def test_suspended_deadline_does_not_move_to_a_placement_that_is_too_slow():
    scheduler = Scheduler(LINE)
    loose, _ = suspend_loose_deadline(scheduler)
    guard, footprint = scheduler.dispatcher.deadlines, loose.plan.footprint
    assert guard.check_start(loose, dataclasses.replace(footprint, max_chain_s=500, duration_s=500)) is None
    assert guard.check_start(loose, dataclasses.replace(footprint, max_chain_s=900, duration_s=900)) is not None


def test_new_deadline_is_placed_beside_the_data_qubits_of_a_suspended_one():
    scheduler = Scheduler(LINE)
    loose, others = suspend_loose_deadline(scheduler)
    for other in others:
        scheduler.admit_program(other.user, build_idle_demand(2000, other.plan.placement.processors, 150))
    urgent = scheduler.admit_program("carol", build_idle_demand(1, None, 100, deadline_s=10.0))
    assert urgent.is_running and urgent.plan.placement.processors != loose.plan.placement.processors


def test_short_program_is_admitted_beside_a_long_deadline_that_has_slack_for_it():
    scheduler = Scheduler(LINE)
    scheduler.admit_program("ada", build_idle_demand(100, deadline_s=124.0))
    bell = scheduler.admit_program("bob", replace(BELL, pinned_processors=(0, 1)))
    run_for(scheduler, 0.5)
    assert bell.is_running
