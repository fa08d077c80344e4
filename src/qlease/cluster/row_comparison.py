"""Finds the stopped replicas of an earlier release that lack rows. See journal/bug-upgrade-trusted-missing-rows.md.

The conversion certifies whatever rows a database has, so only a peer can show beforehand that some are missing.
"""

import contextlib
import logging
import sqlite3
from collections.abc import Iterable
from itertools import permutations
from pathlib import Path
from typing import Final

import msgspec

from qlease.consensus.disk_storage import CORRUPTION_MARKER_FILE, RECORDS_FILE
from qlease.consensus.file_system import sync_path
from qlease.consensus.inspection import needs_migration
from qlease.consensus.table_format import ROW_COLUMNS, convert_row

# A replica has `deleted/` rows for the deletions of releases up to 0.3.0 only if it has replayed them since.
_SELECT_MISSING_ROWS: Final = f"""
SELECT {ROW_COLUMNS} FROM peer.records AS other NOT INDEXED
WHERE version <= (SELECT log_index FROM main.coverage) AND key NOT GLOB 'deleted/*'
AND NOT EXISTS (SELECT 1 FROM main.records WHERE key = other.key AND version >= other.version)
"""

logger = logging.getLogger(__name__)


def request_rebuild_of_incomplete_replicas(directories: Iterable[Path]) -> None:
    """Mark each of a group's unconverted `directories` as corrupt if a peer has its rows and further ones."""
    pairs = permutations(filter(needs_migration, directories), 2)
    missing_keys = {pair: key for pair in pairs if (key := _find_missing_key(*pair)) is not None}
    for (directory, peer), key in missing_keys.items():
        if (peer, directory) in missing_keys:
            logger.error("%s lacks record %s of %s, which also lacks one; run `qlease audit`", directory, key, peer)
        else:
            logger.warning("%s lacks record %s of %s, and will be rebuilt", directory, key, peer)
            (directory / CORRUPTION_MARKER_FILE).touch()
            sync_path(directory)


def _find_missing_key(directory: Path, peer: Path) -> str | None:
    """Return a key whose intact row in `peer` the database in `directory` claims to cover, but lacks."""
    uri, peer_uri = (f"{(path / RECORDS_FILE).resolve().as_uri()}?mode=ro" for path in (directory, peer))
    # The conversion finds a database that cannot be read.
    with (
        contextlib.suppress(sqlite3.DatabaseError, msgspec.ValidationError),
        contextlib.closing(sqlite3.connect(uri, uri=True)) as connection,
    ):
        connection.execute("ATTACH ? AS peer", [peer_uri])
        rows = map(convert_row, connection.execute(_SELECT_MISSING_ROWS))
        return next((row.key for row in rows if row.is_intact()), None)
    return None
