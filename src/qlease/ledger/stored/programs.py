"""What a shard keeps in its record store: pages as they fill, and the rest of a program once it has finished."""

from bisect import bisect_right
from collections.abc import Callable
from typing import Final, Literal, TypeVar

import msgspec

from qlease.ledger.state.records import FORMAT_VERSION, RowWrite, RunRecord
from qlease.ledger.stored.blob_store import StoredBlob, is_migrated
from qlease.ledger.stored.pages import Page
from qlease.model.circuit import Circuit
from qlease.model.errors import NotFoundError
from qlease.model.program import Counts, ProgramStatus
from qlease.storage.records.store import RecordStore

PageType = TypeVar("PageType", bound=Page)
PageKind = Literal["results", "pairs"]

# The values of a `deleted/` row.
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

    The `*_starts` lists give each page's first row, then the number of rows.
    """

    status: ProgramStatus
    digest: bytes
    result_starts: list[int]
    pair_starts: list[int]
    runs: list[RunRecord]
    format_version: int = FORMAT_VERSION
    blobs: dict[str, StoredBlob] = {}


class ProgramStore:
    """The `put_*` and `delete` methods are for the state machine, and the others for everything else."""

    def __init__(self, records: RecordStore) -> None:
        self._records = records
        # A leader's listener for each closed program's status, and for None at its deletion. It changes no state.
        self.handle_change: Callable[[str, ProgramStatus | None], None] | None = None

    def put_circuit(self, program_id: str, encoded_circuit: bytes) -> None:
        self._records.put(f"circuit/{program_id}", encoded_circuit)

    def put_page(self, kind: PageKind, page: Page) -> None:
        self._records.put(f"{kind}/{page.program_id}/{page.first}", msgspec.msgpack.encode(page))

    def put_program(self, program: ClosedProgram, counts: Counts | None, submitted_us: int) -> None:
        status = program.status
        self._records.put(f"counts/{status.id}", msgspec.msgpack.encode(counts))
        self._records.put(f"program/{status.id}", msgspec.msgpack.encode(program), status.user, submitted_us)
        if self.handle_change is not None:
            self.handle_change(status.id, status)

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
        if self.handle_change is not None:
            self.handle_change(program_id, None)

    def is_deleted(self, program_id: str) -> bool:
        return self._records.get(f"deleted/{program_id}") is not None

    def is_lost(self, program_id: str) -> bool:
        """Return whether the program's tombstone is from a forced recovery, which also lost the name of its user."""
        return self._records.get(f"deleted/{program_id}") == LOST_TOMBSTONE

    def find_program(self, program_id: str) -> ClosedProgram | None:
        data = self._records.get(f"program/{program_id}")
        return None if data is None else _decode_program(data)

    def list_programs(
        self, user: str | None, before_us: int | None, limit: int, oldest_first: bool = False
    ) -> list[ClosedProgram]:
        rows = self._records.scan("program/", user, before_us, limit, oldest_first=oldest_first)
        return [_decode_program(data) for _, _, data in rows]

    def get_circuit(self, program_id: str) -> StoredCircuit:
        return msgspec.msgpack.decode(self._get(f"circuit/{program_id}"), type=StoredCircuit)

    def get_status(self, program: ClosedProgram) -> ProgramStatus:
        return program.status.with_counts(msgspec.msgpack.decode(self._get(f"counts/{program.status.id}")))

    def get_page(
        self, kind: PageKind, page_type: type[PageType], program_id: str, starts: list[int], start: int
    ) -> PageType:
        """Return the stored page that holds row `start`, which must be below `starts[-1]`."""
        first = starts[bisect_right(starts, start) - 1]
        page = msgspec.msgpack.decode(self._get(f"{kind}/{program_id}/{first}"), type=page_type)
        page.start = start
        return page

    def _get(self, key: str) -> bytes:
        data = self._records.get(key)
        if data is None:
            raise NotFoundError(f"record {key} does not exist")
        return data


def _decode_program(data: bytes) -> ClosedProgram:
    program = msgspec.msgpack.decode(data, type=ClosedProgram)
    if is_migrated(program.blobs):
        # Releases 0.4.0 and 0.5.0 stored one only on the replicas that replayed the program.
        program.status = msgspec.structs.replace(program.status, physical_time_s=None)
    return program
