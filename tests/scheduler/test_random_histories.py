"""Random submissions, cancellations and faults keep the scheduler's invariants, and every accepted program ends."""

import contextlib
from random import Random

import pytest
from msgspec.structs import replace

from qlease.model.errors import ProgramRefusedError
from qlease.model.placement_check import describe_placement_defect
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from qlease.scheduler.performance.network import Network
from tests.scheduler.demands import build_demand, list_chain_edges, list_complete_edges
from tests.scheduler.test_admission import Scheduler
from tests.scheduler.test_batch_admission import admit_batch, admit_demands

TICK_S = 0.25


def draw_demand(random):
    part_count, duration_s = random.choice([1, 2, 2, 3, 6]), random.choice([0.01, 0.01, 0.5, 3, 40])
    demand = build_demand(
        list_chain_edges(part_count),
        remote_count=random.choice([1, 20, 600]),
        qubit_count=random.choice([1, 4, 9, 16]),
        pinned=tuple(random.sample(range(6), part_count)) if random.random() < 0.4 else None,
        deadline_s=random.choice([None] * 4 + [2 * duration_s + 3, 10 * duration_s + 20]),
    )
    return replace(demand, local_path_ns=round(duration_s * SECOND))


def advance_programs(scheduler):
    """Let every running program advance as if it were alone, and return those that ended after their deadlines."""
    for program in scheduler.table.list_running():
        fraction = max(program.remaining_fraction - TICK_S / program.plan.footprint.duration_s, 0)
        scheduler.table.set_remaining_fraction(program, fraction)
        program.acknowledged_count = (program.acknowledged_count or 0) + 1
    ended = [program for program in scheduler.table.list_running() if not program.remaining_fraction]
    scheduler.finish_programs(*ended, elapsed_s=TICK_S)
    return [program.id for program in ended if scheduler.time_s > program.due_at_s + TICK_S]


def change_capacity(scheduler, random):
    dispatcher = scheduler.dispatcher
    dispatcher.set_network(Network(scheduler.network.model, set(random.sample(range(6), 1))), scheduler.time_s)
    dispatcher.capacity.running_limit = random.randint(2, dispatcher.capacity.max_running_count)
    dispatcher.shed_programs(scheduler.time_s)


@pytest.mark.parametrize("seed", range(12))
def test_every_accepted_program_ends_and_meets_its_deadline_unless_devices_fail(seed):
    random, has_faults, late_ids = Random(seed), seed % 3 == 0, []
    spec = TestbedSpec(processor_count=6, links=build_grid_links(2, 3), data_qubits=16)
    scheduler = Scheduler(spec, [User("user-0", weight=3)], max_running_programs=random.choice([3, 8, 400]))
    for _ in range(120):
        with contextlib.suppress(ProgramRefusedError):
            admit_batch(scheduler, f"user-{random.randrange(4)}", random.choice([1, 1, 1, 4]), draw_demand(random))
        if scheduler.table.programs and random.random() < 0.1:
            scheduler.finish_programs(random.choice(list(scheduler.table.programs.values())), elapsed_s=0)
        if has_faults and random.random() < 0.05:
            change_capacity(scheduler, random)
        assert scheduler.table.running_count <= scheduler.dispatcher.capacity.max_running_count
        late_ids += advance_programs(scheduler)
    scheduler.dispatcher.set_network(scheduler.network, scheduler.time_s)
    timeout_s = scheduler.time_s + 45 * len(scheduler.table.programs)
    while scheduler.table.programs:
        late_ids += advance_programs(scheduler)
        assert scheduler.time_s < timeout_s
    assert has_faults or late_ids == []


def draw_mixed_batch(random):
    """Like `sources`: different circuits with one deadline and, if they are pinned, one partition."""
    first, demands = draw_demand(random), []
    deadline_s = random.choice([None, 8.0, 30.0, 200.0])
    for _ in range(random.choice([2, 3, 9])):
        demand = replace(draw_demand(random), pinned_processors=None)
        if pinned := first.pinned_processors:
            pairs = list_complete_edges(len(pinned))
            edges = sorted(random.sample(pairs, min(len(pairs), random.randint(0, 3))))
            demand = build_demand(edges, remote_count=random.choice([1, 300]), qubit_count=9, pinned=pinned)
        demands.append(replace(demand, deadline_s=deadline_s))
    return demands


@pytest.mark.parametrize("seed", range(12))
def test_each_program_of_a_mixed_batch_has_its_own_plan_and_meets_the_deadline(seed):
    random, has_faults, late_ids, admitted_count = Random(seed), seed % 3 == 0, [], 0
    spec = TestbedSpec(processor_count=6, links=build_grid_links(2, 3), data_qubits=16)
    scheduler = Scheduler(spec, max_running_programs=random.choice([1, 3, 400]))
    for step in range(100_000):
        if step < 150 and random.random() < 0.3:
            with contextlib.suppress(ProgramRefusedError):
                admitted_count += len(admit_demands(scheduler, f"user-{random.randrange(4)}", draw_mixed_batch(random)))
        if step < 150 and has_faults and random.random() < 0.05 and scheduler.dispatcher.capacity.max_running_count > 1:
            change_capacity(scheduler, random)
        if step == 150:
            scheduler.dispatcher.set_network(scheduler.network, scheduler.time_s)
        for program in scheduler.table.list_running():
            assert describe_placement_defect(program.demand, program.plan.placement) is None
        late_ids += advance_programs(scheduler)
        if step > 150 and not scheduler.table.programs:
            break
    assert admitted_count and not scheduler.table.programs
    assert has_faults or late_ids == []
