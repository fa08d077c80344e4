"""The queueing model of the running programs, against the limits that any solution must keep."""

import numpy as np
import pytest

from qlease.scheduler.performance.link_rate import LINK_CAPACITY
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.queueing import compute_link_prices
from qlease.scheduler.placement.planner import load_policy, plan_on_idle_network
from tests.scheduler.demands import build_demand, build_line_spec, build_network
from tests.scheduler.steps import run_steps

NETWORK = build_network(build_line_spec(4))
DEMAND = build_demand(pinned=(0, 1), depth=300)
FOOTPRINT = run_steps(plan_on_idle_network(load_policy("load-aware"), NETWORK, DEMAND)).footprint


def solve_contention(program_count):
    load = Load(NETWORK)
    for _ in range(program_count):
        load.add_footprint(FOOTPRINT, 1.0)
    return load, [load.estimate_contention() for _ in range(300)][-1]


def test_saturated_link_slows_its_programs_to_its_capacity():
    _, contention = solve_contention(50)
    pair_rate = 50 * FOOTPRINT.parallelism / contention.step_s
    assert pair_rate * NETWORK.generation_s[0] == pytest.approx(LINK_CAPACITY, rel=0.02)


def test_price_grows_with_load_and_only_where_the_load_is():
    light, heavy = (compute_link_prices(NETWORK, solve_contention(count)[1], DEMAND) for count in (2, 8))
    assert 0 < light.link_external_s[0] < heavy.link_external_s[0]
    assert heavy.link_external_s[1] == 0 < heavy.slot_external_s[1]
    assert heavy.link_external_s[2] == heavy.slot_external_s[2] == 0


def test_queues_vanish_with_their_programs():
    load, _ = solve_contention(3)
    for _ in range(3):
        load.add_footprint(FOOTPRINT, 1.0, -1)
    assert not np.any(load.estimate_contention().queue_lengths)


def test_large_testbed_adjusts_a_kept_solution_until_enough_programs_change(monkeypatch):
    monkeypatch.setattr("qlease.scheduler.performance.load.MAX_FULL_SEARCH_SIZE", 2)
    load, kept = solve_contention(100)
    load.add_footprint(FOOTPRINT, 1.0)
    adjusted = load.estimate_contention()
    assert adjusted.step_s == kept.step_s and adjusted.queue_lengths[0] > kept.queue_lengths[0]
    for _ in range(4):
        load.add_footprint(FOOTPRINT, 1.0)
    assert load.estimate_contention().step_s != kept.step_s


def test_halves_that_wait_for_a_swap_count_as_load_on_the_communication_qubits():
    demand = build_demand(pinned=(0, 2), depth=300)
    footprint = run_steps(plan_on_idle_network(load_policy("load-aware"), NETWORK, demand)).footprint
    end_s, swap_s, _ = footprint.work_s[-3:] * NETWORK.slot_counts[:3] / demand.remote_operation_count
    # The later of two pairs is born after 3 ms, and a slot serves again 0.61 ms after that.
    assert swap_s == pytest.approx(2 * 3.61e-3, rel=0.1)
    # An end has one of its 7 bookings from 0.5 ms before the orders until it has the news of the swap, and measures.
    assert end_s == pytest.approx((0.5e-3 + 3.61e-3 + 0.36e-3) * 8 / 7, rel=0.1)


def test_link_of_a_program_that_is_about_to_end_is_cheaper():
    ending = run_steps(plan_on_idle_network(load_policy("load-aware"), NETWORK, build_demand(pinned=(2, 3), depth=300)))
    load, _ = solve_contention(1)
    load.add_footprint(ending.footprint, 1.0)
    load.update_remaining_fraction(ending.footprint, 1.0, 0.002)
    contention = [load.estimate_contention() for _ in range(300)][-1]
    prices_s = compute_link_prices(NETWORK, contention, DEMAND).link_external_s
    assert 0 < prices_s[2] < prices_s[0] / 4
