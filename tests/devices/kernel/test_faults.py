"""The kernel keeps every promise under random faults, compiled and uncompiled alike. Times are virtual."""

import os
import subprocess
import sys

import pytest

from qlease.verify.simulation.scenario import FIRST_LASTING_FAULT_SEED, FIRST_SLOW_NETWORK_SEED, run_seed

PRINT_FINGERPRINTS = """
import logging
from qlease.verify.simulation.scenario import run_seed
logging.disable()
print(*(run_seed(seed, has_kernel=True).fingerprint for seed in range(4)))
"""


@pytest.mark.parametrize("offset", range(0, 12, 4))
@pytest.mark.parametrize("first_seed", [0, FIRST_SLOW_NETWORK_SEED, FIRST_LASTING_FAULT_SEED])
def test_random_faults_break_no_promise(first_seed, offset):
    for seed in range(first_seed + offset, first_seed + offset + 4):
        assert run_seed(seed, has_kernel=True).report.violations == []


def test_uncompiled_kernel_gives_the_same_ledger():
    """Python also checks every index, which the compiled code does not."""
    command, environment = [sys.executable, "-c", PRINT_FINGERPRINTS], os.environ | {"NUMBA_DISABLE_JIT": "1"}
    uncompiled = subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout
    assert uncompiled.split() == [run_seed(seed, has_kernel=True).fingerprint for seed in range(4)]
