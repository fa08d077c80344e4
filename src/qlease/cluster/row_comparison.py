"""Finds the replicas of an earlier release that lack rows. See journal/bug-upgrade-trusted-missing-rows.md.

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

from qlease.consensus.disk_storage import CORRUPTION_MARKER_FILE
from qlease.consensus.encoding import CorruptionError
from qlease.consensus.file_system import sync_path
from qlease.consensus.inspection import connect_read_only, needs_migration
from qlease.consensus.rows import Row
from qlease.consensus.table_format import ROW_COLUMNS, convert_row

_KEY_DIGEST_BYTES: Final = 12
# A key's digest, its version, and whether the row is intact.
_ENTRY: Final = struct.Struct(f">{_KEY_DIGEST_BYTES}sq?")
# A replica has `deleted/` rows for the deletions of releases up to 0.3.0 only if it has replayed them since.
_SELECT_ROWS: Final = f"SELECT {ROW_COLUMNS} FROM records NOT INDEXED WHERE key NOT GLOB 'deleted/*'"

logger = logging.getLogger(__name__)


class RowListing(msgspec.Struct, frozen=True, array_like=True):
    """The rows of an unconverted database, which claims to have every write up to `covered_index`."""

    covered_index: int
    sorted_entries: bytes

    def count_missing_rows(self, peer: "RowListing") -> int:
        """Return how many intact rows of `peer` this database claims to cover, but lacks."""
        entries, count = _ENTRY.iter_unpack(self.sorted_entries), 0
        entry = next(entries, None)
        for digest, version, is_intact in _ENTRY.iter_unpack(peer.sorted_entries):
            while entry is not None and entry[:2] < (digest, version):
                entry = next(entries, None)
            count += is_intact and version <= self.covered_index and (entry is None or entry[0] != digest)
        return count


def read_row_listing(directory: Path) -> RowListing | None:
    """Return None if the replica's database has the present format, or is corrupt, which the conversion finds."""
    if needs_migration(directory):
        with (
            contextlib.suppress(sqlite3.DatabaseError, CorruptionError, msgspec.ValidationError),
            contextlib.closing(connect_read_only(directory)) as connection,
        ):
            coverage = connection.execute("SELECT log_index FROM coverage").fetchall()
            entries = sorted(_encode_entry(convert_row(columns)) for columns in connection.execute(_SELECT_ROWS))
            return RowListing(msgspec.convert(coverage, tuple[tuple[int]])[0][0], b"".join(entries))
    return None


def request_rebuild_if_incomplete(directory: Path, listing: RowListing, peers: Mapping[str, RowListing]) -> None:
    """Mark the stopped replica in `directory` as corrupt if one of `peers` has its rows and further ones."""
    for peer, peer_listing in peers.items():
        if not (count := listing.count_missing_rows(peer_listing)):
            continue
        if peer_listing.count_missing_rows(listing):
            logger.error("%s lacks %d records of %s, which also lacks some; run `qlease audit`", directory, count, peer)
        else:
            logger.warning("%s lacks %d records of %s, and will be rebuilt", directory, count, peer)
            (directory / CORRUPTION_MARKER_FILE).touch()
            sync_path(directory)


def request_rebuild_of_incomplete_replicas(directories: Iterable[Path]) -> None:
    """Compare the stopped replicas of one group on one machine."""
    listings = {directory: listing for directory in directories if (listing := read_row_listing(directory))}
    for directory, listing in listings.items():
        peers = {peer.name: peer_listing for peer, peer_listing in listings.items() if peer != directory}
        request_rebuild_if_incomplete(directory, listing, peers)


def _encode_entry(row: Row) -> bytes:
    digest = hashlib.blake2b(row.key.encode(), digest_size=_KEY_DIGEST_BYTES).digest()
    return _ENTRY.pack(digest, row.version, row.is_intact())
