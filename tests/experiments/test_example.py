"""The example reproduces each failure with its control, and the defaults avoid them."""

import subprocess
import sys
from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples" / "scale_failures.py"


def test_controls_fail_and_defaults_pass():
    output = subprocess.run([sys.executable, EXAMPLE], capture_output=True, text=True, check=True).stdout
    rows = [line.split() for line in output.splitlines()]
    assert [row[1] for row in rows if row[0].endswith(":")] == ["passed"] * 3
    values = {row[0]: (float(row[1]), float(row[2])) for row in rows if len(row) == 3}
    assert values["completed_programs"][0] < values["completed_programs"][1]
    assert values["consumed_share"][0] < 0.8
    assert values["pair_violations"][0] > values["pair_violations"][1] == 0
    assert values["rollbacks"][0] > values["rollbacks"][1] == 0
