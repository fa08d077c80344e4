"""An outage of most relays only delays the programs. All times are virtual."""

import pytest

from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, submit_mirror_program, wait_for_results


@pytest.mark.parametrize(("worker_count", "region_count"), [(3, 1), (7, 2)])
def test_program_outlasts_an_outage_of_most_relays(worker_count, region_count):
    settings = Settings(unavailable_timeout_s=3.0)
    layout = build_layout(
        build_line_testbed(8), worker_count, True, region_count, coordinator_count=3, settings=settings
    )
    cluster = SimulatedCluster(layout)
    job = submit_mirror_program(cluster, (0, 1), gate_count=600)
    wait_for_results(cluster, job, 5 * SECOND)
    for name in (relays := layout.list_relays()[:2]):
        cluster.crash_node(name)
    assert not cluster.run_until_done(12 * SECOND)
    for name in relays:
        cluster.start_node(name)
    assert cluster.run_until_done(15 * SECOND) and job.status.state == "completed"
