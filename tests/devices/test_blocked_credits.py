"""No cycle of slot waits lasts until a pair's cutoff. All times are virtual."""

from itertools import combinations
from random import Random

import pytest

from qlease.model.testbed import LinkOverride, ProcessorOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.test_random_mixes import set_path_delays
from tests.verify.test_lone_programs import build_chains, start_cluster

# Processor 0 shares both of its slots. Processor 1 dedicates one to each link, or shares both too.
DEDICATED_NEIGHBOR_LINKS = ((0, 1), (0, 2), (0, 3), (1, 4))
SHARING_NEIGHBOR_LINKS = (*DEDICATED_NEIGHBOR_LINKS, (1, 5))
# The programs of a random mix need a fraction of this, unless they wait for a cutoff.
LONG_LIFETIME_S = 30
SETTINGS = {
    "default": {},
    "wound-wait": {"claim_protocol": "wound-wait"},
    "sequential": {"swapping": "sequential"},
    "pool": {"policy": "reserve-after-herald"},
}


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("links", [DEDICATED_NEIGHBOR_LINKS, SHARING_NEIGHBOR_LINKS], ids=["dedicated", "sharing"])
def test_swaps_beside_one_hop_requests_finish_within_one_pair_lifetime(links, worker_count):
    testbed = TestbedSpec(len(links) + 1, links, communication_qubits=2, pair_lifetime_ms=2000)
    cluster = start_cluster(testbed, worker_count)
    auditor = SimulatedAuditor(cluster)
    cluster.submit(build_chains((0, 1), 30, 6, shots=1), "one-hop")
    for ends in ((1, 2), (3, 1)):
        cluster.submit(build_chains(ends, 20, shots=1), f"two-hop-{ends[0]}")
    assert cluster.run_until_done(2 * SECOND)
    assert {(job.status.state, job.status.rollback_count) for job in cluster.jobs} == {("completed", 0)}
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("busy_routes", [[(2, 3)], [(2, 3), (4, 5)]], ids=["one-end", "both-ends"])
@pytest.mark.parametrize("fields", [{"attempt_period_us": 50_000, "success_probability": 1}, {"link_delay_us": 5000}])
def test_revocations_do_not_starve_a_slow_one_hop_link(fields, busy_routes):
    overrides = (LinkOverride((0, 1), **fields),)
    testbed = TestbedSpec(
        6, SHARING_NEIGHBOR_LINKS, communication_qubits=2, pair_lifetime_ms=2000, link_overrides=overrides
    )
    cluster = start_cluster(testbed, 1)
    busy_jobs = [cluster.submit(build_chains(ends, 100, 8, shots=0), f"two-hop-{ends[0]}") for ends in busy_routes]
    job = cluster.submit(build_chains((0, 1), 10, shots=0), "one-hop", at_ns=cluster.time_ns + SECOND // 5)
    assert cluster.simulator.wait_until(lambda: job.is_done, 3 * SECOND // 2)
    assert job.status.state == "completed"
    assert {cluster.get_status(busy_job).state for busy_job in busy_jobs} == {"running"}


def draw_testbed(random):
    """Return a tree, star, ring or grid with 1 to 4 communication qubits for each processor."""
    count = random.randint(4, 9)
    tree = tuple((random.randrange(index), index) for index in range(1, count))
    star = tuple((0, leaf) for leaf in range(1, count))
    ring = (*((index, index + 1) for index in range(count - 1)), (0, count - 1))
    links = random.choice((tree, star, ring, build_grid_links(2, count // 2), build_grid_links(3, 3)))
    count = 1 + max(map(max, links))
    processors = random.sample(range(count), random.choice((0, 0, 1, 3)))
    unequal_links = random.sample(links, random.choice((0, 0, 2)))
    return TestbedSpec(
        count,
        links,
        communication_qubits=random.choice((2, 2, 3, 4, 4)),
        pair_lifetime_ms=1000 * LONG_LIFETIME_S,
        success_probability=random.choice((0.05, 0.05, 0.02, 0.5)),
        link_delay_us=random.choice((250, 250, 25, 1000)),
        processor_overrides=tuple(
            ProcessorOverride(index, communication_qubits=random.randint(1, 4)) for index in processors
        ),
        link_overrides=tuple(LinkOverride(ends, attempt_period_us=random.choice((20, 400))) for ends in unequal_links),
    )


def check_random_mix(settings_name, seed):
    random = Random(seed)
    testbed = draw_testbed(random)
    cluster = start_cluster(testbed, random.randint(1, 4), seed, **SETTINGS[settings_name])
    auditor = SimulatedAuditor(cluster)
    if random.random() < 0.3 and not cluster.layout.settings.is_pooling:
        paths = combinations(cluster.layout.list_workers(), 2)
        set_path_delays(cluster.simulator, {frozenset(path): random.uniform(1, 8) for path in paths})
    for index in range(random.randint(3, 12)):
        is_one_hop = random.random() < 0.35
        ends = random.choice(testbed.links) if is_one_hop else random.sample(range(testbed.processor_count), 2)
        submission = build_chains(ends, random.choice((3, 8, 15)), random.choice((1, 2, 6)), shots=1)
        cluster.submit(submission, f"user-{index}", at_ns=cluster.time_ns + random.randrange(100 * MILLISECOND))
    assert cluster.run_until_done((LONG_LIFETIME_S - 1) * SECOND), "a program waits for a cutoff"
    # A route through a processor with one communication qubit is refused.
    outcomes = {(job.status.state, job.status.rollback_count) for job in cluster.jobs if job.refusal is None}
    assert outcomes <= {("completed", 0)}, outcomes
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("seed", [8, 87, 95, 141, 223, 225])
@pytest.mark.parametrize("settings_name", ["default", "wound-wait", "sequential"])
def test_bookings_of_a_random_mix_finish_within_one_pair_lifetime(settings_name, seed):
    check_random_mix(settings_name, seed)


@pytest.mark.parametrize("seed", [25, 27, 33, 40, 41, 397])
def test_spare_pairs_do_not_block_a_claim_until_they_expire(seed):
    check_random_mix("pool", seed)
