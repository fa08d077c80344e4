"""Tells an operator what ends an outage of a replica group."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

import msgspec

from qlease.protocol.copies import DiskCopy
from qlease.protocol.quorum import count_majority, is_majority, proves_complete


class StorageStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The disk of a replica that rejects writes, or that knows no leader."""

    last_index: int
    last_term: int
    known_commit_index: int
    has_unread_log: bool = False
    rejects_writes: bool = False
    # The peers of another history, and the log time of this replica's last commit in Unix seconds.
    conflicting_peers: tuple[str, ...] = ()
    committed_at: float = 0.0
    copy: DiskCopy = DiskCopy()
    # Whether its history has no entry yet.
    is_founding: bool = False


def is_unwritable(status: StorageStatus | None) -> bool:
    return status is not None and status.rejects_writes


def describe_unwritable_disks(names: Sequence[str]) -> str:
    return f"the disks of {', '.join(names)} reject writes: free disk space, or repair them"


def describe_history_conflict(commit_times: Mapping[str, float]) -> str:
    """Return the cause and the remedy for replicas of two histories, given the Unix time of each one's last commit."""
    replicas = (
        f"{name} (last commit {datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M:%S} UTC)"
        for name, time_s in sorted(commit_times.items())
    )
    return (
        f"{', '.join(replicas)} are of two histories. Stop the replicas that an earlier forced recovery or restore "
        "abandoned, which usually have the older commits, and empty their directories"
    )


def describe_storage_outage(
    members: Sequence[str], statuses: Mapping[str, StorageStatus | None], data_directory: str = "DIR"
) -> str | None:
    """Return the cause and the remedy if a majority cannot write, or if the disks prevent a unanimous election."""
    disks = {name: status for name in members if (status := statuses.get(name))}
    pairs = [(name, peer) for name, disk in disks.items() for peer in disk.conflicting_peers if peer in disks]
    if pairs:
        return describe_history_conflict({name: disks[name].committed_at for pair in pairs for name in pair})
    unwritable = [name for name, disk in disks.items() if disk.rejects_writes]
    messages = [describe_unwritable_disks(unwritable)] if is_majority(unwritable, members) else []
    if len(disks) == len(members) and (loss := _describe_loss(disks)):
        command = f"qlease cluster force-recovery --accept-data-loss --data-dir {data_directory}"
        messages = [describe_unwritable_disks(unwritable)] if unwritable else []
        messages.append(f"{loss} restore a backup, or run `{command}`")
    return "; ".join(messages) or None


def _describe_loss(disks: Mapping[str, StorageStatus]) -> str | None:
    """Return why the disks of all members prove no log complete, as the start of a sentence."""
    copies = {name: disk.copy for name, disk in disks.items()}
    best_end = max((disk.last_term, disk.last_index) for disk in disks.values())
    if proves_complete(best_end, copies, disks, disks) or all(disk.is_founding for disk in disks.values()):
        return None
    if unreadable := [name for name, disk in disks.items() if disk.has_unread_log]:
        return (
            f"{', '.join(unreadable)} could not read their logs: once the read errors have ended, restart them (on one "
            "machine, `qlease cluster down` and `qlease cluster up`). If the errors persist,"
        )
    if not any(copy.shows_more_than(best_end) for copy in copies.values()):
        emptied = [name for name, copy in copies.items() if copy.is_empty]
        return f"{', '.join(emptied)} have lost their disks, so the other logs may lack acknowledged entries:"
    index = max(max(copy.committed[1], copy.stored_end[1], copy.lost_end[1]) for copy in copies.values())
    state = (
        "damaged" if all(disk.last_index < disk.known_commit_index for disk in disks.values()) else "damaged or behind"
    )
    return f"every copy is {state}, and no log reaches entry {index}, which may have been acknowledged:"


def _describe_unfinished_recovery(
    voter_flags: Mapping[str, bool], statuses: Mapping[str, StorageStatus | None]
) -> str | None:
    """Return the remedy if the voters of a new history wait for the log with which it begins."""
    disks = [statuses.get(name) for name, is_voter in voter_flags.items() if is_voter]
    if any(disk is None or disk.last_index >= disk.known_commit_index for disk in disks):
        return None
    index = max(disk.known_commit_index for disk in disks if disk)
    return (
        f"no voter has committed entry {index}. Start the replica that has it, restore a backup, "
        "or run `qlease cluster force-recovery` to give it up"
    )


def describe_group_outage(
    members: Sequence[str],
    voter_flags: Mapping[str, bool],
    data_directory: str = "DIR",
    storage_statuses: Mapping[str, StorageStatus | None] | None = None,
    wait_reasons: Mapping[str, str] | None = None,
) -> str | None:
    """Return the cause and the safe remedy, or None if the group can elect a leader by itself.

    `voter_flags` holds `is_voter` of each member that answers, and `wait_reasons` why others have not joined.
    """
    missing = [name for name in members if name not in voter_flags]
    unwritable = [name for name in voter_flags if is_unwritable((storage_statuses or {}).get(name))]
    voter_count = sum(is_voter for name, is_voter in voter_flags.items() if name not in unwritable)
    majority = count_majority(len(members))
    if voter_count >= majority:
        return _describe_unfinished_recovery(voter_flags, storage_statuses or {})
    if wait_reasons and (waiting_names := [name for name in missing if name in wait_reasons]):
        return f"{waiting_names[0]} waits: {wait_reasons[waiting_names[0]]}"
    if not missing:
        return describe_storage_outage(members, storage_statuses or {}, data_directory)
    cause = f"the group has {voter_count} of the {majority} voters that it needs: no answer from {', '.join(missing)}"
    if non_voters := [name for name, is_voter in voter_flags.items() if not is_voter and name not in unwritable]:
        cause += f"; {', '.join(sorted(non_voters))} cannot vote before every replica runs (new, replaced or rebooted)"
    if unwritable:
        cause += f"; {describe_unwritable_disks(sorted(unwritable))}"
    return (
        f"{cause}. Start each missing replica, even on an empty disk: `qlease cluster start-node {missing[0]} "
        f"--data-dir {data_directory}` on its host. Replace a lost host with `qlease cluster replace-host OLD NEW`, "
        "or declare its disks lost with `qlease cluster remove-host HOST --lost`"
    )
