"""The stored format of the record database, its migration, and which of SQLite's errors mean that it is corrupt."""

import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final, cast

import msgspec

from qlease.storage.encoding import CorruptionError, encode_frame, iterate_frames
from qlease.storage.records import digest_tree
from qlease.storage.records.rows import SEGMENTS, Row, RowHeader, compute_differences, get_page_position

# Format 2 adds the digest tree. Format 3 adds local pages to the same tables, so its `user_version` is also 2.
FORMAT_VERSION: Final = 3
TABLE_VERSION: Final = 2
ROW_COLUMNS: Final = "key, owner, sort_order, version, checksum, value"
HEADER_COLUMNS: Final = "key, owner, sort_order, version, checksum, typeof(value) != 'null'"

# `value` is last, so that reading the other columns loads no overflow page. It is NULL in a tombstone.
# `category` is NULL in a tombstone and at order 0, which spares two writes to random index pages.
# A local page has its content in `owner`, because `value` holds only what a peer can repair.
_FORMAT_1_SCHEMA: Final = """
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
PRAGMA user_version = 1;
COMMIT;
"""
# SQLite's `user_version` has no checksum. Every later format must therefore keep this header in `coverage.state`.
_STATE_HEADER: Final = encode_frame(("qlease", FORMAT_VERSION))
_FORMAT_2_STATE_HEADER: Final = encode_frame(("qlease", 2))
_FIRST_SEGMENT_ROWID: Final = -1 << 62
_HEADERS_PER_BATCH: Final = 20_000
# Upper estimates; see journal/bugs/upgrade-on-full-disk.md.
# With a longer write-ahead log, a checkpoint writes each index page once for more rows; see
# journal/ledger-memory-growth.md.
CHECKPOINT_PAGE_COUNT: Final = 8000
_MIN_TREE_BYTES: Final = 64 << 10
_TREE_BYTES_PER_ROW: Final = 90
_TREE_BYTES_PER_LISTED_ROW: Final = 200
# A rebuild would not fix these, except for the I/O errors of reads.
_HOST_ERROR_CODES: Final = frozenset(
    {
        sqlite3.SQLITE_BUSY,
        sqlite3.SQLITE_CANTOPEN,
        sqlite3.SQLITE_FULL,
        sqlite3.SQLITE_INTERRUPT,
        sqlite3.SQLITE_IOERR,
        sqlite3.SQLITE_LOCKED,
        sqlite3.SQLITE_PROTOCOL,
    }
)
_READ_ERROR_CODES: Final = frozenset(
    {sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, sqlite3.SQLITE_IOERR_CORRUPTFS}
)


class TableState(msgspec.Struct, frozen=True, array_like=True):
    """What each transaction stores with a checksum. `digest` is the sum of the digest tree.

    Every write of the log up to `covered_index` is in the table, and none after `max_version`. No packed tombstone is
    later than `max_packed_version`. The purge of the rows behind `horizon` is complete up to `purged_version`.
    """

    salt: bytes
    covered_index: int = 0
    max_version: int = 0
    write_count: int = 0
    digest: int = 0
    max_packed_version: int = -1
    horizon: int = -1
    purged_version: int = -1


def is_corruption(error: Exception) -> bool:
    """Return whether the content of the database caused `error`. Any value, type or schema text may be damaged."""
    if isinstance(error, sqlite3.DatabaseError) and not isinstance(error, sqlite3.ProgrammingError):
        code = getattr(error, "sqlite_errorcode", 0)
        return code in _READ_ERROR_CODES or code & 0xFF not in _HOST_ERROR_CODES
    return isinstance(error, CorruptionError | msgspec.DecodeError | UnicodeDecodeError)


def connect_database(database: str | Path, **options: Any) -> sqlite3.Connection:
    """Call `sqlite3.connect`, which already reads the header. Raise `CorruptionError` if that is unreadable."""
    try:
        return cast(sqlite3.Connection, sqlite3.connect(database, **options))
    except sqlite3.DatabaseError as error:
        if is_corruption(error):
            raise CorruptionError(f"cannot read the header of {database}: {error}") from error
        raise


def connect_reader(path: Path, *, has_writer: bool = True, **options: Any) -> sqlite3.Connection:
    """Open the database `path` for reading, also in a read-only directory. Without `has_writer`, it creates no file."""
    uri = f"{path.resolve().as_uri()}?mode=ro"
    if has_writer and (os.access(path.parent, os.W_OK) or Path(f"{path}-shm").exists()):
        return connect_database(uri, uri=True, **options)
    # SQLite cannot create the index of its write-ahead log here. Every running writer has one, so nothing writes.
    if not Path(f"{path}-wal").exists():
        return connect_database(f"{uri}&immutable=1", uri=True, **options)
    # In this locking mode the index is in memory, and that VFS takes no lock, which would need write access.
    connection = connect_database(f"{uri}&vfs=unix-none", uri=True, **options)
    connection.execute("PRAGMA locking_mode = EXCLUSIVE")
    return connection


def convert_row(columns: tuple[object, ...]) -> Row:
    """Return the row that has these `ROW_COLUMNS`."""
    if isinstance(content := columns[1], bytes):
        columns = (columns[0], "", *columns[2:5], content)
    return msgspec.convert(columns, Row, builtin_types=[bytes])


def list_columns(row: Row) -> tuple[object, ...]:
    """Return the `ROW_COLUMNS`, the category and the rowid of `row`.

    A local page keeps its rowid, apart from the other rows, so that rewriting it leaves no half-empty SQLite page.
    The first bucket has rowid 0. It must be inserted before the other rows, whose rowids then stay positive.
    """
    if not row.is_local:
        return row.key, row.owner, row.order, row.version, row.checksum, row.compressed_value, row.header.category, None
    position = get_page_position(row.key)
    rowid = _FIRST_SEGMENT_ROWID + position if row.key.startswith(SEGMENTS.prefix) else -position
    return row.key, row.compressed_value, row.order, row.version, row.checksum, None, None, rowid


def read_state(connection: sqlite3.Connection) -> TableState:
    rows = connection.execute("SELECT state FROM coverage").fetchall()
    if len(rows) == 1 and (state := decode_state(rows[0][0])) is not None:
        return state
    raise CorruptionError("its coverage fails its checksum")


def decode_state(content: object) -> TableState | None:
    """`content` is the column `coverage.state`."""
    if isinstance(content, bytes):
        version = 2 if content.startswith(_FORMAT_2_STATE_HEADER) else FORMAT_VERSION
        for payload, _ in iterate_frames(content, "the record database", version):
            return msgspec.msgpack.decode(payload, type=TableState)
    return None


def has_state_header(content: object) -> bool:
    return isinstance(content, bytes) and content.startswith((_STATE_HEADER, _FORMAT_2_STATE_HEADER))


def write_state(connection: sqlite3.Connection, state: TableState) -> None:
    connection.execute("REPLACE INTO coverage (rowid, state) VALUES (1, ?)", [_STATE_HEADER + encode_frame(state)])


def check_structure(connection: sqlite3.Connection) -> None:
    """Read the whole database, and raise unless its pages are well-formed and its indexes agree with the table."""
    ((problem,), *_) = connection.execute("PRAGMA main.integrity_check(1)").fetchall()
    if problem != "ok":
        raise CorruptionError(" ".join(problem.split()))


def iterate_header_batches(connection: sqlite3.Connection) -> Iterator[list[RowHeader]]:
    cursor = connection.execute(f"SELECT {HEADER_COLUMNS} FROM records NOT INDEXED")
    while batch := cursor.fetchmany(_HEADERS_PER_BATCH):
        yield msgspec.convert(batch, list[RowHeader])


def prepare_schema(connection: sqlite3.Connection, salt: bytes, is_read_only: bool) -> None:
    """Create or migrate the tables. If `is_read_only`, the migration goes to temporary tables that hide stored ones."""
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if not (version or is_read_only or connection.execute("SELECT count(*) FROM sqlite_master").fetchone()[0]):
        connection.executescript(_FORMAT_1_SCHEMA)
        version = 1
    if version != 1:
        read_state(connection)
        if version != TABLE_VERSION:
            raise CorruptionError(f"its user_version is {version}, expected {TABLE_VERSION}")
    elif is_read_only:
        _migrate_format_1(connection, salt, "temp")
    else:
        with connection:
            connection.execute("BEGIN")
            _migrate_format_1(connection, salt, "main")


def compute_checkpoint_growth(connection: sqlite3.Connection, path: Path) -> int:
    """Return the bytes by which a checkpoint extends the database `path`, before it can free the write-ahead log."""
    query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    return max(int(connection.execute(query).fetchone()[0]) - path.stat().st_size, 0)


def estimate_format_1_migration_bytes(connection: sqlite3.Connection, path: Path) -> int:
    """The digest tree is in the write-ahead log and, after a checkpoint, in the database with the log's other pages."""
    (row_count,) = connection.execute("SELECT count(*) FROM records").fetchone()
    (listed_count,) = connection.execute("SELECT count(*) FROM records WHERE category IS NOT NULL").fetchone()
    tree_bytes = int(_MIN_TREE_BYTES + row_count * _TREE_BYTES_PER_ROW + listed_count * _TREE_BYTES_PER_LISTED_ROW)
    wal_bytes = wal_path.stat().st_size if (wal_path := Path(f"{path}-wal")).exists() else 0
    (page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
    has_checkpoint = wal_bytes + tree_bytes >= CHECKPOINT_PAGE_COUNT * page_bytes
    return 2 * tree_bytes + (compute_checkpoint_growth(connection, path) if has_checkpoint else 0)


def _migrate_format_1(connection: sqlite3.Connection, salt: bytes, schema: str) -> None:
    check_structure(connection)
    ((covered_index,),) = msgspec.convert(
        connection.execute("SELECT log_index FROM coverage").fetchall(), tuple[tuple[int]]
    )
    connection.execute(f"DROP TABLE IF EXISTS {schema}.coverage")
    connection.execute(f"CREATE TABLE {schema}.coverage (state BLOB NOT NULL)")
    connection.execute(f"CREATE TABLE {schema}.{digest_tree.TABLE_DEFINITION}")
    connection.execute(f"PRAGMA {schema}.user_version = {TABLE_VERSION}")
    digest = max_version = 0
    for headers in iterate_header_batches(connection):
        digest += digest_tree.add_to_nodes(connection, compute_differences(headers, [], salt))
        max_version = max(max_version, *(header.version for header in headers))
    write_state(connection, TableState(salt, covered_index, max_version, 0, digest))
