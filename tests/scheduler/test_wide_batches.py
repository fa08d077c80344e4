"""A cycle that plans many wide programs does not hold back the others."""

import pytest
from msgspec.structs import replace

from qlease.scheduler.reservations.program import ScheduledProgram
from tests.scheduler.demands import build_demand, list_complete_edges
from tests.scheduler.steps import run_steps
from tests.scheduler.test_admission import BELL, Scheduler

WIDE = build_demand(list_complete_edges(12))


@pytest.mark.parametrize("demand", [BELL, replace(BELL, deadline_s=100.0), WIDE], ids=["narrow", "deadline", "wide"])
def test_batch_starts_after_at_most_one_further_wide_plan(demand):
    scheduler = Scheduler()

    def admit_batch(user, demand, count):
        programs = [ScheduledProgram(f"{user}-{index}", user, demand, scheduler.time_s) for index in range(count)]
        run_steps(scheduler.admission.admit_program(*programs))
        return programs

    def count_planned():
        return sum(program.plan is not None for program in wide_programs)

    wide_programs = admit_batch("alice", WIDE, 8)
    cycle = scheduler.dispatcher.dispatch_programs(scheduler.time_s, lambda: scheduler.time_s)
    next(cycle)
    planned_count = count_planned()
    programs = admit_batch("bob", demand, 4)
    assert planned_count < 4 and not programs[1].is_running
    scheduler.time_s += 0.5
    for _ in cycle:
        if programs[1].is_running:
            break
    assert programs[1].is_running and count_planned() <= planned_count + 1
    run_steps(cycle)
    assert count_planned() == len(wide_programs)
    scheduler.dispatcher.validate_state()
