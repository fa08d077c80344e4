"""Checks every reachable state of `membership.pml`, and that the check finds planted mistakes."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).with_name("membership.pml")

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") or os.environ.get("QLEASE_REQUIRES_SPIN")), reason="spin is not installed"
)


def check_model(directory, *options):
    """Return the verifier's output for logs of up to three entries in two terms."""
    definitions = [f"-D{option}" for option in ("MAX_INDEX=3", "MAX_TERM=2", *options)]
    subprocess.run(["spin", *definitions, "-a", MODEL_PATH], cwd=directory, check=True)
    subprocess.run(["gcc", "-w", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(["./pan", "-n", "-w22"], cwd=directory, check=True, capture_output=True, text=True).stdout


@pytest.mark.parametrize("options", [(), ("REPLACEMENT",)])
def test_no_state_contradicts_an_acknowledged_entry(tmp_path, options):
    output = check_model(tmp_path, *options)
    assert "errors: 0" in output and not re.search("not completed|too small", output)
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 100_000


@pytest.mark.parametrize("mistake", ["VOTES_AT_ONCE", "OMITS_LEARNERS", "OMITS_PREVIOUS_MEMBERS", "OVERLAPS_CHANGES"])
def test_planted_mistake_is_found(tmp_path, mistake):
    assert re.search(r"assertion violated .*acknowledged", check_model(tmp_path, f"MISTAKE_{mistake}"))
