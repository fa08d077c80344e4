"""The `sweep` command."""

import math
import os
import pkgutil
import runpy
import sys
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import typer

from qlease.cli import options, output
from qlease.cli.submission_options import add_submission_options
from qlease.client.records.output_directory import replace_file
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    from qlease.analysis.sweep_result import SweepResult

_PRINTED_METRICS = ("physical_time_s", "turnaround_s", "goodput", "fidelity", "consumed_share")


@add_submission_options(excluded=("seed", "deadline_s", "name"))
def sweep_parameters(
    subject: Annotated[
        Path, typer.Argument(metavar="CIRCUIT|DIR", help="A circuit, or a workload directory (see `bench --write`).")
    ],
    vary: Annotated[
        list[str],
        typer.Option(metavar="KEY=V1,V2,...", help="A testbed key, a setting, link_rate or processors; repeatable."),
    ],
    fixed: Annotated[
        list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A fixed testbed key or setting; repeatable.")
    ] = None,
    testbed: Annotated[
        str | None,
        typer.Option(metavar="NAME|FILE", help="The base testbed [the workload's, the cluster's, or reference]."),
    ] = None,
    url: Annotated[str | None, typer.Option("--url", metavar="URL", help="Run the trials on this cluster.")] = None,
    function: Annotated[
        list[str] | None,
        typer.Option(metavar="MODULE:FUNCTION", help="Also report this function of the counts; repeatable."),
    ] = None,
    seeds: Annotated[int, typer.Option(min=1, max=100_000, metavar="N", help="Trials per point.")] = 5,
    first_seed: Annotated[
        int, typer.Option("--seed", min=0, max=2**62, metavar="N", help="Seed of each point's first trial.")
    ] = 1,
    engine: Annotated[
        Literal["simulator", "cluster"] | None,
        typer.Option(help="The virtual clock, or an embedded cluster per trial [the former, or see --url]."),
    ] = None,
    processes: Annotated[int | None, typer.Option(min=1, metavar="N", help="Simulator processes [up to 16].")] = None,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="A trial fails this long after its last arrival.")
    ] = 600,
    table_file: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="FILE", help="Write a .csv, .parquet or .json table.")
    ] = None,
    per_trial: Annotated[bool, typer.Option("--per-trial", help="Write and print JSON rows per trial.")] = False,
    plot_file: Annotated[
        Path | None, typer.Option("--plot", metavar="FILE", help="Write a .png, .pdf or .svg plot.")
    ] = None,
    metric: Annotated[
        str | None, typer.Option(metavar="NAME", help="The metric to plot [the first function, or physical_time_s].")
    ] = None,
    as_json: options.JsonOption = False,
    **fields: Any,
) -> None:
    """Vary testbed keys or policies over several seeds, and report means with 95% confidence intervals.

    With --url, a circuit's trials run on that cluster if every key is a noise key or a submission field. Otherwise,
    and with QLEASE_URL, --engine or --testbed, a cluster only gives the base testbed and settings.
    """
    from qlease.analysis.parameters import list_private_keys
    from qlease.analysis.sweep import run_sweep
    from qlease.cli.submission import interrupt_on_termination, print_testbed
    from qlease.client.testbed_choice import choose_testbed
    from qlease.workloads.workload import read_workload

    # As with `python -m`, the module of a function or a placement policy may be in the working directory.
    sys.path.append(os.getcwd())
    functions = {target.rpartition(":")[2]: _import_function(target) for target in function or []}
    if len(functions) < len(function or []):
        raise InvalidInputError(
            f"two of --function {' '.join(function or [])} have the same name, which names a column"
        )
    metric = metric or next(iter(functions), "physical_time_s")
    _check_outputs(table_file, plot_file, metric, list(functions))
    source = read_workload(subject) if subject.is_dir() else subject
    workload_file = subject / "testbed.toml"
    base = choose_testbed(workload_file if testbed is None and workload_file.is_file() else testbed, url)
    fixed_values = _parse_assignments(fixed or [])
    if any(len(values) != 1 for values in fixed_values.values()):
        raise InvalidInputError("--set takes one value per key; use --vary for several, and [5,25] for a range")
    parameters = _parse_assignments(vary)
    if is_shared := bool(url) and engine is None and testbed is None and not subject.is_dir():
        if private_keys := list_private_keys([*parameters, *fixed_values]):
            print(f"A private cluster is needed to change {', '.join(private_keys)}.", file=sys.stderr)
        is_shared = not private_keys
    if is_shared:
        print(f"Testbed: {base.describe_testbed()}, shared with its other users", file=sys.stderr)
    else:
        print_testbed(base, engine or "simulator")
    with interrupt_on_termination(), options.connect(url) if is_shared else nullcontext() as client:
        result = run_sweep(
            source,
            parameters,
            testbed=None if is_shared else base,
            client=client,
            fixed_values={key: values[0] for key, values in fixed_values.items()},
            seeds=range(first_seed, first_seed + seeds),
            engine=engine or "simulator",
            process_count=processes,
            timeout_s=timeout,
            functions=functions,
            on_progress=_print_progress if sys.stderr.isatty() else None,
            **fields,
        )
    if as_json:
        print((result.trials if per_trial else result.summary).to_json(orient="records", double_precision=15))
    else:
        _print_summary(result, list(dict.fromkeys((*functions, *_PRINTED_METRICS, metric))))
    if table_file is not None:
        result.export_table(table_file, per_trial=per_trial)
    if plot_file is not None:
        replace_file(plot_file, result.plot_metric(metric).savefig)


def _import_function(target: str) -> Any:
    """Return `module:function` or `file.py:function`."""
    location, _, name = target.rpartition(":")
    try:
        return runpy.run_path(location)[name] if location.endswith(".py") else pkgutil.resolve_name(target)
    except (ImportError, AttributeError, KeyError, ValueError, OSError, SyntaxError) as error:
        raise InvalidInputError(f"--function {target}: cannot load it: {type(error).__name__}: {error}") from error


def _check_outputs(table_file: Path | None, plot_file: Path | None, metric: str, function_names: list[str]) -> None:
    """Refuse before the trials run what would fail after them."""
    from qlease.analysis.figures import check_figure_path
    from qlease.analysis.sweep_result import METRIC_LABELS
    from qlease.client.records.tables import get_table_format
    from qlease.model.schema import check_keys

    check_keys([metric], [*METRIC_LABELS, *function_names], "--metric")
    for path, check_suffix in ((table_file, get_table_format), (plot_file, check_figure_path)):
        if path is not None:
            check_suffix(path)
            path.parent.mkdir(parents=True, exist_ok=True)


def _parse_assignments(assignments: list[str]) -> dict[str, list[Any]]:
    """Return the values of each `key=v1,v2`. They are JSON if possible, such as `[5,25],[10,50]`, and else text."""
    from qlease.cluster.options import parse_setting_overrides

    texts = parse_setting_overrides(assignments)
    if len(texts) < len(assignments):
        raise InvalidInputError(f"a key appears twice in {' '.join(assignments)}")
    return {key: _parse_values(text) for key, text in texts.items()}


def _parse_values(text: str) -> list[Any]:
    try:
        return msgspec.json.decode(f"[{text}]", type=list)
    except msgspec.DecodeError:
        return [_parse_value(value.strip()) for value in text.split(",")]


def _parse_value(text: str) -> float | str:
    try:
        return int(text) if text.isdecimal() else float(text)
    except ValueError:
        return text


def _print_progress(finished_count: int, total_count: int) -> None:
    end = "\r\x1b[K" if finished_count == total_count else ""
    print(f"\r{finished_count:,} of {total_count:,} trials", end=end, file=sys.stderr, flush=True)


def _print_summary(result: "SweepResult", metrics: list[str]) -> None:
    rows: list[list[object]] = [[*result.parameter_names, "outcome", *metrics]]
    notes = []
    for point in result.summary.to_dict("records"):
        values = [point[name] for name in result.parameter_names]
        cells = [_format_interval(point[metric], point[f"{metric}_ci"]) for metric in metrics]
        rows.append([*values, point["outcome"], *cells])
        if isinstance(point["reason"], str):
            outcome = f"{point['refused_share']:.0%} refused" if point["outcome"] == "completed" else point["outcome"]
            notes.append([f"{', '.join(map(str, values))}: {outcome}: {point['reason']}"])
        if isinstance(point.get("sampling_note"), str):
            notes.append([f"{', '.join(map(str, values))}: {point['sampling_note']}"])
    output.print_table(rows)
    for note in notes:
        print()
        output.print_table([note])


def _format_interval(mean: float, half_width: float) -> str:
    if math.isnan(mean):
        return "-"
    text = f"{mean:,.0f}" if abs(mean) >= 1e4 else f"{mean:.4g}"
    # Equal trials leave a half-width that is only floating-point rounding error.
    if half_width < 1e-12 * abs(mean):
        half_width = 0.0
    return text if math.isnan(half_width) else f"{text} ± {float(f'{half_width:.2g}'):g}"
