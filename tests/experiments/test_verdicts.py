"""Targets, verdicts and the command's exit status."""

import json

import pytest

from qlease.cli.main import main
from qlease.experiments import registry
from qlease.experiments.results import Figure, Measurement


@pytest.mark.parametrize(
    ("figure", "is_missed"),
    [
        (Figure("share", 0.95, minimum=0.95), False),
        (Figure("share", 0.949, minimum=0.95), True),
        (Figure("count", 0, maximum=0), False),
        (Figure("count", 1, maximum=0), True),
        (Figure("unmeasured", None, maximum=500), True),
        (Figure("unmeasured", None), False),
    ],
)
def test_figure_is_compared_with_its_target(figure, is_missed):
    assert figure.is_missed == is_missed


def run_command(*arguments):
    with pytest.raises(SystemExit) as exit_info:
        main(["experiment", *arguments])
    return exit_info.value.code


@pytest.mark.parametrize(
    ("control_count", "default_count", "verdict", "exit_status"),
    [(3, 0, "passed", 0), (0, 0, "inconclusive", 0), (3, 1, "failed", 1), (0, 1, "failed", 1)],
)
def test_verdict_and_exit_status(control_count, default_count, verdict, exit_status, monkeypatch, capsys):
    runs = {
        "control": lambda _: Measurement([Figure("errors", control_count, maximum=0)]),
        "default": lambda _: Measurement([Figure("errors", default_count, maximum=0)], [{"recovery_ms": None}]),
    }
    monkeypatch.setitem(registry.EXPERIMENTS, "example", runs)
    assert run_command("example", "--json") == exit_status
    assert json.loads(capsys.readouterr().out)["verdict"] == verdict
    assert run_command("example") == exit_status
    output = capsys.readouterr().out
    assert f"Verdict: {verdict}" in output
    assert output.count("MISSED") == bool(control_count) + bool(default_count)


@pytest.mark.parametrize(
    ("arguments", "expected"), [(["failure"], "hold-and-wait"), (["failover", "--run", "stop"], "empty-disk")]
)
def test_unknown_name_lists_the_valid_ones(arguments, expected, capsys):
    assert run_command(*arguments) == 2
    assert expected in capsys.readouterr().err
