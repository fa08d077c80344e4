"""Seeded testbeds and mixes of programs with and without deadlines. Run this module for the shares over many seeds."""

import itertools
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from qlease.catalog.regional.messages import TAKEOVER_NS
from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.assignment import MIN_REGIONAL_SLOT_COUNT
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.scheduler_choice import SchedulerChooser
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

PROGRAM_COUNT = 12
ARRIVAL_WINDOW_S = 6
DATA_QUBIT_COUNT = 64


class MixOutcome(NamedTuple):
    """`defects` describes each late or unfinished program. `rollback_count` covers all programs."""

    deadline_count: int
    admitted_count: int
    rollback_count: int
    defects: list[str]


def generate_testbed(random):
    count = random.choice([3, 4, 6])
    line = tuple((index, index + 1) for index in range(count - 1))
    grids = [(side * side, build_grid_links(side, side)) for side in (3, 4)]
    count, links = random.choice([(count, line), (count, (*line, (0, count - 1))), *grids])
    return TestbedSpec(
        processor_count=count,
        links=links,
        communication_qubits=random.choice([2, 3, 4, 8, 8]),
        data_qubits=DATA_QUBIT_COUNT,
        success_probability=random.choice([0.025, 0.05]),
        seed=random.randrange(1000),
    )


def generate_submission(random, processor_count):
    """Return a chain of two or three parts. Its links are used in turn or in phases, and some programs also idle."""
    part_count, width = random.choice([2, 2, 3]), random.choice([1, 1, 4, 16, 32])
    depth = max(random.choice([1, 40, 150, 400, 1200]) // width // (part_count - 1), 1)
    layers = [f"cx q{part}, q{part + 1};" for part in range(part_count - 1)]
    statements = random.choice([layers * depth, [layer for layer in layers for _ in range(depth)]])
    for _ in range(random.choice([0, 0, 0, 2])):
        statements.insert(random.randint(0, len(statements)), "delay[300ms] q1;")
    registers = "".join(f"qubit[{width}] q{part};" for part in range(part_count))
    is_pinned = random.random() < 0.75
    processors = random.sample(range(processor_count), part_count) if is_pinned else range(part_count)
    return Submission(
        f'OPENQASM 3; include "stdgates.inc"; {registers} {" ".join(statements)}',
        partition=tuple(processor for processor in processors for _ in range(width)),
        pinned=is_pinned,
        shots=0,
    )


def run_mix(seed, coordinator_count=1, region_count=1):
    """Half of the programs have a deadline of 1.25 to 20 times their estimate on the idle testbed.

    With several coordinators, the leaders of the catalog and of the shard crash once. Several regions have their
    own schedulers, of which one then crashes too.
    """
    random = Random(seed)
    spec, settings = generate_testbed(random), Settings(max_running_programs=random.choice([3, 400, 400]))
    layout = build_layout(spec, random.choice([1, 2]), coordinator_count=coordinator_count, settings=settings)
    if region_count > 1:
        spec = replace(spec, communication_qubits=max(spec.communication_qubits, MIN_REGIONAL_SLOT_COUNT))
        region_count = min(region_count, spec.processor_count // 2)
        fields = {"coordinator_count": coordinator_count, "settings": settings, "has_regional_schedulers": True}
        layout = build_layout(spec, 1 + 2 * region_count, True, region_count, **fields)
    cluster, chooser = SimulatedCluster(layout, seed), SchedulerChooser(lambda: cluster.time_ns / SECOND)
    cluster.wait_until_ready()
    programs = []
    for _ in range(PROGRAM_COUNT):
        submission = generate_submission(random, spec.processor_count)
        program = compile_submission(submission, cluster.testbed)
        factor = random.choice([1.25, 1.5, 2, 4, 20]) if random.random() < 0.5 else None
        try:
            request = EstimateProgram(program.demand)
            call = partial(cluster.client.call, request=request, response_type=AdmissionEstimate)
            estimate = cluster.client.run_task(chooser.call_scheduler(call, layout, request), 30 * SECOND)
        except ProgramRefusedError:
            continue
        takeover_s = (layout.has_regional_schedulers and coordinator_count > 1) * TAKEOVER_NS / SECOND
        programs.append(replace(submission, deadline_s=factor and factor * estimate.duration_s + takeover_s))
    for program in programs:
        at_ns = cluster.time_ns + round(random.uniform(0, ARRIVAL_WINDOW_S) * SECOND)
        cluster.submit(program, f"user-{random.randrange(3)}", at_ns=at_ns)
    if coordinator_count > 1:
        cluster.simulator.run_for(round(random.uniform(1, ARRIVAL_WINDOW_S) * SECOND))
        for group in cluster.groups:
            cluster.crash_node(cluster.find_leader(group))
        if layout.has_regional_schedulers:
            cluster.crash_node(layout.rank_schedulers(random.randrange(layout.region_count))[0])
    cluster.run_until_done(300 * SECOND)
    defects = []
    for index, status in enumerate(job.status for job in cluster.jobs):
        if status and status.state != "completed":
            defects.append(f"seed {seed}, program {index}: {status.state}, {status.error}")
        elif status and (duration_s := status.finished_at - status.submitted_at) > (status.deadline_s or math.inf):
            defects.append(f"seed {seed}, program {index}: {duration_s:.3f} s for deadline_s = {status.deadline_s:.3f}")
    with_deadline = [job for job in cluster.jobs if job.program.demand.deadline_s is not None]
    rollback_count = sum(job.status.rollback_count for job in cluster.jobs if job.status)
    return MixOutcome(len(with_deadline), sum(job.refusal is None for job in with_deadline), rollback_count, defects)


if __name__ == "__main__":
    first_seed, end_seed, *counts = map(int, sys.argv[1:])
    with ProcessPoolExecutor(4) as pool:
        outcomes = pool.map(run_mix, range(first_seed, end_seed), *map(itertools.repeat, counts))
        counts = list(zip(*outcomes, strict=True))
    all_defects = [defect for defects in counts[3] for defect in defects]
    print(*all_defects, sep="\n")
    print(f"{sum(counts[1])} of {sum(counts[0])} admitted, {len(all_defects)} defects, {sum(counts[2])} rollbacks")
