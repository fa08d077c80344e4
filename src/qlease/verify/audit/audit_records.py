"""The files in `DATA_DIRECTORY/audit`, where clients and fault injectors leave their records for the audit."""

import bisect
import contextlib
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Final

import msgspec

from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node.process_events import PROCESS_EVENTS_FILE, RESTORED_EVENTS_PREFIX
from qlease.model.errors import InvalidInputError
from qlease.verify.audit.evidence import Outage
from qlease.verify.history import ClientRecord

CLIENT_SUFFIX: Final = ".clients-v1.jsonl"
OUTAGE_FILE: Final = "outages-v1.jsonl"
# Log time can be this far behind the wall clock that dates a node's start.
_LOG_TIME_MARGIN_S: Final = 1.0
# A log file spans upgrades, and releases up to 0.6.0 logged as `qlease.consensus`.
_CONSENSUS_LOGGER_PREFIXES: Final = ("qlease.raft.", "qlease.storage.", "qlease.consensus.")
_REPLICA_LOGGER_SUFFIX: Final = ".replica"


class ShardOutage(msgspec.Struct, frozen=True):
    shard: int
    start: float
    end: float


class _LogLine(msgspec.Struct, frozen=True):
    time: float
    message: str
    node_name: str | None = None
    logger: str = ""


def get_audit_directory(directory: ClusterDirectory) -> Path:
    return directory.path / "audit"


def append_records(path: Path, records: Iterable[ClientRecord | ShardOutage]) -> None:
    """Append with one write, so that threads and processes can share `path`."""
    path.parent.mkdir(exist_ok=True)
    with path.open("ab", buffering=0) as file:
        file.write(msgspec.json.Encoder().encode_lines(records))


def read_client_records(directory: ClusterDirectory) -> list[ClientRecord]:
    paths = sorted(get_audit_directory(directory).glob(f"*{CLIENT_SUFFIX}"))
    return [record for path in paths for record in _read_records(path, ClientRecord)]


def read_outages(
    directory: ClusterDirectory, shard: int, replicas: list[str], list_commit_times: Callable[[], Sequence[float]]
) -> list[Outage]:
    """Return the recorded outages of `shard`. If nothing records them, return those that the node logs show.

    `list_commit_times` returns, in order, times at which the shard committed.
    """
    path = get_audit_directory(directory) / OUTAGE_FILE
    if path.exists():
        return [
            Outage(record.start, record.end) for record in _read_records(path, ShardOutage) if record.shard == shard
        ]
    changes = sorted(
        change for name in replicas for change in _list_process_changes(directory, name, list_commit_times)
    )
    outages = []
    start = majority_at = None
    down_counts = itertools.accumulate(step for _, step in changes)
    for (time, _), down_count in [*zip(changes, down_counts, strict=True), ((math.inf, 0), 0)]:
        # Replicas without voter records wait for all the others. A commit shows that the majority did not.
        if start is not None and majority_at is not None and _find_last_time(list_commit_times(), time) > majority_at:
            outages.append(Outage(start, majority_at))
            start = None
        if 2 * down_count > len(replicas):
            start, majority_at = time if start is None else start, None
        elif start is not None and down_count == 0:
            outages.append(Outage(start, time))
            start = None
        elif majority_at is None:
            majority_at = time
    # A commit proves a majority, whatever a rotated log or a full disk has done to the line of a start.
    return [
        Outage(max(start, _find_last_time(list_commit_times(), end - _LOG_TIME_MARGIN_S)), end)
        for start, end in outages
    ]


def read_start_time(directory: ClusterDirectory, name: str) -> float:
    """Return the Unix time at which the node last began to listen."""
    return max(line.time for line in _read_log(directory.get_log_file(name)) if line.message == "started")


def read_first_start_time(directory: ClusterDirectory, name: str) -> float:
    """Return the Unix time of the replica's earliest recorded start, or infinity if it has none."""
    lines = _read_replica_logs(directory, name)
    return min((line.time for line in lines if line.message == "started"), default=math.inf)


def has_node_stopped(directory: ClusterDirectory, name: str) -> bool:
    """Return whether the node's log shows that its last process ended on request."""
    messages = [line.message for line in _read_log(directory.get_log_file(name))]
    return [message for message in messages if message in ("started", "stopped")][-1:] == ["stopped"]


def read_consensus_events(directory: ClusterDirectory, replicas: list[str]) -> list[tuple[float, str]]:
    """Return the time and the text of what `replicas` logged about elections, stalls and their disks."""
    lines = (line for name in replicas for line in _read_log(directory.get_log_file(name)))
    return sorted((line.time, line.message) for line in lines if line.logger.startswith(_CONSENSUS_LOGGER_PREFIXES))


def _list_process_changes(
    directory: ClusterDirectory, name: str, list_commit_times: Callable[[], Sequence[float]]
) -> Iterator[tuple[float, int]]:
    """Yield (time, 1) for each end of the node's process, and (time, -1) for each start.

    No log has an end by power loss, or the end of the process from which a backup was taken. It is dated at the last
    sign of life before the start: a commit of the shard, or a line of the process.
    """
    exits = [line for line in _read_log(directory.get_log_file("supervisor")) if line.node_name == name]
    lines = _read_replica_logs(directory, name)
    # A process logs about its storage before it has started, but about elections and stalls only afterwards.
    alive_times = sorted(
        line.time for line in lines if line.message == "started" or line.logger.endswith(_REPLICA_LOGGER_SUFFIX)
    )
    ended_at = None
    for line in sorted(
        [*exits, *(line for line in lines if line.message in ("started", "stopped", "exited"))],
        key=lambda line: line.time,
    ):
        if line.message == "started":
            if ended_at is None:
                ended_at = max(_find_last_time(times, line.time) for times in (alive_times, list_commit_times()))
            yield from ((ended_at, 1), (line.time, -1))
            ended_at = None
        elif ended_at is None:
            ended_at = line.time
    if ended_at is not None:
        yield ended_at, 1


def _find_last_time(times: Sequence[float], before: float) -> float:
    index = bisect.bisect_left(times, before)
    return times[index - 1] if index else -math.inf


def _read_replica_logs(directory: ClusterDirectory, name: str) -> list[_LogLine]:
    paths = directory.get_log_file(name), directory.get_node_directory(name) / PROCESS_EVENTS_FILE
    restored_paths = directory.nodes.glob(f"*/{RESTORED_EVENTS_PREFIX}{name}")
    return list(dict.fromkeys(line for path in (*paths, *restored_paths) for line in _read_log(path)))


def _read_log(path: Path) -> Iterator[_LogLine]:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for line in file:
            with contextlib.suppress(msgspec.DecodeError):
                yield msgspec.json.decode(line, type=_LogLine)


def _read_records(path: Path, record_type: Any) -> list[Any]:
    """Return the complete lines of `path`. A writer may be in the middle of the last."""
    try:
        return msgspec.json.Decoder(record_type).decode_lines(path.read_bytes().rpartition(b"\n")[0])
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path}: {error}") from None
