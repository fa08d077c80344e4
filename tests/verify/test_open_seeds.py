"""Seeds that show open bugs. Any change of timing can hide a bug from its seed, so these are not strict."""

import pytest

from qlease.verify.scenario import run_seed


@pytest.mark.xfail(reason="pairs are final about 1 s late", raises=AssertionError, strict=False)
def test_no_pair_is_late_while_a_majority_of_replicas_can_send_only_to_each_other():
    assert run_seed(5_004_160).report.violations == []
