"""Commands that explain, plot and export one program."""

import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from qlease.cli import options, output, sweep
from qlease.model.errors import InvalidInputError
from qlease.model.program import PARITIES_OUTPUT

if TYPE_CHECKING:
    from qlease.client.records.record import BatchRecord, ProgramRecord

ProgramArgument = Annotated[
    str, typer.Argument(metavar="DIR|PROGRAM_ID", help="The --output-directory of `run`, or a program on the cluster.")
]


def register_commands(app: typer.Typer) -> None:
    app.command("explain")(print_explanation)
    app.command("plot")(plot_program)
    app.command("export")(export_program)
    app.command("sweep")(sweep.sweep_parameters)


def print_explanation(
    program: ProgramArgument,
    operation: Annotated[
        int | None, typer.Option(min=0, metavar="INDEX", help="Print one operation's history.")
    ] = None,
    execution: Annotated[int, typer.Option(min=0, metavar="INDEX", help="The execution of --operation.")] = 0,
    pair: Annotated[str | None, typer.Option(metavar="PAIR_ID", help="Print one pair's history.")] = None,
    url: options.UrlOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Print where a program's time went, or the history of one operation or pair."""
    from qlease import analysis

    if operation is not None and pair is not None:
        raise InvalidInputError("--operation and --pair exclude each other")
    record = _read_record(program, url)
    print_value = output.print_json if as_json else print
    if operation is not None:
        print_value(analysis.explain_operation(record, operation, execution))
    elif pair is not None:
        print_value(analysis.explain_pair(record, pair))
    else:
        print_value(analysis.explain_program(record))


def plot_program(
    program: ProgramArgument,
    kind: Annotated[
        Literal["overview", "timeline", "critical-path", "pair-ages", "link-use", "counts"],
        typer.Option(help="The overview combines the others."),
    ] = "overview",
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="FILE", help="A .png, .pdf or .svg file [KIND.png].")
    ] = None,
    url: options.UrlOption = None,
) -> None:
    """Plot a program's timeline, critical path, pair ages, link use and counts."""
    from qlease.analysis import figures, plots
    from qlease.client.records.output_directory import add_files, replace_file

    path = output_file or Path(f"{kind}.png")
    figures.check_figure_path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    figure = getattr(plots, f"plot_{kind.replace('-', '_')}")(_read_record(program, url))
    if output_file is None:
        try:
            add_files(path.parent, {path.name: figure.savefig})
        except InvalidInputError:
            raise InvalidInputError(f"{path} exists; pass --output {path} to replace it, or another name") from None
    else:
        replace_file(path, figure.savefig)
    print(f"Wrote {path}")


def export_program(
    program: ProgramArgument,
    output_directory: Annotated[Path, typer.Option("--output-directory", "-o", metavar="DIR", help="Where to write.")],
    table_format: Annotated[
        Literal["parquet", "csv", "json"],
        typer.Option("--format", help="A Parquet export is also an input of explain and plot."),
    ] = "parquet",
    url: options.UrlOption = None,
) -> None:
    """Write a program's results, pairs and counts as tables, and a Stim circuit's detection events and noise."""
    record = _read_record(program, url, includes_batch=True)
    if table_format == "parquet":
        record.save(output_directory)
    else:
        record.export_tables(output_directory, table_format)
    programs = getattr(record, "programs", [record])
    result_count, pair_count = (
        sum(len(getattr(item, name)) for item in programs) for name in ("result_table", "pair_table")
    )
    sizes = f"{result_count:,} results, {pair_count:,} pairs"
    print(f"Wrote {sizes} and {record.count_table.num_rows:,} outcomes to {output_directory}")
    if record.status.state != "completed":
        print(f"warning: the export is incomplete: {_describe_progress(record)}", file=sys.stderr)
    if record.status.error:
        print(f"warning: {record.status.error}", file=sys.stderr)
    if names := programs[0].stim_outputs:
        print("Wrote", *(output_directory / name for name in names))
    elif PARITIES_OUTPUT in (programs[0].status.outputs or ()):
        print(
            f"warning: {program} lacks this run's {PARITIES_OUTPUT}; `qlease rerun` samples it again", file=sys.stderr
        )


def _describe_progress(record: "ProgramRecord | BatchRecord") -> str:
    from qlease.client.records.record import BatchRecord

    if isinstance(record, BatchRecord):
        point_count = sum(len(program.status.point_counts or ()) for program in record.programs)
        progress = f"{point_count:,} of {record.status.point_count:,} points have counts"
    else:
        status = record.status
        progress = f"{status.acknowledged_operation_count:,} of {status.operation_count:,} operations have results"
    return f"the state is {record.status.state}, and {progress}"


def _read_record(program: str, url: str | None, includes_batch: bool = False) -> "ProgramRecord | BatchRecord":
    from qlease.cli.submission import find_handle
    from qlease.client.job import Job
    from qlease.client.records.record import load_record

    if Path(program).is_dir():
        return load_record(program)
    if not (url and re.fullmatch("[0-9a-f]+", program)):
        raise InvalidInputError(
            f"{program!r} is neither a directory from `qlease run --output-directory` nor a program ID with --url"
        )
    with options.connect(url) as client:
        handle = find_handle(client, program)
        if includes_batch or isinstance(handle, Job):
            return handle.fetch_record(wait=False)
        handle.check_programs_exist()
        if len(handle.jobs) > 1:
            raise InvalidInputError(
                f"{program} is a batch of {len(handle.jobs)} programs; save it with `qlease export {program} -o DIR`, "
                "and choose one, such as DIR/program-0"
            )
        return handle.jobs[0].fetch_record(wait=False)
