import pytest

from tests.archive.fault_campaign import run_seed


@pytest.mark.parametrize("seed", range(3))
def test_programs_and_deletions_survive_faults_of_nodes_and_the_store(seed):
    counts = run_seed(seed)
    assert counts["read"] and counts["deleted"]
