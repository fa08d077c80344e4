"""Runs the example scripts and the tutorial's code blocks as a user would."""

import re
import runpy
import statistics
import sys

import pandas as pd
import pytest

import qlease
from tests.analysis.examples import EXAMPLES, ROOT, check_study, check_vqe, run_process


def read_tutorial_code(language):
    return "".join(re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / "tutorial.md").read_text(), re.DOTALL))


@pytest.mark.cluster
def test_tutorial_python_blocks(tmp_path):
    output = run_process([sys.executable, "-c", read_tutorial_code("python")], tmp_path)
    assert "'111111'" in output
    assert (output.count("refused"), output.count("completed")) == (2, 5)
    assert {path.name for path in tmp_path.iterdir()} == {"ghz.pdf", "sweep.pdf"}


@pytest.mark.cluster
def test_tutorial_shell_blocks(tmp_path):
    (tmp_path / "examples").symlink_to(EXAMPLES)
    assert "feed_forward" in run_process(["sh", "-ec", read_tutorial_code("sh")], tmp_path)
    assert set(pd.read_csv(tmp_path / "tables" / "results.csv")["source_operation"]) == set(range(2004))
    assert {path.name for path in tmp_path.glob("*.png")} == {"grover.png", "rates.png"}


@pytest.mark.cluster
def test_qiskit_quick_start(tmp_path):
    assert "'111111'" in run_process([sys.executable, EXAMPLES / "qiskit_quick_start.py"], tmp_path)
    assert (tmp_path / "ghz.png").read_bytes().startswith(b"\x89PNG")


def test_first_fit_is_slower_than_the_default_placement(tmp_path):
    output = run_process([sys.executable, EXAMPLES / "placement_policy.py"], tmp_path)
    turnarounds_s = [float(line.split()[2]) for line in output.splitlines()[1:]]
    assert len(turnarounds_s) == 6
    assert sum(turnarounds_s[::2]) < sum(turnarounds_s[1::2])


def test_cutoff_study_matches_theory(tmp_path):
    for _, _, measured, _, half_width, _, idle_prediction in check_study("cutoff", 8, tmp_path):
        assert float(measured) == pytest.approx(float(idle_prediction), abs=float(half_width))


def test_purification_study_matches_theory(tmp_path):
    rows = check_study("purification", 12, tmp_path)
    assert [row[-1] for row in rows[6:9]] == ["0.9000", "0.9264", "0.9888"]


def test_repeat_until_success_matches_theory(tmp_path):
    check_study("repeat_until_success", 10, tmp_path)


def test_vqe_matches_theory(tmp_path):
    check_vqe(tmp_path)


def test_vqe_error_bars_are_the_scatter_around_theory():
    measure_energy = runpy.run_path(EXAMPLES / "vqe.py")["measure_energy"]
    cluster = qlease.VirtualCluster("small", seed=1)
    energies = [measure_energy(cluster, 1.0, 0.9) for _ in range(60)]
    deviations = [(item.mean - item.prediction) / item.standard_error for item in energies]
    assert 0.7 < statistics.pstdev(deviations, 0) < 1.3


def test_swapping_latency_matches_the_closed_form(tmp_path):
    output = run_process([sys.executable, EXAMPLES / "swapping_latency.py"], tmp_path)
    rows = [line.split() for line in output.splitlines()[1:]]
    assert len(rows) == 8
    for _, _, measured_ms, _, half_width_ms, predicted_ms in rows:
        assert float(measured_ms) == pytest.approx(float(predicted_ms), abs=2 * float(half_width_ms))
