"""Seeds that show open bugs. Any change of timing can hide a bug from its seed, so these are not strict."""

import pytest

from qlease.verify.simulation.scenario import run_seed

SEEDS = {
    "a majority sends only to itself": 5_004_160,
    "an election on links that delay messages": 6_000_000,
    "a partly cut leader after a restart of all": 6_000_034,
    "two leaders in turn": 6_002_950,
    "a wall-clock jump before a restart of all": 6_003_236,
    "a unanimous election with a slow disk": 6_004_485,
    "a restart of all, after which no replica reaches a worker": 7_010_015,
    "a step of log time after a majority restarted with slow wall clocks": 8_100_537,
    "two workers that a partition cuts off": 8_200_024,
    "a worker killed with two relays, whose third is cut off": 9_000_460,
    "a full disk, and a slow one behind a partial partition": 10_006_075,
}


@pytest.mark.xfail(reason="pairs are final late, or never listed", raises=AssertionError, strict=False)
@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_pairs_are_final_in_time_under_combined_faults(seed):
    assert run_seed(seed).report.violations == []
