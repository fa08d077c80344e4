"""What clients sent and received, recorded by themselves, and its comparison with the ledger."""

import hashlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.model.results import OperationResult, PairRecord
from qlease.verify.audit.evidence import StoredProgram, Violation

_encoder = msgspec.msgpack.Encoder()


class _Record(msgspec.Struct, frozen=True, tag=True):
    program_id: str


class Accepted(_Record, frozen=True):
    """A submission was accepted. `expected` is the only bitstring that the program may give."""

    expected: str | None = None


class Refused(_Record, frozen=True):
    """A submission was refused, and not retried."""

    message: str


class StatusRead(_Record, frozen=True):
    """A program object. `min_acknowledged_count` is the most results that the client had seen before it asked."""

    status: ProgramStatus
    min_acknowledged_count: int = 0


class ResultsRead(_Record, frozen=True):
    """The digest of `count` result lines from sequence `start`."""

    start: int
    count: int
    digest: str


class PairsRead(_Record, frozen=True):
    """The digest of the first `count` final pair lines."""

    count: int
    digest: str


ClientRecord = Accepted | Refused | StatusRead | ResultsRead | PairsRead


def compute_digest(lines: Sequence[OperationResult] | Sequence[PairRecord]) -> str:
    return hashlib.blake2b(_encoder.encode(lines), digest_size=16).hexdigest()


def list_final_pairs(pairs: Iterable[PairRecord]) -> list[PairRecord]:
    return [pair for pair in pairs if pair.state != "live"]


def record_results(program_id: str, start: int, results: Sequence[OperationResult]) -> ResultsRead:
    return ResultsRead(program_id, start, len(results), compute_digest(results))


def record_pairs(program_id: str, pairs: Iterable[PairRecord]) -> PairsRead:
    final_pairs = list_final_pairs(pairs)
    return PairsRead(program_id, len(final_pairs), compute_digest(final_pairs))


def check_history(program: StoredProgram | None, records: Iterable[ClientRecord]) -> Iterator[Violation]:
    """Check one program's client records against its stored copy, which is None if the ledger has none."""
    for record in records:
        subject = f"program {record.program_id}"
        if isinstance(record, Refused):
            if not record.message:
                yield Violation("P6", subject, "it was refused without a reason")
            if program is not None:
                yield Violation("P6", subject, f"it was refused ({record.message}), but the ledger stores it")
        elif program is None:
            yield Violation("P3", subject, "a client saw it accepted, but the ledger does not store it")
            return
        elif isinstance(record, Accepted):
            counts = program.status.counts
            if record.expected is not None and counts is not None and set(counts) - {record.expected}:
                yield Violation("answer", subject, f"counts are {counts}; expected only {record.expected!r}")
        elif problem := _find_lost_read(program, record):
            yield Violation("P3", subject, problem)


def _find_lost_read(program: StoredProgram, record: StatusRead | ResultsRead | PairsRead) -> str | None:
    if isinstance(record, StatusRead):
        count = record.status.acknowledged_operation_count
        if count < record.min_acknowledged_count:
            return f"a read returned {count} results after an earlier read acknowledged {record.min_acknowledged_count}"
        return find_status_regression(record.status, program.status)
    if isinstance(record, ResultsRead):
        end = record.start + record.count
        if compute_digest(program.results[record.start : end]) != record.digest:
            return f"results {record.start} to {end - 1} were lost or changed after a client read them"
    elif compute_digest(list_final_pairs(program.pairs)[: record.count]) != record.digest:
        return f"the first {record.count} final pairs were lost or changed after a client read them"
    return None


def find_status_regression(earlier: ProgramStatus, later: ProgramStatus) -> str | None:
    """Return why `later` cannot follow `earlier` in one program's history, or None if it can."""
    fields = ["user", "submitted_at"]
    if earlier.state in FINAL_STATES:
        fields += ["state", "error", "finished_at", "counts", "acknowledged_operation_count"]
    for name in fields:
        if getattr(earlier, name) != getattr(later, name):
            return f"{name} changed from {getattr(earlier, name)!r} to {getattr(later, name)!r}"
    if later.acknowledged_operation_count < earlier.acknowledged_operation_count:
        counts = f"{earlier.acknowledged_operation_count} to {later.acknowledged_operation_count}"
        return f"acknowledged_operation_count fell from {counts}"
    return None
