"""Delivers a `TransferSource` in order to a follower that cannot replay the log, or would take too long to."""

from collections import deque
from operator import attrgetter
from typing import Final

import msgspec

from qlease.model.time_units import SECOND
from qlease.raft.member import Member
from qlease.raft.messages import TransferChunk, TransferReply
from qlease.raft.replication.snapshots import Snapshotter
from qlease.raft.replication.transfer_source import TransferSource
from qlease.storage.encoding import Position, Snapshot
from qlease.storage.job_queue import NEVER
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable

# The first resend allows for a link of 80 Mbit/s.
_RESEND_NS_PER_BYTE: Final = 100
# Chunks that are sent and not yet stored. The next batch of rows is read while the last one is stored.
_WINDOW_CHUNK_COUNT: Final = 8


class TransferSender:
    """Sends a throttled window of chunks to one incarnation, and resends from the first one that was not received."""

    def __init__(self, member: Member, source: TransferSource, peer: str, incarnation: int) -> None:
        self.source = source
        # Set when the transfer ends: the index after which the leader should try to append.
        self.resume_index: int | None = None
        self._member = member
        self._peer = peer
        self._incarnation = incarnation
        self._transfer_id = member.generate_id()
        self._window: deque[tuple[bytes, bool, Position | None]] = deque()
        self._stored_count = self._received_count = self._sent_count = 0
        self._send_ns = 0
        self._resend_ns = NEVER
        self._resend_count = 0

    def handle_reply(self, reply: TransferReply, now_ns: int) -> None:
        if reply.transfer_id != self._transfer_id:
            return
        if reply.received_count is None:
            self.resume_index = 0
            return
        if reply.received_count > self._received_count or reply.stored_count > self._stored_count:
            self._received_count = max(self._received_count, reply.received_count)
            self._sent_count = max(self._sent_count, self._received_count)
            self._resend_count = 0
            self._restart_resend_timer(now_ns)
        while self._stored_count < reply.stored_count:
            _, is_last, position = self._window.popleft()
            self._stored_count += 1
            if is_last and position is not None:
                self.resume_index = position.index

    def advance(self, now_ns: int, pause_ns: int) -> int:
        """Wait `pause_ns` longer after each full chunk, which leaves a loaded leader the time for its own work."""
        self.source.is_throttled = pause_ns > 0
        if not self._window:
            self._resend_ns = NEVER
        elif now_ns >= self._resend_ns:
            # If every chunk was received, repeating the last one asks for the reply that may have been lost.
            self._sent_count = min(self._received_count, self._stored_count + len(self._window) - 1)
            self._resend_count += 1
            self._resend_ns = NEVER
        while len(self._window) < _WINDOW_CHUNK_COUNT and (piece := self.source.take_piece(now_ns)):
            self._window.append(piece)
        if self._has_unsent_chunk() and now_ns >= self._send_ns:
            self._send_chunk(now_ns, pause_ns)
        retry_ns = self.source.retry_ns if self.source.retry_ns > now_ns else NEVER
        return min(self._resend_ns, retry_ns, self._send_ns if self._has_unsent_chunk() else NEVER)

    def _has_unsent_chunk(self) -> bool:
        # After a timeout only one chunk is sent until a reply arrives, so that a slow link is not flooded.
        if self._resend_count and self._resend_ns != NEVER:
            return False
        return self._sent_count < self._stored_count + len(self._window)

    def _send_chunk(self, now_ns: int, pause_ns: int) -> None:
        member, piece = self._member, self._window[self._sent_count - self._stored_count]
        chunk = TransferChunk(
            member.term, self._incarnation, self._transfer_id, self._sent_count, self._received_count, *piece
        )
        member.send(self._peer, chunk)
        self._sent_count += 1
        self._send_ns = now_ns + len(chunk.content) * SECOND // member.limits.transfer_bytes_per_second
        self._send_ns += pause_ns * len(chunk.content) // member.limits.message_bytes
        if self._resend_ns == NEVER:
            self._restart_resend_timer(now_ns)

    def _restart_resend_timer(self, now_ns: int) -> None:
        member = self._member
        interval_ns = member.heartbeat_interval_ns + member.limits.message_bytes * _RESEND_NS_PER_BYTE
        self._resend_ns = now_ns + min(interval_ns * (1 + self._resend_count), 3 * member.election_timeout_ns)


class TransferReceiver:
    """Counts the last chunk of a list of rows, or of the snapshot, as stored only when that content is durable."""

    def __init__(self, member: Member, leader: str, snapshotter: Snapshotter) -> None:
        self._member = member
        self._leader = leader
        self._snapshotter = snapshotter
        self._chunk_ns: int | None = None
        self._transfer_id = 0
        self._received_count = 0
        self._contents: list[bytes] = []
        # By sequence, the chunks that have overtaken an earlier one. The sender's window bounds their number.
        self._early_chunks: dict[int, TransferChunk] = {}
        # The sequence of each last chunk whose content awaits the disk.
        self._storing_sequences: deque[int] = deque()

    def is_active(self, now_ns: int) -> bool:
        """Return whether a snapshot is on its way, which will replace whatever is applied meanwhile."""
        return self._chunk_ns is not None and now_ns - self._chunk_ns < 3 * self._member.election_timeout_ns

    def handle_chunk(self, chunk: TransferChunk) -> None:
        if chunk.incarnation != self._member.incarnation:
            return
        if chunk.transfer_id != self._transfer_id and not chunk.received_count:
            if self._storing_sequences:
                return
            self._transfer_id, self._received_count, self._contents = chunk.transfer_id, 0, []
            self._early_chunks.clear()
        if chunk.transfer_id != self._transfer_id or chunk.received_count > self._received_count:
            # A delayed chunk of an earlier transfer has displaced this one.
            self._member.send(self._leader, TransferReply(chunk.term, chunk.transfer_id, None, 0))
            return
        if chunk.sequence >= self._received_count:
            self._early_chunks[chunk.sequence] = chunk
        while next_chunk := self._early_chunks.pop(self._received_count, None):
            self._received_count += 1
            self._chunk_ns = self._member.environment.read_clock()
            self._contents.append(next_chunk.content)
            if next_chunk.is_last:
                self._store_content(next_chunk)
        self._send_reply(chunk.term)

    def _store_content(self, chunk: TransferChunk) -> None:
        member = self._member

        def finish_storing(records_index: int, corrupt_rows: list[Row]) -> None:
            for row in corrupt_rows:
                member.storage.records.verify_row(row)
            member.transferred_index = max(member.transferred_index, records_index)
            self._storing_sequences.popleft()
            self._send_reply(chunk.term)

        contents, self._contents = self._contents, []
        self._storing_sequences.append(chunk.sequence)
        member.storage.prepare_transfer()
        if chunk.position is None:
            member.storage.bulk_jobs.submit(
                lambda: _write_batch(member.storage.records.writer, contents), lambda result: finish_storing(*result)
            )
        else:
            self._chunk_ns = None
            self._snapshotter.install_snapshot(Snapshot(chunk.position, contents), lambda: finish_storing(0, []))

    def _send_reply(self, term: int) -> None:
        stored_count = self._storing_sequences[0] if self._storing_sequences else self._received_count
        self._member.send(self._leader, TransferReply(term, self._transfer_id, self._received_count, stored_count))


def _write_batch(table: RecordTable, contents: list[bytes]) -> tuple[int, list[Row]]:
    """Store a batch of rows. Return the version up to which the transfer is complete, and the corrupt rows."""
    rows = msgspec.msgpack.decode(b"".join(contents), type=list[Row])
    # In the order of their keys, the rows visit each page of the indexes once.
    table.write_rows(sorted(rows, key=attrgetter("key")))
    return rows[-1].version, [row for row in rows if not row.is_intact()]
