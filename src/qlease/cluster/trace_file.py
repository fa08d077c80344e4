"""A worker's trace files: one per process, each a sequence of length-prefixed records."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from qlease.transport.framing import FrameDecoder, encode_frame

TRACE_SUFFIX: Final = ".trace-v1"
READ_CHUNK_BYTES: Final = 1 << 20


class TraceWriter:
    """After `flush`, records survive the death of the process, though not of the machine."""

    def __init__(self, directory: Path) -> None:
        self._file = (directory / f"{time.time_ns()}{TRACE_SUFFIX}").open("xb", buffering=1 << 16)
        self.flush = self._file.flush
        self.close = self._file.close

    def append_record(self, record: bytes) -> None:
        self._file.write(encode_frame(record))


def list_trace_files(directory: Path) -> list[Path]:
    """Return the trace files in a worker's data directory, oldest first."""
    return sorted(directory.glob(f"*{TRACE_SUFFIX}"))


def read_trace_records(path: Path) -> Iterator[bytes]:
    """Yield the records of one trace file. A truncated last record is omitted."""
    decoder = FrameDecoder()
    with path.open("rb") as file:
        while chunk := file.read(READ_CHUNK_BYTES):
            yield from decoder.decode(chunk)
