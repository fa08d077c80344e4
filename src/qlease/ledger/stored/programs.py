"""What a shard keeps in its record store: pages as they fill, and the rest of a program once it has finished."""

from bisect import bisect_right
from collections.abc import Callable
from typing import Final, Literal, TypeVar

import msgspec

from qlease.ledger.state.records import FORMAT_VERSION, RowWrite, RunRecord
from qlease.ledger.stored.blob_store import UNSTORED_NUMBER, StoredBlob, is_migrated
from qlease.ledger.stored.pages import Page
from qlease.model.circuit import Circuit
from qlease.model.errors import NotFoundError
from qlease.model.program import Counts, ProgramStatus
from qlease.protocol.storage_usage import PROGRAM_ROW_BYTES
from qlease.storage.records.store import RecordStore

PageType = TypeVar("PageType", bound=Page)
PageKind = Literal["results", "pairs"]
# Returns the value of a key, from the record store or from the archive.
RowReader = Callable[[str], bytes | None]

# The values of a `deleted/` row. A forced recovery leaves the second for a program whose user it does not know.
DELETED_TOMBSTONE: Final = b"\x01"
LOST_TOMBSTONE: Final = b"\x02"
# That of a lost program, which matches every submission.
UNKNOWN_DIGEST: Final = b""


class StoredCircuit(msgspec.Struct):
    """What the audit reads of a program, and what formats 1 and 2 stored of it."""

    circuit: Circuit
    parts: tuple[int, ...]


class ClosedProgram(msgspec.Struct):
    """A finished program that has left memory. `status` lacks the counts.

    The `*_starts` lists give each page's first row, then the number of rows. `stored_bytes` is what the program
    counts toward its user's quota.
    """

    status: ProgramStatus
    digest: bytes
    result_starts: list[int]
    pair_starts: list[int]
    runs: list[RunRecord]
    format_version: int = FORMAT_VERSION
    blobs: dict[str, StoredBlob] = {}
    stored_bytes: int = 0

    def count_storage(self) -> dict[str, int]:
        """Return what this program adds to the shard's counters."""
        remote_count = self.status.acknowledged_remote_operation_count
        counts = {"stored_bytes": self.stored_bytes, "stored_programs": 1, "stored_remote_operations": remote_count}
        return counts if self.stored_bytes else {}


class FinishedProgram(msgspec.Struct, array_like=True):
    """A finished program that stays in memory for late heralds, as it would be closed now. Only a salvage reads it."""

    program: ClosedProgram
    counts: Counts | None


class ProgramStore:
    """The `put_*` and `delete` methods are for the state machine, and the others for everything else."""

    def __init__(self, records: RecordStore) -> None:
        self._records = records
        # That of the `ShardRecord`.
        self.program_bytes: dict[str, int] = {}
        # A leader's listener for each closed program's status, and for None at its deletion. It changes no state.
        self.handle_change: Callable[[str, ProgramStatus | None], None] | None = None

    def put_circuit(self, program_id: str, encoded_circuit: bytes) -> None:
        self._records.put(f"circuit/{program_id}", encoded_circuit)

    def put_page(self, kind: PageKind, page: Page) -> None:
        key = f"{kind}/{page.program_id}/{page.first}"
        self.count_bytes(page.program_id, self._records.put(key, msgspec.msgpack.encode(page)))

    def count_bytes(self, program_id: str, byte_count: int) -> None:
        if program_id in self.program_bytes:
            self.program_bytes[program_id] += byte_count

    def put_program(self, program: ClosedProgram, counts: Counts | None, submitted_us: int) -> None:
        """Store `program`, and set its `stored_bytes`."""
        status = program.status
        counts_bytes = self._records.put(f"counts/{status.id}", msgspec.msgpack.encode(counts))
        self.count_bytes(status.id, counts_bytes + PROGRAM_ROW_BYTES)
        program.stored_bytes = self.program_bytes.get(status.id, 0)
        self._records.put(f"program/{status.id}", msgspec.msgpack.encode(program), status.user, submitted_us)
        if self.handle_change is not None:
            self.handle_change(status.id, status)

    def put_finished_row(self, program: ClosedProgram, counts: Counts | None, submitted_us: int) -> None:
        status = program.status
        if status.id in self.program_bytes:
            program.stored_bytes = self.program_bytes[status.id] + PROGRAM_ROW_BYTES
        value = msgspec.msgpack.encode(FinishedProgram(program, counts))
        self._records.put(f"finished/{status.id}", value, status.user, submitted_us)

    def delete_finished_row(self, program_id: str) -> None:
        self._records.delete(f"finished/{program_id}")

    def put_lost_program(self, program: ClosedProgram, submitted_us: int) -> None:
        self._records.delete(f"deleted/{program.status.id}")
        self.put_program(program, None, submitted_us)

    def put_rows(self, writes: list[RowWrite]) -> None:
        for write in writes:
            if write.value is None:
                self._records.delete(write.key)
            else:
                self._records.put(write.key, write.value, write.owner, write.order)

    def delete(self, program_id: str) -> None:
        """Delete a program, but not its pages and blobs, which are too many for one step.

        A tombstone remains, so that no delayed submission creates the program again.
        """
        self._records.put(f"deleted/{program_id}", DELETED_TOMBSTONE)
        for kind in ("program", "counts", "circuit"):
            self._records.delete(f"{kind}/{program_id}")
        self.report_deletions([program_id])

    def report_deletions(self, program_ids: list[str]) -> None:
        if self.handle_change is not None:
            for program_id in program_ids:
                self.handle_change(program_id, None)

    def find_tombstone(self, program_id: str) -> bytes | None:
        return self._records.get(f"deleted/{program_id}")

    def find_program(self, program_id: str) -> ClosedProgram | None:
        data = self._records.get(f"program/{program_id}")
        return None if data is None else decode_program(data)

    def list_programs(
        self, user: str | None, before_us: int | None, limit: int, oldest_first: bool = False
    ) -> list[ClosedProgram]:
        rows = self._records.scan("program/", user, before_us, limit, oldest_first=oldest_first)
        return [decode_program(data) for _, _, data in rows]


def read_circuit(read_row: RowReader, program_id: str) -> StoredCircuit:
    return msgspec.msgpack.decode(_get_row(read_row, f"circuit/{program_id}"), type=StoredCircuit)


def read_status(read_row: RowReader, program: ClosedProgram) -> ProgramStatus:
    return program.status.with_counts(msgspec.msgpack.decode(_get_row(read_row, f"counts/{program.status.id}")))


def read_page(
    read_row: RowReader, kind: PageKind, page_type: type[PageType], program_id: str, starts: list[int], start: int
) -> PageType:
    """Return the stored page that holds row `start`, which must be below `starts[-1]`."""
    first = starts[bisect_right(starts, start) - 1]
    page = msgspec.msgpack.decode(_get_row(read_row, f"{kind}/{program_id}/{first}"), type=page_type)
    page.start = start
    return page


def list_row_keys(program: ClosedProgram) -> list[str]:
    """Return the keys of the program's rows, apart from `program/ID`."""
    program_id = program.status.id
    keys = [f"counts/{program_id}", *([f"circuit/{program_id}"] if is_migrated(program.blobs) else [])]
    for kind, starts in (("results", program.result_starts), ("pairs", program.pair_starts)):
        keys += (f"{kind}/{program_id}/{first}" for first in starts[:-1])
    for stored in dict.fromkeys(program.blobs.values()):
        if stored.number != UNSTORED_NUMBER:
            keys += (f"blob/{stored.number}/{index}" for index in stored.blob.get_piece_range(0))
    return keys


def _get_row(read_row: RowReader, key: str) -> bytes:
    if (value := read_row(key)) is None:
        raise NotFoundError(f"record {key} does not exist")
    return value


def decode_program(data: bytes) -> ClosedProgram:
    program = msgspec.msgpack.decode(data, type=ClosedProgram)
    if is_migrated(program.blobs):
        # Releases 0.4.0 and 0.5.0 stored one only on the replicas that replayed the program.
        program.status = msgspec.structs.replace(program.status, physical_time_s=None)
    return program
