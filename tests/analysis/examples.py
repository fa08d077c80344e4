"""Runs the example scripts as a user would, and checks those that compare themselves with theory."""

import math
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
EXAMPLES = ROOT / "examples"


def run_process(command, working_directory, client=None):
    """Return the output. With `client`, the process uses its cluster and its token."""
    environment = {key: value for key, value in os.environ.items() if not key.startswith("QLEASE_")}
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    if client is not None:
        environment |= {"QLEASE_URL": ",".join(client.urls), "QLEASE_TOKEN": client.token}
    process = subprocess.run(command, cwd=working_directory, env=environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return process.stdout


def check_study(name, row_count, working_directory, client=None):
    """Return the rows of a study, each of which has a 95% interval and its theory. It must also draw a figure."""
    output = run_process([sys.executable, EXAMPLES / f"{name}.py"], working_directory, client)
    rows = [line.split() for line in output.splitlines()[1:]]
    assert len(rows) == row_count
    # A real cluster's timing is not seeded, so there the limit is six standard errors and not four.
    tolerance = 2 if client is None else 3
    for _, _, measured, _, half_width, predicted, *_ in rows:
        assert float(measured) == pytest.approx(float(predicted), abs=tolerance * float(half_width))
    assert (working_directory / f"{name}.png").read_bytes().startswith(b"\x89PNG")
    return rows


def check_vqe(working_directory, client=None):
    """The optimum for a Werner parameter w has tan(angle) = w / (h (1 + w)), and w is 0.8 on one link."""
    rows = check_study("vqe", 4, working_directory, client)
    for field, angle, *_ in rows:
        lowest, highest = (
            math.atan2(werner, float(field) * (1 + werner)) for werner in (0.8**3 if client else 0.8, 0.8)
        )
        assert lowest - 0.3 < float(angle) < highest + 0.3
