"""Text and JSON output of the client commands. Users' text is printed as text, never as markup or control codes."""

import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:
    from qlease.client.client import ProgramEstimate
    from qlease.model.batch import BatchStatus
    from qlease.model.program import ProgramStatus
    from qlease.model.results import OperationResult, PairRecord

_MAX_OUTCOME_COUNT = 16
_BAR_WIDTH = 30
_SLOW_START_S = 12


@contextmanager
def report_slow_start() -> Iterator[None]:
    """Tell a user at a terminal why a cluster's start may take longer than `_SLOW_START_S`."""
    message = "Still starting. The first start on a machine compiles the devices, which can take a minute.\n"
    timer = threading.Timer(_SLOW_START_S, sys.stderr.write, [message])
    if sys.stderr.isatty():
        timer.start()
    try:
        yield
    finally:
        timer.cancel()


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def print_table(rows: Iterable[Sequence[object]]) -> None:
    """Print `rows` in left-aligned columns."""
    cells = [[_escape_control_characters(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


def _escape_control_characters(text: str) -> str:
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)


def print_status(status: "ProgramStatus | BatchStatus", as_json: bool) -> None:
    from qlease.model.batch import BatchStatus

    if as_json:
        print_json(status)
    elif isinstance(status, BatchStatus):
        print_batch(status)
    else:
        print_program(status)


def print_batch(status: "BatchStatus") -> None:
    from qlease.client.handles import count_exhausted_shots, join_sampling_notes

    first, programs = status.programs[0], status.programs
    rows = [
        ("Batch", status.id + (f" ({first.name})" if first.name else "")),
        ("State", status.state + (f": {status.error}" if status.error else "")),
        ("Points", f"{status.point_count:,} in {len(programs):,} program{'s' * (len(programs) > 1)}"),
        ("Operations", f"{status.acknowledged_operation_count:,} of {status.operation_count:,} acknowledged"),
        ("Pairs", f"{sum(program.consumed_pair_count for program in programs):,} consumed"),
    ]
    if status.state == "completed":
        rows.append(("Turnaround", f"{max(item.finished_at or 0 for item in programs) - first.submitted_at:.3f} s"))
    rows += _list_exhaustion_rows(count_exhausted_shots(programs))
    print_table([*rows, ("Note", note)] if (note := join_sampling_notes(programs)) else rows)
    _print_point_counts(status.counts or [], 0)


def _print_point_counts(point_counts: Sequence[dict[str, int]], first_point: int) -> None:
    if not point_counts:
        return
    print("\nMost frequent outcomes by point")
    print_table(
        ("", point, "  ".join(f"{outcome}: {count:,}" for outcome, count in _rank_outcomes(counts)[:4]))
        for point, counts in enumerate(point_counts[:_MAX_OUTCOME_COUNT], first_point)
    )
    if len(point_counts) > _MAX_OUTCOME_COUNT:
        print(f"  and {len(point_counts) - _MAX_OUTCOME_COUNT:,} more points; --json lists them all")


def _rank_outcomes(counts: dict[str, int]) -> list[tuple[str, int]]:
    return sorted(counts.items(), key=lambda item: (-item[1], item[0]))


def print_program(status: "ProgramStatus") -> None:
    """Print a readable summary of a program, with its most frequent outcomes."""
    remote = f"{status.acknowledged_remote_operation_count:,} of {status.remote_operation_count:,} remote"
    rows = [
        ("Program", status.id + (f" ({status.name})" if status.name else "")),
        ("State", _get_stage(status) + (f": {status.error}" if status.error else "")),
        ("Processors", _join(status.processors) if status.processors else "not placed"),
        ("Operations", f"{status.acknowledged_operation_count:,} of {status.operation_count:,} acknowledged; {remote}"),
        *_list_source_rows(status),
        ("Pairs", f"{status.consumed_pair_count:,} consumed of {status.heralded_pair_count:,} heralded"),
        *_list_option_rows(status),
        ("Rollbacks", str(status.rollback_count)),
        ("Fidelity", f"{status.estimated_fidelity:.4g} (probability that an execution has no pair error)"),
    ]
    if status.physical_time_s is not None:
        rows.append(("Physical time", f"{status.physical_time_s * 1e3:,.3f} ms from the first operation to the last"))
    if status.operations_finished_at is not None:
        rows.append(("Turnaround", f"{status.operations_finished_at - status.submitted_at:.3f} s"))
        if status.finished_at is not None and status.counts:
            rows.append(("Sampling", f"{status.finished_at - status.operations_finished_at:.3f} s"))
    rows += _list_exhaustion_rows(status.exhausted_shot_count)
    if status.sampling_note:
        rows.append(("Note", status.sampling_note))
    print_table(rows)
    if status.counts:
        _print_counts(status.counts, status.point_executions)
    if status.points:
        _print_point_counts(status.point_counts or [], status.points.first)


def _list_option_rows(status: "ProgramStatus") -> list[tuple[str, str]]:
    options = msgspec.to_builtins(status.get_run_options())
    return [("Options", msgspec.json.format(msgspec.json.encode(options).decode(), indent=0))] if options else []


def _list_exhaustion_rows(shot_count: int | None) -> list[tuple[str, str]]:
    return [] if shot_count is None else [("Exhausted", f"{shot_count:,} shots reached max_iterations")]


def _get_stage(status: "ProgramStatus") -> str:
    return "suspended" if status.is_suspended else status.state


def _list_source_rows(status: "ProgramStatus") -> list[tuple[str, str]]:
    if status.source_operation_count is None:
        return []
    return [
        ("As written", f"{status.source_operation_count:,} operations; {status.source_remote_operation_count:,} remote")
    ]


def _print_counts(counts: dict[str, int], execution_count: int) -> None:
    shot_count = sum(counts.values())
    ranked = _rank_outcomes(counts)
    print(f"\nCounts ({shot_count:,} shots from {execution_count:,} execution{'s' * (execution_count > 1)})")
    print_table(
        ("", outcome, f"{count:>7,}", f"{count / shot_count:6.1%}", "#" * round(_BAR_WIDTH * count / ranked[0][1]))
        for outcome, count in ranked[:_MAX_OUTCOME_COUNT]
    )
    if len(ranked) > _MAX_OUTCOME_COUNT:
        print(f"  and {len(ranked) - _MAX_OUTCOME_COUNT:,} more outcomes; --json lists them all")


def print_programs(programs: Iterable["ProgramStatus"]) -> None:
    rows = [
        (
            status.id,
            status.user,
            _get_stage(status),
            time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(status.submitted_at)),
            f"{status.acknowledged_operation_count:,}/{status.operation_count:,}",
            status.name or "",
        )
        for status in programs
    ]
    print_table([("ID", "USER", "STATE", "SUBMITTED", "OPERATIONS", "NAME"), *rows])


def print_estimate(estimate: "ProgramEstimate") -> None:
    """Print the estimate, and beside it that of the circuit as written if it is rewritten."""
    columns = [
        {
            "Processors": _join(version.placement.processors),
            "Operations": f"{version.operation_count:,}, of which {version.remote_operation_count:,} remote",
            "Hops": f"{version.mean_hop_count:.2f} per remote operation",
            "Pairs": f"{version.pair_count:,.0f}",
            "Queue wait": f"{version.queue_wait_s:.3f} s",
            "Duration": f"{version.duration_s:.3f} s",
            "Fidelity": f"{version.mean_remote_fidelity:.4f} per remote operation",
            "Executions": f"{estimate.executions:,}",
            "Shots": f"{estimate.shots:,}" if version is estimate else "",
        }
        for version in (estimate, estimate.as_written)
        if version is not None
    ]
    header = [("", "Optimized", "As written")] if estimate.as_written else []
    print_table([*header, *((label, *(column[label] for column in columns)) for label in columns[0])])
    if estimate.sampling_note:
        print_table([("Note      ", estimate.sampling_note)])


def format_line(line: "OperationResult | PairRecord", program_id: str | None, as_json: bool) -> str:
    """Return a result or a pair. The line of a batch names its program."""
    from qlease.model.results import PairRecord

    if as_json:
        return msgspec.json.encode(
            {"program": program_id, **msgspec.to_builtins(line)} if program_id else line
        ).decode()
    text = _format_pair(line) if isinstance(line, PairRecord) else _format_result(line)
    return f"{program_id}  {text}" if program_id else text


def _format_result(result: "OperationResult") -> str:
    line = f"{result.sequence:>7}  execution {result.execution}  operation {result.operation:<6}  {result.name:<7}"
    line += f"  qubits {_join(result.qubits):<8}  processors {_join(result.processors):<7}"
    if result.pairs is None:
        return line.rstrip()
    hop_count = len(result.route or ()) - 1
    return f"{line}  hops {hop_count}  pair age {result.pair_age_ms:.1f} ms  fidelity {result.fidelity:.4f}"


def _format_pair(pair: "PairRecord") -> str:
    return f"{pair.id}  link {pair.link[0]}-{pair.link[1]}  {pair.state}" + (f" ({pair.reason})" if pair.reason else "")


def _join(values: Iterable[int]) -> str:
    return ", ".join(map(str, values))
