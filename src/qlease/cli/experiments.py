"""The `experiment` command."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli import cluster_options
from qlease.cli.options import JsonOption
from qlease.cli.output import print_json, print_table
from qlease.model.errors import QleaseError

if TYPE_CHECKING:
    from qlease.experiments.results import ExperimentResult, Figure, RunResult

NameArgument = Annotated[
    str,
    typer.Argument(metavar="NAME", help="hold-and-wait, duplicate-consumption, queueing-delay, failover or overload."),
]
RunsOption = Annotated[list[str] | None, typer.Option("--run", metavar="NAME", help="Only this run; repeatable [all].")]
SeedOption = Annotated[int, typer.Option("--seed", min=0, metavar="N", help="Seed of the workload and the simulator.")]
TrialsOption = Annotated[int, typer.Option("--trials", min=1, metavar="N", help="Faults in each kill or pause run.")]
ProgramsOption = Annotated[int, typer.Option("--programs", min=1, metavar="N", help="Concurrent programs.")]
LoadOption = Annotated[
    float, typer.Option("--load", min=0.001, metavar="SHARE", help="Peak load relative to the workload's bound.")
]
KeptDirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", metavar="DIR", help="Keep each cluster's data in a subdirectory of this.")
]

_MAX_MESSAGE_COUNT = 3
_VERDICT_DESCRIPTIONS = {
    "passed": "no default missed a target, and no control met them all",
    "failed": "a default missed a target",
    "inconclusive": "a control met every target, so these conditions do not cause the failure",
}


def register_commands(app: typer.Typer) -> None:
    app.command("experiment")(perform_experiment)


def perform_experiment(
    name: NameArgument,
    as_json: JsonOption = False,
    run_names: RunsOption = None,
    seed: SeedOption = 1,
    trial_count: TrialsOption = 10,
    program_count: ProgramsOption = 200,
    load: LoadOption = 1.0,
    data_directory: KeptDirectoryOption = None,
    testbed: cluster_options.TestbedOption = None,
    coordinator_count: cluster_options.CoordinatorsOption = None,
    workers: cluster_options.WorkersOption = None,
    shard_count: cluster_options.ShardsOption = None,
    settings: cluster_options.SettingsOption = None,
) -> None:
    """Reproduce a failure at scale with a control, and check that the default design avoids it.

    Runs on real processes start their own temporary clusters. Exits with status 1 if a default misses a target.
    """
    from qlease.cli.submission import interrupt_on_termination
    from qlease.experiments.registry import run_experiment
    from qlease.experiments.results import ExperimentOptions
    from qlease.model.testbed import TestbedSpec

    cluster = cluster_options.build_cluster_options(
        testbed, workers, settings, coordinator_count=coordinator_count, shard_count=shard_count
    )
    options = ExperimentOptions(
        seed=seed,
        testbed=cluster.testbed or TestbedSpec(),
        cluster=cluster,
        data_directory=data_directory,
        trial_count=trial_count,
        program_count=program_count,
        load=load,
        report_progress=lambda line: print(line, file=sys.stderr, flush=True),
    )
    with interrupt_on_termination():
        result = run_experiment(name, options, run_names or ())
    (print_json if as_json else _print_result)(result)
    if result.verdict == "failed":
        missed = [f"{run.name}: {', '.join(run.missed)}" for run in result.runs if run.missed and not run.is_control]
        raise QleaseError(f"experiment {name} missed its targets ({'; '.join(missed)})")


def _print_result(result: "ExperimentResult") -> None:
    for run in result.runs:
        _print_run(run)
    print(f"Verdict: {result.verdict} ({_VERDICT_DESCRIPTIONS[result.verdict]})")


def _print_run(run: "RunResult") -> None:
    print("Run {} (load average {:.1f} before, {:.1f} after)".format(run.name, *run.load_average))
    print_table(("", figure.name, _format_value(figure.value), _format_target(figure)) for figure in run.figures)
    if run.trials:
        print()
        print_table(("", name, *(_format_value(trial[name]) for trial in run.trials)) for name in run.trials[0])
    print_table(("", message) for message in run.messages[:_MAX_MESSAGE_COUNT])
    print()


def _format_target(figure: "Figure") -> str:
    limits = (("at least", figure.minimum), ("at most", figure.maximum))
    target = ", ".join(f"{relation} {_format_value(limit)}" for relation, limit in limits if limit is not None)
    return f"{target}: MISSED" if figure.is_missed else target


def _format_value(value: float | str | None) -> str:
    if value is None or isinstance(value, str):
        return value or "-"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}" if value >= 1 else f"{value:.5g}"
