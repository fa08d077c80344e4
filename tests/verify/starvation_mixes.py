"""Seeded combinations of hardware, policies and options, each run alone and beside saturating load.

Run this module with a first seed and an end seed to list the seeds that starve. All times are virtual.
"""

import re
import sys
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.assignment import MIN_REGIONAL_SLOT_COUNT
from qlease.protocol.layout import Layout
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.purification.harness import build_submission

# The program runs until it has this many remote operations, or for the timeout.
OPERATION_COUNT = 12
TIMEOUT_NS = 12 * SECOND
# Under load, an operation may take this many times its pairs alone, and get one of them only this often.
MAX_PAIR_RATIO = 8
MAX_PAIR_INTERVAL_S = 0.5


class Mix(NamedTuple):
    layout: Layout
    submission: Submission
    load: list[Submission]


class Progress(NamedTuple):
    state: str
    operation_count: int
    pair_count: int
    duration_s: float


def draw_testbed(random):
    row_count, column_count = random.choice(((1, 3), (1, 4), (1, 6), (1, 6), (2, 3), (2, 4)))
    links = build_grid_links(row_count, column_count)
    testbed = TestbedSpec(
        row_count * column_count,
        links,
        data_qubits=256,
        communication_qubits=random.choice((2, 3, 4, 5, 6, 8, 8, 8)),
        success_probability=random.choice((0.05, 0.05, 0.05, 0.02, 0.3, 1)),
        attempt_period_us=100,
        link_delay_us=random.choice((250, 250, 30, 1010)),
        swap_success_probability=random.choice((1, 1, 1, 0.6)),
        coordinator_round_trip_ms=(10, 10),
        pair_lifetime_ms=random.choice((40, 40, 40, 400, 16, 13)),
    )
    if testbed.success_probability > 0.05:
        testbed = replace(testbed, attempt_period_us=2000 * testbed.success_probability)
    if random.random() < 0.25:
        name = random.choice(("link_delay_us", "attempt_period_us"))
        override = LinkOverride(random.choice(links), **{name: getattr(testbed, name) * random.choice((0.7, 1.3, 3))})
        testbed = replace(testbed, link_overrides=(override,))
    return testbed


def draw_options(random, has_limit):
    """A `min_pair_fidelity` of 1 stands for about the highest that is admitted."""
    options = {"swapping": random.choice(("parallel", "parallel", "sequential"))}
    if random.random() < 0.25:
        options["purification_rounds"] = random.choice((1, 1, 2))
    if has_limit and random.random() < 0.4:
        options["cutoff_ms"] = random.choice((0.01, 0.1, 0.3, 1, 3, 8))
    if has_limit and random.random() < 0.4:
        options["min_pair_fidelity"] = 1
    return options


def draw_mix(seed):
    random = Random(seed)
    testbed = draw_testbed(random)
    settings = Settings(
        policy=random.choice(("reserve-ahead",) * 7 + ("reserve-after-herald",)),
        claim_protocol=random.choice(("window",) * 5 + ("calendar-release", "calendar", "try-release", "wound-wait")),
        max_backlog_s=1e6,
    )
    count = testbed.processor_count
    has_regions = count >= 6 and testbed.communication_qubits >= MIN_REGIONAL_SLOT_COUNT and random.random() < 0.5
    layout = build_layout(
        testbed, 5 if has_regions else 1, False, 1 + has_regions, coordinator_count=1, settings=settings
    )
    options = {} if settings.is_pooling else draw_options(random, has_limit=True)
    submission = build_submission(random.sample(range(count), 2), random.choice((1, 1, 4)), 400, **options)
    load, kind = [], random.choice(("one-hop", "routes", "both"))
    if kind != "routes":
        share = random.choice((0.4, 1))
        load += [build_submission(ends, 8, 1500) for ends in testbed.links if random.random() < share]
    for _ in range(random.randint(1, 4) * (kind != "one-hop")):
        options = {} if settings.is_pooling else draw_options(random, has_limit=False)
        if not settings.is_pooling and random.random() < 0.2:
            options["cutoff_ms"] = random.choice((0.3, 1, 3))
        load.append(build_submission(random.sample(range(count), 2), 8, 1000, **options))
    if submission.min_pair_fidelity:
        fidelity = find_max_fidelity(layout, submission) - random.choice((0, 0.001, 0.005))
        submission = replace(submission, min_pair_fidelity=max(fidelity, 0.5))
    return Mix(layout, submission, load)


def find_max_fidelity(layout, submission):
    cluster = SimulatedCluster(layout)
    job = cluster.submit(submission)
    cluster.simulator.wait_until(lambda: job.is_done, 2 * SECOND)
    return max(map(float, re.findall(r"at most ([\d.]+)", job.refusal.message if job.refusal else "")), default=0.5)


def measure_progress(mix, is_loaded):
    cluster = SimulatedCluster(mix.layout)
    cluster.wait_until_ready()
    for index, submission in enumerate(mix.load if is_loaded else ()):
        cluster.submit(submission, f"user-{index}")
    cluster.simulator.run_for(SECOND // 2)
    job, start_ns = cluster.submit(mix.submission), cluster.time_ns
    while cluster.time_ns < start_ns + TIMEOUT_NS:
        cluster.simulator.run_for(100 * MILLISECOND)
        if job.refusal:
            return Progress("refused", 0, 0, 0)
        status = cluster.get_status(job)
        if job.is_done or status.acknowledged_operation_count >= OPERATION_COUNT:
            break
    duration_s = (cluster.time_ns - start_ns) / SECOND
    return Progress(status.state, status.acknowledged_operation_count, status.heralded_pair_count, duration_s)


def describe_starvation(seed):
    """A program that needs longer than the timeout even alone cannot be compared."""
    mix = draw_mix(seed)
    if (alone := measure_progress(mix, is_loaded=False)).operation_count < OPERATION_COUNT:
        return None
    loaded = measure_progress(mix, is_loaded=True)
    pair_limit = MAX_PAIR_RATIO * (loaded.operation_count + 1) * alone.pair_count / alone.operation_count
    is_served = loaded.duration_s <= MAX_PAIR_INTERVAL_S * loaded.pair_count
    return None if is_served and loaded.pair_count <= pair_limit else f"seed {seed}: {alone} alone, {loaded} under load"


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        print(*filter(None, pool.map(describe_starvation, range(*map(int, sys.argv[1:])))), sep="\n")
