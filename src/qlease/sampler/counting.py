"""Counts the keys of shots, as Qiskit's `get_counts()` writes them."""

from collections import Counter
from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.sampler.circuit.operations import Bits

_CODE_BIT_COUNT: Final = 64
# Codes are sorted in chunks of at least this many, which is several times the most keys that counts may have.
_CHUNK_CODE_COUNT: Final = 1 << 20


class KeyCounter:
    """Counts the keys of batches of shots without keeping the batches.

    A key that fits an integer is counted by sorting, because a hash table of many keys misses the cache at every shot.
    """

    def __init__(self, registers: tuple[tuple[str, int], ...]) -> None:
        self._registers = registers
        self._bit_count = sum(size for _, size in registers)
        self._wide_counts: Counter[bytes] = Counter()
        self._codes, self._code_counts = np.zeros(0, "<u8"), np.zeros(0, np.int64)
        self._new_codes: list[NDArray[np.uint64]] = []

    def add_batch(self, clbits: Bits) -> Bits:
        """Count the shots of `clbits[clbit, shot]`, and return it."""
        if self._bit_count > _CODE_BIT_COUNT:
            self._wide_counts.update(format_keys(clbits, self._registers))
            return clbits
        codes = np.zeros((clbits.shape[1], _CODE_BIT_COUNT // 8), np.uint8)
        for start in range(0, self._bit_count, 8):
            rows = clbits[start : min(start + 8, self._bit_count)]
            codes[:, start // 8] = np.bitwise_or.reduce(rows << np.arange(len(rows), dtype=np.uint8)[:, None])
        self._new_codes.append(codes.view("<u8").ravel())
        if len(self._new_codes) * len(codes) >= _CHUNK_CODE_COUNT:
            self._merge_codes()
        return clbits

    def get_counts(self) -> dict[str, int]:
        """Return the counts by ascending key."""
        if self._bit_count > _CODE_BIT_COUNT:
            return decode_keys(self._wide_counts)
        self._merge_codes()
        code_bytes = self._codes.view(np.uint8).reshape(-1, _CODE_BIT_COUNT // 8)
        keys = format_keys(np.unpackbits(code_bytes, 1, self._bit_count, "little").T, self._registers)
        return dict(zip([key[:-1].decode() for key in keys], self._code_counts.tolist(), strict=True))

    def _merge_codes(self) -> None:
        if not self._new_codes:
            return
        codes, counts = np.unique(np.concatenate(self._new_codes), return_counts=True)
        if len(self._codes):
            codes, counts = np.append(self._codes, codes), np.append(self._code_counts, counts)
            order = codes.argsort(kind="stable")
            codes, starts = np.unique(codes[order], return_index=True)
            counts = np.add.reduceat(counts[order], starts)
        self._codes, self._code_counts, self._new_codes = codes, counts, []


def decode_keys(counts: Counter[bytes]) -> dict[str, int]:
    return {key[:-1].decode(): counts[key] for key in sorted(counts)}


def format_keys(clbits: Bits, registers: tuple[tuple[str, int], ...]) -> list[bytes]:
    """Return each shot's key and a trailing space: the last register first, and each one's highest bit first."""
    sizes = [size for _, size in registers]
    digits = clbits[: sum(sizes)] + np.uint8(ord("0"))
    characters = np.insert(digits, np.cumsum([0, *sizes[:-1]]), ord(" "), axis=0)
    keys: list[bytes] = np.ascontiguousarray(characters[::-1].T).view(f"S{len(characters)}").ravel().tolist()
    return keys
