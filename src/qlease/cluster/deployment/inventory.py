"""The host inventory of a deployment: a TOML file of host names, ranges and sizes."""

import collections
import contextlib
import re
import socket
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Final, NamedTuple

import msgspec
from msgspec import Meta

from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.schema import convert_document, read_toml

MAX_HOST_COUNT: Final = 20_000
RESOLVER_THREAD_COUNT: Final = 64
_RANGE_PATTERN: Final = re.compile(r"([^\[\]]*)\[([0-9]{1,9})[-:]([0-9]{1,9})\]([^\[\]]*)")
_LABEL: Final = r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
_HOST_PATTERN: Final = re.compile(rf"{_LABEL}(\.{_LABEL})*")

CoreCount = Annotated[int, Meta(ge=1, le=4096)]
MemorySize = Annotated[float, Meta(gt=0)]
DiskSize = Annotated[float, Meta(gt=0, le=1e9)]
Speed = Annotated[float, Meta(ge=0.01, le=100)]


class Host(NamedTuple):
    """`coordinator` reserves the host for one coordinator. `disk_gib` is the space for its data, if known.

    `speed` is that of one core, relative to the cores of `cost_model`.
    """

    name: str
    core_count: int = 1
    memory_gib: float = 4
    coordinator: int | None = None
    disk_gib: float | None = None
    speed: float = 1.0


class _HostGroup(msgspec.Struct, frozen=True):
    hosts: list[str]
    cores: CoreCount | None = None
    memory_gib: MemorySize | None = None
    disk_gib: DiskSize | None = None
    coordinator: Annotated[int, Meta(ge=0)] | None = None
    speed: Speed | None = None


class _InventoryFile(msgspec.Struct, frozen=True):
    hosts: tuple[str, ...] = ()
    cores: CoreCount = 1
    memory_gib: MemorySize = 4
    disk_gib: DiskSize | None = None
    speed: Speed = 1.0
    groups: tuple[_HostGroup, ...] = ()


def load_inventory(path: Path) -> list[Host]:
    inventory = convert_document(read_toml(path), _InventoryFile, str(path))
    hosts: list[Host] = []
    for group in (_HostGroup(list(inventory.hosts)), *inventory.groups):
        core_count, memory_gib = group.cores or inventory.cores, group.memory_gib or inventory.memory_gib
        fields = (core_count, memory_gib, group.coordinator, group.disk_gib or inventory.disk_gib)
        for pattern in group.hosts:
            hosts += (Host(name, *fields, group.speed or inventory.speed) for name in expand_host_range(pattern))
            if len(hosts) > MAX_HOST_COUNT:
                raise LimitExceededError(f"{path} lists more than {MAX_HOST_COUNT} hosts")
    for name, count in collections.Counter(host.name for host in hosts).items():
        if count > 1:
            raise InvalidInputError(f"{path} lists host {name} {count} times")
    return hosts


def expand_host_range(pattern: str) -> list[str]:
    """Return the names in `rack[08-10].example`, inclusive, keeping leading zeros. A plain name gives itself."""
    match = _RANGE_PATTERN.fullmatch(pattern)
    if match is None:
        return [normalize_host_name(pattern)]
    prefix, first, last, suffix = match.groups()
    if not 0 <= int(last) - int(first) < MAX_HOST_COUNT:
        raise InvalidInputError(f"host range {pattern!r} must be ascending and have at most {MAX_HOST_COUNT} hosts")
    numbers = (str(number).zfill(len(first)) for number in range(int(first), int(last) + 1))
    return [normalize_host_name(prefix + number + suffix) for number in numbers]


def normalize_host_name(name: str) -> str:
    if len(name) > 253 or not _HOST_PATTERN.fullmatch(name.lower()):
        raise InvalidInputError(f"{name[:100]!r} is not a host name or a range such as rack[01-20]")
    return name.lower()


def match_host_name(names: Collection[str]) -> str | None:
    """Return the one of `names` that is this machine's host name, with or without its domain."""
    if (own_name := socket.gethostname().lower()) in names:
        return own_name
    matches = [name for name in names if name.partition(".")[0] == own_name.partition(".")[0]]
    return matches[0] if len(matches) == 1 else None


def list_own_hosts(names: Collection[str]) -> list[str]:
    """Return those of `names` that denote this machine, by its host name or else by one of its addresses."""
    if name := match_host_name(names):
        return [name]
    with ThreadPoolExecutor(RESOLVER_THREAD_COUNT) as pool:
        return [name for name, is_own in zip(names, pool.map(_is_own_address, names), strict=True) if is_own]


def _is_own_address(name: str) -> bool:
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((name, 0))
        return True
    return False
