"""The kernel's random numbers. A run may have a stream of its own, with which another controller repeats its waits.

A stream is L'Ecuyer's combination of two multiplicative generators (1988). Its products fit in 63 bits, so compiled and
uncompiled code agree.
"""

import hashlib
from typing import Final

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import Tables
from qlease.protocol.reports import RandomStreams

_FIRST_MODULUS: Final = 2_147_483_563
_FIRST_MULTIPLIER: Final = 40_014
_SECOND_MODULUS: Final = 2_147_483_399
_SECOND_MULTIPLIER: Final = 40_692


def compute_stream_state(streams: RandomStreams, execution: int) -> tuple[int, int]:
    """Return the random states of a run when it starts `execution`."""
    if (original := streams.originals.get(execution, execution)) is None:
        return 0, 0
    digest = hashlib.blake2b(f"{streams.seed} {original}".encode(), digest_size=16).digest()
    quotient, remainder = divmod(int.from_bytes(digest), _FIRST_MODULUS - 1)
    return 1 + remainder, 1 + quotient % (_SECOND_MODULUS - 1)


@jit
def draw_uniform(tables: Tables) -> float:
    counters = tables.counters[0]
    counters.random_index += 1
    return float(tables.randoms[counters.random_index - 1])


@jit
def draw_for_run(tables: Tables, run: int) -> float:
    """Return a uniform number in [0, 1) that decides a wait of `run`, which may be 0."""
    record = tables.runs[run]
    if record.first_random_state == 0:
        return draw_uniform(tables)
    record.first_random_state = record.first_random_state * _FIRST_MULTIPLIER % _FIRST_MODULUS
    record.second_random_state = record.second_random_state * _SECOND_MULTIPLIER % _SECOND_MODULUS
    return float((record.first_random_state - record.second_random_state) % (_FIRST_MODULUS - 1) / (_FIRST_MODULUS - 1))
