"""Refuses the first start after an upgrade if the disk has no space to convert the replicas' files."""

import math
import shutil
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from qlease.migrations.replica_markers import IDENTITY_FILE
from qlease.model.errors import QleaseError
from qlease.raft.inspection import estimate_migration_bytes
from qlease.storage.superblock import SUPERBLOCK_FILES

# A replica of release 0.6.0 keeps its database, but must store its superblocks, a vote and its first entries.
_MARKER_CONVERSION_BYTES = 2**20


def check_conversion_space(replica_directories: Iterable[Path]) -> None:
    """Call this before any file changes. After a partial conversion, the earlier release cannot delete programs."""
    sizes_by_device: dict[int, dict[Path, int]] = defaultdict(dict)
    for path in replica_directories:
        if size_bytes := estimate_migration_bytes(path) or _estimate_marker_conversion_bytes(path):
            sizes_by_device[path.stat().st_dev][path] = size_bytes
    for sizes in sizes_by_device.values():
        path, required_bytes = next(iter(sizes)), sum(sizes.values())
        if (free_bytes := shutil.disk_usage(path).free) < required_bytes:
            raise QleaseError(
                f"converting the data of an earlier release needs {math.ceil(required_bytes / 2**20)} MiB on the disk "
                f"of {path}, which has {free_bytes >> 20} MiB free. This start has converted nothing; free disk "
                "space, or delete programs with the earlier release"
            )


def _estimate_marker_conversion_bytes(directory: Path) -> int:
    has_superblock = any((directory / name).exists() for name in SUPERBLOCK_FILES)
    return _MARKER_CONVERSION_BYTES if (directory / IDENTITY_FILE).exists() and not has_superblock else 0
