"""Reads the pages of a `PageSpace`. No peer has the same pages, so any damage raises `CorruptionError`."""

import sqlite3
from collections.abc import Callable, Iterable
from typing import Final

import msgspec

from qlease.storage.encoding import CorruptionError
from qlease.storage.records.digest_tree import Scope
from qlease.storage.records.rows import PageSpace, Row, get_page_position
from qlease.storage.records.table_format import ROW_COLUMNS, convert_row

# Raises unless the rows are all of the scope from the first position to the second.
RangeCheck = Callable[[list[Row], Scope, int, int], None]

_SELECT_FLOOR_KEY: Final = "SELECT max(key) FROM records WHERE key BETWEEN ?1 AND {}"
_SELECT_RANGE: Final = f"""
SELECT {ROW_COLUMNS} FROM records WHERE key BETWEEN coalesce(({_SELECT_FLOOR_KEY.format("?2")}), ?1) AND ?3
ORDER BY key LIMIT ?4
"""
# The writer thread waits for the interpreter lock after each row that it fetches, so this returns one.
_SELECT_FLOORS: Final = f"""
SELECT json_group_array(json_array(key, sort_order, version, checksum, hex(owner))) FROM records
WHERE key IN (SELECT ({_SELECT_FLOOR_KEY.format("targets.value")}) FROM json_each(?2) AS targets)
"""


class PageReader:
    """It is valid within one transaction. The *floor* of a position is the last page at or before it."""

    def __init__(self, connection: sqlite3.Connection, space: PageSpace, check_range: RangeCheck) -> None:
        self._connection = connection
        self._space = space
        self._check_range = check_range

    def read_range(self, low: int, high: int, limit: int) -> list[Row]:
        """Return the floor of `low` and the later pages up to `high`, but only the first `limit`."""
        parameters = (self._space.prefix, self._space.build_key(low), self._space.build_key(high), limit)
        pages = _check_pages(map(convert_row, self._connection.execute(_SELECT_RANGE, parameters).fetchall()))
        positions = [get_page_position(page.key) for page in pages]
        first = positions[0] if pages and positions[0] <= low else 0
        self._check_range(pages, self._space.scope, first, max(low, positions[-1]) if len(pages) == limit else high)
        return pages

    def read_floor(self, position: int) -> Row | None:
        return next(iter(self.read_range(position, position, 1)), None)

    def read_unverified_floors(self, positions: Iterable[int]) -> list[Row]:
        """Return the floors of `positions` in order, with one statement. A page may be missing or stale."""
        keys = msgspec.json.encode(list(map(self._space.build_key, positions))).decode()
        (content,) = self._connection.execute(_SELECT_FLOORS, (self._space.prefix, keys)).fetchone()
        columns = sorted(msgspec.json.decode(content, type=list[tuple[str, int, int, int, str]]))
        return _check_pages(
            Row(key, "", order, version, checksum, bytes.fromhex(text))
            for key, order, version, checksum, text in columns
        )


def _check_pages(pages: Iterable[Row]) -> list[Row]:
    checked_pages = list(pages)
    for page in checked_pages:
        if not (page.is_local and page.is_intact()):
            raise CorruptionError(f"page {page.key!r} fails its checksum")
    return checked_pages
