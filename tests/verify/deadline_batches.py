"""Seeded batches with tight deadlines on unequal, slot-poor and drained testbeds. Run this module for many seeds."""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from types import NoneType
from typing import NamedTuple

from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission, derive_program_id
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitBatch, BatchMember, CreateUser, SetDrained, User
from qlease.protocol.tokens import hash_token
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

# A batch is submitted with each of these in turn, until one is admitted.
DEADLINES_S = [0.25 * 1.1**step for step in range(58)]


class BatchOutcome(NamedTuple):
    """`deadline_s` is the first of `DEADLINES_S` that was admitted, or None. The last program took `duration_s`."""

    description: str
    has_other_load: bool
    deadline_s: float | None
    duration_s: float

    @property
    def is_late(self):
        return self.deadline_s is not None and self.duration_s > self.deadline_s


def generate_testbed(random):
    """Processors 0 to 2 are connected, and so is every longer prefix."""
    count = random.choice([4, 6, 8, 12])
    line = tuple((index, index + 1) for index in range(count - 1))
    star = tuple((0, leaf) for leaf in range(1, count))
    links = random.choice([line, star, (*line, (0, count - 1)), build_grid_links(2, count // 2)])
    unequal_links = random.sample(links, random.choice([0, 1, len(links) // 2, len(links) - 1]))
    return TestbedSpec(
        processor_count=count,
        links=links,
        communication_qubits=random.choice([1, 2, 3, 8, 8]),
        data_qubits=random.choice([16, 64, 256]),
        link_overrides=tuple(
            LinkOverride(link, success_probability=random.choice([0.005, 0.015, 0.2])) for link in unequal_links
        ),
        seed=random.randrange(1000),
    )


def generate_submission(random, spec, operation_counts):
    """Return a chain of two or three parts, with one of `operation_counts` remote operations."""
    can_swap = spec.communication_qubits > 1
    part_count, width = random.choice([2, 2, 2 + can_swap]), random.choice([1, 1, 4])
    depth = max(random.choice(operation_counts) // width // (part_count - 1), 1)
    registers = "".join(f"qreg q{part}[{width}];" for part in range(part_count))
    layer = "".join(f"cx q{part}, q{part + 1};" for part in range(part_count - 1))
    partition = tuple(part for part in range(part_count) for _ in range(width))
    return Submission(registers + layer * depth, partition=partition, pinned=random.random() < 0.15, shots=0)


def submit_batch(cluster, submission, program_count, user, deadlines_s=DEADLINES_S):
    """Return the jobs of a batch with the first of `deadlines_s` that is admitted, or none."""
    catalog = cluster.groups[0]
    cluster.call(catalog, CreateUser(User(user), hash_token(user)), User)
    program = compile_submission(replace(submission, deadline_s=DEADLINES_S[-1]), cluster.testbed)
    keys = range(len(cluster.jobs), len(cluster.jobs) + program_count)
    members = [BatchMember(derive_program_id(user, str(key)), 0, 0) for key in keys]
    for deadline_s in deadlines_s:
        demand = replace(program.demand, deadline_s=deadline_s)
        try:
            cluster.call(catalog, AdmitBatch(members, user, [demand]), list)
        except ProgramRefusedError as error:
            # No deadline may wait for data qubits, so a later one needs the wait that the refusal names.
            if error.resource == "data qubits":
                cluster.simulator.run_for(round(error.retry_after_s * SECOND))
            continue
        return [cluster.submit(replace(program, demand=demand), user) for _ in members]
    return []


def measure_duration_s(jobs):
    assert [(job.refusal, job.status) for job in jobs if not job.status or job.status.state != "completed"] == []
    return max((job.status.finished_at - job.status.submitted_at for job in jobs), default=0.0)


def run_batches(seed, coordinator_count=1):
    """Run one batch alone, after or before programs without deadlines, or beside a second batch.

    With several coordinators, the leaders of the catalog and of the shard crash once.
    """
    random = Random(seed)
    spec, settings = generate_testbed(random), Settings(max_running_programs=random.choice([12, 48, 400, 400]))
    layout = build_layout(spec, random.choice([1, 2]), coordinator_count=coordinator_count, settings=settings)
    cluster = SimulatedCluster(layout, seed)
    cluster.run_until(SECOND)
    count = spec.processor_count
    for processor in range(random.choice([count, count, random.randrange(3, count)]), count):
        cluster.call(cluster.groups[0], SetDrained(True, processor), NoneType)

    def submit_other_programs():
        for _ in range(random.choice([4, 10, 40])):
            cluster.submit(generate_submission(random, spec, [200, 2000]), "other")

    load, batches = ("none", "earlier programs", "later programs", "second batch")[seed % 4], []
    if load == "earlier programs":
        submit_other_programs()
        cluster.simulator.run_for(SECOND // 2)
    for index in range(1 + (load == "second batch")):
        submission = generate_submission(random, spec, [4, 20, 60])
        batches.append(submit_batch(cluster, submission, random.choice([4, 15, 40, 70]), f"user-{index}"))
        cluster.simulator.run_for(SECOND // 10)
    if load == "later programs":
        submit_other_programs()
    if coordinator_count > 1:
        cluster.simulator.run_for(round(random.uniform(0, 0.5) * SECOND))
        for group in cluster.groups:
            cluster.crash_node(cluster.find_leader(group))
    cluster.simulator.wait_until(lambda: all(job.is_done for jobs in batches for job in jobs), 300 * SECOND)
    return [
        BatchOutcome(
            f"seed {seed}, {len(jobs)} programs, {spec.communication_qubits} slots, other load: {load}",
            load != "none",
            jobs[0].program.demand.deadline_s if jobs else None,
            measure_duration_s(jobs),
        )
        for jobs in batches
    ]


def compute_admitted_share(outcomes):
    """Return the share of `DEADLINES_S` that is no earlier than the admitted deadline, over all `outcomes`."""
    counts = [len(DEADLINES_S) - DEADLINES_S.index(item.deadline_s) for item in outcomes if item.deadline_s]
    return sum(counts) / len(DEADLINES_S) / len(outcomes)


if __name__ == "__main__":
    first_seed, end_seed, coordinator_count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(partial(run_batches, coordinator_count=coordinator_count), range(first_seed, end_seed))
        all_outcomes = [outcome for result in results for outcome in result]
    print(*(outcome for outcome in all_outcomes if outcome.is_late), sep="\n")
    for has_other_load in (False, True):
        selected = [outcome for outcome in all_outcomes if outcome.has_other_load == has_other_load]
        ratios = sorted(outcome.duration_s / outcome.deadline_s for outcome in selected if outcome.deadline_s)
        print(
            f"{has_other_load=}: {len(ratios)} of {len(selected)} batches and {compute_admitted_share(selected):.1%} "
            f"of the deadlines admitted, {sum(outcome.is_late for outcome in selected)} late, "
            f"duration / deadline: median {ratios[len(ratios) // 2]:.2f}, maximum {ratios[-1]:.2f}"
        )
