"""Reads the cluster map from the catalog's files, for commands that have no running catalog to ask."""

import contextlib
import sqlite3
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.identity import IdentityChecker
from qlease.model.errors import InvalidInputError
from qlease.protocol.cluster_map import ClusterMap, decode_map
from qlease.protocol.copies import EntryId
from qlease.raft.inspection import load_replica, survey_directory
from qlease.storage.encoding import StorageError

_READ_ERRORS: Final = (InvalidInputError, StorageError, OSError, sqlite3.DatabaseError, msgspec.DecodeError)


def read_stored_map(replica_directory: Path) -> ClusterMap | None:
    """Return the last map in the log of a catalog replica, or None if the cluster file is still its map."""
    from qlease.catalog.state.machine import CatalogState

    with contextlib.closing(load_replica(replica_directory, lambda records: CatalogState())) as replica:
        stored = replica.state_machine.stored_map
    return decode_map(stored.encoded_map) if stored.version else None


def find_later_map(directory: ClusterDirectory, config: ClusterConfig) -> ClusterMap | None:
    """Return the map of the most recent readable catalog replica in `directory`, if it is later than `config`'s."""
    checker = IdentityChecker(directory, config)
    log_ends: dict[Path, EntryId] = {}
    for path in directory.nodes.glob("catalog-c*"):
        with contextlib.suppress(*_READ_ERRORS):
            if checker.has_identity(path.name):
                checker.check_replica(path.name)
                log_ends[path] = survey_directory(path).log_end
    for path in sorted(log_ends, key=log_ends.__getitem__, reverse=True):
        with contextlib.suppress(*_READ_ERRORS):
            stored = read_stored_map(path)
            return stored if stored and stored.version > config.cluster_map.version else None
    return None
