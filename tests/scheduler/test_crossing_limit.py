"""Programs that span regions wait in the queue while the backbone lags."""

import pytest

from tests.scheduler.demands import build_demand
from tests.scheduler.test_admission import Scheduler
from tests.scheduler.test_usage import GRID, build_chain


def build_crossing_demand(index, remote_count=3000, **fields):
    ends = (index % 4 * 4 + 1, index % 4 * 4 + 2)
    return build_demand(pinned=ends, remote_count=remote_count, depth=max(remote_count // 20, 1), **fields)


def saturate_backbone(remote_count=3000):
    """Return a scheduler with a limit of 4, and that many running programs of one user."""
    scheduler = Scheduler(GRID, regions=[index % 4 // 2 for index in range(16)])
    programs = [scheduler.admit_program("heavy", build_crossing_demand(index, remote_count)) for index in range(4)]
    scheduler.dispatcher.capacity.crossing.update_limit(is_backbone_overloaded=True)
    return scheduler, programs


@pytest.mark.parametrize("remote_count", [1, 3000])
def test_program_waits_for_the_end_of_one_of_its_kind(remote_count):
    scheduler, programs = saturate_backbone(remote_count)
    waiting = scheduler.admit_program("light", build_crossing_demand(0, remote_count))
    others = [
        scheduler.admit_program("light", d) for d in (build_chain(), build_crossing_demand(1, 3001 - remote_count))
    ]
    assert "backbone" in waiting.blocker.message and all(program.is_running for program in others)
    scheduler.finish_programs(*others, elapsed_s=6)
    assert waiting.is_waiting and all(program.is_running for program in programs)
    scheduler.finish_programs(programs[0], elapsed_s=0.01)
    assert waiting.is_running


def test_deadline_does_not_wait():
    scheduler, _ = saturate_backbone()
    assert scheduler.admit_program("light", build_crossing_demand(0, deadline_s=600)).is_running


def test_excess_is_refused_with_the_reason():
    scheduler, _ = saturate_backbone(remote_count=1)
    _, error = scheduler.admit_until_refused("heavy", build_crossing_demand(0, remote_count=1))
    assert error.resource == "worker CPU" and "backbone" in error.message


def test_program_preempts_only_one_that_spans_regions_and_would_keep_it_waiting():
    scheduler, programs = saturate_backbone(remote_count=500_000)
    local = scheduler.admit_program("heavy", build_chain(500_000))
    waiting = scheduler.admit_program("light", build_crossing_demand(0))
    scheduler.finish_programs(elapsed_s=6)
    assert waiting.is_running and local.is_running and sum(program.is_running for program in programs) == 3


def test_limit_recovers_within_five_seconds_and_grows_only_while_it_is_used():
    scheduler, _ = saturate_backbone()
    crossing = scheduler.dispatcher.capacity.crossing
    for _ in range(20):
        crossing.update_limit(is_backbone_overloaded=False)
    assert crossing.limit > 64
    for _ in range(100):
        crossing.update_limit(is_backbone_overloaded=False)
    assert crossing.limit < 300
