"""A hash table of the operations and frame nodes that have some of their inputs, with linear probing.

Its length is a power of two, and at most half of it is used. A key of 0 marks an empty entry.
"""

from typing import Final

from qlease.devices.kernel.jit import jit, jit_entry_point
from qlease.devices.kernel.tables import Records, Tables

# The spaces of a run's identifiers.
ROW_SPACE: Final = 0
OPERATION_SPACE: Final = 1
FRAME_SPACE: Final = 2

_SPACE_SHIFT: Final = 40
_RUN_SHIFT: Final = 42
_HASH_MULTIPLIER: Final = 0x1E3779B97F4A7C15


@jit
def _compute_home(joins: Records, key: int) -> int:
    """Only bits below the 64th count, so Python's integers give what the compiled ones do."""
    key = int(key)
    return (key ^ key >> 32) * _HASH_MULTIPLIER >> 32 & len(joins) - 1


@jit
def _probe(joins: Records, key: int) -> int:
    index = _compute_home(joins, key)
    while joins[index].key != key and joins[index].key != 0:
        index = index + 1 & len(joins) - 1
    return index


@jit
def find_join(tables: Tables, run: int, space: int, identifier: int, input_count: int) -> int:
    """Return the index of an entry, which is valid until one is removed. A new one lacks `input_count` inputs."""
    key = int(run) << _RUN_SHIFT | space << _SPACE_SHIFT | int(identifier)
    index = _probe(tables.joins, key)
    join = tables.joins[index]
    if join.key == 0:
        join.key, join.missing_count = key, input_count
        join.time_ns = join.signal_ns = join.value = join.argument = 0
        tables.counters[0].join_count += 1
        tables.runs[run].join_count += 1
    return index


@jit
def remove_join(tables: Tables, index: int) -> None:
    """Close the gap with the entries whose probes have passed it."""
    joins, mask = tables.joins, len(tables.joins) - 1
    tables.counters[0].join_count -= 1
    tables.runs[joins[index].key >> _RUN_SHIFT].join_count -= 1
    following = index + 1 & mask
    while joins[following].key:
        if following - _compute_home(joins, joins[following].key) & mask >= following - index & mask:
            joins[index] = joins[following]
            index = following
        following = following + 1 & mask
    joins[index].key = 0


@jit_entry_point
def remove_stopped_joins(tables: Tables) -> None:
    """Remove the entries of all runs without a number, in one pass."""
    for index in range(len(tables.joins)):
        while tables.joins[index].key and tables.runs[tables.joins[index].key >> _RUN_SHIFT].number < 0:
            remove_join(tables, index)


@jit_entry_point
def copy_joins(source: Records, destination: Records) -> None:
    for index in range(len(source)):
        if source[index].key:
            destination[_probe(destination, source[index].key)] = source[index]
