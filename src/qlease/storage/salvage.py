"""Forced recovery of a replica whose files were set aside, when no peer has a better copy."""

import contextlib
import logging
import sqlite3
from itertools import product
from pathlib import Path
from typing import Final

from qlease.storage.damage import DAMAGED_PREFIX, restore_unread_log
from qlease.storage.detached_log import EntryId
from qlease.storage.encoding import CorruptionError, Position, Snapshot, decode_snapshot, encode_snapshot
from qlease.storage.file_system import FileSystem, replace_file
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable
from qlease.storage.records.table_format import ROW_COLUMNS, connect_database, convert_row, is_corruption
from qlease.storage.recovery import SEGMENT_PREFIX, SNAPSHOT_FILE, list_segments, read_log, read_replaceable_content

_ROWS_PER_BATCH: Final = 200

_logger = logging.getLogger(__name__)


def salvage_replica(files: FileSystem, damaged_database: Path, table: RecordTable, intact_peer_index: int) -> None:
    """Restore the most recent log, and copy each intact row of the database that was set aside to `table`.

    If rows are lost that an intact peer has, whose log reaches `intact_peer_index`, it fills the replica instead.
    """
    restore_unread_log(files)
    snapshot, segments = _select_most_recent_log(files)
    index = snapshot.position.index if snapshot else 0
    needs_rows = index > table.get_covered_index()
    if needs_rows and index <= intact_peer_index and not _has_every_row(damaged_database, index):
        _logger.warning("%s is damaged, so this replica is filled from an intact peer", damaged_database)
        return
    # Files are copied and not renamed, so that a crash loses none.
    if segments is not None:
        for name in reversed(list_segments(files)):
            files.remove_file(name)
        for name, content in segments.files.items():
            replace_file(files, name, [memoryview(content)])
    if snapshot is not None and snapshot != _read_snapshot(files, ""):
        replace_file(files, SNAPSHOT_FILE, encode_snapshot(snapshot))
    if not needs_rows:
        return
    is_readable = not damaged_database.exists() or _copy_intact_rows(damaged_database, table)
    if not (is_readable or table.get_max_version()):
        raise CorruptionError(f"{damaged_database} has no readable record; restore a backup, or remove it to go on")
    table.write_rows([], index)
    _logger.warning("salvaged the readable records of %s; any others are lost", damaged_database)


def _select_most_recent_log(files: FileSystem) -> tuple[Snapshot | None, MemoryDisk | None]:
    """Return the snapshot, and the segments unless they are the current ones. A rebuild may have received less."""

    def read_end(choice: tuple[str, str]) -> EntryId:
        snapshot = snapshots[choice[0]]
        log = read_log(segments[choice[1]], snapshot.position if snapshot else Position())
        return log.entries[-1].term if log.entries else log.base.term, log.base.index + len(log.entries)

    prefixes = ("", DAMAGED_PREFIX)
    snapshots = {prefix: _read_snapshot(files, prefix) for prefix in prefixes}
    segments = {prefix: _read_segments(files, prefix) for prefix in prefixes}
    snapshot_prefix, segment_prefix = max(product(prefixes, prefixes), key=read_end)
    return snapshots[snapshot_prefix], segments[segment_prefix] if segment_prefix else None


def _read_snapshot(files: FileSystem, prefix: str) -> Snapshot | None:
    return decode_snapshot(read_replaceable_content(files, prefix + SNAPSHOT_FILE))


def _has_every_row(path: Path, index: int) -> bool:
    if path.exists():
        with contextlib.suppress(CorruptionError), contextlib.closing(connect_database(path)) as connection:
            (table := RecordTable(connection)).check_database()
            return table.get_covered_index() >= index
    return False


def _read_segments(files: FileSystem, prefix: str) -> MemoryDisk:
    disk = MemoryDisk()
    for name in files.list_files():
        if name.startswith(prefix + SEGMENT_PREFIX) and (content := read_replaceable_content(files, name)):
            disk.files[name.removeprefix(prefix)] = bytearray(content)
    return disk


def _copy_intact_rows(path: Path, table: RecordTable) -> bool:
    """Read from the start and, after a corrupt page, from the end. Return whether the whole table was readable."""
    for direction in ("ASC", "DESC"):
        rows: list[Row] = []
        try:
            with contextlib.closing(sqlite3.connect(path)) as connection:
                query = f"SELECT {ROW_COLUMNS} FROM records NOT INDEXED ORDER BY rowid {direction}"
                for row in filter(Row.is_intact, map(convert_row, connection.execute(query))):
                    rows.append(row)
                    if len(rows) == _ROWS_PER_BATCH:
                        _move_rows(rows, table)
            return True
        except Exception as error:
            if not is_corruption(error):
                raise
        finally:
            _move_rows(rows, table)
    return False


def _move_rows(rows: list[Row], table: RecordTable) -> None:
    table.write_rows(list({row.key: row for row in rows}.values()))
    rows.clear()
