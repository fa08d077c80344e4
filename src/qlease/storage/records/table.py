"""The SQLite table under the record store. Every read is checked against the digest tree."""

import contextlib
import heapq
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from operator import attrgetter
from typing import Any, Final

import msgspec

from qlease.storage.encoding import CorruptionError
from qlease.storage.records import digest_tree, table_format
from qlease.storage.records.digest_tree import MAX_POSITION, Scope
from qlease.storage.records.rows import (
    KEY_SCOPE,
    PERMANENT_PREFIX,
    VERSION_SCOPE,
    Row,
    RowHeader,
    compute_differences,
    find_horizon,
    get_order_scope,
    hash_name,
)
from qlease.storage.records.table_format import HEADER_COLUMNS, ROW_COLUMNS, TableState, convert_row, list_columns
from qlease.storage.records.tombstones import PackedTombstones, replace_pages, select_latest_rows

_SELECT_ROWS: Final = f"SELECT {ROW_COLUMNS} FROM records"
_MATCH_KEYS: Final = "FROM (VALUES {}) CROSS JOIN records ON key = column1"
# The writer thread waits for the interpreter lock after each row that it fetches, so this returns one.
_SELECT_HEADERS: Final = f"SELECT json_group_array(json_array({HEADER_COLUMNS})) {_MATCH_KEYS}"
_DELETE_ROWS: Final = f"DELETE FROM records WHERE rowid IN (SELECT records.rowid {_MATCH_KEYS})"
_SELECT_EQUAL_KEYS: Final = f"SELECT json_group_array(key) {_MATCH_KEYS} WHERE value IS column2"
_INSERT_ROWS: Final = f"INSERT INTO records ({ROW_COLUMNS}, category, rowid) VALUES {{}}"
_SELECT_PURGED_HEADERS: Final = f"""
SELECT json_group_array(json_array({HEADER_COLUMNS})) FROM records WHERE rowid IN (
    SELECT rowid FROM records WHERE version > ? AND version <= ? AND key NOT GLOB '{PERMANENT_PREFIX}*' LIMIT 4096
)
"""
# It also waits several times per statement. Every SQLite accepts this many parameters.
_PARAMETERS_PER_STATEMENT: Final = 999
# A vacuum writes each page that it moves to the write-ahead log, which can restart only between transactions.
_PAGES_PER_VACUUM: Final = 1024
_VERIFIED_BYTES_PER_BATCH: Final = 16 << 20


class RecordTable:
    """One connection. A method returns exactly what was written, except for values, or raises `CorruptionError`.

    `on_corruption` gets the error first. `writer` is the table of the connection that writes, if that is another.
    """

    def __init__(
        self,
        connection: sqlite3.Connection,
        on_corruption: Callable[[CorruptionError], None] | None = None,
        writer: "RecordTable | None" = None,
    ) -> None:
        self.connection = connection
        self._on_corruption = on_corruption
        self._writer = writer or self
        self._write_count = 0

    def create_schema(self, salt: bytes = b"", *, is_read_only: bool = False) -> None:
        """Create or migrate the database, unless it has the present format."""
        with self.detect_corruption():
            table_format.prepare_schema(self.connection, salt, is_read_only)
        with self._open_transaction() as state:
            self._write_count = state.write_count

    def get_covered_index(self) -> int:
        """Return the log index up to which every write is in the table."""
        with self._open_transaction() as state:
            return state.covered_index

    def get_max_version(self) -> int:
        with self._open_transaction() as state:
            return state.max_version

    def get_horizon(self) -> int:
        with self._open_transaction() as state:
            return state.horizon

    def get_row(self, key: str) -> Row | None:
        with self._open_transaction() as state:
            rows = list(map(convert_row, self.connection.execute(f"{_SELECT_ROWS} WHERE key = ?", (key,)).fetchall()))
            position = hash_name(key, state.salt)
            self._check_range(state, rows, KEY_SCOPE, position, position)
            if rows or state.max_packed_version < 0:
                return rows[0] if rows else None
            return self._open_tombstones(state).find_row(key)

    def list_category(
        self, category: str, owner: str | None, before_order: int | None, limit: int, oldest_first: bool
    ) -> list[Row]:
        """Return the first `limit` live rows by order and key, and all others of the last order."""
        high = MAX_POSITION if before_order is None else min(before_order - 1, MAX_POSITION)
        if high < 0 or limit <= 0:
            return []
        direction = "ASC" if oldest_first else "DESC"
        query = (
            f"{_SELECT_ROWS} WHERE category = ? {'' if owner is None else 'AND owner = ?'} AND sort_order <= ? "
            f"ORDER BY sort_order {direction}, key {direction}"
        )
        with self._open_transaction() as state:
            cursor = self.connection.execute(query, [value for value in (category, owner, high) if value is not None])
            with contextlib.closing(cursor):
                rows, has_more = _take_rows(map(convert_row, cursor), attrgetter("order"), lambda _: 1, limit)
            low = rows[-1].order if has_more and not oldest_first else 0
            high = rows[-1].order if has_more and oldest_first else high
            self._check_range(state, rows, get_order_scope(category, owner, state.salt), low, high)
        return sorted(rows, key=attrgetter("order", "key"), reverse=not oldest_first)

    def list_changes(self, after_version: int, max_version: int, max_bytes: int) -> list[Row]:
        """Return about `max_bytes` of the rows above `after_version`, by version, and all rows of the last version.

        Their keys differ. A tombstone may be among them although a later version of its key exists.
        """
        if after_version >= max_version:
            return []
        query = f"{_SELECT_ROWS} WHERE version > ? AND version <= ? ORDER BY version, key"
        take_rows = partial(
            _take_rows, get_position=attrgetter("version"), get_cost=Row.estimate_size, budget=max_bytes
        )
        with self._open_transaction() as state:
            with contextlib.closing(self.connection.execute(query, (after_version, max_version))) as cursor:
                rows, has_more = take_rows(map(convert_row, cursor))
            high = rows[-1].version if has_more else max_version
            self._check_range(state, rows, VERSION_SCOPE, after_version + 1, high)
            rows.sort(key=attrgetter("version"))
            if after_version >= state.max_packed_version:
                return rows
            tombstones = self._open_tombstones(state).iterate_changes(after_version + 1, high)
            return select_latest_rows(take_rows(heapq.merge(tombstones, rows, key=attrgetter("version")))[0])

    def iterate_rows(self) -> Iterator[Row]:
        """Yield the row of every key, including tombstones."""
        version = -1
        while True:
            with self._open_transaction() as state:
                if not (rows := self.list_changes(version, MAX_POSITION, _VERIFIED_BYTES_PER_BATCH)):
                    return
                superseded_keys = self._select_superseded_keys(state, [row for row in rows if row.is_packable()])
            yield from (row for row in rows if row.key not in superseded_keys)
            version = rows[-1].version

    def select_unpacked_tombstones(self, rows: Sequence[Row]) -> list[Row]:
        """Return those of `rows` that an earlier format has stored, and that `pack_tombstones` would shrink."""
        tombstones = [row for row in rows if row.is_packable()]
        with self._open_transaction():
            stored = self._read_headers([row.key for row in tombstones])
        return [row for row in tombstones if stored.get(row.key) == row.header]

    def pack_tombstones(self, rows: Sequence[Row]) -> None:
        """Move those of `rows` that are still unpacked into segments. No read changes its result."""
        with self._open_transaction() as state:
            tombstones = self.select_unpacked_tombstones(rows)
            state = self._replace_rows(state, tombstones, [row.header for row in tombstones])
        self._write_count = state.write_count
        self._release_free_pages()

    def check_lookups(self, row: Row) -> None:
        """Raise unless each index, and each path of the digest tree, leads to `row`, or it has been purged."""
        with self._open_transaction() as state:
            if not row.is_behind(state.horizon):
                _check_found(row.key, self.get_row(row.key))
        if (category := row.header.category) is not None:
            for owner in (None, row.owner):
                self.list_category(category, owner, row.order + 1, 1, False)

    def check_structure(self) -> None:
        with self.detect_corruption():
            table_format.check_structure(self.connection)

    def check_database(self) -> None:
        """Read the whole database, and raise if any part is corrupt, including a value."""
        with self._open_transaction():
            self.check_structure()
            for row in self.iterate_rows():
                if not row.is_intact():
                    raise CorruptionError(f"record {row.key!r} fails its checksum")
                # `iterate_rows` has looked up each tombstone.
                if not row.is_packable():
                    self.check_lookups(row)

    def write_rows(self, rows: Sequence[Row], covered_index: int = 0) -> None:
        """Store `rows`, whose keys differ, in one durable transaction. A row never replaces a later version.

        A corrupt row replaces only an earlier one. Equal rows are not written again, so the replay at a start
        needs no disk space. A segment that a forced recovery has read from another database counts as its tombstones.
        """
        rows = replace_pages(rows)
        with self._open_transaction() as state:
            horizon, tombstones = find_horizon(rows, state.horizon), self._open_tombstones(state)
            rows = [row for row in rows if not row.is_behind(horizon)]
            stored = self._read_headers([row.key for row in rows])
            equal_keys = self._select_equal_values(
                [row for row in rows if row.key in stored and stored[row.key] == row.header]
            )
            added = []
            for row in rows:
                if row.key in equal_keys:
                    del stored[row.key]
                elif row.key in stored and stored[row.key].version >= row.version + row.is_intact():
                    # Damage must not suppress a write.
                    self.get_row(stored.pop(row.key).key)
                elif row.key in stored or not _is_deleted_later(row, tombstones, state.max_packed_version):
                    added.append(row)
            state = self._replace_rows(
                state,
                added,
                list(stored.values()),
                covered_index=max(state.covered_index, covered_index),
                max_version=max([state.max_version, *(row.version for row in added)]),
                horizon=horizon,
            )
        self._write_count = state.write_count
        has_deletions = state.purged_version < horizon or any(row.compressed_value is None for row in rows)
        while state.purged_version < horizon:
            state = self._purge_rows()
        if has_deletions:
            self._release_free_pages()

    def limit_coverage(self, index: int) -> None:
        """Claim no write after `index`, because the log no longer reaches it. No row may have a later version."""
        with self._open_transaction() as state:
            assert state.max_version <= index
            state = self._replace_rows(state, [], [], covered_index=min(state.covered_index, index))
        self._write_count = state.write_count

    def truncate_wal(self) -> None:
        """Free the disk space of the write-ahead log, if that is possible now. It keeps its size after a rollback."""
        with contextlib.suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            self.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    @contextlib.contextmanager
    def detect_corruption(self) -> Iterator[None]:
        """Raise `CorruptionError` for each error of the block that the content of the database caused."""
        try:
            yield
        except Exception as error:
            if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL:
                self.truncate_wal()
            if isinstance(error, _ReportedError) or not table_format.is_corruption(error):
                raise
            reported = _ReportedError(f"the record database is corrupt: {error}")
            if self._on_corruption is not None:
                self._on_corruption(reported)
            raise reported from error

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[TableState]:
        """Begin a transaction, unless one is open. It must not be older than the last write of this process."""
        with self.detect_corruption(), contextlib.ExitStack() as cleanup:
            # An open transaction was checked when it began, and does not see later writes.
            min_write_count = 0 if self.connection.in_transaction else self._writer._write_count
            if not self.connection.in_transaction:
                cleanup.enter_context(self.connection).execute("BEGIN")
            state = table_format.read_state(self.connection)
            if state.write_count < min_write_count:
                raise CorruptionError(f"it has {state.write_count} of its {min_write_count} transactions")
            yield state

    def _check_range(self, state: TableState, rows: list[Row], scope: Scope, low: int, high: int) -> None:
        inside = sum(row.header.compute_fingerprint() for row in rows)
        is_valid_range = 0 <= low <= high <= MAX_POSITION
        if not is_valid_range or digest_tree.sum_outside(self.connection, scope, low, high) != state.digest - inside:
            raise CorruptionError("the rows that a query returned differ from those that were written")

    def _open_tombstones(self, state: TableState) -> PackedTombstones:
        return PackedTombstones(self.connection, state.salt, partial(self._check_range, state))

    def _select_superseded_keys(self, state: TableState, rows: list[Row]) -> set[str]:
        stored, tombstones = self._read_headers([row.key for row in rows]), self._open_tombstones(state)
        latest_rows = (self.get_row(row.key) if row.key in stored else tombstones.find_row(row.key) for row in rows)
        return {row.key for row, latest in zip(rows, latest_rows, strict=True) if row != _check_found(row.key, latest)}

    def _read_headers(self, keys: list[str]) -> dict[str, RowHeader]:
        cursors = self._execute_with_values(_SELECT_HEADERS, [(key,) for key in keys])
        batches = (msgspec.json.decode(cursor.fetchone()[0], type=list[RowHeader]) for cursor in cursors)
        return {header.key: header for batch in batches for header in batch}

    def _select_equal_values(self, rows: list[Row]) -> set[str]:
        """Return the keys of those `rows` whose value is stored intact."""
        cursors = self._execute_with_values(_SELECT_EQUAL_KEYS, [(row.key, row.compressed_value) for row in rows])
        return {key for cursor in cursors for key in msgspec.json.decode(cursor.fetchone()[0], type=list[str])}

    def _replace_rows(self, state: TableState, added: list[Row], removed: list[RowHeader], **fields: int) -> TableState:
        if tombstones := {row.key: row for row in added if row.is_packable()}:
            pages = self._open_tombstones(state).plan_insertion(list(tombstones.values()))
            added = [*pages.added, *(row for row in added if row.key not in tombstones)]
            removed = [*removed, *(page.header for page in pages.removed)]
            fields["max_packed_version"] = max(state.max_packed_version, *(row.version for row in tombstones.values()))
        # SQLite merges sparse pages after a DELETE, but not after an UPDATE that shrinks a row.
        self._execute_with_values(_DELETE_ROWS, [(header.key,) for header in removed])
        self._execute_with_values(_INSERT_ROWS, list(map(list_columns, added)))
        differences = compute_differences([row.header for row in added], removed, state.salt)
        digest = state.digest + digest_tree.add_to_nodes(self.connection, differences)
        state = msgspec.structs.replace(state, write_count=state.write_count + 1, digest=digest, **fields)
        table_format.write_state(self.connection, state)
        return state

    def _purge_rows(self) -> TableState:
        """Remove some of the rows and segments that are behind the horizon, in one transaction."""
        with self._open_transaction() as state:
            (encoded,) = self.connection.execute(
                _SELECT_PURGED_HEADERS, (state.purged_version, state.horizon)
            ).fetchone()
            pages = self._open_tombstones(state).plan_purge(state.horizon)
            removed = [*msgspec.json.decode(encoded, type=list[RowHeader]), *(page.header for page in pages.removed)]
            purged_version = state.purged_version if removed else state.horizon
            state = self._replace_rows(state, pages.added, removed, purged_version=purged_version)
        self._write_count = state.write_count
        return state

    def _release_free_pages(self) -> None:
        with self.detect_corruption():
            for _ in range(0, self.connection.execute("PRAGMA freelist_count").fetchone()[0], _PAGES_PER_VACUUM):
                # `execute` would step this statement once, which frees one page.
                self.connection.executescript(f"PRAGMA incremental_vacuum({_PAGES_PER_VACUUM})")

    def _execute_with_values(self, statement: str, values: Sequence[tuple[object, ...]]) -> list[sqlite3.Cursor]:
        """Run `statement`, whose `{}` stands for a VALUES list, over all of `values`."""
        cursors, batch_size = [], _PARAMETERS_PER_STATEMENT // (len(values[0]) if values else 1)
        for start in range(0, len(values), batch_size):
            batch = values[start : start + batch_size]
            placeholders = ",".join([f"({','.join('?' * len(batch[0]))})"] * len(batch))
            parameters = [value for row in batch for value in row]
            cursors.append(self.connection.execute(statement.format(placeholders), parameters))
        return cursors


class _ReportedError(CorruptionError):
    """`on_corruption` has received this error."""


def _check_found(key: str, row: Row | None) -> Row:
    """A key that has had a row after the horizon always has one."""
    if row is None:
        raise CorruptionError(f"no index leads to record {key!r}")
    return row


def _is_deleted_later(row: Row, tombstones: PackedTombstones, max_packed_version: int) -> bool:
    """Return whether a packed tombstone keeps `row` from being written. A segment also accepts a superseded one."""
    if row.version > max_packed_version or row.is_packable():
        return False
    tombstone = tombstones.find_row(row.key)
    return tombstone is not None and tombstone.version >= row.version + row.is_intact()


def _take_rows(
    source: Iterable[Row], get_position: Callable[[Row], Any], get_cost: Callable[[Row], int], budget: int
) -> tuple[list[Row], bool]:
    """Fetch rows until `budget` is spent and the position changes. Also return whether rows remain."""
    rows: list[Row] = []
    for row in source:
        if budget <= 0 and rows and get_position(row) != get_position(rows[-1]):
            return rows, True
        rows.append(row)
        budget -= get_cost(row)
    return rows, False
