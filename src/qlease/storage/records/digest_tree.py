"""Proves that a range query returned every row of its range, and no other; see journal/bugs/damaged-record-store.md.

Each row adds its *fingerprint* at one integer position of each *scope*, which is an order in which rows are read. A
node holds the sum of the positions that are equal after a right shift. A few nodes thus cover everything outside a
range. Their sum and the fingerprints of the returned rows equal the sum of the whole tree only if none of them is
missing, stale or corrupt. An update adds differences, so it never hides earlier damage.
"""

import sqlite3
from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

import msgspec

MAX_POSITION: Final = (1 << 63) - 1
TABLE_DEFINITION: Final = """digests (
    shift INTEGER, scope INTEGER, position INTEGER, digest INTEGER NOT NULL, PRIMARY KEY (shift, scope, position)
) WITHOUT ROWID"""
# The one node of a scope at this shift covers all of it.
_SCOPE_SHIFT: Final = 63

# One parameter holds all nodes, because the writer thread waits for the interpreter lock after each statement.
_NODE_COLUMNS: Final = "json_extract(value, '$[0]'), json_extract(value, '$[1]'), json_extract(value, '$[2]')"
_ADD_TO_NODES: Final = f"""
INSERT INTO digests SELECT {_NODE_COLUMNS}, json_extract(value, '$[3]') FROM json_each(?) WHERE true
ON CONFLICT (shift, scope, position) DO UPDATE SET digest = digest + excluded.digest
"""
_DELETE_EMPTY_NODES: Final = f"""
DELETE FROM digests WHERE digest = 0 AND (shift, scope, position) IN (SELECT {_NODE_COLUMNS} FROM json_each(?))
"""
_SUM_OUTSIDE: Final = f"""
SELECT (SELECT coalesce(sum(digest), 0) FROM digests WHERE shift = {_SCOPE_SHIFT} AND scope != ?1) + (
    SELECT coalesce(sum(digest), 0) FROM (VALUES {{}}) CROSS JOIN digests
    ON shift = column1 AND scope = ?1 AND position BETWEEN column2 AND column3
)
"""


class Scope(NamedTuple):
    """`shifts` ascends from 0. It should give a node at most a few hundred children."""

    number: int
    shifts: tuple[int, ...]


Node = tuple[int, int, int]


def list_nodes(scope: Scope, position: int) -> list[Node]:
    """Return the (shift, scope, position) of each node that covers `position`."""
    return [(shift, scope.number, position >> shift) for shift in (*scope.shifts, _SCOPE_SHIFT)]


def add_to_nodes(connection: sqlite3.Connection, differences: Mapping[Node, int]) -> int:
    """Update the tree, and return the change of its sum."""
    changes = sorted((*node, difference) for node, difference in differences.items() if difference)
    connection.execute(_ADD_TO_NODES, [msgspec.json.encode(changes).decode()])
    if decreases := [change for change in changes if change[3] < 0]:
        connection.execute(_DELETE_EMPTY_NODES, [msgspec.json.encode(decreases).decode()])
    return sum(difference for shift, _, _, difference in changes if shift == _SCOPE_SHIFT)


def sum_outside(connection: sqlite3.Connection, scope: Scope, low: int, high: int) -> object:
    """Return the sum of all but the positions from `low` to `high` of `scope`. A corrupt tree may give any type."""
    ranges = list(_iterate_sibling_ranges(scope, low, high))
    query = _SUM_OUTSIDE.format(",".join(["(?,?,?)"] * len(ranges)))
    return connection.execute(query, [scope.number, *(value for item in ranges for value in item)]).fetchone()[0]


def _iterate_sibling_ranges(scope: Scope, low: int, high: int) -> Iterator[tuple[int, int, int]]:
    for shift, parent_shift in zip(scope.shifts, (*scope.shifts[1:], _SCOPE_SHIFT), strict=True):
        mask = (1 << parent_shift - shift) - 1
        first, last = low >> shift, high >> shift
        yield shift, first & ~mask, first - 1
        if last != last | mask:
            yield shift, last + 1, last | mask
        else:
            # An empty range keeps the statement's text, and so its cache entry.
            yield shift, 0, -1
