"""Seeds that show open bugs. Any change of timing can hide a bug from its seed, so these are not strict."""

import pytest

from qlease.verify.scenario import run_seed


@pytest.mark.xfail(reason="the program rolls back for as long as the cut lasts", raises=AssertionError, strict=False)
def test_sequential_swaps_with_feed_forward_through_the_ledger_survive_a_partial_partition():
    assert run_seed(3_202_137).report.violations == []
