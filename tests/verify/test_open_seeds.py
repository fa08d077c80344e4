"""Seeds that break P5, and no other promise."""

import pytest

from qlease.verify.simulation.scenario import run_seed
from tests.expected_failures import expect_failure
from tests.verify.harness import assert_no_violation

LATE_SEEDS = [5_004_160, 6_000_000, 6_000_034, 6_002_950, 6_004_485, 7_010_015, 8_100_537, 10_006_075]
UNLISTED_SEEDS = [6_003_236, 8_200_024, 9_000_460]


@expect_failure("pairs are final late", "assert not late_pairs")
@pytest.mark.parametrize("seed", LATE_SEEDS)
def test_pairs_are_final_in_time_under_combined_faults(seed):
    assert_no_violation(run_seed(seed).report)


@expect_failure("pairs are never listed", "assert not unlisted_pairs")
@pytest.mark.parametrize("seed", UNLISTED_SEEDS)
def test_pairs_are_listed_under_combined_faults(seed):
    assert_no_violation(run_seed(seed).report)
