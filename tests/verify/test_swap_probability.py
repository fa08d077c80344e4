"""The share of successful swaps in the pair records is the declared probability."""

import math
from collections import Counter

import pytest

from qlease.model.time_units import SECOND
from tests.verify.harness import build_line_testbed
from tests.verify.test_lone_programs import build_chains, start_cluster

PROBABILITY = 0.6


@pytest.mark.parametrize(
    "settings", [{}, {"swapping": "sequential"}, {"policy": "reserve-after-herald"}, {"policy": "greedy"}]
)
def test_share_of_successful_swaps_is_the_declared_probability(settings):
    testbed = build_line_testbed(3, swap_success_probability=PROBABILITY, coordinator_round_trip_ms=(2, 2))
    cluster = start_cluster(testbed, 1, **settings)
    job = cluster.submit(build_chains((0, 2), 250, 4, shots=0, optimize=False))
    assert cluster.run_until_done(600 * SECOND)
    counts = Counter(pair.reason or pair.state for pair in cluster.read_pairs(job) if pair.link == (0, 1))
    swap_count = counts["consumed"] + counts["swap_failure"]
    standard_error = math.sqrt(PROBABILITY * (1 - PROBABILITY) / swap_count)
    assert counts["consumed"] == 1000
    assert counts["consumed"] / swap_count == pytest.approx(PROBABILITY, abs=4 * standard_error)
