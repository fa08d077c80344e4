"""Without a fault, every program of a random mix is refused or completes with the right answer. Times are virtual."""

import re
from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import ProgramRefusedError
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.test_lone_programs import draw_testbed

# A program with a longer estimate, before `time_scale`, takes too much time to simulate, and is not submitted.
MAX_ESTIMATE_S = 1.5
START_NS = 3 * SECOND
# With a longer one-way delay a correction can be late.
MAX_DELAY_MS = 10


def draw_mix_testbed(random):
    testbed = draw_testbed(random) if random.random() < 0.7 else TestbedSpec(9, build_grid_links(3, 3))
    if not testbed.link_overrides and random.random() < 0.5:
        row_count, column_count = random.randint(1, 3), random.randint(3, 5)
        testbed = replace(
            testbed, processor_count=row_count * column_count, links=build_grid_links(row_count, column_count)
        )
    if random.random() < 0.15:
        testbed = replace(testbed, success_probability=1, attempt_period_us=testbed.attempt_period_us / 10)
    return replace(testbed, communication_qubits=random.choice((2, 2, 3, 4, 5, 6, 8)))


def draw_mix_settings(random):
    return Settings(
        trace=True,
        unavailable_timeout_s=10,
        swapping=random.choice(("parallel", "parallel", "sequential")),
        corrections=random.choice(("frame", "frame", "local", "wait")),
        policy=random.choice(("reserve-ahead",) * 4 + ("reserve-after-herald",)),
        claim_protocol=random.choice(("window", "window", "calendar-release", "calendar", "try-release", "wound-wait")),
        lookahead_ms=random.choice((40.0, 40.0, 40.0, 0.0, 200.0)),
    )


def draw_path_delays_ms(random, layout):
    """Return the one-way delay of each slow path. All workers' paths are slow, or some, or none."""
    share, max_delay_ms = random.choice((0, 0.3, 1)), random.choice((1, 3, 10, 30))
    paths = list(combinations(layout.list_workers(), 2))
    if random.random() < 0.5:
        paths += [(worker, relay) for worker in layout.list_workers() for relay in layout.list_relays()]
    return {frozenset(path): max_delay_ms * random.uniform(0.5, 1) for path in paths if random.random() < share}


def set_path_delays(simulator, delays_ms):
    def delay_message(source, destination, payload):
        if (delay_ms := delays_ms.get(frozenset((source, destination)))) is None:
            return payload
        time_ns = simulator.time_ns + round(delay_ms * MILLISECOND)
        simulator.schedule(time_ns, simulator._deliver, source, destination, payload)
        return None

    simulator.interceptor = delay_message


def draw_program(random, processor_count):
    ends = random.sample(range(processor_count), min(random.choice((2, 2, 3)), processor_count))
    qubit_count, gate_count = random.choice(((1, 4), (1, 30), (2, 12), (2, 30), (6, 12), (6, 30), (24, 150)))
    is_pinned = random.random() < 0.8
    return generate_mirror_program(
        random,
        (ends if is_pinned else list(range(len(ends)))) * qubit_count,
        gate_count,
        pinned=is_pinned,
        executions=random.choice((1, 1, 1, 3)),
        condition_count=random.choice((0, 0, 2)),
    )


def start_mix(seed, time_scale=None):
    """Return the cluster, its auditor, the paths' delays, and the sum of the submitted programs' estimates."""
    random = Random(seed)
    testbed, settings = draw_mix_testbed(random), draw_mix_settings(random)
    testbed = replace(testbed, time_scale=time_scale or testbed.time_scale)
    worker_count = random.randint(1, min(testbed.processor_count, 5))
    if testbed.processor_count <= 5 and Random(f"{seed}/layout").random() < 0.4:
        worker_count = None
    layout = build_layout(testbed, worker_count, coordinator_count=1, settings=settings)
    cluster, delays_ms = SimulatedCluster(layout, seed), draw_path_delays_ms(random, layout)
    set_path_delays(cluster.simulator, delays_ms)
    auditor = SimulatedAuditor(cluster)
    cluster.run_until(START_NS - SECOND // 2)
    total_estimate_s = 0
    for index in range(random.choice((1, 3, 6, 12))):
        program = draw_program(random, testbed.processor_count)
        demand = compile_submission(program.submission, cluster.testbed, build_compile_context(cluster.layout)).demand
        try:
            estimate_s = cluster.call(cluster.groups[0], EstimateProgram(demand), AdmissionEstimate).duration_s
        except ProgramRefusedError:
            estimate_s = 0
        if estimate_s <= MAX_ESTIMATE_S * testbed.time_scale:
            total_estimate_s += estimate_s
            at_ns = START_NS + random.randrange(100 * MILLISECOND)
            cluster.submit(program.submission, f"user-{index}", at_ns=at_ns, expected=program.expected)
    return cluster, auditor, delays_ms, total_estimate_s


def check_mix(seed, time_scale=None):
    """Return the number of completed programs. One may fail only for latency, and not at the `time_scale` it names."""
    cluster, auditor, delays_ms, estimate_s = start_mix(seed, time_scale)
    cluster.run_until(START_NS)
    assert cluster.run_until_done(round((600 if delays_ms else 3 * estimate_s + 1) * SECOND))
    statuses = {job: cluster.get_status(job) for job in cluster.jobs if job.refusal is None}
    if errors := [status.error for status in statuses.values() if status.state != "completed"]:
        matches = [re.search(r"a time_scale of ([\d.]+) allows", error) for error in errors]
        assert delays_ms and time_scale is None and all(matches), errors
        return check_mix(seed, max(float(match[1]) for match in matches))
    assert [list(status.counts) for status in statuses.values()] == [[job.expected] for job in statuses]
    if max(delays_ms.values(), default=0) <= MAX_DELAY_MS:
        assert not any(status.rollback_count for status in statuses.values())
    assert auditor.audit_after_recovery().violations == []
    return len(statuses)


@pytest.mark.parametrize("first_seed", range(0, 120, 10))
def test_programs_of_a_random_mix_are_refused_or_complete(first_seed):
    assert sum(check_mix(seed) for seed in range(first_seed, first_seed + 10)) >= 10
