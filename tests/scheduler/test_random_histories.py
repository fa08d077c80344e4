"""Random submissions, cancellations and faults keep the scheduler's invariants, and every accepted program ends."""

import contextlib
from random import Random

import pytest
from msgspec.structs import replace

from qlease.model.errors import ProgramRefusedError
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from qlease.scheduler.performance.network import Network
from tests.scheduler.demands import build_demand, list_chain_edges
from tests.scheduler.test_admission import Scheduler
from tests.scheduler.test_batch_admission import admit_batch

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
