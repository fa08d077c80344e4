"""Enumerates the partitions of a few qubits into two parts. Scoring them all is faster than one Mt-KaHyPar call."""

import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

_MAX_QUBIT_COUNT = 14


def is_enumerable(qubit_count: int, max_sizes: Sequence[int]) -> bool:
    return len(max_sizes) == 2 and qubit_count <= _MAX_QUBIT_COUNT


@functools.cache
def list_bipartitions(qubit_count: int, first_max_size: int, second_max_size: int) -> NDArray[np.uint8]:
    """Return the read-only `parts[qubit, partition]` with no empty part. With equal limits, qubit 0 is in part 0."""
    codes = np.arange(0, 1 << qubit_count, 2 if first_max_size == second_max_size else 1)
    parts = (codes >> np.arange(qubit_count)[:, None] & 1).astype(np.uint8)
    second_sizes = parts.sum(axis=0, dtype=np.int64)
    is_valid = second_sizes >= max(1, qubit_count - first_max_size)
    is_valid &= second_sizes <= min(second_max_size, qubit_count - 1)
    parts = np.ascontiguousarray(parts[:, is_valid])
    parts.flags.writeable = False
    return parts
