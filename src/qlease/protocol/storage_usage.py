"""What a user's programs count toward `max_stored_mib`: the bytes of one copy, on a disk or in the archive."""

from collections.abc import Iterable
from typing import Final

import msgspec

from qlease.model.program import Demand
from qlease.model.purification import MAX_PAIR_COUNT
from qlease.protocol.blobs import PackedBlob

# The row `program/ID`, which cannot hold its own size, and the indexes by which it is listed.
PROGRAM_ROW_BYTES: Final = 1000
# Stored bytes of a program, its results and its pairs. A remote operation of one hop takes about 24.
_DISK_BYTES_PER_OPERATION: Final = 8
_DISK_BYTES_PER_REMOTE_OPERATION: Final = 64
# Such a pair takes 2 to 5, and concurrent operations discard about 1.6 times as many as the lone one of the estimate.
DISK_BYTES_PER_DISCARDED_PAIR: Final = 12


class StorageUsage(msgspec.Struct, array_like=True):
    """`reserved_bytes` is what unfinished programs may still add to `stored_bytes`."""

    stored_bytes: int = 0
    reserved_bytes: int = 0


class UserStorage(msgspec.Struct, frozen=True):
    """A user's `StorageUsage` over all shards, and their quota."""

    name: str
    stored_bytes: int
    reserved_bytes: int
    max_stored_mib: int | None


def estimate_disk_bytes(demands: Iterable[Demand]) -> int:
    """Return what the results of programs add to one copy of the ledger."""
    return sum(
        demand.output_bytes
        + _DISK_BYTES_PER_OPERATION * demand.operation_count
        + _DISK_BYTES_PER_REMOTE_OPERATION
        * demand.remote_operation_count
        * (MAX_PAIR_COUNT if demand.options.may_purify else 1)
        for demand in demands
    )


def estimate_stored_bytes(demand: Demand, program: PackedBlob) -> int:
    """Return about what a program counts once it has finished."""
    return 2 * PROGRAM_ROW_BYTES + sum(map(len, program.select_section(0))) + estimate_disk_bytes([demand])
