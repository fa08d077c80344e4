"""Brings a follower up to date when the leader's log no longer reaches it: first its records, then a snapshot."""

import msgspec

from qlease.consensus.encoding import Snapshot
from qlease.consensus.job_queue import NEVER
from qlease.consensus.member import Member
from qlease.consensus.messages import TransferChunk, TransferReply
from qlease.consensus.record_table import Row, get_cursor_after
from qlease.consensus.snapshots import Snapshotter
from qlease.model.node import SECOND

# The first resend allows for a link of 80 Mbit/s.
_RESEND_NS_PER_BYTE = 100
# The receiver stores a batch of rows in one transaction. A larger one rewrites each index page less often, but the
# sender verifies it on its event loop.
_CHUNKS_PER_BATCH = 3


class TransferSender:
    """Sends one throttled chunk at a time to one incarnation.

    Only rows up to the snapshot's index are sent, because replaying the log rewrites every later one.
    """

    def __init__(
        self, member: Member, snapshotter: Snapshotter, peer: str, incarnation: int, applied_index: int
    ) -> None:
        # Set when the transfer ends: the index after which the leader should try to append.
        self.resume_index: int | None = None
        self._member = member
        self._snapshotter = snapshotter
        self._peer = peer
        self._incarnation = incarnation
        self._transfer_id = member.generate_id()
        self._cursor = get_cursor_after(applied_index)
        self._snapshot: Snapshot | None = None
        self._is_reading = False
        self._is_sending_snapshot = False
        self._unsent: memoryview | None = None
        self._chunk: TransferChunk | None = None
        self._sequence = 0
        self._send_ns = 0
        self._resend_ns = self._resend_interval_ns = 0

    def handle_reply(self, reply: TransferReply) -> None:
        chunk = self._chunk
        if chunk is None or reply.transfer_id != self._transfer_id:
            return
        if reply.sequence is None:
            self.resume_index = 0
        elif reply.sequence == self._sequence:
            self._chunk, self._sequence = None, self._sequence + 1
            if chunk.is_last and chunk.position is not None:
                self.resume_index = chunk.position.index

    def advance(self, now_ns: int) -> int:
        if self._chunk is None:
            if self._is_reading:
                return NEVER
            if now_ns < self._send_ns:
                return self._send_ns
            if self._unsent is None:
                self._read_rows()
                return NEVER
            self._chunk, self._resend_ns = self._take_chunk(self._unsent), now_ns
            self._resend_interval_ns = (
                self._member.heartbeat_interval_ns + len(self._chunk.content) * _RESEND_NS_PER_BYTE
            )
            self._send_ns = now_ns + len(self._chunk.content) * SECOND // self._member.limits.transfer_bytes_per_second
        if now_ns >= self._resend_ns:
            self._member.send(self._peer, self._chunk)
            self._resend_ns = now_ns + self._resend_interval_ns
            self._resend_interval_ns = min(2 * self._resend_interval_ns, 3 * self._member.election_timeout_ns)
        return self._resend_ns

    def _take_chunk(self, unsent: memoryview) -> TransferChunk:
        size = self._member.limits.message_bytes
        is_last = len(unsent) <= size
        self._unsent = None if is_last else unsent[size:]
        position = self._snapshot.position if self._snapshot and self._is_sending_snapshot else None
        content = bytes(unsent[:size])
        return TransferChunk(
            self._member.term, self._incarnation, self._transfer_id, self._sequence, content, is_last, position
        )

    def _read_rows(self) -> None:
        storage, cursor = self._member.storage, self._cursor
        # The snapshot is loaded as late as possible, so that few entries separate it from the end of the log.
        max_version = (self._snapshot.position if self._snapshot else storage.snapshot_position).index
        batch_bytes = _CHUNKS_PER_BATCH * storage.limits.message_bytes
        self._is_reading = True
        storage.bulk_jobs.submit(
            lambda: storage.records.writer.list_changes(cursor, max_version, batch_bytes), self._accept_rows
        )

    def _accept_rows(self, rows: list[Row]) -> None:
        self._is_reading = False
        storage = self._member.storage
        intact_rows = [row for row in rows if storage.records.verify_row(row)]
        if len(intact_rows) < len(rows):
            self._postpone()
        elif rows:
            self._cursor = (rows[-1].version, rows[-1].key)
            self._unsent = memoryview(msgspec.msgpack.encode(rows))
        elif self._snapshot is None:
            self._is_reading = True
            storage.load_snapshot(self._accept_snapshot)
        else:
            self._is_sending_snapshot, self._unsent = True, memoryview(self._snapshot.state)

    def _accept_snapshot(self, snapshot: Snapshot | None) -> None:
        self._is_reading, self._snapshot = False, snapshot
        if snapshot is None:
            self._snapshotter.request_snapshot()
            self._postpone()

    def _postpone(self) -> None:
        """Wait for the repair of a corrupt row or snapshot."""
        self._send_ns = self._member.environment.read_clock() + self._member.election_timeout_ns


class TransferReceiver:
    """Acknowledges the last chunk of a list of rows, or of the snapshot, only when it is durable."""

    def __init__(self, member: Member, leader: str, snapshotter: Snapshotter) -> None:
        self._member = member
        self._leader = leader
        self._snapshotter = snapshotter
        self._transfer_id = 0
        self._sequence = 0
        self._contents: list[bytes] = []
        self._is_storing = False

    def handle_chunk(self, chunk: TransferChunk) -> None:
        if chunk.incarnation != self._member.incarnation or self._is_storing:
            return
        if chunk.transfer_id != self._transfer_id and chunk.sequence == 0:
            self._transfer_id, self._sequence, self._contents = chunk.transfer_id, 0, []
        if chunk.transfer_id != self._transfer_id or chunk.sequence > self._sequence:
            # A delayed chunk of an earlier transfer has displaced this one.
            self._member.send(self._leader, TransferReply(chunk.term, chunk.transfer_id, None))
        elif chunk.sequence < self._sequence:
            self._acknowledge(chunk)
        else:
            self._sequence += 1
            self._contents.append(chunk.content)
            if chunk.is_last:
                self._store_content(chunk)
            else:
                self._acknowledge(chunk)

    def _store_content(self, chunk: TransferChunk) -> None:
        content, self._contents, self._is_storing = b"".join(self._contents), [], True
        if chunk.position is None:
            rows = msgspec.msgpack.decode(content, type=list[Row])
            self._member.storage.records.import_rows(rows, lambda _: self._acknowledge(chunk))
        else:
            self._snapshotter.install_snapshot(Snapshot(chunk.position, content), lambda: self._acknowledge(chunk))

    def _acknowledge(self, chunk: TransferChunk) -> None:
        self._is_storing = False
        self._member.send(self._leader, TransferReply(chunk.term, chunk.transfer_id, chunk.sequence))
