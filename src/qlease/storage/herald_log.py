"""Keeps a relay's copies of heralds on disk, so that they survive a power failure. See journal/synced-herald-copies.md.

The batches that arrive during one write share the next. They go to a ring of segment files, and a segment is used again
once all its copies are settled. Overwriting changes no metadata, so it costs the file system no commit of its journal.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Final

import msgspec

from qlease.protocol.herald_copies import HeraldBatch, HeraldStore, decode_batch
from qlease.protocol.node import Environment
from qlease.storage.encoding import FILE_HEADER, StorageError, encode_frame, iterate_frames
from qlease.storage.file_system import FileSystem, read_content
from qlease.storage.job_queue import NEVER, Executor, JobQueue

SEGMENT_BYTES: Final = 1 << 20
# A disk that is this far behind drops the batches that wait, whose receipts would be too late.
MAX_PENDING_BYTES: Final = 4 * SEGMENT_BYTES

_logger = logging.getLogger(__name__)
# The number of a use of the segment, and payloads. The frames of an earlier use may follow those of the last.
_frame_decoder = msgspec.msgpack.Decoder(tuple[int, list[bytes]])


@dataclass(slots=True)
class _Segment:
    """`offset` is that of the next write, or 0 if the file lacks a header."""

    name: str
    offset: int = 0
    copy_keys: list[tuple[int, int, int]] = field(default_factory=list)


class DurableHeraldStore(HeraldStore):
    """After `open_log`, a receipt leaves only once its batch is on disk."""

    def __init__(
        self,
        environment: Environment,
        list_receivers: Callable[[int], Sequence[str]],
        read_network_time: Callable[[], int],
    ) -> None:
        super().__init__(environment, list_receivers, read_network_time)
        self._log: tuple[FileSystem, JobQueue] | None = None
        self._segments: list[_Segment] = []
        self._segment: _Segment | None = None
        self._use_count = self._pending_bytes = 0
        self._pending: list[tuple[str, HeraldBatch, bytes]] = []
        self._writing: list[tuple[str, HeraldBatch, bytes]] = []

    def open_log(self, files: FileSystem, executor: Executor) -> None:
        """Read the copies of earlier processes, which are overdue. A damaged segment is read up to the damage."""
        self._log, batches = (files, JobQueue(executor)), list[HeraldBatch]()
        for index in range(len(files.list_files())):
            self._segments.append(segment := _Segment(_get_segment_name(index)))
            try:
                self._read_segment(files, segment, batches)
            except (OSError, StorageError) as error:
                _logger.error("cannot read the copies of heralds in %s: %s", segment.name, error)
        for batch in batches:
            self.add_copies(batch.copies, 0)
        # Each set of settled numbers contains the earlier ones, and a copy can be stored after its settlement.
        settled_sets = {
            (shard, batch.incarnation, *numbers)
            for batch in batches
            for shard, numbers in batch.settled_numbers.items()
        }
        for shard, incarnation, *numbers in sorted(settled_sets, reverse=True):
            self.remove_copies(shard, incarnation, numbers)

    def advance(self) -> int | None:
        due_ns = super().advance()
        if self._log is None:
            return due_ns
        files, jobs = self._log
        jobs.advance(self._environment.read_clock())
        if self._pending and jobs.is_idle:
            self._write_pending_batches(files, jobs)
        retry_ns = jobs.advance(self._environment.read_clock()) if jobs.is_blocked else NEVER
        return due_ns if retry_ns == NEVER else min(due_ns or NEVER, retry_ns)

    def store_batch(self, sender: str, batch: HeraldBatch, payload: bytes) -> None:
        if self._log is None:
            super().store_batch(sender, batch, payload)
            return
        # A repeat would make the next batch wait for another write.
        if any(name == sender and _is_repeat(batch, item) for name, item, _ in self._writing):
            return
        if self._pending_bytes > MAX_PENDING_BYTES:
            self._pending, self._pending_bytes = [], 0
        self._pending.append((sender, batch, payload))
        self._pending_bytes += len(payload)

    def _read_segment(self, files: FileSystem, segment: _Segment, batches: list[HeraldBatch]) -> None:
        content, first_use = read_content(files, segment.name), None
        segment.offset = len(FILE_HEADER) * content.startswith(FILE_HEADER)
        for frame, _ in iterate_frames(content, segment.name):
            use, payloads = _frame_decoder.decode(frame)
            if use != (first_use := first_use or use):
                break
            self._use_count = max(self._use_count, use)
            for batch in map(decode_batch, payloads):
                batches.append(batch)
                segment.copy_keys += _list_copy_keys(batch)

    def _write_pending_batches(self, files: FileSystem, jobs: JobQueue) -> None:
        pending, self._pending, self._pending_bytes = self._pending, [], 0
        self._writing = pending
        if (segment := self._segment) is None or segment.offset >= SEGMENT_BYTES:
            segment = self._segment = self._take_free_segment()
        content = encode_frame((self._use_count, [payload for _, _, payload in pending]))
        offset, content = segment.offset, content if segment.offset else FILE_HEADER + content
        segment.offset += len(content)
        for _, batch, _ in pending:
            segment.copy_keys += _list_copy_keys(batch)

        def send_receipts(_: None) -> None:
            self._writing = []
            for sender, batch, payload in pending:
                HeraldStore.store_batch(self, sender, batch, payload)

        jobs.submit(partial(files.write_file, segment.name, offset, content), send_receipts)

    def _take_free_segment(self) -> _Segment:
        """The one that was filled last has the latest settlements, so it stays."""
        self._use_count += 1
        for segment in self._segments:
            if segment is not self._segment and not any(self.has_copy(*key) for key in reversed(segment.copy_keys)):
                segment.offset, segment.copy_keys = min(segment.offset, len(FILE_HEADER)), []
                return segment
        self._segments.append(_Segment(_get_segment_name(len(self._segments))))
        return self._segments[-1]


def _get_segment_name(index: int) -> str:
    return f"copies-{index}"


def _is_repeat(batch: HeraldBatch, earlier: HeraldBatch) -> bool:
    is_same = (batch.incarnation, batch.sequence) == (earlier.incarnation, earlier.sequence)
    return is_same and batch.settled_numbers in ({}, earlier.settled_numbers)


def _list_copy_keys(batch: HeraldBatch) -> list[tuple[int, int, int]]:
    return [(copy.shard, copy.incarnation, copy.first_number) for copy in batch.copies]
