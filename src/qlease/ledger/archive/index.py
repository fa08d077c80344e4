"""Maps a fingerprint of each archived program ID, and of each archived tombstone, to the number of its period.

This is all that a replica keeps per archived ID. It shows without the object store that an ID is new, except for one
in 2**48 / (the number of entries).

The index is a trie of rows, keyed by the fingerprint's first hexadecimal digits. New entries go to the root, and a
full node passes its entries to its 16 children. Each entry is thus rewritten about eight times per level.
"""

import functools
import hashlib
from collections.abc import Callable, Iterable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.state.records import RowWrite
from qlease.storage.records.rows import PERMANENT_PREFIX

INDEX_PREFIX: Final = f"{PERMANENT_PREFIX}index/"
FINGERPRINT_DIGITS = 12
MAX_NODE_ENTRIES = 2048
_CACHED_NODE_COUNT: Final = 64

# Two rows: the fingerprints in ascending order, and their periods.
Node = NDArray[np.int64]


class ProgramIndex:
    """`get_revision` returns a number that changes with every write to the index."""

    def __init__(self, read_row: Callable[[str], bytes | None], get_revision: Callable[[], int]) -> None:
        @functools.lru_cache(_CACHED_NODE_COUNT)
        def load_node(path: str, _: int) -> Node | None:
            value = read_row(INDEX_PREFIX + path)
            return None if value is None else _decode_node(value)

        self._load_node: Callable[[str], Node | None] = lambda path: load_node(path, get_revision())

    def list_periods(self, program_id: str) -> list[int]:
        """Return every period that has `program_id`, and rarely another one."""
        digits, periods = _compute_fingerprint(program_id), set()
        for depth in range(len(digits) + 1):
            if (node := self._load_node(digits[:depth])) is None:
                break
            start, end = node[0].searchsorted([int(digits, 16), int(digits, 16) + 1])
            periods.update(node[1, start:end].tolist())
        return sorted(periods)

    def plan_insertion(self, program_ids: Iterable[str], period: int) -> tuple[list[RowWrite], list[str]]:
        """Return the writes, and the paths of the nodes that are full afterwards."""
        fingerprints = [int(_compute_fingerprint(program_id), 16) for program_id in program_ids]
        return self._plan_merges({"": np.array([fingerprints, [period] * len(fingerprints)], np.int64)})

    def plan_flush(self, path: str) -> tuple[list[RowWrite], list[str]]:
        """Like `plan_insertion`, for moving the entries of the node `path` to its children."""
        node = self._load_node(path)
        assert node is not None
        digits = node[0] >> 4 * (FINGERPRINT_DIGITS - len(path) - 1) & 15
        writes, full_paths = self._plan_merges({f"{path}{digit:x}": node[:, digits == digit] for digit in range(16)})
        return [RowWrite(INDEX_PREFIX + path, b""), *writes], full_paths

    def _plan_merges(self, additions: dict[str, Node]) -> tuple[list[RowWrite], list[str]]:
        writes, full_paths = [], []
        for path, entries in additions.items():
            if (node := self._load_node(path)) is not None:
                entries = np.concatenate([node, entries], axis=1)
            writes.append(RowWrite(INDEX_PREFIX + path, _encode_node(entries[:, entries[0].argsort(kind="stable")])))
            if entries.shape[1] >= MAX_NODE_ENTRIES and len(path) < FINGERPRINT_DIGITS:
                full_paths.append(path)
        return writes, full_paths


def _compute_fingerprint(program_id: str) -> str:
    return hashlib.sha256(program_id.encode()).hexdigest()[:FINGERPRINT_DIGITS]


def _encode_node(node: Node) -> bytes:
    """Store differences of fingerprints, and bytes of equal weight together, for the record store to compress."""
    columns = np.array([np.diff(node[0], prepend=0), node[1]], "<i8")
    return columns.view(np.uint8).reshape(2, node.shape[1], 8).transpose(0, 2, 1).tobytes()


def _decode_node(value: bytes) -> Node:
    planes = np.frombuffer(value, np.uint8).reshape(2, 8, len(value) // 16)
    node: Node = planes.transpose(0, 2, 1).copy().view("<i8")[:, :, 0]
    node[0] = node[0].cumsum()
    return node
