"""Admission judges a minimum fidelity by the slots that a route will have."""

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.purification.harness import build_submission, get_refusal

COLUMN_COUNT = 18


def start_cluster():
    """One region has columns 5 to 13 of the grid."""
    spec = TestbedSpec(4 * COLUMN_COUNT, build_grid_links(4, COLUMN_COUNT), coordinator_round_trip_ms=(4, 8))
    cluster = SimulatedCluster(build_layout(spec, 5, region_count=2, coordinator_count=1))
    cluster.run_until(SECOND)
    regions = cluster.layout.processor_regions
    assert regions[0] == regions[2] != regions[5] == regions[10]
    return cluster


@pytest.mark.parametrize("ends", [(2, 7), (5, 10)], ids=["across regions", "within one region"])
def test_minimum_that_needs_all_slots_is_refused(ends):
    refusal = get_refusal(start_cluster(), build_submission(ends, 1, 2, min_pair_fidelity=0.97))
    assert "min_pair_fidelity = 0.97 is out of reach" in refusal.message


def test_accepted_minimum_is_met_while_the_backbone_has_half_of_the_slots():
    cluster = start_cluster()
    for column in range(5, 11):
        source = "OPENQASM 3; qubit[2] q; delay[60s] q;"
        cluster.submit(Submission(source, partition=(column, 0), pinned=True, shots=0), "other")
    cluster.simulator.run_for(SECOND)
    job = cluster.submit(build_submission((5, 10), 1, 2, min_pair_fidelity=0.955))
    assert cluster.simulator.wait_until(lambda: job.is_done, 20 * SECOND) and job.status.state == "completed"
