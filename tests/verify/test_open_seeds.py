"""Seeds that show open bugs. Any change of timing can hide a bug from its seed, so these are not strict."""

import pytest

from qlease.verify.scenario import run_seed


@pytest.mark.xfail(reason="pairs are final about 1 s late", raises=AssertionError, strict=False)
@pytest.mark.parametrize("seed", [5_004_160, 5_004_597])
def test_one_way_partitions_among_replicas_beside_a_slow_disk_make_no_pair_late(seed):
    assert run_seed(seed).report.violations == []
