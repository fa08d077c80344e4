"""The parts of a data directory's audit that run in child processes, each on one trace file or one program."""

import itertools
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from qlease.cluster.node.trace_file import (
    read_trace_records,
)
from qlease.devices.trace import PairTrace, ProgramTrace, RunTrace
from qlease.model.testbed import Testbed
from qlease.verify.audit.declared_time import ProcessorChecker
from qlease.verify.audit.evidence import AuditReport, DeviceEvent, ShardContext, StoredProgram, Violation
from qlease.verify.audit.late_intervals import FinalTimes, collect_final_times
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.link_checks import list_link_attempts, store_link_attempts
from qlease.verify.audit.program_audit import ProgramEvidence, audit_program
from qlease.verify.audit.replica_reader import decode_program
from qlease.verify.audit.trace_checks import get_program_id
from qlease.verify.history import ClientRecord

TRACE_BATCH_RECORDS: Final = 200_000
ATTEMPTS_DIRECTORY: Final = "attempts"


class TraceSource(NamedTuple):
    """Events of `path` from monotonic time `unreported_from_ns` on may be missing from the ledger."""

    path: Path
    number: int
    worker: int
    is_complete: bool
    unreported_from_ns: int


class ProgramTask(NamedTuple):
    """The copies are names of files in `work_directory`."""

    program_id: str
    work_directory: Path
    copies: dict[str, bytes | None]
    committed_copies: dict[str, bytes | None]
    client_records: list[ClientRecord]
    trace_sources: list[TraceSource] | None
    context: ShardContext


def extend_range(ranges: dict[Any, Any], key: object, values: Collection[int]) -> None:
    bounds = (*(ranges.get(key) or ()), min(values), max(values))
    ranges[key] = (min(bounds), max(bounds))


def split_trace_file(
    source: TraceSource, work_directory: Path, testbed: Testbed
) -> tuple[dict[str, tuple[int, int] | None], list[Violation]]:
    """Write the records of each program to a file of their own, as JSON lines.

    Return their ranges of log time, if they have pairs, and the violations of the processors' slots and decisions.
    """
    checker = ProcessorChecker(testbed)
    times_ns: dict[str, tuple[int, int] | None] = {}
    records, encoder = read_trace_records(source.path), msgspec.json.Encoder()
    while True:
        batches: defaultdict[str, list[ProgramTrace]] = defaultdict(list)
        if not (decoded := list(map(decode_trace, itertools.islice(records, TRACE_BATCH_RECORDS)))):
            return times_ns, list(checker.list_violations())
        checker.add_records(decoded)
        for record in decoded:
            if isinstance(record, RunTrace):
                batches[record.program_id].append(record)
            elif isinstance(record, PairTrace):
                batches[get_program_id(record.pair_id)].append(record)
        for program_id, batch in batches.items():
            times_ns.setdefault(program_id, None)
            if batch_times_ns := [record.time_ns for record in batch if not isinstance(record, RunTrace)]:
                extend_range(times_ns, program_id, batch_times_ns)
            with (work_directory / f"{program_id}.{source.number}").open("ab") as file:
                file.write(encoder.encode_lines(batch))


def _read_traces(task: ProgramTask) -> tuple[list[DeviceEvent] | None, list[RunTrace]]:
    events, run_traces = [], []
    for source in task.trace_sources or ():
        content = (task.work_directory / f"{task.program_id}.{source.number}").read_bytes()
        for record in msgspec.json.Decoder(ProgramTrace).decode_lines(content):
            if isinstance(record, RunTrace):
                run_traces.append(record)
            else:
                may_be_unreported = record.clock_ns >= source.unreported_from_ns
                events.append(DeviceEvent(record, record.clock_ns, source.number, may_be_unreported))
    return None if task.trace_sources is None else events, run_traces


def _read_program(task: ProgramTask, digest: bytes) -> StoredProgram:
    return decode_program((task.work_directory / digest.hex()).read_bytes())


def read_final_times(task: ProgramTask) -> FinalTimes:
    digest = task.copies[task.context.newest_replica]
    return collect_final_times(_read_program(task, digest), task.context) if digest else FinalTimes([], set())


def read_commit_times(task: ProgramTask) -> set[float]:
    """Return the times at which the program's confirmed final states committed."""
    if (digest := task.copies[task.context.newest_replica]) is None:
        return set()
    program = _read_program(task, digest)
    return {pair.finalized_at for pair in program.pairs[: program.readable_pair_count] if pair.finalized_at}


def audit_task(task: ProgramTask) -> AuditReport:
    digests = {digest for digest in (*task.copies.values(), *task.committed_copies.values()) if digest}
    programs = {digest: _read_program(task, digest) for digest in digests}
    copies, committed_copies = (
        {name: programs[digest] if digest else None for name, digest in digests_by_replica.items()}
        for digests_by_replica in (task.copies, task.committed_copies)
    )
    evidence = ProgramEvidence(copies, committed_copies, task.client_records, *_read_traces(task))
    if evidence.events and (program := copies[task.context.newest_replica]):
        attempts = list_link_attempts(program, evidence.events, task.context.select_testbed(program).testbed)
        store_link_attempts(attempts, task.work_directory / ATTEMPTS_DIRECTORY, task.program_id)
    return audit_program(evidence, task.context)
