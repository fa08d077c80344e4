"""Refuses an edited cluster file before a node starts, on any host and without the running cluster.

The file's `layout_seal` is a compressed copy of its fixed values, which an edit of the text leaves as it was.
"""

import zlib
from pathlib import Path

import msgspec

from qlease.cluster.checked_records import read_record, write_record
from qlease.cluster.config import ClusterConfig
from qlease.cluster.directory import ClusterDirectory, tolerate_full_disk
from qlease.model.errors import InvalidInputError
from qlease.protocol.layout_history import FixedLayout, check_layout, fix_layout


def seal_config(config: ClusterConfig) -> ClusterConfig:
    """Return `config` with a seal. One that it has stays."""
    seal = config.layout_seal or zlib.compress(msgspec.msgpack.encode(fix_layout(config.layout)))
    return msgspec.structs.replace(config, layout_seal=seal)


def check_seal(config: ClusterConfig, path: Path, directory: ClusterDirectory) -> None:
    """Raise `InvalidInputError` if a fixed value of `config` was edited in `path`. `directory` has the data."""
    if config.layout_seal is not None:
        try:
            fixed = msgspec.msgpack.decode(zlib.decompress(config.layout_seal), type=FixedLayout)
        except (zlib.error, msgspec.DecodeError):
            raise InvalidInputError(
                f"layout_seal in {path} is corrupt; copy the file from the plan or a backup"
            ) from None
        check_layout(config.layout, fixed, str(path))
    elif (stored := read_record(directory.layout_seal_file, FixedLayout)) is not None:
        check_layout(config.layout, stored, f"{path}, which {directory.layout_seal_file} records,")


def store_host_seal(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Plans of releases up to 0.6.0 have no seal, and a host cannot write its plan. It keeps one in `directory`."""
    if config.layout_seal is None and read_record(directory.layout_seal_file, FixedLayout) is None:
        with tolerate_full_disk(directory.layout_seal_file):
            write_record(directory.layout_seal_file, fix_layout(config.layout))
