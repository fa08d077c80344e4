"""The memory that a replica has for programs, and what each of them takes.

Admission keeps the programs within `ReplicaMemory.budget_bytes`. A log can still hold more: an earlier release admitted
any amount, and a replica can have less memory than its leader. The tables beyond that are mapped from temporary files,
whose pages the kernel can reclaim.
"""

import logging
import mmap
import os
import tempfile
from pathlib import Path
from typing import Final

import psutil

from qlease.protocol.blobs import PackedBlob
from qlease.protocol.program_codec import TABLE_SECTION

# An operation's state, and its row in a `CommitTable`.
_BYTES_PER_OPERATION: Final = 20
# A program's records, and the rows that are not in a stored page yet.
_BYTES_PER_PROGRAM: Final = 64 << 10
# The rest of a replica's memory holds its code, its log and the copies that a snapshot's transfer makes.
_BUDGET_SHARE: Final = 1 / 3
_MAX_ANONYMOUS_SHARE: Final = 1 / 2
_MIN_MAPPED_BYTES: Final = 128 << 10
_UNMEASURED_DIVISOR: Final = 16

_logger = logging.getLogger(__name__)


def estimate_program_bytes(packed: PackedBlob, operation_count: int) -> int:
    """Return a replica's memory for the program `packed`, which has `operation_count` over all executions."""
    stored_bytes = sum(map(len, packed.pieces)) + packed.blob.section_sizes[TABLE_SECTION]
    return stored_bytes + estimate_state_bytes(operation_count)


def estimate_state_bytes(operation_count: int) -> int:
    """Return the part of a program's memory that is not its circuit."""
    return _BYTES_PER_PROGRAM + _BYTES_PER_OPERATION * operation_count


class ReplicaMemory:
    """Unlimited until `set_limit` is called."""

    def __init__(self) -> None:
        self._limit_bytes: int | None = None
        self._directory: Path | None = None
        # What may be allocated before the process is measured again, which takes as long as creating a program.
        self._unmeasured_bytes = 0

    @property
    def budget_bytes(self) -> int | None:
        return None if self._limit_bytes is None else round(_BUDGET_SHARE * self._limit_bytes)

    def set_limit(self, limit_bytes: int, directory: Path) -> None:
        """`limit_bytes` is for the whole process. `directory` holds the temporary files, which have no names."""
        self._limit_bytes, self._directory = limit_bytes, directory

    def map_overflow(self, size: int) -> mmap.mmap | None:
        """Return `size` zero bytes that a file backs, or None if the caller should allocate ordinary memory."""
        if self._limit_bytes is None or size < _MIN_MAPPED_BYTES:
            return None
        if size > self._unmeasured_bytes:
            free_bytes = int(_MAX_ANONYMOUS_SHARE * self._limit_bytes) - psutil.Process().memory_info().data - size
            self._unmeasured_bytes = size + free_bytes // _UNMEASURED_DIVISOR
        if size <= self._unmeasured_bytes:
            self._unmeasured_bytes -= size
            return None
        try:
            with tempfile.TemporaryFile(dir=self._directory) as file:
                # A write to a sparse file's mapping would raise SIGBUS on a full disk.
                os.posix_fallocate(file.fileno(), 0, size)
                return mmap.mmap(file.fileno(), size)
        except OSError as error:
            _logger.warning("cannot map %d bytes of a program from %s: %s", size, self._directory, error)
            return None


# A limit applies to the process, which runs one replica.
PROCESS_MEMORY: Final = ReplicaMemory()
