import pytest

from qlease.model.time_units import SECOND
from tests.archive import harness
from tests.archive.copy_campaign import CopyCampaign
from tests.archive.fault_campaign import run_seed
from tests.expected_failures import expect_failure


@pytest.mark.parametrize("seed", range(3))
def test_programs_and_deletions_survive_faults_of_nodes_and_the_store(seed):
    counts = run_seed(seed)
    assert counts["read"] and counts["deleted"]


def test_programs_survive_a_withdrawn_retention_period_and_a_copy_that_takes_over():
    counts = run_seed(2, CopyCampaign)
    assert counts["read"] and counts["take over in the copy"]


@expect_failure("the run of a dead worker stays open for 120 s", "assert program_count")
def test_program_whose_first_run_was_leased_to_a_dead_worker_is_archived_on_time(cluster):
    harness.close_programs(cluster, ["researcher"])
    harness.archive_programs(cluster)
    for name in cluster.layout.list_workers():
        cluster.crash_node(name)
    harness.restart_shard(cluster)
    harness.submit_program(cluster, at_ns=cluster.time_ns)
    cluster.simulator.run_for(SECOND)
    for name in cluster.layout.list_workers():
        cluster.start_node(name)
    assert cluster.run_until_done()
    cluster.simulator.run_for(10 * SECOND)
    program_count = harness.get_status(cluster).program_count
    assert program_count == 2
