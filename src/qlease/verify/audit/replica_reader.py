"""Reads a ledger replica's programs. This is the audit's only use of the ledger's code."""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from qlease.ledger.archive.reader import ArchiveReader, StoreOpener, refuse_store
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.pages import PairPage, ResultPage, iterate_pairs, iterate_results
from qlease.ledger.stored.programs import DELETED_TOMBSTONE, UNKNOWN_DIGEST, ClosedProgram, StoredCircuit
from qlease.model.program import ProgramStatus
from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.layout_history import LayoutHistory
from qlease.raft.inspection import LoadedReplica, load_memory_disk, load_replica
from qlease.storage.detached_log import read_detached_segments
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.audit.evidence import StoredProgram

_ALL_PROGRAMS: Final = 1 << 40


class ReplicaExport(NamedTuple):
    """`position` has the log's last term and the last replayed index. `now` is that entry's time in Unix seconds."""

    position: tuple[int, int]
    commit_index: int
    now: float
    programs: dict[str, bytes]
    submission_times: dict[str, float]
    deleted_ids: frozenset[str]
    detached_indices: tuple[range, ...] = ()
    layouts: LayoutHistory | None = None

    def build_later_testbeds(self) -> list[Testbed]:
        return [Testbed(item.testbed) for item in self.layouts.later_versions] if self.layouts else []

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
        export = _export_programs(replica, store_program, open_store)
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
        return _export_programs(replica, bytes, open_store)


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


def _export_programs(
    replica: LoadedReplica[LedgerState], store_program: Callable[[bytes], bytes], open_store: StoreOpener
) -> ReplicaExport:
    state = replica.state_machine
    queries = LedgerQueries(state, archive := ArchiveReader(state, open_store))
    program_ids = [status.id for status in queries.list_statuses(None, _ALL_PROGRAMS, None)]
    # Tombstones are not in the index, which a prefix without its separator bypasses.
    tombstones = replica.records.scan("deleted", None, None, _ALL_PROGRAMS)
    deleted_ids = {key.removeprefix("deleted/") for key, _, value in tombstones if value == DELETED_TOMBSTONE}
    for _, _, manifest in archive.iterate_manifests():
        program_ids += manifest.programs
        deleted_ids.update(key for key, value in manifest.tombstones.items() if value == DELETED_TOMBSTONE)
    programs, submission_times = {}, {}
    for program_id in program_ids:
        if (program := queries.locate_program(program_id)) == DELETED_TOMBSTONE:
            deleted_ids.add(program_id)
        # A program that a forced recovery lost counts as missing.
        elif not (isinstance(program, ClosedProgram) and program.digest == UNKNOWN_DIGEST):
            submission_times[program_id] = queries.get_status(program_id, None).submitted_at
            programs[program_id] = store_program(_encode_program(state, queries, program_id))
    return ReplicaExport(
        (replica.last_term, replica.applied_index),
        replica.commit_index,
        state.record.time_us / 1e6,
        programs,
        submission_times,
        frozenset(deleted_ids),
        layouts=state.layouts.history,
    )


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
