"""The classical bits that a condition reads, as a result page stores them.

A wide condition is stored as runs of equal differences, so a page and the work on it do not grow with a register.
"""

from typing import Final

import numpy as np

# The ascending bits, or int32 pairs of (difference from the previous bit, repetitions). The first follows bit 0.
ConditionBits = tuple[int, ...] | bytes

_MAX_LISTED_BIT_COUNT: Final = 64


def pack_condition_bits(clbits: memoryview) -> ConditionBits:
    """Return the stored form of the ascending, distinct `clbits`, which are int32."""
    if len(clbits) <= _MAX_LISTED_BIT_COUNT:
        return tuple(clbits)
    if clbits[-1] - clbits[0] == len(clbits) - 1:
        return np.array([clbits[0], 1, 1, len(clbits) - 1], dtype=np.int32).tobytes()
    differences = np.diff(np.asarray(clbits), prepend=np.int32(0))
    starts = np.flatnonzero(np.diff(differences, prepend=np.int32(-1)))
    return np.column_stack((differences[starts], np.diff(starts, append=len(clbits)))).astype(np.int32).tobytes()


def unpack_condition_bits(packed: ConditionBits) -> tuple[int, ...]:
    if isinstance(packed, tuple):
        return packed
    runs = np.frombuffer(packed, dtype=np.int32)
    return tuple(runs[::2].repeat(runs[1::2]).cumsum().tolist())


def count_condition_bits(packed: ConditionBits) -> int:
    return len(packed) if isinstance(packed, tuple) else int(np.frombuffer(packed, dtype=np.int32)[1::2].sum())
