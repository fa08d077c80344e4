"""Finds the replicas of an earlier release that lack rows. See journal/bugs/upgrade-trusted-missing-rows.md.

The conversion certifies whatever rows a database has, so only a peer can show beforehand that some are missing.
"""

import contextlib
import hashlib
import logging
import sqlite3
import struct
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.checked_records import update_replica_superblock
from qlease.protocol.copies import EntryId
from qlease.raft.inspection import connect_read_only, needs_migration
from qlease.storage.encoding import CorruptionError, Position
from qlease.storage.file_system import DiskFileSystem, UnreadableFileError
from qlease.storage.log_reader import read_log, read_snapshot
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.rows import Row
from qlease.storage.records.table_format import ROW_COLUMNS, connect_database, convert_row, is_corruption

_KEY_DIGEST_BYTES: Final = 12
# A key's digest, its version, and whether the row is intact.
_ENTRY: Final = struct.Struct(f">{_KEY_DIGEST_BYTES}sq?")
# A replica has `deleted/` rows for the deletions of releases up to 0.3.0 only if it has replayed them since.
_SELECT_ROWS: Final = f"SELECT {ROW_COLUMNS} FROM records NOT INDEXED WHERE key NOT GLOB 'deleted/*'"
_INSERT_ROW: Final = f"""
REPLACE INTO records ({ROW_COLUMNS}, category) SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7
WHERE NOT EXISTS (SELECT 1 FROM records WHERE key = ?1 AND version > ?4)
"""

logger = logging.getLogger(__name__)


class RowListing(msgspec.Struct, frozen=True, array_like=True):
    """The rows of an unconverted database, which claims to have every write up to `covered_index`.

    `log_end` is the last entry of the replica's log.
    """

    covered_index: int
    sorted_entries: bytes
    log_end: EntryId = (0, 0)

    def list_missing_rows(self, peer: "RowListing") -> list[tuple[bytes, int]]:
        """Return the key digest and version of each intact row of `peer` that this database covers, but lacks."""
        entries, missing = _ENTRY.iter_unpack(self.sorted_entries), []
        entry = next(entries, None)
        for digest, version, is_intact in _ENTRY.iter_unpack(peer.sorted_entries):
            while entry is not None and entry[:2] < (digest, version):
                entry = next(entries, None)
            if is_intact and version <= self.covered_index and (entry is None or entry[0] != digest):
                missing.append((digest, version))
        return missing

    def count_missing_rows(self, peer: "RowListing") -> int:
        return len(self.list_missing_rows(peer))


def read_row_listing(directory: Path) -> RowListing | None:
    """Return None if the replica's database has the present format, or is corrupt, which the conversion finds."""
    if needs_migration(directory):
        with (
            contextlib.suppress(sqlite3.DatabaseError, CorruptionError, msgspec.ValidationError),
            contextlib.closing(connect_read_only(directory)) as connection,
        ):
            coverage = connection.execute("SELECT log_index FROM coverage").fetchall()
            entries = sorted(_encode_entry(convert_row(columns)) for columns in connection.execute(_SELECT_ROWS))
            covered_index = msgspec.convert(coverage, tuple[tuple[int]])[0][0]
            return RowListing(covered_index, b"".join(entries), _read_log_end(directory))
    return None


def request_rebuild_if_incomplete(
    directory: Path, listing: RowListing, peers: Mapping[str, RowListing]
) -> list[tuple[str, bytes, int]]:
    """Mark the stopped replica in `directory` as corrupt if one of `peers` has its rows, its log and further rows.

    Otherwise a rebuild could discard the last copy of an entry or a row. Return the peer, key digest and version of
    each row that the replica must then copy.
    """
    missing = []
    for peer, peer_listing in peers.items():
        if not (rows := listing.list_missing_rows(peer_listing)):
            continue
        if peer_listing.log_end >= listing.log_end and not peer_listing.count_missing_rows(listing):
            logger.warning("%s lacks %d records of %s, and will be rebuilt", directory, len(rows), peer)
            update_replica_superblock(directory, has_corrupt_records=True)
            return []
        logger.warning("%s lacks %d records of %s, and copies them; run `qlease audit`", directory, len(rows), peer)
        missing += [(peer, *row) for row in rows]
    return missing


def read_stored_row(directory: Path, key_digest: bytes, version: int) -> Row | None:
    """Return an intact row from the database, of any format, of the replica in `directory`."""
    with (
        contextlib.suppress(sqlite3.DatabaseError, CorruptionError, msgspec.ValidationError),
        contextlib.closing(connect_read_only(directory)) as connection,
    ):
        # The index may be as damaged as the one that caused the loss.
        for source in ("records", "records NOT INDEXED"):
            cursor = connection.execute(f"SELECT {ROW_COLUMNS} FROM {source} WHERE version = ?", (version,))
            for row in map(convert_row, cursor):
                if _encode_entry(row) == _ENTRY.pack(key_digest, version, True):
                    return row
    return None


def insert_rows(directory: Path, rows: Iterable[Row]) -> None:
    """Add `rows` to the unconverted database in `directory`. None replaces a later version."""
    try:
        with contextlib.closing(connect_database(directory / RECORDS_FILE)) as connection, connection:
            connection.execute("PRAGMA synchronous = FULL")
            connection.executemany(_INSERT_ROW, ((*msgspec.structs.astuple(row), row.header.category) for row in rows))
    except (sqlite3.DatabaseError, CorruptionError) as error:
        # The conversion finds the corruption too, and rebuilds the replica.
        if not is_corruption(error):
            raise


def request_rebuild_of_incomplete_replicas(directories: Iterable[Path]) -> None:
    """Compare the stopped replicas of one group on one machine."""
    listings = {directory: listing for directory in directories if (listing := read_row_listing(directory))}
    for directory, listing in listings.items():
        peers = {peer.name: peer_listing for peer, peer_listing in listings.items() if peer != directory}
        if missing := request_rebuild_if_incomplete(directory, listing, peers):
            rows = (read_stored_row(directory.with_name(peer), digest, version) for peer, digest, version in missing)
            insert_rows(directory, filter(None, rows))


def _read_log_end(directory: Path) -> EntryId:
    with contextlib.suppress(UnreadableFileError):
        snapshot = read_snapshot(files := DiskFileSystem(directory))
        return read_log(files, snapshot.position if snapshot else Position()).end
    return 0, 0


def _encode_entry(row: Row) -> bytes:
    digest = hashlib.blake2b(row.key.encode(), digest_size=_KEY_DIGEST_BYTES).digest()
    return _ENTRY.pack(digest, row.version, row.is_intact())
