"""Recognizes a data directory that was copied, or whose machine was cloned, by a record of where it was last used."""

import contextlib
import fcntl
import hashlib
import logging
import os
import time
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.directory import ClusterDirectory, write_file_atomically

MACHINE_ID_FILE = Path("/etc/machine-id")
NETWORK_DEVICE_DIRECTORY = Path("/sys/class/net")
# The `addr_assign_type` of an address that belongs to the hardware or to the virtual machine.
_PERMANENT_ADDRESS: Final = "0"

_logger = logging.getLogger(__name__)


class _Location(msgspec.Struct, frozen=True):
    """`machine_id` and `adapter_ids` are digests. `copied_us` is the Unix time at which it last differed, or 0."""

    path: str
    inode: int
    machine_id: str
    adapter_ids: frozenset[str]
    copied_us: int = 0

    def is_same_as(self, other: "_Location") -> bool:
        """A machine stays the same if it gains or loses a network adapter."""
        has_other_adapters = self.adapter_ids and other.adapter_ids and self.adapter_ids.isdisjoint(other.adapter_ids)
        is_same_directory = (self.path, self.inode) == (other.path, other.inode)
        return is_same_directory and self.machine_id == other.machine_id and not has_other_adapters


def record_location(directory: ClusterDirectory) -> int:
    """Return the Unix time in microseconds at which `directory` was last found in another location, or 0."""
    location, now_us = _read_present_location(directory.path), time.time_ns() // 1000
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(directory.path, os.O_RDONLY))
        # The shards of a host start together. Some network file systems cannot lock a directory.
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        try:
            recorded = msgspec.json.decode(directory.location_file.read_bytes(), type=_Location)
            copied_us = recorded.copied_us if location.is_same_as(recorded) else now_us
            if recorded == msgspec.structs.replace(location, copied_us=copied_us):
                return copied_us
        except FileNotFoundError:
            copied_us = 0
        except (OSError, msgspec.DecodeError):
            copied_us = now_us
        content = msgspec.json.encode(msgspec.structs.replace(location, copied_us=copied_us))
        try:
            write_file_atomically(directory.location_file, content)
        except OSError as error:
            # A shard must start on a full disk. A copy that cannot record its location only becomes one again.
            _logger.warning("cannot write %s: %s", directory.location_file, error.strerror)
    return copied_us


def read_location_time_us(directory: ClusterDirectory) -> int:
    """Return a Unix time since which `directory` has been here. Release 0.7.0 recorded no location."""
    try:
        return directory.location_file.stat().st_mtime_ns // 1000
    except OSError:
        return time.time_ns() // 1000


def _read_present_location(path: Path) -> _Location:
    """A container's adapters have no `device`, and get another address at each start."""
    adapters = (device.parent for device in NETWORK_DEVICE_DIRECTORY.glob("*/device"))
    addresses = (
        _read_text(adapter / "address")
        for adapter in adapters
        if _read_text(adapter / "addr_assign_type") == _PERMANENT_ADDRESS
    )
    machine_id = _hash_text(_read_text(MACHINE_ID_FILE))
    return _Location(ascii(str(path.resolve())), path.stat().st_ino, machine_id, frozenset(map(_hash_text, addresses)))


def _read_text(path: Path) -> str:
    try:
        return path.read_text(errors="replace").strip()
    except OSError:
        return ""


def _hash_text(text: str) -> str:
    return hashlib.sha256(f"qlease {text}".encode()).hexdigest()[:16]
