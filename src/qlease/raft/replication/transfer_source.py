"""What a transfer sends: the records that a follower lacks, and then a snapshot."""

from typing import Final, NamedTuple

import msgspec

from qlease.raft.member import Member
from qlease.raft.replication.snapshots import Snapshotter
from qlease.storage.encoding import Position, Snapshot
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable

# The receiver stores a batch of rows in one transaction. A larger one rewrites each index page less often, and costs
# both sides memory; see journal/catch-up.md.
_CHUNKS_PER_BATCH: Final = 24
# Reading a batch takes the core and the interpreter lock from a loaded leader.
_THROTTLED_CHUNKS_PER_BATCH: Final = 1


class _RowBatch(NamedTuple):
    """Encoded rows. `cursor` is the version of the last."""

    content: bytes
    cursor: int
    corrupt_rows: list[Row]


def _encode_rows(rows: list[Row]) -> bytes:
    """Encode a MessagePack "array 32" row by row, so that the event loop gets the interpreter lock in between."""
    return b"".join([b"\xdd", len(rows).to_bytes(4), *(msgspec.msgpack.encode(row) for row in rows)])


def _read_batch(table: RecordTable, cursor: int, max_version: int, max_bytes: int) -> _RowBatch | None:
    if not (rows := table.list_changes(cursor, max_version, max_bytes)):
        return None
    corrupt_rows = [row for row in rows if not row.is_intact()]
    return _RowBatch(_encode_rows(rows), rows[-1].version, corrupt_rows)


class TransferSource:
    """Reads the rows above `records_index` in batches, and then a recent snapshot, and cuts them into pieces.

    Only rows up to the snapshot's index are read, because replaying the log rewrites every later one.
    """

    def __init__(self, member: Member, snapshotter: Snapshotter, records_index: int) -> None:
        self.snapshot: Snapshot | None = None
        self.retry_ns = 0
        self.is_throttled = False
        self._member = member
        self._snapshotter = snapshotter
        self._cursor = records_index
        self._unsent: memoryview | None = None
        self._position: Position | None = None
        self._is_reading = False
        self._has_refreshed_snapshot = False

    def take_piece(self, now_ns: int) -> tuple[bytes, bool, Position | None] | None:
        """Return the `content`, `is_last` and `position` of the next chunk, or None if it has to be read first."""
        if (unsent := self._unsent) is None:
            if not (self._is_reading or self._position or self._snapshotter.is_requested or now_ns < self.retry_ns):
                self._read_rows()
            return None
        size = self._member.limits.message_bytes
        self._unsent = unsent[size:] or None
        return bytes(unsent[:size]), self._unsent is None, self._position

    def _read_rows(self) -> None:
        storage, cursor = self._member.storage, self._cursor
        # The snapshot is chosen as late as possible, so that few entries separate it from the end of the log.
        max_version = (self.snapshot.position if self.snapshot else storage.snapshot_position).index
        chunk_count = _THROTTLED_CHUNKS_PER_BATCH if self.is_throttled else _CHUNKS_PER_BATCH
        batch_bytes = chunk_count * storage.limits.message_bytes
        self._is_reading = True
        storage.bulk_jobs.submit(
            lambda: _read_batch(storage.records.writer, cursor, max_version, batch_bytes), self._accept_batch
        )

    def _accept_batch(self, batch: _RowBatch | None) -> None:
        self._is_reading = False
        storage = self._member.storage
        if batch is not None:
            # Both sides request a corrupt row from their peers. Waiting for that stops a group in which none has it.
            for row in batch.corrupt_rows:
                storage.records.verify_row(row)
            self._cursor, self._unsent = batch.cursor, memoryview(batch.content)
        elif self.snapshot is not None:
            self._position, self._unsent = self.snapshot.position, self.snapshot.join_state()
        elif not (self._has_refreshed_snapshot or self._snapshotter.is_recent(storage.snapshot_position.index)):
            self._has_refreshed_snapshot = True
            self._snapshotter.request_snapshot()
        else:
            self._is_reading = True
            storage.load_snapshot(self._accept_snapshot)

    def _accept_snapshot(self, snapshot: Snapshot | None) -> None:
        self._is_reading, self.snapshot = False, snapshot
        if snapshot is None:
            self._snapshotter.request_snapshot()
            self.retry_ns = self._member.environment.read_clock() + self._member.election_timeout_ns
