"""Streams of other programs keep no accepted program from starting or from committing."""

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError
from tests.scheduler.demands import build_demand, build_line_spec
from tests.scheduler.test_admission import Scheduler
from tests.scheduler.test_deadline_guard import FLOOD, LINE, build_idle_demand, run_for

TICK_S = 0.25


def run_streams(scheduler, streams, is_done, timeout_s):
    """Keep one program of each (user, demand) submitted until `is_done`. The streams begin one tick apart."""
    programs = {}
    for tick in range(round(timeout_s / TICK_S)):
        for index, (user, demand) in enumerate(streams[: tick + 1]):
            if index not in programs or programs[index].id not in scheduler.table.programs:
                programs[index] = scheduler.admit_program(user, demand)
        ended = [p for p in programs.values() if p.is_running and scheduler.time_s - p.started_at_s >= p.remaining_s]
        scheduler.finish_programs(*ended, elapsed_s=TICK_S)
        if is_done():
            return True
    return False


def submit_later(scheduler, at_s, user, demand):
    """Return a function that submits `demand` at `at_s`, and tells whether it has started."""
    programs = []

    def has_started():
        if not programs and scheduler.time_s >= at_s:
            programs.append(scheduler.admit_program(user, demand))
        return bool(programs) and programs[0].is_running

    return has_started


def test_wide_program_keeps_its_hold_at_the_running_limit():
    scheduler = Scheduler(LINE, max_running_programs=6)
    streams = [("ada", build_idle_demand(3 + index / 10, (int(index % 3 == 0),), 1)) for index in range(15)]
    assert run_streams(scheduler, streams, submit_later(scheduler, 3, "ada", build_idle_demand(0.2)), 15)


@pytest.mark.parametrize("pinned", [(2,), (0, 2)], ids=["other processor", "shared processor"])
def test_long_wait_of_one_wide_program_does_not_deny_another_its_hold(pinned):
    scheduler = Scheduler(LINE)
    scheduler.admit_program("ada", build_idle_demand(1000, (2,), 1))
    scheduler.admit_program("ada", build_idle_demand(0.2, pinned))
    streams = [("carol", build_idle_demand(3 + index / 2, (0,), 1)) for index in range(4)]
    assert run_streams(scheduler, streams, submit_later(scheduler, 3, "bob", build_idle_demand(0.2)), 15)


@pytest.mark.parametrize(("step_s", "other_s"), [(1, 0.01), (20, 0.5)], ids=["short programs", "time slices"])
def test_program_with_long_steps_finishes_although_it_is_preempted_after_each(step_s, other_s):
    scheduler = Scheduler(LINE)
    program = scheduler.admit_program("ada", build_idle_demand(4 * step_s))
    program.acknowledged_count = 0

    def commit_steps():
        if program.is_running:
            run_count = int((scheduler.time_s - program.started_at_s) / step_s)
            program.acknowledged_count = program.start_acknowledged_count + run_count
        return program.acknowledged_count >= 4

    assert run_streams(scheduler, [("bob", build_idle_demand(other_s, qubit_count=1))], commit_steps, 10 * step_s)
    assert program.preemption_count >= 3


def test_link_hold_refuses_only_the_deadlines_that_would_extend_the_wait():
    scheduler = Scheduler(build_line_spec(6))
    first = scheduler.admit_program("ada", build_demand(pinned=(0, 1), remote_count=10_000, deadline_s=35.2))
    waiting = scheduler.admit_program("bob", FLOOD)
    run_for(scheduler, 2.5)
    assert not waiting.is_running
    tight = build_demand(pinned=(2, 3), deadline_s=2.7)
    # This one is due before `first` ends.
    scheduler.finish_programs(scheduler.admit_program("carol", tight), elapsed_s=0)
    scheduler.table.set_remaining_fraction(first, 0.01)
    with pytest.raises(OverloadedError, match="has waited for earlier deadlines"):
        scheduler.admit_program("carol", tight)
    assert scheduler.admit_program("carol", replace(tight, pinned_processors=(4, 5))).is_running
    scheduler.finish_programs(first, scheduler.admit_program("carol", replace(tight, deadline_s=20.0)))
    assert waiting.is_running
    with pytest.raises(OverloadedError, match="has waited for earlier deadlines"):
        scheduler.admit_program("carol", replace(tight, deadline_s=5.0))
    run_for(scheduler, 5.25)
    assert scheduler.admit_program("carol", replace(tight, deadline_s=5.0)).is_running


@pytest.mark.parametrize("duration_s", [0.01, 10])
@pytest.mark.parametrize(("held_counts", "qubit_count"), [([9], 8), ([2] * 8, 1)], ids=["one holder", "eight holders"])
def test_long_program_yields_data_qubits_to_a_user_who_needs_fewer(held_counts, qubit_count, duration_s):
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    holders = [
        scheduler.admit_program(f"user-{index}", build_idle_demand(10_000, (0,), count))
        for index, count in enumerate(held_counts)
    ]
    program = scheduler.admit_program("bob", build_idle_demand(duration_s, (0,), qubit_count))
    assert not program.is_running
    run_for(scheduler, 0.5 if duration_s < 1 else 15)
    assert program.is_running and not program.preemption_count
    scheduler.finish_programs(program)
    assert all(holder.is_running for holder in holders)
    assert sum(holder.preemption_count for holder in holders) == 1


def test_long_programs_of_two_users_yield_to_one_program():
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    for index in range(2):
        scheduler.admit_program(f"user-{index}", build_idle_demand(10_000, (index,), 16))
    program = scheduler.admit_program("bob", build_idle_demand(0.01, (0, 1), 1))
    run_for(scheduler, 0.5)
    assert program.is_running


@pytest.mark.parametrize(("holder_s", "claimant_s"), [(20, 0.5), (10_000, 5000)])
def test_slightly_larger_holder_continues_if_it_ends_soon_or_the_claimant_is_long(holder_s, claimant_s):
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    holder = scheduler.admit_program("ada", build_idle_demand(holder_s, (0,), 9))
    scheduler.admit_program("bob", build_idle_demand(claimant_s, (0,), 8))
    for second in range(15):
        scheduler.table.set_remaining_fraction(holder, 1 - second / holder_s)
        run_for(scheduler, 1)
    assert not holder.preemption_count


def test_short_program_starts_although_a_long_one_holds_fewer_data_qubits_than_it_needs():
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    scheduler.admit_program("ada", build_idle_demand(10_000, (0,), 8))
    program = scheduler.admit_program("bob", build_idle_demand(0.01, (0,), 9))
    run_for(scheduler, 100)
    assert program.has_started


def test_long_programs_that_do_not_fit_together_take_turns_of_many_time_slices():
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    programs = [scheduler.admit_program(user, build_idle_demand(10_000, (0,), 9)) for user in ("ada", "bob")]
    for tick in range(1200):
        for program in programs:
            program.acknowledged_count = tick
        run_for(scheduler, 0.25)
    assert all(2 <= program.preemption_count <= 6 for program in programs)


def test_program_starts_as_soon_as_its_hot_link_has_capacity():
    scheduler, demand = Scheduler(), build_demand(pinned=(0, 1), qubit_count=1)
    programs = [scheduler.admit_program("ada", demand)]
    while programs[-1].is_running:
        programs.append(scheduler.admit_program("ada", demand))
    scheduler.finish_programs(elapsed_s=TICK_S)
    assert "times capacity" in programs[-1].blocker.message
    scheduler.finish_programs(*programs[:-1], elapsed_s=0.01)
    assert programs[-1].is_running
