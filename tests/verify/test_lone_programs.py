"""A lone program is refused or finishes as estimated, on any testbed. All times are virtual."""

import math
from itertools import islice
from random import Random
from statistics import mean

import pytest
from msgspec.structs import replace
from scipy.stats import gamma

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, ProcessorOverride, TestbedSpec, build_grid_links
from qlease.model.testbed_file import validate_testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.scheduler.performance import route_model
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import build_line_testbed

DURATION_KEYS = (
    "pair_lifetime_ms",
    "link_delay_us",
    "attempt_period_us",
    "memory_coherence_ms",
    "gate_duration_us",
    "measurement_duration_us",
    "t1_ms",
    "t2_ms",
)
# Longer programs take too much time to simulate.
MAX_ESTIMATE_S = 8
MAX_ROUTE_COUNT = 2000
INSTANT_DEVICES = {"link_delay_us": 0, "gate_duration_us": 0, "measurement_duration_us": 0}


def scale_durations(testbed, factor):
    durations = {key: getattr(testbed, key) * factor for key in DURATION_KEYS if getattr(testbed, key) is not None}
    round_trips_ms = tuple(factor * time_ms for time_ms in testbed.coordinator_round_trip_ms)
    return replace(testbed, coordinator_round_trip_ms=round_trips_ms, **durations)


def draw_testbed(random):
    def draw_factor(limit):
        return limit ** random.uniform(-1, 1) if random.random() < 0.5 else 1

    count = random.randint(2, 9)
    links = random.choice(
        (build_line_testbed(count).links, tuple((0, leaf) for leaf in range(1, count)), build_grid_links(2, count // 2))
    )
    count, round_trip_ms = 1 + max(map(max, links)), 15 * draw_factor(3)
    testbed = TestbedSpec(
        processor_count=count,
        links=links,
        communication_qubits=random.choice((1, 2, 2, 3, 8, 8)),
        pair_lifetime_ms=40 * draw_factor(4),
        coordinator_round_trip_ms=(round_trip_ms * random.random(), round_trip_ms),
        link_delay_us=250 * draw_factor(15),
        attempt_period_us=100 * draw_factor(10),
        success_probability=0.05 * draw_factor(20),
        memory_loss_probability=random.choice((0, 0.001, 0.3)),
        swap_success_probability=random.choice((1, 1, 0.7)),
        gate_duration_us=10 * draw_factor(100),
        measurement_duration_us=100 * draw_factor(20),
        seed=random.randrange(1000),
    )
    testbed = scale_durations(testbed, random.choice((1, 1, 10 ** random.uniform(-3, 1))))
    link = LinkOverride(
        random.choice(links),
        link_delay_us=testbed.link_delay_us * draw_factor(10),
        attempt_period_us=testbed.attempt_period_us * draw_factor(10),
    )
    processor = ProcessorOverride(
        random.randrange(count),
        communication_qubits=random.choice((2, 8)),
        gate_duration_us=testbed.gate_duration_us * draw_factor(100),
        coordinator_round_trip_ms=testbed.coordinator_round_trip_ms[1] * draw_factor(2),
    )
    if random.random() < 0.5:
        testbed = replace(testbed, link_overrides=(link,), processor_overrides=(processor,))
    testbed = replace(testbed, time_scale=random.choice((1, 1, 1, 0.3, 3)))
    validate_testbed(testbed)
    return testbed


def draw_settings(random):
    return {
        "swapping": random.choice(("parallel", "parallel", "sequential")),
        "corrections": random.choice(("frame", "frame", "local", "wait")),
        "policy": random.choice(("reserve-ahead",) * 8 + ("reserve-after-herald", "greedy")),
        "claim_protocol": random.choice(("calendar-release",) * 6 + ("calendar", "try-release", "wound-wait")),
        "lookahead_ms": random.choice((40.0, 40.0, 0.0, 200.0)),
    }


def build_chains(ends, length, width=1, local_gates="", executions=1, **fields):
    """Return `width` independent chains of `length` remote gates between two processors."""
    steps = "".join(f"cx a[{index}],b[{index}];" for index in range(width)) + local_gates
    source = f'include "qelib1.inc"; qreg a[{width}]; qreg b[{width}]; creg c[{width}]; h a; {steps * length}'
    partition = (ends[0],) * width + (ends[1],) * width
    return Submission(
        f"{source} measure b -> c;", partition=partition, pinned=True, executions=executions, seed=1, **fields
    )


def start_cluster(testbed, worker_count, seed=0, **settings):
    layout = build_layout(testbed, worker_count, coordinator_count=1, settings=Settings(trace=True, **settings))
    cluster = SimulatedCluster(layout, seed)
    cluster.run_until(SECOND)
    return cluster


def list_routes(testbed, source, destination):
    """Return the loop-free routes to `destination` among the shortest `MAX_ROUTE_COUNT` from `source`."""
    routes = [(source,)]
    for route in islice(routes, MAX_ROUTE_COUNT):
        neighbors = (sum(link.ends) - route[-1] for link in testbed.links if route[-1] in link.ends)
        routes += [(*route, neighbor) for neighbor in neighbors if neighbor not in route]
    return [route for route in routes if route[-1] == destination]


def is_certainly_usable(cluster, route):
    """Decide from the declared values alone, by a pessimistic budget that shares no code with the scheduler's."""
    testbed, is_pooling = cluster.testbed, cluster.layout.settings.is_pooling
    processors = [testbed.processors[index] for index in route]
    links = [testbed.links[index] for index in testbed.list_route_links(route)]
    if any(processor.communication_qubits < 2 for processor in processors[1:-1]):
        return False
    round_trip_ns = 2 * max(processor.one_way_delay_ns for processor in processors)
    needed_ns = round_trip_ns + 2 * max(item.gate_duration_ns + item.measurement_duration_ns for item in processors)
    needed_ns += (1 if len(links) == 1 else 5) * sum(link.delay_ns for link in links)
    if is_pooling:
        needed_ns += round_trip_ns + testbed.scale(4 * MILLISECOND) + 2 * sum(link.delay_ns for link in links)
    if (hop_window_ns := (testbed.lifetime_ns - needed_ns) // len(links)) < 0:
        return False
    probability = math.prod(processor.swap_success_probability for processor in processors[1:-1])
    for link in links if len(links) > 1 else ():
        attempt_probability = link.success_probability * (1 - link.memory_loss_probability)
        probability *= 1 - (1 - attempt_probability) ** (hop_window_ns // link.attempt_period_ns)
    return probability > 0.01


def check_refusal(cluster, submission, refusal):
    """An idle cluster may refuse only for good, and only for lack of a route."""
    assert type(refusal) is ProgramRefusedError and refusal.message.startswith(("no usable route", "no route joins"))
    routes = list_routes(cluster.testbed, submission.partition[0], submission.partition[-1])
    assert not [route for route in routes if is_certainly_usable(cluster, route)], refusal.message


def run_lone_program(cluster, submission, max_estimate_s=MAX_ESTIMATE_S):
    """Return the job and the ratio of its turnaround to its estimate, which is None unless it ran."""
    auditor, job = SimulatedAuditor(cluster), cluster.submit(submission, at_ns=cluster.time_ns + SECOND // 10)
    try:
        estimate_s = cluster.call(cluster.groups[0], EstimateProgram(job.program.demand), AdmissionEstimate).duration_s
    except ProgramRefusedError:
        assert cluster.run_until_done(SECOND)
        check_refusal(cluster, submission, job.refusal)
        return job, None
    if estimate_s > max_estimate_s:
        assert cluster.simulator.wait_until(lambda: job.status, SECOND), job.refusal
        return job, None
    # The chain's steps are independent, and none varies more than an exponential time.
    depth = job.program.demand.remote_depth
    limit_s = estimate_s * gamma.ppf(0.9999, depth) / depth
    assert cluster.run_until_done(round((limit_s + 1) * SECOND)), f"estimated {estimate_s} s: {cluster.get_status(job)}"
    assert job.refusal is None
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)
    turnaround_s = job.status.operations_finished_at - job.status.submitted_at
    assert turnaround_s <= limit_s, f"estimated {estimate_s} s"
    assert auditor.audit_after_recovery().violations == []
    return job, turnaround_s / estimate_s


def draw_case(seed):
    random = Random(seed)
    testbed = draw_testbed(random)
    ends, local_gates = random.sample(range(testbed.processor_count), 2), random.choice(("", "h a;", "t b; h b;"))
    submission = build_chains(ends, random.choice((1, 4, 12)), random.choice((1, 1, 4)), local_gates, shots=8)
    return testbed, random.randint(1, min(testbed.processor_count, 4)), draw_settings(random), submission


def run_random_case(seed):
    testbed, worker_count, settings, submission = draw_case(seed)
    return run_lone_program(start_cluster(testbed, worker_count, seed, **settings), submission)


@pytest.mark.parametrize("first_seed", range(0, 120, 20))
def test_lone_program_is_refused_or_finishes_within_its_estimate(first_seed):
    ratios = [ratio for seed in range(first_seed, first_seed + 20) if (ratio := run_random_case(seed)[1])]
    assert len(ratios) >= 10
    assert 0.5 < mean(ratios) < 1.5


@pytest.mark.parametrize("seed", [188, 920, 1258, 2614])
def test_hops_do_not_deadlock_at_a_processor_with_two_slots(seed):
    assert run_random_case(seed)[1] < 1.5


@pytest.mark.parametrize("worker_count", [1, 4])
@pytest.mark.parametrize(
    ("testbed", "ends"),
    [(build_line_testbed(6, link_delay_us=3000), (0, 5)), (TestbedSpec(link_delay_us=1000), (0, 90))],
)
def test_route_of_slow_links_is_refused_or_finishes(testbed, ends, worker_count):
    job, ratio = run_lone_program(start_cluster(testbed, worker_count), build_chains(ends, 1), math.inf)
    assert ratio or "no usable route" in job.refusal.message


def test_refusal_of_a_usable_route_fails_the_check(monkeypatch):
    monkeypatch.setattr(route_model, "MIN_SUCCESS_PROBABILITY", 2)
    with pytest.raises(AssertionError, match="no usable route"):
        run_lone_program(start_cluster(build_line_testbed(3), 2), build_chains((0, 2), 1))
