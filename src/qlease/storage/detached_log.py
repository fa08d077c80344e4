"""The newest entries of a voter that is far behind, stored apart from its log until that reaches them.

They let the voter count toward a majority while it catches up. Each run of them starts after a committed entry, so in
any majority some log can be extended to the run's end. See journal/bugs/catch-up-delays-commits.md.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Final

import msgspec

from qlease.protocol.copies import EntryId
from qlease.storage.encoding import FILE_HEADER, CorruptionError, EntryRun, encode_frame, iterate_frames, scan_frames
from qlease.storage.end_marker import EndMarker
from qlease.storage.file_system import FileSystem, read_content
from qlease.storage.job_queue import JobQueue

DETACHED_PREFIX: Final = "detached-"


@dataclass
class DetachedSegment:
    """A file with one run. It is named by the total size of the files before it, so that a lost part shows."""

    offset: int
    size: int
    previous: EntryId
    end: EntryId

    @property
    def name(self) -> str:
        return _format_name(self.offset)


def _format_name(offset: int) -> str:
    return f"{DETACHED_PREFIX}{offset:015d}"


def _read_run(files: FileSystem, name: str) -> tuple[EntryRun | None, int]:
    """Return the entries of a file up to its first torn or corrupt frame, and the size of that part."""
    frames = list(iterate_frames(read_content(files, name), name))
    runs = [msgspec.msgpack.decode(payload, type=EntryRun) for payload, _ in frames]
    if not runs:
        return None, 0
    entries = [entry for run in runs for entry in run.entries]
    return EntryRun(runs[0].previous, entries, runs[-1].commit_index), frames[-1][1]


def scan_detached_file(files: FileSystem, name: str) -> list[EntryRun]:
    """Return the run of each intact frame, even behind a damaged one."""
    runs = []
    for payload, _, _ in scan_frames(read_content(files, name), name):
        with contextlib.suppress(msgspec.DecodeError):
            runs.append(msgspec.msgpack.decode(payload, type=EntryRun))
    return runs


def read_detached_segments(files: FileSystem) -> list[DetachedSegment]:
    """Return the segments up to the first missing, torn or corrupt frame."""
    segments: list[DetachedSegment] = []
    offset = 0
    while True:
        run, size = _read_run(files, _format_name(offset))
        if run is None:
            return segments
        segments.append(DetachedSegment(offset, size, run.previous, run.end))
        offset += size


def has_frames_beyond(files: FileSystem, segments: list[DetachedSegment]) -> bool:
    """Return whether any intact frame is outside `segments`. No crash leaves one."""
    sizes = {segment.name: segment.size for segment in segments}
    return any(
        end_offset > sizes.get(name, 0)
        for name in files.list_files()
        if name.startswith(DETACHED_PREFIX)
        for _, end_offset, _ in scan_frames(read_content(files, name), name)
    )


class DetachedLog:
    """Shares the log's `jobs`, so a vote is stored before the entries of its term. The entries stay out of memory.

    `end` is the most recent entry. `durable_end` and `durable_bytes` describe the part that is on disk.
    """

    def __init__(
        self,
        files: FileSystem,
        jobs: JobQueue,
        segments: list[DetachedSegment],
        on_durable_change: Callable[[], None],
        end_marker: EndMarker,
    ) -> None:
        self._files = files
        self._jobs = jobs
        self._end_marker = end_marker
        self._on_durable_change = on_durable_change
        self._segments = segments
        sizes = {segment.name: segment.size for segment in self._segments}
        for name in files.list_files():
            if name in sizes:
                files.truncate_file(name, sizes[name])
            elif name.startswith(DETACHED_PREFIX):
                files.remove_file(name)
        self.end: EntryId = max((segment.end for segment in self._segments), default=(0, 0))
        self.durable_end, self.durable_bytes = self.end, sum(sizes.values())

    def append(self, run: EntryRun, term: int, segment_bytes: int, on_durable: Callable[[], None]) -> None:
        """Store a run from the leader of `term`.

        A full segment ends only at an entry of `term`, because a log adopts only segments that make it more recent.
        """
        last, content = self._segments[-1] if self._segments else None, encode_frame(run)
        if last is None or last.end != run.previous or (last.size >= segment_bytes and last.end[0] == term):
            last = DetachedSegment(last.offset + last.size if last else 0, 0, run.previous, run.end)
            self._segments.append(last)
            content = FILE_HEADER + content

        def mark_durable(_: None) -> None:
            self.durable_bytes += len(content)
            self.durable_end = max(self.durable_end, run.end)
            self._on_durable_change()
            on_durable()

        job = partial(self._end_marker.write_detached_frame, last.name, last.size, content, run.end)
        self._jobs.submit(job, mark_durable)
        last.size, last.end, self.end = last.size + len(content), run.end, max(self.end, run.end)

    def list_extensions(self, log_end: EntryId) -> list[DetachedSegment]:
        """Return the segments that may extend a log whose last entry is `log_end`."""
        return [segment for segment in self._segments if segment.previous <= log_end < segment.end]

    def read_run(self, segment: DetachedSegment) -> EntryRun | None:
        """Return the stored part of `segment`. This is no job, because a full disk blocks those."""
        run, size = _read_run(self._files, segment.name)
        if size < min(segment.size, self.durable_bytes - segment.offset):
            raise CorruptionError(f"{segment.name} fails its checksum; after a restart the leader replaces it")
        return run

    def release(self, log_end: EntryId) -> bool:
        """Remove all segments if the durable log, whose last entry is `log_end`, replaces them. Return whether so."""
        last = self._segments[-1] if self._segments else None
        if last is None or log_end < self.end or self.durable_bytes < last.offset + last.size:
            return False
        self.end = self.durable_end = 0, 0
        self.durable_bytes = 0
        self._on_durable_change()
        while self._segments:
            self._jobs.submit(partial(self._end_marker.remove_detached_segment, self._segments.pop().name))
        return True
