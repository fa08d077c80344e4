"""The SQLite table under the record store."""

import re
import sqlite3
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Final

import msgspec
import zstandard

from qlease.consensus.encoding import FORMAT_VERSION, StorageError, check_version

# `value` is last, so that reading the other columns loads no overflow page. It is NULL in a tombstone.
# `category` is NULL in a tombstone and at order 0, which spares two writes to random index pages.
_SCHEMA: Final = f"""
PRAGMA auto_vacuum = INCREMENTAL;
BEGIN;
CREATE TABLE records (
    key TEXT PRIMARY KEY, owner TEXT NOT NULL, sort_order INTEGER NOT NULL, version INTEGER NOT NULL,
    checksum INTEGER NOT NULL, category TEXT, value BLOB
);
CREATE INDEX records_by_version ON records (version, key);
CREATE INDEX records_by_order ON records (category, sort_order, key) WHERE category IS NOT NULL;
CREATE INDEX records_by_owner ON records (category, owner, sort_order, key) WHERE category IS NOT NULL;
CREATE TABLE coverage (log_index INTEGER NOT NULL);
INSERT INTO coverage VALUES (0);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_SELECT_ROWS: Final = "SELECT key, owner, sort_order, version, checksum, value FROM records"
_UPSERT_ROWS: Final = """
INSERT INTO records VALUES {} ON CONFLICT (key) DO UPDATE SET
    owner = excluded.owner, sort_order = excluded.sort_order, version = excluded.version,
    checksum = excluded.checksum, category = excluded.category, value = excluded.value
WHERE excluded.version >= records.version
"""
_DELETE_ROWS: Final = """
DELETE FROM records WHERE rowid IN (
    SELECT records.rowid FROM (VALUES {}) CROSS JOIN records ON key = column1 AND version <= column2
)
"""
# The writer thread waits for the interpreter lock several times per statement. Every SQLite accepts 999 parameters.
_ROWS_PER_STATEMENT: Final = 140
_CATEGORY_PATTERN: Final = re.compile(r"[^/:]*[/:]")
_MAX_CHARACTER: Final = "\U0010ffff"
_COMPRESSION_LEVEL: Final = 1
_ROW_OVERHEAD_BYTES: Final = 100


class Row(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A stored record. `version` is the log index that wrote it; `compressed_value` is None in a tombstone."""

    key: str
    owner: str
    order: int
    version: int
    checksum: int
    compressed_value: bytes | None

    def compute_checksum(self) -> int:
        fields = (self.key, self.owner, self.order, self.version, self.compressed_value is None)
        return zlib.crc32(self.compressed_value or b"", zlib.crc32(msgspec.msgpack.encode(fields)))

    def is_intact(self) -> bool:
        return isinstance(self.compressed_value, bytes | None) and self.checksum == self.compute_checksum()

    def decompress_value(self) -> bytes | None:
        return None if self.compressed_value is None else zstandard.decompress(self.compressed_value)

    def estimate_size(self) -> int:
        return _ROW_OVERHEAD_BYTES + len(self.key) + len(self.compressed_value or b"")


def build_row(key: str, owner: str, order: int, version: int, value: bytes | None) -> Row:
    row = Row(key, owner, order, version, 0, None if value is None else zstandard.compress(value, _COMPRESSION_LEVEL))
    return msgspec.structs.replace(row, checksum=row.compute_checksum())


def _get_category(key: str) -> str:
    match = _CATEGORY_PATTERN.match(key)
    return match.group() if match else ""


def is_category(prefix: str) -> bool:
    """Return whether `prefix` ends at its first `/` or `:`."""
    return _CATEGORY_PATTERN.fullmatch(prefix) is not None


def _list_columns(row: Row) -> tuple[object, ...]:
    category = _get_category(row.key) if row.order and row.compressed_value is not None else None
    return row.key, row.owner, row.order, row.version, row.checksum, category, row.compressed_value


class CorruptTableError(StorageError):
    """SQLite reports that the structure of the database is corrupt."""


class RecordTable:
    """One connection. `on_corruption` is called before a `CorruptTableError` is raised."""

    def __init__(self, connection: sqlite3.Connection, on_corruption: Callable[[], None] | None = None) -> None:
        self.connection = connection
        self._on_corruption = on_corruption

    def create_schema(self) -> None:
        with self._detect_corruption():
            (version,) = self.connection.execute("PRAGMA user_version").fetchone()
            if version == 0:
                self.connection.executescript(_SCHEMA)
            else:
                check_version(version, "the record database")

    def get_covered_index(self) -> int:
        """Return the log index up to which every write is in the table."""
        with self._detect_corruption():
            return int(self.connection.execute("SELECT log_index FROM coverage").fetchone()[0])

    def get_max_version(self) -> int:
        with self._detect_corruption():
            return int(self.connection.execute("SELECT max(version) FROM records").fetchone()[0] or 0)

    def get_row(self, key: str) -> Row | None:
        with self._detect_corruption():
            columns = self.connection.execute(f"{_SELECT_ROWS} WHERE key = ?", (key,)).fetchone()
        return None if columns is None else Row(*columns)

    def list_keys(
        self, prefix: str, owner: str | None, before_order: int | None, limit: int, oldest_first: bool
    ) -> list[tuple[int, str]]:
        """Return the (order, key) of live rows, sorted."""
        conditions: list[tuple[str, object]]
        if is_category(prefix):
            conditions = [("sort_order != 0 AND category = ?", prefix)]
        else:
            conditions = [("typeof(value) != 'null' AND key >= ?", prefix), ("key < ?", prefix + _MAX_CHARACTER)]
        if owner is not None:
            conditions.append(("owner = ?", owner))
        if before_order is not None:
            conditions.append(("sort_order < ?", before_order))
        direction = "ASC" if oldest_first else "DESC"
        query = (
            f"SELECT sort_order, key FROM records WHERE {' AND '.join(text for text, _ in conditions)} "
            f"ORDER BY sort_order {direction}, key {direction} LIMIT ?"
        )
        with self._detect_corruption():
            return self.connection.execute(query, [*(value for _, value in conditions), limit]).fetchall()

    def list_changes(self, cursor: tuple[int, str], max_version: int, max_bytes: int) -> list[Row]:
        """Return about `max_bytes` of rows with (version, key) above `cursor`, in that order."""
        query = f"{_SELECT_ROWS} WHERE (version, key) > (?, ?) AND version <= ? ORDER BY version, key"
        rows = []
        with self._detect_corruption():
            results = self.connection.execute(query, (*cursor, max_version))
            for columns in results:
                rows.append(row := Row(*columns))
                max_bytes -= row.estimate_size()
                if max_bytes <= 0:
                    break
            results.close()
        return rows

    def write_rows(self, rows: Sequence[Row], covered_index: int = 0) -> None:
        """Store `rows`, whose keys differ, in one durable transaction. A row never replaces a later version."""
        tombstones = [(row.key, row.version) for row in rows if row.compressed_value is None]
        with self._detect_corruption(), self.connection:
            # SQLite merges sparse pages after a DELETE, but not after an UPDATE that shrinks a row.
            self._execute_with_values(_DELETE_ROWS, tombstones)
            self._execute_with_values(_UPSERT_ROWS, list(map(_list_columns, rows)))
            self.connection.execute("UPDATE coverage SET log_index = ?1 WHERE log_index < ?1", (covered_index,))
        if tombstones:
            with self._detect_corruption():
                # `execute` would step this statement once, which frees one page.
                self.connection.executescript("PRAGMA incremental_vacuum")

    def discard_after(self, index: int) -> None:
        """Delete the rows that entries after `index` wrote."""
        with self._detect_corruption(), self.connection:
            self.connection.execute("DELETE FROM records WHERE version > ?", (index,))
            self.connection.execute("UPDATE coverage SET log_index = min(log_index, ?)", (index,))

    def _execute_with_values(self, statement: str, values: Sequence[tuple[object, ...]]) -> None:
        """Run `statement`, whose `{}` stands for a VALUES list, over all of `values`."""
        for start in range(0, len(values), _ROWS_PER_STATEMENT):
            batch = values[start : start + _ROWS_PER_STATEMENT]
            placeholders = ",".join([f"({','.join('?' * len(batch[0]))})"] * len(batch))
            self.connection.execute(statement.format(placeholders), [value for row in batch for value in row])

    @contextmanager
    def _detect_corruption(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise
            if self._on_corruption is not None:
                self._on_corruption()
            raise CorruptTableError(f"the record database is corrupt: {error}") from error


def get_cursor_after(index: int) -> tuple[int, str]:
    """Return the cursor from which `RecordTable.list_changes` lists the rows with a version above `index`."""
    return index, _MAX_CHARACTER
