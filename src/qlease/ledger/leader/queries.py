"""Reads of a shard's programs, whether they are in memory, closed or archived."""

from collections import Counter
from collections.abc import Container, Iterator
from functools import cached_property

import msgspec
from msgspec.structs import replace

from qlease.ledger.archive.reader import ArchivedProgram, ArchiveReader
from qlease.ledger.leader.sampling_claims import compute_sampling_time_s
from qlease.ledger.memory import PROCESS_MEMORY, estimate_program_bytes
from qlease.ledger.state.losses import build_awaiting_error
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.program import Program
from qlease.ledger.stored.blob_store import PROGRAM_BLOB, UNSTORED_NUMBER, StoredBlob, is_migrated, read_blob_batch
from qlease.ledger.stored.pages import EpochLease, PairPage, ResultPage, repair_executed_times
from qlease.ledger.stored.programs import (
    LOST_TOMBSTONE,
    UNKNOWN_DIGEST,
    ClosedProgram,
    RowReader,
    StoredCircuit,
    read_circuit,
    read_page,
    read_status,
)
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.portable_math import compute_exp, compute_log
from qlease.model.program import Counts, ProgramStatus
from qlease.model.testbed import ProcessorSpec, Testbed, apply_noise
from qlease.protocol.blobs import PackedBlob, take_batch
from qlease.protocol.ledger_api import MemoryStatus, ProgramDemand, ProgramProgress, SamplingClaim
from qlease.protocol.program_codec import SOURCE_SECTION
from qlease.protocol.sampling_filter import classify_sampling
from qlease.protocol.source_codec import decode_source_section
from qlease.protocol.storage_usage import StorageUsage, estimate_stored_bytes
from qlease.storage.records.lost_tombstones import LostTombstones


class LedgerQueries:
    """A `user` of None may read every program. Another user's program is reported as missing."""

    def __init__(self, state: LedgerState, archive: ArchiveReader | None = None) -> None:
        self._state = state
        self._program_store = state.program_store
        self._archive = archive or ArchiveReader(state)

    def locate_program(self, program_id: str) -> Program | ClosedProgram | bytes | None:
        """Return the program, or the value of its tombstone."""
        return self._state.programs.get(program_id) or self.locate_stored_program(program_id)

    def locate_stored_program(self, program_id: str) -> ClosedProgram | bytes | None:
        store = self._program_store
        return (
            store.find_program(program_id)
            or store.find_tombstone(program_id)
            or self._archive.find_program(program_id)
            or (LOST_TOMBSTONE if self._lost_tombstones.may_include(f"deleted/{program_id}") else None)
        )

    @cached_property
    def _lost_tombstones(self) -> LostTombstones:
        """Only a leader queries, so the records are complete by the first use."""
        return LostTombstones(self._state.records)

    def check_ownership(self, program_id: str) -> None:
        """Raise `ProgramMovedError` if a later shard owns `program_id`. Only this method may tell a gateway so.

        The shard keeps a sealed ID for any record of it: a program that is in memory, closed or archived, a tombstone,
        or a refusal. Without one it can never get one, so the error is final and needs no read barrier.
        """
        if (error := self._state.find_move_error(program_id)) is not None:
            if self._state.record.is_awaiting_losses:
                raise build_awaiting_error()
            if self.locate_stored_program(program_id) is None:
                raise error

    def find_program(self, program_id: str, user: str | None, digest: bytes | None = None) -> Program | ClosedProgram:
        program = self.locate_program(program_id)
        if isinstance(program, Program | ClosedProgram):
            owner = program.record.user if isinstance(program, Program) else program.status.user
            if user in (None, owner):
                if isinstance(program, ClosedProgram):
                    self._archive.check_program(round(program.status.submitted_at * 1e6))
                stored_digest = program.record.digest if isinstance(program, Program) else program.digest
                if digest is not None and stored_digest not in (digest, UNKNOWN_DIGEST):
                    raise ConflictError(f"the idempotency key belongs to program {program_id}, which has another body")
                return program
        elif self._state.record.is_awaiting_losses:
            raise build_awaiting_error()
        elif program is not None:
            is_lost = program == LOST_TOMBSTONE
            cause = "lost in a forced recovery" if is_lost else "deleted"
            if digest is not None:
                raise ConflictError(
                    f"the idempotency key belongs to program {program_id}, which was {cause}; use a new key"
                )
            if is_lost:
                raise NotFoundError(f"program {program_id} was {cause}")
        raise NotFoundError(f"program {program_id} does not exist")

    def find_status(self, program_id: str, digest: bytes) -> ProgramStatus | None:
        try:
            return self.get_status(program_id, None, digest)
        except NotFoundError:
            return None

    def get_status(self, program_id: str, user: str | None, digest: bytes | None = None) -> ProgramStatus:
        program = self.find_program(program_id, user, digest)
        status = (
            program.build_status()
            if isinstance(program, Program)
            else read_status(self._get_row_reader(program), program)
        )
        return extrapolate_fidelity(status)

    def get_demand(self, program_id: str, log_time_ns: int) -> ProgramDemand:
        program = self._state.programs.get(program_id)
        if program is None:
            raise NotFoundError(f"program {program_id} is not active")
        age_s = (log_time_ns / 1e3 - program.record.submitted_us) / 1e6
        return ProgramDemand(program.record.user, program.compiled.demand, age_s)

    def list_progress(self, busy_runs: Container[int | None]) -> list[ProgramProgress]:
        """Return the progress of every unfinished program."""
        state = self._state
        return [
            ProgramProgress(
                record.program_id,
                record.placement_version,
                record.progress.committed_count,
                record.remote_count,
                record.rollback_count,
                record.operations_finished_us is not None,
                program.count_heralded_pairs(),
                1000 * (state.record.time_us - program.waiting_since_us) if state.is_deferred(program) else 0,
                program.progress.compute_remaining_path_fraction() if program.compiled.demand.deadline_s else 0.0,
                program.executions.count * program.progress.get_path_ns(0) if program.compiled.demand.deadline_s else 0,
                record.run in busy_runs,
                program.executions.unadmitted_count * program.progress.operation_count,
            )
            for program in state.programs.values()
            if (record := program.record).finished_us is None
        ]

    def measure_memory(self) -> MemoryStatus:
        user_bytes: Counter[str] = Counter()
        upload_bytes: Counter[str] = Counter()
        for program in self._state.programs.values():
            user_bytes[program.record.user] += program.memory_bytes
        for program_id, packed in self._state.blobs.list_program_uploads():
            upload_bytes[program_id] += estimate_program_bytes(packed, 0)
        return MemoryStatus(PROCESS_MEMORY.budget_bytes, dict(user_bytes), dict(upload_bytes))

    def measure_storage(self, user: str | None) -> dict[str, StorageUsage]:
        record = self._state.record
        names = record.user_bytes if user is None else [user]
        usages = {name: StorageUsage(record.user_bytes.get(name, 0)) for name in names}
        for program_id, stored_bytes in record.program_bytes.items():
            program = self._state.programs[program_id]
            if user in (None, program.record.user):
                usage = usages.setdefault(program.record.user, StorageUsage())
                usage.stored_bytes += stored_bytes
                if program.record.finished_us is None:
                    estimated_bytes = estimate_stored_bytes(program.compiled.demand, program.packed)
                    usage.reserved_bytes += max(estimated_bytes - stored_bytes, 0)
        return usages

    def list_statuses(
        self, user: str | None, limit: int, before: float | None, is_unfinished: bool = False
    ) -> list[ProgramStatus]:
        """Return the newest programs that are not archived."""
        before_us = None if before is None else round(before * 1e6)
        live = [
            program
            for program in reversed(self._state.programs.values())
            if user in (None, program.record.user) and (before_us is None or program.record.submitted_us < before_us)
        ]
        if is_unfinished:
            unfinished = [program for program in live if program.record.finished_us is None]
            return [extrapolate_fidelity(program.build_status(include_counts=False)) for program in unfinished[:limit]]
        if closed := self._program_store.list_programs(user, before_us, limit):
            self._archive.check_program(round(closed[-1].status.submitted_at * 1e6))
        statuses = {program.status.id: program.status for program in closed}
        statuses |= {program.record.program_id: program.build_status(include_counts=False) for program in live[:limit]}
        newest = sorted(statuses.values(), key=lambda status: -status.submitted_at)[:limit]
        return list(map(extrapolate_fidelity, newest))

    def is_result_stored(self, program_id: str, sequence: int) -> bool:
        """Return whether a stored page, which never changes, holds the result `sequence`."""
        program = self.locate_program(program_id)
        return isinstance(program, Program | ClosedProgram) and sequence < _get_result_starts(program)[-1]

    def read_results(self, program_id: str, user: str | None, start: int) -> ResultPage:
        """Return a page that begins with sequence `start`. It is empty if that result does not exist yet."""
        program = self.find_program(program_id, user)
        starts = _get_result_starts(program)
        if start < starts[-1]:
            page = read_page(self._get_row_reader(program), "results", ResultPage, program_id, starts, start)
        elif isinstance(program, Program):
            page = program.history.build_result_page(start)
        else:
            page = ResultPage(program_id=program_id, first=start, start=start, next_start=start)
        if is_migrated((program.record if isinstance(program, Program) else program).blobs):
            repair_executed_times(page)
        page.is_last = page.next_start >= starts[-1] and not (isinstance(program, Program) and program.is_executing)
        return page

    def has_overdue_pair(self, program_id: str, time_us: int) -> bool:
        """Return whether `read_pairs` could show a pair as live that had reached its limit at log time `time_us`."""
        program = self._state.programs.get(program_id)
        return program is not None and program.has_live_pair(time_us - self._state.final_margin_us)

    def read_pairs(self, program_id: str, user: str | None, start: int) -> PairPage:
        program = self.find_program(program_id, user)
        starts = program.record.history.pair_starts if isinstance(program, Program) else program.pair_starts
        if start < starts[-1]:
            page = read_page(self._get_row_reader(program), "pairs", PairPage, program_id, starts, start)
            if page.next_start < starts[-1] or isinstance(program, Program):
                return page
        elif isinstance(program, Program):
            page = program.history.build_pair_page(start, program.list_live_pairs())
        else:
            page = PairPage(program_id=program_id, first=start, start=start, next_start=start)
        page.is_last, page.leases = True, _list_leases(program)
        return page

    def iterate_result_pages(self, program_id: str) -> Iterator[ResultPage]:
        """Yield the pages of every result that is committed now."""
        start = 0
        while (page := self.read_results(program_id, None, start)).next_start > start:
            yield page
            start = page.next_start

    def read_blob(self, program_id: str, user: str | None, name: str, first_index: int) -> PackedBlob:
        """Return a batch of the first section of the program's own blob, or of one of its outputs.

        Until the program is closed, a `first_index` beyond that section reads the others.
        """
        program = self.find_program(program_id, user)
        if isinstance(program, Program) and name == PROGRAM_BLOB:
            pieces = program.packed.select_section(SOURCE_SECTION)
            if first_index >= len(pieces):
                pieces = program.packed.pieces
            return PackedBlob(program.packed.blob, take_batch(pieces[first_index:]), first_index)
        if (stored := _find_stored_blob(program, name)) is None:
            raise NotFoundError(f"program {program_id} has no output named {name[:64]!r}")
        return read_blob_batch(self._get_row_reader(program), stored, first_index)

    def build_sampling_claim(self, program: Program, waited_s: float = 0.0) -> SamplingClaim:
        record, demand = program.record, program.compiled.demand
        return SamplingClaim(
            record.program_id,
            record.user,
            demand.sampling_cost_s,
            record.weight,
            classify_sampling(demand.sampling_cost_s, demand.deadline_s is not None),
            waited_s,
            record.progress.committed_count,
            self.read_blob(record.program_id, None, PROGRAM_BLOB, 0),
            msgspec.Raw(msgspec.msgpack.encode(self.read_results(record.program_id, None, 0))),
            None if demand.deadline_s is None else compute_sampling_time_s(program) - waited_s,
            demand.deadline_s or 0.0,
            record.submitted_us,
            self._list_added_processors(program),
            program.executions.build_changes(),
        )

    def _list_added_processors(self, program: Program) -> tuple[ProcessorSpec, ...]:
        """Return the processors that the program's version of the testbed lacks, with that version's default noise."""
        if program.record.resumed_testbed_version is None:
            return ()
        pinned = self._state.layouts.history.get_testbed(program.record.testbed_version, self._state.layout)
        spec = apply_noise(pinned.declared or pinned.testbed, program.compiled.demand.options.noise)
        plain = Testbed(replace(spec, processor_count=1, links=(), processor_overrides=(), link_overrides=()))
        added = self._state.testbed.processors[spec.processor_count :]
        return tuple(processor._replace(noise=plain.processors[0].noise) for processor in added)

    def load_circuit(self, program_id: str) -> StoredCircuit:
        """Return a program's circuit. Like `load_status`, this takes too long for a running replica."""
        read_row = self._get_row_reader(program := self.find_program(program_id, None))
        if (stored := _find_stored_blob(program, PROGRAM_BLOB)) is None:
            return read_circuit(read_row, program_id)
        source = decode_source_section(_load_section(read_row, stored))
        return StoredCircuit(source.circuit, source.parts)

    def load_status(self, program_id: str) -> ProgramStatus:
        """Return a program's status with its counts, even if they are an output."""
        program, status = self.find_program(program_id, None), self.get_status(program_id, None)
        stored = _find_stored_blob(program, "counts") or _find_stored_blob(program, "point_counts")
        if stored is None:
            return status
        return status.with_counts(
            msgspec.json.decode(_load_section(self._get_row_reader(program), stored), type=Counts)
        )

    def _get_row_reader(self, program: Program | ClosedProgram) -> RowReader:
        return program.read_row if isinstance(program, ArchivedProgram) else self._state.records.get


def merge_statuses(local: list[ProgramStatus], archived: list[ProgramStatus], limit: int) -> list[ProgramStatus]:
    """Return the newest of a result of `list_statuses` and of archived programs, which may have moved since."""
    statuses = {status.id: status for status in (*map(extrapolate_fidelity, archived), *local)}
    return sorted(statuses.values(), key=lambda status: -status.submitted_at)[:limit]


def _load_section(read_row: RowReader, stored: StoredBlob) -> memoryview:
    pieces: list[memoryview] = []
    while len(pieces) < len(stored.blob.get_piece_range(0)):
        pieces += read_blob_batch(read_row, stored, len(pieces)).pieces
    return PackedBlob(stored.blob, pieces).unpack_section()


def _find_stored_blob(program: Program | ClosedProgram, name: str) -> StoredBlob | None:
    stored = (program.record if isinstance(program, Program) else program).blobs.get(name)
    return None if stored is None or stored.number == UNSTORED_NUMBER else stored


def _list_leases(program: Program | ClosedProgram) -> list[EpochLease]:
    if isinstance(program, Program):
        count, rank_limit = program.progress.operation_count, program.record.rank_limit
        runs = [(run, run.finalized_us) for run in program.record.runs.values()]
    else:
        rank_limit = program.status.operation_count
        count = rank_limit // program.status.executions
        runs = [(run, run.finalized_us or run.revoked_us) for run in program.runs]
    return [EpochLease(run.epoch, count, -(-(run.rank_limit or rank_limit) // count), time_us) for run, time_us in runs]


def _get_result_starts(program: Program | ClosedProgram) -> list[int]:
    return program.record.history.result_starts if isinstance(program, Program) else program.result_starts


def extrapolate_fidelity(status: ProgramStatus) -> ProgramStatus:
    """The stored value counts unacknowledged remote operations as free of errors. Give them the others' mean."""
    acknowledged_count = status.acknowledged_remote_operation_count
    if acknowledged_count in (0, status.remote_operation_count):
        return status
    fidelity = compute_exp(compute_log(status.estimated_fidelity) * status.remote_operation_count / acknowledged_count)
    return msgspec.structs.replace(status, estimated_fidelity=float(f"{fidelity:.9g}"))
