"""The two actions that a forced recovery can ask of a replica's next start. A crash may interrupt either."""

import contextlib
import io
import itertools
import logging
from collections.abc import Callable, Collection, Iterator
from typing import BinaryIO, Final

from qlease.protocol.copies import NO_ENTRY, UNKNOWN_END
from qlease.storage.detached_log import DETACHED_PREFIX
from qlease.storage.encoding import EntryRun, Position, Snapshot, TimeGap, encode_snapshot
from qlease.storage.file_system import FileSystem, replace_file
from qlease.storage.log_reader import SEGMENT_PREFIX, SNAPSHOT_FILE, SegmentScanner, StoredLog, list_segments, read_vote
from qlease.storage.quarantine import (
    DAMAGED_PREFIX,
    SALVAGED_PREFIX,
    list_quarantined_files,
    preserve_quarantined_files,
    quarantine_files,
)
from qlease.storage.records.database import RECORDS_FILE, WAL_SUFFIX, RecordDatabase
from qlease.storage.records.lost_tombstones import build_lost_hashes_row, encode_lost_hashes
from qlease.storage.records.page_scan import find_salt, scan_rows
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable
from qlease.storage.records.table_format import is_corruption
from qlease.storage.records.tombstones import replace_pages, select_latest_rows
from qlease.storage.startup import FileSurvey, survey_files, write_segment
from qlease.storage.superblock import Status, Superblock, SuperblockFile

# Returns a state that serves the rows of a table, and the latest log time that those show.
StateRebuilder = Callable[[RecordTable], tuple[bytes, int]]

_ROWS_PER_BATCH: Final = 200

_logger = logging.getLogger(__name__)


def reset_replica(files: FileSystem, superblock: SuperblockFile, database: RecordDatabase) -> None:
    """Rename all data to `salvaged-*`, and leave the replica as on an empty disk."""
    _quarantine_log_files(files)
    database.quarantine()
    preserve_quarantined_files(files)
    kept_fields = ("sequence", "owner", "member_id")
    defaults = {name: getattr(Superblock(), name) for name in Superblock.__struct_fields__ if name not in kept_fields}
    superblock.store(files, **defaults)


def salvage_replica(
    files: FileSystem, superblock: SuperblockFile, database: RecordDatabase, rebuild_state: StateRebuilder | None
) -> None:
    """Assemble the most recent state that the readable bytes allow, and keep the earlier files as `salvaged-*`.

    The first salvage may leave the records ahead of the log. The second follows the merge of the peers' rows.
    """
    is_merged = superblock.value.status.is_salvaged
    _quarantine_log_files(files)
    complete_index = max(database.writer.get_covered_index(), _import_quarantined_rows(files, database))
    exact, latest = (_assemble_log(files, superblock.value, index) for index in (complete_index, UNKNOWN_END[1]))
    survey = latest if latest.log.end > exact.log.end else exact
    snapshot, log = survey.snapshot, survey.log
    needs_rebuild = database.writer.get_max_version() > log.last_index
    if needs_rebuild or survey is not exact:
        _logger.warning("some records or entries are lost, so the salvaged state differs from the committed one")
        superblock.store(files, is_exact=False)
        _keep_lost_hashes(files, database)
    if needs_rebuild and is_merged:
        assert rebuild_state is not None, "a state machine that writes records needs a `StateRebuilder`"
        snapshot = _rebuild_snapshot(files, database, survey, rebuild_state)
        log = StoredLog(snapshot.position, commit_index=snapshot.position.index)
    database.writer.write_rows([], log.base.index)
    database.writer.limit_coverage(max(log.last_index, database.writer.get_max_version()))
    if snapshot is not None:
        replace_file(files, SNAPSHOT_FILE, encode_snapshot(snapshot))
    write_segment(files, log, 1, superblock.value.member_id)
    status = Status.MERGED if is_merged else Status.SALVAGED
    superblock.store(
        files, status=status, start_action=None, committed=NO_ENTRY, lost_end=NO_ENTRY, is_catching_up=False
    )
    preserve_quarantined_files(files)


def iterate_kept_commands(files: FileSystem) -> Iterator[bytes]:
    """Yield the commands, and parts of split ones, in the intact frames of all `damaged-*` and `salvaged-*` logs."""
    return (command for run in _iterate_kept_runs(files) for entry in run.entries for command in entry.commands)


def _iterate_kept_runs(files: FileSystem) -> Iterator[EntryRun]:
    for name in files.list_files():
        if name.startswith((DAMAGED_PREFIX, SALVAGED_PREFIX)) and SEGMENT_PREFIX in name:
            yield from SegmentScanner(files, [name]).runs


def _quarantine_log_files(files: FileSystem) -> None:
    names = [name for name in files.list_files() if name == SNAPSHOT_FILE or name.startswith(DETACHED_PREFIX)]
    quarantine_files(files, [*list_segments(files), *names])


def _assemble_log(files: FileSystem, superblock: Superblock, covered_index: int) -> FileSurvey:
    survey = survey_files(files, superblock, covered_index, 0)
    survey.log.extend_with_runs(survey.fragments)
    return survey


def _rebuild_snapshot(
    files: FileSystem, database: RecordDatabase, survey: FileSurvey, rebuild_state: StateRebuilder
) -> Snapshot:
    """The snapshot gets a term of its own, so that no entry of the old log continues it."""
    if RECORDS_FILE not in list_quarantined_files(files).values():
        # The rebuilt state deletes the rows that it cannot serve.
        database.quarantine()
        _import_quarantined_rows(files, database)
    state, time_ns = rebuild_state(database.writer)
    last_entries = [run.entries[-1] for run in _iterate_kept_runs(files)]
    time_ns = max([time_ns, survey.log.base.time_ns, *(entry.time_ns for entry in last_entries)])
    term = max(read_vote(files).term, survey.log.end[0], *(entry.term for entry in last_entries)) + 1
    # The lost entries may have spanned downtime, so the log time since the last snapshot is a gap.
    known = Position() if survey.snapshot is None else survey.snapshot.position
    time_gaps = (*known.time_gaps, TimeGap(time_ns, time_ns - known.time_ns))
    return Snapshot(Position(database.writer.get_max_version(), term, time_ns, time_gaps=time_gaps), state)


def _import_quarantined_rows(files: FileSystem, database: RecordDatabase) -> int:
    """Copy each intact row of the quarantined databases. Return the index up to which one of them is complete."""
    complete_index, names = 0, list_quarantined_files(files, RECORDS_FILE)
    for name in dict.fromkeys(name.removesuffix(WAL_SUFFIX) for name in names):
        if name in names and (covered_index := _import_intact_database(database, name)) is not None:
            complete_index = max(complete_index, covered_index)
            continue
        _write_rows(database.writer, _scan_database(database, name, names))
    return complete_index


@contextlib.contextmanager
def _open_files(database: RecordDatabase, name: str, existing_names: Collection[str]) -> Iterator[list[BinaryIO]]:
    """Yield a quarantined database and its write-ahead log."""
    with contextlib.ExitStack() as cleanup:
        yield [
            cleanup.enter_context(database.open_quarantined(item)) if item in existing_names else io.BytesIO()
            for item in (name, name + WAL_SUFFIX)
        ]


def _scan_database(database: RecordDatabase, name: str, existing_names: Collection[str]) -> Iterator[Row]:
    with _open_files(database, name, existing_names) as files:
        yield from scan_rows(*files)


def _keep_lost_hashes(files: FileSystem, database: RecordDatabase) -> None:
    """Store the hashes of the tombstones in each corrupt segment, if a page with the salt of its database is intact."""
    names = list_quarantined_files(files, RECORDS_FILE)
    for name in (name for name in names if names[name] == RECORDS_FILE):
        with _open_files(database, name, names) as database_files:
            salt = find_salt(*database_files)
        with _suppress_corruption():
            if salt is not None and (value := encode_lost_hashes(_scan_database(database, name, names), salt)):
                database.writer.write_rows([build_lost_hashes_row(value, database.writer.get_max_version())])


def _import_intact_database(database: RecordDatabase, name: str) -> int | None:
    """Return its covered index, or None if any part of it is damaged."""
    with _suppress_corruption(), contextlib.closing(database.connect_quarantined(name)) as connection:
        (source := RecordTable(connection)).check_database()
        _write_rows(database.writer, source.iterate_rows())
        return source.get_covered_index()
    return None


@contextlib.contextmanager
def _suppress_corruption() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if not is_corruption(error):
            raise


def _write_rows(table: RecordTable, rows: Iterator[Row]) -> None:
    while batch := list(itertools.islice(rows, _ROWS_PER_BATCH)):
        table.write_rows(select_latest_rows(replace_pages(batch)))
