"""The starts and exits of a deployment's replicas, from which the audit infers outages. Their hosts keep no log files.

They are JSON lines with the fields of a node's log. See journal/bugs/audit-of-deployment-lacked-outages.md.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Final, Literal

import msgspec

from qlease.cluster.directory import ClusterDirectory
from qlease.protocol.layout import get_group_name
from qlease.storage.file_system import sync_path

PROCESS_EVENTS_FILE: Final = "processes-v1.jsonl"
# Followed by the name of a member of the replica's group.
RESTORED_EVENTS_PREFIX: Final = "processes-of-"
RETRY_INTERVAL_S: Final = 1.0
_RESTORE_POLL_INTERVAL_S: Final = 0.05


class ProcessEvent(msgspec.Struct, frozen=True, order=True):
    """`time` is in Unix seconds of the host's wall clock."""

    time: float
    message: Literal["started", "exited"]


class GetProcessEvents(msgspec.Struct, frozen=True, tag=True):
    """A probe of a replica -> dict[str, list[ProcessEvent]]: what `read_group_events` returns."""


async def record_process_start(
    node_directory: Path,
    started_at: float,
    last_entry_at: float | None,
    is_restoring: Callable[[], bool] = lambda: False,
) -> None:
    """Retry until the line is durable, because the replica would otherwise appear to have stayed down.

    An exit that no supervisor recorded is dated at `last_entry_at`, the end of the recovered log, if that is intact.
    A restored replica counts as down while it `is_restoring`, because it then waits for those of the other groups.
    """

    def store_event() -> None:
        previous_at = _read_open_start(node_directory)
        if previous_at and last_entry_at and (exited_at := max(previous_at, last_entry_at)) < started_at:
            _append_event(node_directory, ProcessEvent(math.nextafter(exited_at, math.inf), "exited"))
        _append_event(node_directory, ProcessEvent(started_at, "started"), os.O_CREAT | os.O_DSYNC)
        sync_path(node_directory)

    while is_restoring():
        started_at = time.time()
        await asyncio.sleep(_RESTORE_POLL_INTERVAL_S)
    while True:
        with contextlib.suppress(OSError):
            return await asyncio.to_thread(store_event)
        await asyncio.sleep(RETRY_INTERVAL_S)


def record_process_exit(node_directory: Path) -> None:
    """Record only the exit of a process that has started, so that one that refuses its directory changes nothing."""
    with contextlib.suppress(OSError):
        if _read_open_start(node_directory):
            _append_event(node_directory, ProcessEvent(time.time(), "exited"))


def read_group_events(node_directory: Path) -> dict[str, list[ProcessEvent]]:
    """Return a replica's own events, and those of its group that a backup has brought to its host."""
    name, logs = node_directory.name, ClusterDirectory(node_directory.parent.parent).logs
    events = {path.stem: read_events(path) for path in logs.glob(f"{get_group_name(name)}-c*.log")}
    return events | {name: events.get(name, []) + read_events(node_directory / PROCESS_EVENTS_FILE)}


def store_restored_events(node_directory: Path) -> None:
    """Copy the events that a backup has brought into the replica's directory, which is all that `collect.yml` takes."""
    for name, events in read_group_events(node_directory).items():
        (node_directory / f"{RESTORED_EVENTS_PREFIX}{name}").write_bytes(encode_events(events))


def read_events(path: Path) -> list[ProcessEvent]:
    events = []
    with contextlib.suppress(OSError), path.open("rb") as file:
        for line in file:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                events.append(msgspec.json.decode(line, type=ProcessEvent))
    return events


def encode_events(events: Iterable[ProcessEvent]) -> bytes:
    return msgspec.json.Encoder().encode_lines(sorted(set(events)))


def _read_open_start(node_directory: Path) -> float | None:
    """Return the time of the last start, unless an exit follows it."""
    events = read_events(node_directory / PROCESS_EVENTS_FILE)
    return events[-1].time if events and events[-1].message == "started" else None


def _append_event(node_directory: Path, event: ProcessEvent, flags: int = 0) -> None:
    with open(os.open(node_directory / PROCESS_EVENTS_FILE, os.O_WRONLY | os.O_APPEND | flags, 0o600), "wb") as file:
        # The first newline ends a torn line.
        file.write(b"\n" + encode_events([event]))
