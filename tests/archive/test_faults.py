import pytest

from tests.archive.copy_campaign import CopyCampaign
from tests.archive.fault_campaign import run_seed


@pytest.mark.parametrize("seed", range(3))
def test_programs_and_deletions_survive_faults_of_nodes_and_the_store(seed):
    counts = run_seed(seed)
    assert counts["read"] and counts["deleted"]


def test_programs_survive_a_withdrawn_retention_period_and_a_copy_that_takes_over():
    counts = run_seed(2, CopyCampaign)
    assert counts["read"] and counts["take over in the copy"]
