"""Admission judges a minimum fidelity by the slots that a route will have."""

from msgspec.structs import replace

from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.expected_failures import expect_failure
from tests.purification.harness import build_submission, get_refusal, run_submission

COLUMN_COUNT = 18


def start_cluster():
    """One region has columns 5 to 13 of the grid."""
    spec = TestbedSpec(4 * COLUMN_COUNT, build_grid_links(4, COLUMN_COUNT), coordinator_round_trip_ms=(4, 8))
    cluster = SimulatedCluster(build_layout(spec, 5, region_count=2, coordinator_count=1))
    cluster.run_until(SECOND)
    regions = cluster.layout.processor_regions
    assert regions[0] == regions[2] != regions[5] == regions[10]
    return cluster


def test_minimum_that_needs_all_slots_is_refused_only_across_regions():
    cluster = start_cluster()
    run_submission(cluster, build_submission((5, 10), 1, 2, min_pair_fidelity=0.97))
    refusal = get_refusal(cluster, build_submission((2, 7), 1, 2, min_pair_fidelity=0.97))
    assert "min_pair_fidelity = 0.97 is out of reach" in refusal.message


@expect_failure("only a route that itself spans regions is judged by the backbone's slots", "assert job.refusal or")
def test_crossing_program_with_a_long_route_in_one_region_is_refused_or_completes():
    cluster = start_cluster()
    submission = build_submission((5, 10), 1, 4, min_pair_fidelity=0.97)
    source, partition = submission.source + "qreg c[1];", (*submission.partition, 0)
    job = cluster.submit(replace(submission, source=source + "x c;", partition=partition))
    cluster.run_until_done(10 * SECOND)
    assert job.refusal or job.status.state == "completed"
