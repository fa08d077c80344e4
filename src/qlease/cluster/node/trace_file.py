"""A worker's trace files: one per process, each a sequence of length-prefixed records."""

import contextlib
import fcntl
import logging
import math
import mmap
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

from qlease.model.time_units import SECOND
from qlease.runtime.network.framing import HEADER, FrameDecoder, encode_frame, encode_frames
from qlease.storage.file_system import sync_path

TRACE_SUFFIX: Final = ".trace-v1"
# A full disk has no space for a record, so the name shows that the worker has outlived its trace.
ABANDONED_SUFFIX: Final = f".abandoned{TRACE_SUFFIX}"
READ_CHUNK_BYTES: Final = 1 << 20
MAX_TRAILER_BYTES: Final = 64
SYNC_INTERVAL_S: Final = 1.0
# The last record of a process that exited cleanly.
END_RECORD: Final = b"\xc1end of trace"
# Followed by the Unix time in nanoseconds, in decimal. It precedes `END_RECORD`, except up to 0.6.0.
EXIT_PREFIX: Final = b"\xc1exit "
# Up to 0.6.0, it marked the start and the end of each turn.
TURN_PREFIX: Final = b"\xc1turn "
# After a power loss, unsynced bytes may read as zeros. No record contains this many in a row.
ZERO_RUN: Final = bytes(16)

logger = logging.getLogger(__name__)


class TraceWriter:
    """After `flush`, records survive the death of the process, and about `sync_interval_s` later a power loss.

    A disk error ends the trace and not the worker. The file then lacks `END_RECORD`, and gets `ABANDONED_SUFFIX`.
    The writer locks its file, which tells that from the unclosed file of an earlier process.
    """

    def __init__(self, directory: Path, sync_interval_s: float = SYNC_INTERVAL_S) -> None:
        self._path = directory / f"{time.time_ns()}{TRACE_SUFFIX}"
        self._has_failed = self._is_marked_abandoned = False
        self._records: list[bytes] = []
        try:
            self._file = self._path.open("xb", buffering=1 << 16)
        except OSError as error:
            self._file = open(os.devnull, "wb")  # noqa: SIM115
            self._abandon_trace(error)
        else:
            # Without a lock, the audit only takes the trace for incomplete.
            with contextlib.suppress(OSError):
                fcntl.flock(self._file, fcntl.LOCK_EX)
            self._try_operation(sync_path, directory)
        self._closing = threading.Event()
        self._sync_thread = threading.Thread(target=self._sync_periodically, args=(sync_interval_s,), daemon=True)
        self._sync_thread.start()

    def append_record(self, record: bytes) -> None:
        self._records.append(record)

    def flush(self) -> None:
        """Write the records of one turn. Call this in every turn, before its messages are sent."""
        if self._records:
            frames, self._records = encode_frames(self._records), []
            self._try_operation(self._file.write, frames)
            self._try_operation(self._file.flush)

    def close(self) -> None:
        """Mark the trace as complete, and sync it."""
        self._closing.set()
        self._sync_thread.join()
        self.append_record(b"%b%d" % (EXIT_PREFIX, time.time_ns()))
        self.append_record(END_RECORD)
        self.flush()
        self._sync_trace()
        # Closing writes the buffer, which fails again after an error.
        with contextlib.suppress(OSError):
            self._file.close()

    def _try_operation(self, operation: Callable[..., object], *arguments: object) -> None:
        if not self._has_failed:
            try:
                operation(*arguments)
            except OSError as error:
                self._abandon_trace(error)

    def _abandon_trace(self, error: OSError) -> None:
        self._has_failed = True
        logger.error("cannot write %s (%s); this worker records no trace until it restarts", self._path, error.strerror)
        self._mark_abandoned()

    def _mark_abandoned(self) -> None:
        """Give the file `ABANDONED_SUFFIX`, or create an empty one with it. `_sync_trace` retries after an error."""
        abandoned_path = self._path.with_suffix(ABANDONED_SUFFIX)
        with contextlib.suppress(OSError):
            try:
                self._path.rename(abandoned_path)
            except FileNotFoundError:
                abandoned_path.touch()
            self._is_marked_abandoned = True

    def _sync_trace(self) -> None:
        self._try_operation(os.fsync, self._file.fileno())
        if self._has_failed and not self._is_marked_abandoned:
            self._mark_abandoned()

    def _sync_periodically(self, interval_s: float) -> None:
        while not self._closing.wait(interval_s):
            self._sync_trace()


def mark_lost_trace(directory: Path) -> None:
    """Record that a worker's trace so far is missing, as the empty file of a process that did not exit cleanly."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{time.time_ns()}{TRACE_SUFFIX}").touch()


def list_trace_files(directory: Path) -> list[Path]:
    """Return the trace files in a worker's data directory, oldest first."""
    return sorted(directory.glob(f"*{TRACE_SUFFIX}"))


def read_trace_records(path: Path) -> Iterator[bytes]:
    """Yield the records of one trace file. A truncated last record is omitted."""
    return (frame for frame in _read_frames(path) if not frame.startswith((END_RECORD, EXIT_PREFIX, TURN_PREFIX)))


def _read_frames(path: Path) -> Iterator[bytes]:
    decoder, end = FrameDecoder(), _find_intact_size(path)
    with path.open("rb") as file:
        while chunk := file.read(min(READ_CHUNK_BYTES, end - file.tell())):
            yield from decoder.decode(chunk)


def is_trace_closed(path: Path) -> bool:
    """Return whether the process that wrote `path` exited cleanly, so that no record is missing."""
    end_frame = encode_frame(END_RECORD)
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - len(end_frame), 0))
        return file.read() == end_frame


def is_trace_open(path: Path) -> bool:
    """Return whether a process of this machine is writing `path`."""
    with path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return isinstance(error, BlockingIOError)
    return False


def read_exit_time(path: Path) -> float:
    """Return the Unix time at which the process closed `path`, or infinity if it recorded none."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - MAX_TRAILER_BYTES, 0))
        trailer = re.search(re.escape(EXIT_PREFIX) + rb"(\d+)" + re.escape(encode_frame(END_RECORD)), file.read())
    return int(trailer[1]) / SECOND if trailer else math.inf


def _find_intact_size(path: Path) -> int:
    """Return the size of `path`, or the offset of its first `ZERO_RUN` if its process did not exit cleanly."""
    size = path.stat().st_size
    if not size or is_trace_closed(path):
        return size
    with path.open("rb") as file, mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ) as content:
        offset = content.find(ZERO_RUN)
        if offset < 0:
            # A shorter run at the end would read as the header of an empty frame.
            tail = content[-len(ZERO_RUN) :]
            zero_count = len(tail) - len(tail.rstrip(b"\0"))
            return size - zero_count if zero_count >= HEADER.size else size
    return offset
