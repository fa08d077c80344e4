"""Keeps the files that a replica cannot use, because they may be the last copy of some entry or record.

`damaged-*` files stay until the replica has caught up with a leader. A forced recovery renames them to `salvaged-*`,
which only an operator removes. No name is used twice: later copies are `damaged-1-*`, `damaged-2-*` and so on.
"""

import itertools
import re
from collections.abc import Sequence
from typing import Final

from qlease.storage.file_system import FileSystem

DAMAGED_PREFIX: Final = "damaged-"
SALVAGED_PREFIX: Final = "salvaged-"
_DAMAGED_NAME_PATTERN: Final = re.compile(rf"{DAMAGED_PREFIX}(?:(\d+)-)?(.*)")


def find_free_prefix(files: FileSystem, names: Sequence[str], prefix: str = DAMAGED_PREFIX) -> str:
    existing_names = set(files.list_files())
    prefixes = (f"{prefix}{number}-" if number else prefix for number in itertools.count())
    return next(item for item in prefixes if existing_names.isdisjoint(item + name for name in names))


def quarantine_files(files: FileSystem, names: Sequence[str]) -> None:
    """Rename the files in order, with one prefix."""
    prefix = find_free_prefix(files, names)
    for name in names:
        files.rename_file(name, prefix + name)


def list_quarantined_files(files: FileSystem, name_prefix: str = "") -> dict[str, str]:
    """Return the original name of each `damaged-*` file, if it starts with `name_prefix`, oldest copies first."""
    matches = filter(None, map(_DAMAGED_NAME_PATTERN.fullmatch, files.list_files()))
    ordered = sorted(matches, key=lambda match: (int(match[1] or 0), match[2]))
    return {match[0]: match[2] for match in ordered if match[2].startswith(name_prefix)}


def remove_quarantined_files(files: FileSystem) -> None:
    for name in list_quarantined_files(files):
        files.remove_file(name)


def preserve_quarantined_files(files: FileSystem) -> None:
    """Rename the `damaged-*` files to `salvaged-*`. Those that share a prefix, as a database's do, still share one."""
    names = list_quarantined_files(files)
    for prefix, group in itertools.groupby(names, lambda name: name.removesuffix(names[name])):
        original_names = [names[name] for name in group]
        new_prefix = find_free_prefix(files, original_names, SALVAGED_PREFIX)
        for name in original_names:
            files.rename_file(prefix + name, new_prefix + name)
