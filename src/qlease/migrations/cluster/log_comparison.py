"""Decides to which history a log without a superblock belongs. See journal/bugs/data-of-another-cluster.md.

Log time has nanoseconds, so two logs that share a `Position` have one origin. Without one, a log may be foreign.
"""

from collections.abc import Collection, Mapping
from itertools import product
from pathlib import Path
from typing import Final, Literal, NamedTuple, Protocol

import msgspec

from qlease.storage.encoding import CorruptionError, Position
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.log_reader import StoredLog, read_log, read_snapshot
from qlease.storage.superblock import LEGACY_HISTORY, NO_HISTORY

# "obsolete": a verified peer has committed more than the usable log, so the replica starts empty.
# "undecided": the peers that have not answered decide.
LogState = Literal["verified", "obsolete", "undecided", "refused"]

FOREIGN_LOG_HINT: Final = (
    "so one may hold the data of another group, cluster or copy; put the replica's own directory there, or an empty one"
)
EMPTY_DISK_HINT: Final = "with its own data or else on an empty disk"


class LogReader(Protocol):
    @property
    def base(self) -> Position: ...

    @property
    def commit_index(self) -> int: ...

    @property
    def last_index(self) -> int: ...

    def get_position(self, index: int) -> Position: ...


class StoredPositions:
    """The `LogReader` of a stopped replica. A missing or unreadable log is empty."""

    def __init__(self, directory: Path) -> None:
        try:
            snapshot = read_snapshot(files := DiskFileSystem(directory))
            log = read_log(files, snapshot.position if snapshot else Position())
        except (FileNotFoundError, CorruptionError):
            log = StoredLog(Position())
        self.base, self.commit_index = log.base, log.commit_index
        self.last_index = log.base.index + len(log.entries)
        entries = enumerate(log.entries, log.base.index + 1)
        self._positions = [log.base, *(Position(index, entry.term, entry.time_ns) for index, entry in entries)]

    def get_position(self, index: int) -> Position:
        return self._positions[index - self.base.index]


class GetLogSummary(msgspec.Struct, frozen=True, tag=True):
    """A probe of a replica -> LogSummary, with its positions at `indices`."""

    indices: tuple[int, ...]


class LogSummary(msgspec.Struct, frozen=True):
    """`positions` also has the log's first, last committed and last one. Two ranges that overlap share an end."""

    state: LogState
    commit_index: int
    positions: list[Position]
    history_id: int = LEGACY_HISTORY


class Verdict(NamedTuple):
    state: LogState
    reason: str = ""
    history_id: int = LEGACY_HISTORY


def list_end_indices(log: LogReader) -> tuple[int, ...]:
    return log.base.index, log.commit_index, log.last_index


def summarize_log(log: LogReader, verdict: Verdict, indices: Collection[int]) -> LogSummary:
    first_index = max(log.base.index, 1)
    indices = sorted({*list_end_indices(log), *indices})
    positions = (log.get_position(index) for index in indices if first_index <= index <= log.last_index)
    # The position of a snapshot has further fields.
    plain_positions = [Position(item.index, item.term, item.time_ns) for item in positions]
    return LogSummary(verdict.state, log.commit_index, plain_positions, verdict.history_id)


def assess_log(name: str, log: LogReader, peers: Mapping[str, LogSummary | None], has_owner: bool = False) -> Verdict:
    """Compare the log of replica `name` with the summary of each peer, which is None if the peer does not answer.

    `has_owner` says that release 0.6.0 has recorded its group. Only a conflict then shows another history.
    """
    if not log.commit_index:
        return Verdict("verified") if has_owner else _assess_unusable_log(name, peers)
    related: dict[str, LogSummary] = {}
    unrelated: dict[str, LogSummary] = {}
    for peer, summary in peers.items():
        if summary is None or not summary.commit_index:
            continue
        own = summarize_log(log, Verdict("undecided"), [position.index for position in summary.positions])
        if _have_conflict(own, summary):
            return Verdict("refused", f"{name} and {peer} have different committed entries, {FOREIGN_LOG_HINT}")
        is_related = has_owner or any(position in own.positions for position in summary.positions)
        (related if is_related else unrelated)[peer] = summary
    history_ids = [item.history_id for item in related.values() if item.state == "verified"]
    if history_ids or 2 * (len(related) + 1) > len(peers) + 1:
        return Verdict("verified", history_id=history_ids[0] if history_ids and not has_owner else LEGACY_HISTORY)
    if unrelated:
        silent_names = [peer for peer, summary in peers.items() if summary is None]
        reason = f"{name} has no log entry in common with {', '.join(unrelated)}"
        if any(item.state == "verified" and item.commit_index > log.commit_index for item in unrelated.values()):
            return Verdict("obsolete", reason)
        commit_indices = {name: log.commit_index} | {peer: item.commit_index for peer, item in unrelated.items()}
        return Verdict("refused", f"{reason}. {_describe_unrelated_logs(commit_indices, silent_names)}")
    return _wait_for_silent_peers(peers)


def _assess_unusable_log(name: str, peers: Mapping[str, LogSummary | None]) -> Verdict:
    """Without a commit to compare, the data can stay only in a group that still has the history of earlier releases."""
    history_ids = {item.history_id for item in peers.values() if item and item.state == "verified"} - {NO_HISTORY}
    if history_ids - {LEGACY_HISTORY}:
        return Verdict("obsolete", f"{name} has neither a superblock nor a usable log")
    return Verdict("verified") if history_ids else _wait_for_silent_peers(peers)


def _wait_for_silent_peers(peers: Mapping[str, LogSummary | None]) -> Verdict:
    if silent_names := [peer for peer, summary in peers.items() if summary is None]:
        return Verdict("undecided", f"only {', '.join(silent_names)} can verify its log; start each, {EMPTY_DISK_HINT}")
    return Verdict("verified")


def _describe_unrelated_logs(commit_indices: Mapping[str, int], silent_names: Collection[str]) -> str:
    """A replica that has fallen far behind looks like a foreign one. Emptying the wrong one would lose the data."""
    newest, *older_names = sorted(commit_indices, key=lambda name: (-commit_indices[name], name))
    first_step = f"Start {', '.join(silent_names)}, {EMPTY_DISK_HINT}. " if silent_names else ""
    return (
        f"{first_step}{newest} has the longest log, with {commit_indices[newest]:,} committed entries. If "
        f"{'the wait then lasts and ' if silent_names else ''}that directory is this cluster's, keep it, and "
        f"move the files of {', '.join(older_names)} away, "
        "which may have fallen behind. Otherwise put the replica's own directory there"
    )


def assess_stopped_group(
    logs: Mapping[str, LogReader], history_ids: Mapping[str, int], owned_names: Collection[str]
) -> dict[str, Verdict]:
    """Return the verdict on each of a group's `logs`. The replicas in `history_ids` need none."""
    verdicts = dict.fromkeys(logs, Verdict("undecided"))
    verdicts |= {name: Verdict("verified", history_id=history_id) for name, history_id in history_ids.items()}
    # A verified log can verify another, so the longest chain takes one round for each.
    for _, name in product(logs, logs):
        if verdicts[name].state != "verified":
            indices = list_end_indices(logs[name])
            peers = {peer: summarize_log(logs[peer], verdicts[peer], indices) for peer in logs if peer != name}
            verdicts[name] = assess_log(name, logs[name], peers, name in owned_names)
    return verdicts


def _have_conflict(first: LogSummary, second: LogSummary) -> bool:
    """In one log, a committed index has one term and log time, and neither decreases with the index.

    A term has one entry at each index, committed or not.
    """
    times_ns = {(item.term, item.index): item.time_ns for item in first.positions}
    if any(times_ns.get((item.term, item.index), item.time_ns) != item.time_ns for item in second.positions):
        return True
    committed = ([item for item in log.positions if item.index <= log.commit_index] for log in (first, second))
    return any(_is_misordered(one, other) or _is_misordered(other, one) for one, other in product(*committed))


def _is_misordered(earlier: Position, later: Position) -> bool:
    return earlier.index <= later.index and (earlier.term > later.term or earlier.time_ns > later.time_ns)
