"""Grants and reports take the declared delay of their runs' own processors. All times are virtual."""

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride
from qlease.model.time_units import SECOND
from tests.verify.harness import build_line_testbed, create_cluster

BELL = "H 0\nCX 0 1\nM 0 1"
NEAR_ROUND_TRIP_MS = 16
FAR_ROUND_TRIP_MS = 120


def start_cluster(worker_count):
    overrides = tuple(ProcessorOverride(index, coordinator_round_trip_ms=FAR_ROUND_TRIP_MS) for index in (2, 3))
    round_trips_ms = (NEAR_ROUND_TRIP_MS, NEAR_ROUND_TRIP_MS)
    fields = {"coordinator_round_trip_ms": round_trips_ms, "processor_overrides": overrides, "pair_lifetime_ms": 400}
    cluster = create_cluster(build_line_testbed(4, **fields), worker_count)
    cluster.run_until(SECOND)
    return cluster


def measure_overhead_ms(cluster, partition):
    """Return the time from the creation of a Bell circuit to the commit of its last result, less its physical time."""
    job = cluster.submit(Submission(BELL, partition, pinned=True, shots=0))
    assert cluster.run_until_done()
    status = cluster.get_status(job)
    return 1e3 * (status.operations_finished_at - status.submitted_at - status.physical_time_s)


@pytest.mark.parametrize("worker_count", [1, 2])
def test_lone_program_waits_for_one_round_trip_of_its_own_processors(worker_count):
    cluster = start_cluster(worker_count)
    measure_overhead_ms(cluster, (0, 1))
    assert NEAR_ROUND_TRIP_MS <= measure_overhead_ms(cluster, (0, 1)) < NEAR_ROUND_TRIP_MS + 4
    measure_overhead_ms(cluster, (2, 3))
    assert FAR_ROUND_TRIP_MS <= measure_overhead_ms(cluster, (2, 3)) < FAR_ROUND_TRIP_MS + 4


def test_near_program_after_a_distant_one_does_not_release_its_report_early():
    cluster = start_cluster(1)
    measure_overhead_ms(cluster, (0, 1))
    far_job = cluster.submit(Submission(BELL, (2, 3), pinned=True, shots=0))
    for index in range(1, 20):
        cluster.submit(Submission(BELL, (0, 1), pinned=True, shots=0), at_ns=cluster.time_ns + index * SECOND // 100)
    assert cluster.run_until_done()
    status = cluster.get_status(far_job)
    assert status.operations_finished_at - status.submitted_at >= status.physical_time_s + FAR_ROUND_TRIP_MS / 1e3
