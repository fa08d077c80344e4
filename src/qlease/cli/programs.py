"""Commands that run, submit and inspect programs."""

import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Any

import typer

from qlease.cli import options, output
from qlease.cli.submission_options import add_submission_options
from qlease.model.errors import UnavailableError
from qlease.model.program import Relaxation


def register_commands(app: typer.Typer) -> None:
    app.command("run")(run_program)
    app.command("rerun")(rerun_program)
    app.command("submit")(submit_program)
    app.command("estimate")(estimate_program)
    app.command("status")(print_status)
    app.command("results")(print_results)
    app.command("cancel")(cancel_program)
    app.command("delete")(delete_program)
    app.command("list")(list_programs)


@add_submission_options()
def run_program(
    circuits: options.CircuitsArgument,
    url: options.UrlOption = None,
    testbed: options.TestbedOption = None,
    admission_timeout: options.AdmissionTimeoutOption = 0.0,
    bindings: options.BindingsOption = None,
    engine: options.EngineOption = None,
    output_directory: options.OutputDirectoryOption = None,
    as_json: options.JsonOption = False,
    **fields: Any,
) -> None:
    """Run a circuit and print its counts.

    Without --url or QLEASE_URL it runs on a temporary embedded cluster. Ctrl-C cancels the program.
    """
    from qlease.cli.submission import interrupt_on_termination, open_runner, read_submission, report_run, run_submission
    from qlease.client.handles import check_completion
    from qlease.client.records.record_layout import check_record_directory

    submission = read_submission(circuits, bindings, **fields)
    if output_directory is not None:
        check_record_directory(output_directory, submission, is_batch=submission.point_count > 0)
    with interrupt_on_termination(), open_runner(url, testbed, engine, submission) as runner:
        handle = run_submission(runner, submission, bool(url) and engine != "simulator", admission_timeout)
        report_run(handle, output_directory, as_json)
    check_completion(handle.last_status)


def rerun_program(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="The --output-directory of an earlier run.")],
    url: Annotated[str | None, typer.Option("--url", metavar="URL", help="Run on this cluster instead.")] = None,
    engine: options.EngineOption = None,
    relaxation: Annotated[Relaxation | None, typer.Option(help="Replace the record's value of this field.")] = None,
    output_directory: options.OutputDirectoryOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Repeat a saved run with its source, testbed, settings, seed and engine, and say what differs."""
    from qlease.analysis import rerun
    from qlease.cli.submission import interrupt_on_termination, run_submission
    from qlease.client.handles import check_completion
    from qlease.client.records.record import BatchRecord
    from qlease.client.records.record_layout import check_record_directory

    if url and engine == "simulator":
        raise typer.BadParameter("--url and --engine simulator exclude each other")
    if not directory.exists():
        raise typer.BadParameter(
            f"{directory} does not exist. Give the directory that `qlease run -o DIR` saved: "
            "a program's ID does not suffice, because clusters do not store the source"
        )
    saved = rerun.load_rerun_record(directory)
    plan = rerun.plan_rerun(saved, "cluster" if url else engine, relaxation)
    if output_directory is not None:
        check_record_directory(output_directory, rerun.get_submission(saved), is_batch=isinstance(saved, BatchRecord))
    with ExitStack() as stack:
        stack.enter_context(interrupt_on_termination())
        client = stack.enter_context(options.connect(url)) if url else None
        runner = stack.enter_context(rerun.open_runner(saved, engine, client))
        handle = run_submission(runner, plan.submission, client is not None, allows_batch=plan.is_batch)
        repeated = plan.fetch_record(handle)
    if output_directory is not None:
        repeated.save(output_directory)
    output.print_status(repeated.status, as_json)
    record = f"the record of qlease {rerun.get_provenance(saved).version}"
    if differences := rerun.list_differences(saved, repeated):
        print(f"This run differs from {record} in: {', '.join(differences)}.", file=sys.stderr)
    else:
        print(f"This run has the timing and the counts of {record}.", file=sys.stderr)
    check_completion(repeated.status)


@add_submission_options()
def submit_program(
    circuits: options.CircuitsArgument,
    url: options.UrlOption = None,
    admission_timeout: options.AdmissionTimeoutOption = 0.0,
    bindings: options.BindingsOption = None,
    idempotency_key: Annotated[
        str | None, typer.Option(metavar="KEY", help="Repeating the command with this key returns the same program.")
    ] = None,
    as_json: options.JsonOption = False,
    **fields: Any,
) -> None:
    """Submit a circuit and print its program ID, without waiting."""
    from qlease.cli.submission import read_submission

    submission = read_submission(circuits, bindings, **fields)
    with options.connect(url) as client:
        submit = client.submit_batch if submission.point_count else client.submit
        job = submit(submission, idempotency_key=idempotency_key, admission_timeout_s=admission_timeout)
    if as_json:
        output.print_json(job.last_status)
    else:
        print(job.id)


@add_submission_options(excluded=("seed", "deadline_s", "name"))
def estimate_program(
    circuit: options.CircuitArgument,
    url: options.UrlOption = None,
    testbed: options.TestbedOption = None,
    as_json: options.JsonOption = False,
    **fields: Any,
) -> None:
    """Predict a circuit's placement, pairs, duration and fidelity."""
    from qlease.cli.submission import interrupt_on_termination, open_cluster, read_submission

    submission = read_submission([circuit], **fields)
    with interrupt_on_termination(), open_cluster(url, testbed, submission) as client:
        (output.print_json if as_json else output.print_estimate)(client.estimate(submission))


def print_status(
    program_id: options.ProgramIdArgument,
    url: options.UrlOption = None,
    wait: Annotated[bool, typer.Option("--wait", help="Wait for a final state.")] = False,
    as_json: options.JsonOption = False,
) -> None:
    """Print the state, progress and counts of a program or a batch."""
    from qlease.cli.submission import find_handle

    with options.connect(url) as client:
        handle = find_handle(client, program_id)
        output.print_status(handle.wait() if wait else handle.last_status, as_json)


def print_results(
    program_id: options.ProgramIdArgument,
    url: options.UrlOption = None,
    start: Annotated[int, typer.Option(min=0, metavar="SEQUENCE", help="First result to print.")] = 0,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Keep printing until the program ends.")] = False,
    pairs: Annotated[bool, typer.Option("--pairs", help="Print the heralded pairs instead.")] = False,
    as_json: options.JsonOption = False,
) -> None:
    """Print the acknowledged results of a program, or of each program of a batch in turn, one per line."""
    from qlease.cli.submission import find_handle
    from qlease.client.handles import ProgramFailedError
    from qlease.client.job import Batch

    if pairs and (follow or start):
        raise typer.BadParameter("--pairs cannot be combined with --start or --follow")
    with options.connect(url) as client:
        handle = find_handle(client, program_id)
        jobs = handle.jobs if isinstance(handle, Batch) else [handle]
        if start and len(jobs) > 1:
            raise typer.BadParameter(f"--start is ambiguous for a batch of {len(jobs)} programs: each starts at 0")
        failures = []
        for job in jobs:
            try:
                for line in job.list_pairs() if pairs else job.stream_results(start, follow=follow):
                    print(output.format_line(line, job.id if job is not handle else None, as_json), flush=follow)
            except ProgramFailedError as error:
                failures.append(error)
        if failures:
            raise failures[0]
        if isinstance(handle, Batch):
            handle.check_programs_exist()


def cancel_program(
    program_id: options.ProgramIdArgument, url: options.UrlOption = None, as_json: options.JsonOption = False
) -> None:
    """Cancel a program or a batch. Its acknowledged results stay."""
    from qlease.cli.submission import find_handle

    with options.connect(url) as client:
        output.print_status(find_handle(client, program_id).cancel(), as_json)


def delete_program(program_id: options.ProgramIdArgument, url: options.UrlOption = None) -> None:
    """Delete a finished program or batch with its results and pairs."""
    from qlease.cli.submission import find_handle

    with options.connect(url) as client:
        find_handle(client, program_id).delete()
    print(f"Deleted program {program_id}")


def list_programs(
    url: options.UrlOption = None,
    limit: Annotated[int, typer.Option(min=1, metavar="N", help="Number of programs to list.")] = 50,
    before: Annotated[float | None, typer.Option(metavar="UNIX_SECONDS", help="List earlier submissions only.")] = None,
    unfinished: Annotated[bool, typer.Option("--unfinished", help="List queued and running programs only.")] = False,
    as_json: options.JsonOption = False,
) -> None:
    """List your programs, newest first. An admin sees everyone's."""
    with options.connect(url) as client:
        programs = client.list_programs(limit, before=before, unfinished=unfinished, partial=True)
    (output.print_json if as_json else output.print_programs)(programs)
    if programs.missing_shards:
        names = ", ".join(f"ledger-{shard}" for shard in programs.missing_shards)
        raise UnavailableError(f"the list is incomplete: it lacks the programs of {names}, which did not answer")
