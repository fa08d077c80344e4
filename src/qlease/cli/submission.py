"""Builds a submission from command-line arguments, and follows it until it ends."""

import signal
import sys
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, Unpack

from qlease.cli import output
from qlease.client.client import Client
from qlease.client.handles import BatchHandle, Handle, ProgramHandle, Runner, Status
from qlease.client.job import Batch, Job
from qlease.client.platforms import require_linux
from qlease.client.sources import decode_text, read_text_file
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import SubmissionOptions, build_batch_submission, build_submission
from qlease.client.testbed_choice import TestbedChoice, choose_testbed
from qlease.model.batch import is_batch_id
from qlease.model.errors import InvalidInputError, NotFoundError, QleaseError
from qlease.model.program import FINAL_STATES, Submission

_PROGRESS_INTERVAL_S = 0.1


def read_submission(
    circuit_paths: Sequence[Path], bindings_path: Path | None = None, **options: Unpack[SubmissionOptions]
) -> Submission:
    """Return the submission of the circuits in `circuit_paths`, where `-` is standard input. Several are a batch."""
    if options.get("partition") is not None and options.get("processor_count") is not None:
        raise InvalidInputError("--processors and --partition exclude each other")
    if options.get("pinned") and options.get("partition") is None:
        raise InvalidInputError("--pinned needs --partition FILE with one physical processor index per qubit")
    sources = tuple(
        decode_text(sys.stdin.buffer.read(), "standard input") if str(path) == "-" else read_text_file(path)
        for path in circuit_paths
    )
    if len(sources) > 1:
        if bindings_path is not None:
            raise InvalidInputError("--bindings applies to one circuit, not to several")
        return build_submission(Submission(sources=sources), **options)
    if options.get("name") is None and (name := circuit_paths[0].name) != "-" and name.isprintable():
        options["name"] = name
    if bindings_path is not None:
        return build_batch_submission(Submission(sources[0]), bindings_path, **options)
    return build_submission(Submission(sources[0]), **options)


def find_handle(client: Client, identifier: str) -> Job | Batch:
    """Return the batch with this ID, or else the program. A batch has the ID of its first program."""
    try:
        job = client.get_job(identifier)
    except NotFoundError as error:
        # A batch outlives its first program.
        try:
            return client.get_batch(identifier)
        except NotFoundError:
            raise error from None
    return client.get_batch(identifier) if is_batch_id(job.last_status) else job


def open_runner(
    url: str | None, testbed: str | None, engine: str | None, submission: Submission
) -> AbstractContextManager[Runner]:
    """Return the virtual clock or a cluster. The former takes the testbed and settings at `url` by default."""
    if engine != "simulator":
        return open_cluster(url, testbed, submission)
    from qlease.analysis.virtual import VirtualCluster

    choice = choose_testbed(testbed, url)
    print_testbed(choice, "simulator")
    return VirtualCluster(choice)


def print_testbed(choice: TestbedChoice, engine: str) -> None:
    """Say what a command measures, unless that is the cluster itself."""
    settings = "" if choice.settings is None else ", with its settings"
    runner = "the virtual clock" if engine == "simulator" else "a temporary cluster"
    print(f"Testbed: {choice.describe_testbed()}{settings}, on {runner}", file=sys.stderr)


def report_run(handle: ProgramHandle | BatchHandle, output_directory: Path | None, as_json: bool) -> None:
    """Save the record of a finished program or batch and print it, also if saving fails."""
    status = handle.last_status
    try:
        if output_directory is not None:
            handle.fetch_record().save(output_directory)
    finally:
        output.print_status(status, as_json)


@contextmanager
def open_cluster(url: str | None, testbed: str | None, submission: Submission) -> Iterator[Client]:
    """Yield a client of the cluster at `url`, or of an embedded one, which is started only for a valid submission."""
    if url:
        with Client(url) as client:
            if testbed is not None and client.get_testbed() != choose_testbed(testbed).spec:
                raise InvalidInputError(
                    f"the cluster at {client.urls[0]} has another testbed than --testbed {testbed}; "
                    "omit that option, or omit --url and unset QLEASE_URL"
                )
            yield client
        return

    require_linux("an embedded cluster")
    from qlease.client.local_cluster import LocalCluster
    from qlease.compiler.pipeline import compile_batch, compile_submission
    from qlease.model.testbed import Testbed

    choice = choose_testbed("reference" if testbed is None else testbed)
    (compile_batch if submission.point_count else compile_submission)(submission, Testbed(choice.spec))
    print_testbed(choice, "cluster")
    with output.report_slow_start():
        cluster = LocalCluster(choice.spec)
    with cluster as client:
        yield client


@contextmanager
def interrupt_on_termination() -> Iterator[None]:
    """Treat SIGTERM like Ctrl-C, so that the same cleanup runs."""
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def run_submission(
    runner: Runner,
    submission: Submission,
    is_remote: bool,
    admission_timeout_s: float = 0.0,
    *,
    allows_batch: bool = True,
) -> ProgramHandle | BatchHandle:
    """Return the handle in its final state, with a progress bar if stderr is a terminal. Ctrl-C cancels it.

    `is_remote` says that `runner` outlives this command, so that a submission under way must be cancelled too.
    """
    group = SubmissionGroup(allows_batch=allows_batch)
    try:
        handle: Handle[Any] = group.submit_all(runner, [submission], admission_timeout_s)[0]
        _wait_with_progress(handle) if sys.stderr.isatty() else handle.wait()
    except KeyboardInterrupt:
        if group.handles or is_remote:
            _cancel_after_interrupt(group)
        if not group.handles:
            raise
    return group.handles[0]


def _cancel_after_interrupt(group: SubmissionGroup) -> None:
    try:
        if not group.handles:
            print("Waiting for the answer to the submission, to cancel it. Ctrl-C exits now.", file=sys.stderr)
        failures = group.abort()
    except KeyboardInterrupt:
        failures = ["the program may still run; `qlease list --unfinished` shows it"]
    if failures:
        raise QleaseError(f"interrupted, and {failures[0]}") from None


def _wait_with_progress(job: Handle[Status]) -> Status:
    from rich.console import Console
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn

    columns = ("{task.description:<8}", BarColumn(), MofNCompleteColumn(), "operations", TimeElapsedColumn())
    status = job.last_status
    with Progress(*columns, console=Console(stderr=True), transient=True) as progress:
        task = progress.add_task(status.state, total=status.operation_count)
        while status.state not in FINAL_STATES:
            status = job.get_status(wait_s=_PROGRESS_INTERVAL_S)
            stage = status.state if status.acknowledged_operation_count < status.operation_count else "sampling"
            progress.update(task, description=stage, completed=status.acknowledged_operation_count)
    return status
