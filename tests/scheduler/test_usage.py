"""Light users' programs bypass saturated links and go first on them."""

import pytest

from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.protocol.catalog_api import User
from qlease.scheduler.reservations.priority_offset import HEAVY_OFFSET_NS
from tests.scheduler.demands import build_demand, list_chain_edges
from tests.scheduler.test_admission import Scheduler

GRID = TestbedSpec(processor_count=16, links=build_grid_links(4, 4), data_qubits=4096)


def build_chain(remote_count=3000):
    return build_demand(list_chain_edges(6), remote_count=remote_count, depth=remote_count // 20)


def saturate_links(scheduler=None, **settings):
    """Eight users, none of whom runs a quarter of the programs, have five programs each."""
    scheduler = scheduler or Scheduler(GRID, **settings)
    programs = [scheduler.admit_program(f"heavy-{index % 8}", build_chain()) for index in range(40)]
    assert programs[-1].blocker.message.endswith("saturate the links")
    return scheduler, programs


def test_light_user_starts_at_once_and_goes_first_although_the_queue_is_full():
    scheduler, programs = saturate_links(max_queued_programs=8)
    light = scheduler.admit_program("light", build_chain())
    for _ in range(4):
        scheduler.dispatcher.priority_offsets.update_offsets()
    assert light.is_running and light.delay_allowance_ns == 0
    yielding = [program for program in programs if program.delay_allowance_ns > 0.8 * HEAVY_OFFSET_NS]
    assert len(yielding) >= 16
    scheduler.finish_programs(*scheduler.table.list_waiting())
    for _ in range(4):
        scheduler.dispatcher.priority_offsets.update_offsets()
    assert max(program.delay_allowance_ns for program in yielding) < 0.8 * HEAVY_OFFSET_NS


def test_light_program_with_bookings_waits_while_the_links_are_saturated():
    scheduler, _ = saturate_links()
    program = scheduler.admit_program("light", build_demand(pinned=(0, 10)))
    scheduler.finish_programs()
    assert program.blocker.message.endswith("saturate the links")


@pytest.mark.parametrize(("max_running_count", "expected_count"), [(400, 6), (5, 5), (4, 4)])
def test_light_users_exceed_the_limit_of_slow_hosts_by_half_but_never_the_setting(max_running_count, expected_count):
    scheduler = Scheduler(GRID, max_running_programs=max_running_count)
    scheduler.dispatcher.capacity.running_limit = 4
    for _ in range(6):
        scheduler.admit_program("heavy", build_chain(6000))
    assert scheduler.table.running_count == 4
    for index in range(4):
        scheduler.admit_program(f"light-{index}", build_chain(600 - 100 * index))
    assert scheduler.table.running_count == expected_count


@pytest.mark.parametrize(("idle_s", "weight", "is_light"), [(1, 1, False), (200, 1, True), (1, 10, True)])
def test_ended_programs_count_until_their_cost_has_decayed(idle_s, weight, is_light):
    scheduler = Scheduler(GRID, [User("ada", weight=weight)])
    programs = [scheduler.admit_program("ada", build_chain(6000)) for _ in range(10)]
    scheduler.finish_programs(*programs, elapsed_s=idle_s)
    saturate_links(scheduler)
    assert scheduler.admit_program("ada", build_chain(600)).is_running == is_light


@pytest.mark.parametrize("interval_s", [0.04, 0.25])
def test_stream_of_ever_lighter_users_does_not_stop_the_queue(interval_s):
    scheduler, programs = saturate_links()
    while not all(program.has_started for program in programs):
        assert scheduler.time_s < scheduler.network.model.settings.max_backlog_s
        scheduler.admit_program(f"light-{scheduler.time_s}", build_chain(2900 - round(80 * scheduler.time_s)))
        scheduler.finish_programs(scheduler.table.list_running()[0], elapsed_s=interval_s)
