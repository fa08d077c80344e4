"""Reads a ledger replica's programs. This and `archive_checks` are the audit's only uses of the ledger's code."""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from qlease.ledger.archive.bundles import Bundle, get_generation
from qlease.ledger.archive.periods import Period
from qlease.ledger.archive.reader import ArchivedProgram, ArchiveReader, StoreOpener, refuse_store
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.pages import PairPage, ResultPage, iterate_pairs, iterate_results
from qlease.ledger.stored.programs import DELETED_TOMBSTONE, UNKNOWN_DIGEST, ClosedProgram, StoredCircuit, list_row_keys
from qlease.model.errors import ArchiveDamagedError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.layout_history import LayoutHistory
from qlease.raft.inspection import LoadedReplica, load_memory_disk, load_replica
from qlease.storage.detached_log import read_detached_segments
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.audit.archive_checks import find_lasting_damage
from qlease.verify.audit.evidence import StoredProgram

_ALL_PROGRAMS: Final = 1 << 40


class ReplicaExport(NamedTuple):
    """`position` has the log's last term and the last replayed index. `now` is that entry's time in Unix seconds.

    `archive_damage` has the errors of the archive's objects, which are not the replica's. `unreadable_ids` has the
    programs that those affect, and those that the store has deleted at a time which this log does not determine.
    """

    position: tuple[int, int]
    commit_index: int
    now: float
    programs: dict[str, bytes]
    submission_times: dict[str, float]
    deleted_ids: frozenset[str]
    detached_indices: tuple[range, ...] = ()
    layouts: LayoutHistory | None = None
    bundles: tuple[Bundle, ...] = ()
    archive_damage: frozenset[str] = frozenset()
    unreadable_ids: frozenset[str] = frozenset()

    def build_later_testbeds(self) -> list[Testbed]:
        return [Testbed(item.testbed) for item in self.layouts.later_versions] if self.layouts else []

    def omit_programs(self, program_ids: frozenset[str]) -> "ReplicaExport":
        """Return this export as if `program_ids` were deleted."""
        return self._replace(
            programs={key: value for key, value in self.programs.items() if key not in program_ids},
            submission_times={key: value for key, value in self.submission_times.items() if key not in program_ids},
            deleted_ids=self.deleted_ids | program_ids,
        )

    def has_entry(self, index: int) -> bool:
        return self.position[1] >= index or any(index in indices for indices in self.detached_indices)


class _ProgramPages(msgspec.Struct):
    status: ProgramStatus
    circuit: StoredCircuit
    result_pages: list[ResultPage]
    pair_pages: list[PairPage]
    epoch_end_times: dict[int, float]
    readable_pair_count: int


def export_replica(
    directory: Path,
    layout: Layout,
    committed_only: bool,
    store_program: Callable[[bytes], bytes],
    open_store: StoreOpener = refuse_store,
) -> ReplicaExport:
    """Replay the replica in `directory`. `programs` holds what `store_program` returns for each encoded program."""
    create_state = partial(LedgerState, layout, get_node_index(directory.name))
    with contextlib.closing(load_replica(directory, create_state, committed_only=committed_only)) as replica:
        export = _Exporter(replica, store_program, open_store).export_programs()
    segments = read_detached_segments(DiskFileSystem(directory))
    return export._replace(detached_indices=tuple(range(item.previous[1] + 1, item.end[1] + 1) for item in segments))


def export_simulated_replica(
    disk: MemoryDisk,
    layout: Layout,
    shard: int,
    state_type: type[LedgerState] = LedgerState,
    open_store: StoreOpener = refuse_store,
) -> ReplicaExport:
    """Replay the replica on `disk`. `programs` holds the encoded programs."""
    with contextlib.closing(load_memory_disk(disk, partial(state_type, layout, shard))) as replica:
        export = _Exporter(replica, bytes, open_store).export_programs()
    if export.archive_damage:
        raise ArchiveDamagedError(min(export.archive_damage))
    return export


def decode_program(encoded: bytes) -> StoredProgram:
    pages = msgspec.msgpack.decode(encoded, type=_ProgramPages)
    return StoredProgram(
        pages.status,
        pages.circuit.circuit,
        pages.circuit.parts,
        [result for page in pages.result_pages for result in iterate_results(page)],
        [pair for page in pages.pair_pages for pair in iterate_pairs(page)],
        pages.epoch_end_times,
        pages.readable_pair_count,
    )


class _Exporter:
    def __init__(
        self, replica: LoadedReplica[LedgerState], store_program: Callable[[bytes], bytes], open_store: StoreOpener
    ) -> None:
        self._replica = replica
        self._state = replica.state_machine
        self._store_program = store_program
        self._open_store = open_store
        self._archive = ArchiveReader(self._state, open_store)
        self._queries = LedgerQueries(self._state, self._archive)
        self._programs: dict[str, bytes] = {}
        self._submission_times: dict[str, float] = {}
        self._deleted_ids: set[str] = set()
        self._unreadable_ids: set[str] = set()
        self._archive_damage: set[str] = set()

    def export_programs(self) -> ReplicaExport:
        replica, state, rows = self._replica, self._state, self._archive.rows
        # Tombstones are not in the index, which a prefix without its separator bypasses.
        tombstones = replica.records.scan("deleted", None, None, _ALL_PROGRAMS)
        self._deleted_ids |= {
            key.removeprefix("deleted/") for key, _, value in tombstones if value == DELETED_TOMBSTONE
        }
        for status in self._queries.list_statuses(None, _ALL_PROGRAMS, None):
            self._export_program(status.id)
        periods = list(filter(None, map(rows.find_period, range(rows.get_summary().period_count))))
        for period in periods:
            for bundle in period.bundles:
                self._read_archive(period, partial(self._export_bundle, period, bundle))
        return ReplicaExport(
            (replica.last_term, replica.applied_index),
            replica.commit_index,
            state.record.time_us / 1e6,
            self._programs,
            self._submission_times,
            frozenset(self._deleted_ids),
            layouts=state.layouts.history,
            bundles=tuple(bundle for period in periods for bundle in period.bundles),
            archive_damage=frozenset(self._archive_damage),
            unreadable_ids=frozenset(self._unreadable_ids),
        )

    def _read_archive(self, period: Period, read: Callable[[], None]) -> bool:
        """Return whether `read` has succeeded."""
        if (message := find_lasting_damage(read, period.bundles, self._open_store)) is not None:
            self._archive_damage.add(message)
        return message is None

    def _export_bundle(self, period: Period, bundle: Bundle) -> None:
        for program_id in self._archive.load_manifest(bundle).programs:
            if not self._read_archive(period, partial(self._export_program, program_id)):
                self._unreadable_ids.add(program_id)
        manifest = self._archive.load_manifest(bundle)
        deleted_ids = {key for key, value in manifest.tombstones.items() if value == DELETED_TOMBSTONE}
        self._deleted_ids |= deleted_ids
        if manifest.generation != get_generation(bundle.manifest_name):
            self._unreadable_ids |= deleted_ids

    def _export_program(self, program_id: str) -> None:
        if (program := self._queries.locate_program(program_id)) == DELETED_TOMBSTONE:
            self._deleted_ids.add(program_id)
        # A program that a forced recovery lost counts as missing.
        elif not (isinstance(program, ClosedProgram) and program.digest == UNKNOWN_DIGEST):
            if isinstance(program, ClosedProgram) and not isinstance(program, ArchivedProgram):
                self._check_rows(program)
            submitted_at = self._queries.get_status(program_id, None).submitted_at
            self._programs[program_id] = self._store_program(_encode_program(self._state, self._queries, program_id))
            self._submission_times[program_id] = submitted_at

    def _check_rows(self, program: ClosedProgram) -> None:
        """No other check reads the rows of outputs."""
        for key in list_row_keys(program):
            if self._replica.records.get(key) is None:
                raise NotFoundError(f"record {key} of program {program.status.id} does not exist")


def _encode_program(state: LedgerState, queries: LedgerQueries, program_id: str) -> bytes:
    program = queries.find_program(program_id, None)
    runs = program.runs if isinstance(program, ClosedProgram) else program.record.runs.values()
    readable_pair_count = list(_iterate_pair_pages(queries, program_id))[-1].next_start
    if not isinstance(program, ClosedProgram):
        program.confirm_commit(state.record.time_us, state.record.time_us, not state.record.has_herald_numbers)
    return msgspec.msgpack.encode(
        _ProgramPages(
            queries.load_status(program_id),
            queries.load_circuit(program_id),
            list(queries.iterate_result_pages(program_id)),
            list(_iterate_pair_pages(queries, program_id)),
            {run.epoch: (run.finalized_us or run.revoked_us) / 1e6 for run in runs if run.revoked_us is not None},
            readable_pair_count,
        )
    )


def _iterate_pair_pages(queries: LedgerQueries, program_id: str) -> Iterator[PairPage]:
    yield (page := queries.read_pairs(program_id, None, 0))
    while not page.is_last:
        yield (page := queries.read_pairs(program_id, None, page.next_start))
