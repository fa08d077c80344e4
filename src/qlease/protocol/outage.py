"""Tells an operator what ends an outage of a replica group."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

import msgspec


class StorageStatus(msgspec.Struct, frozen=True):
    """The disk of a replica that rejects writes, or that knows no leader."""

    last_index: int
    known_commit_index: int
    has_unread_log: bool
    rejects_writes: bool
    # The last index of a log that the replica has set aside.
    lost_last_index: int = 0
    # The last term and index that a forced recovery could restore.
    best_end: tuple[int, int] = (0, 0)
    # The peers that have committed other entries, and the log time of this replica's last commit in Unix seconds.
    conflicting_peers: tuple[str, ...] = ()
    committed_at: float = 0.0
    commit_index: int = 0
    # After a forced recovery, the replica supports no log that ends before this.
    peer_commit_index: int = 0


def is_unwritable(status: StorageStatus | None) -> bool:
    return status is not None and status.rejects_writes


def describe_unwritable_disks(names: Sequence[str]) -> str:
    return f"the disks of {', '.join(names)} reject writes: free disk space, or repair them"


def describe_history_conflict(statuses: Mapping[str, StorageStatus | None]) -> str | None:
    """Return the cause and the remedy if the running replicas of one group are of two histories."""
    disks = {name: status for name, status in statuses.items() if status}
    pairs = [(name, peer) for name, disk in disks.items() for peer in disk.conflicting_peers if peer in disks]
    if not pairs:
        return None
    replicas = (
        f"{name} (last commit {datetime.fromtimestamp(disks[name].committed_at, UTC):%Y-%m-%d %H:%M:%S} UTC)"
        for name in sorted({name for pair in pairs for name in pair})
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
    if conflict := describe_history_conflict(disks):
        return conflict
    unwritable = [name for name, disk in disks.items() if disk.rejects_writes]
    if len(disks) < len(members):
        return describe_unwritable_disks(unwritable) if 2 * len(unwritable) > len(members) else None
    unreadable = [name for name, disk in disks.items() if disk.has_unread_log]
    # An entry that a majority has set aside was acknowledged, or could have been.
    majority_index = sorted(disk.lost_last_index for disk in disks.values())[(len(members) - 1) // 2]
    commit_index = max(majority_index, *(disk.known_commit_index for disk in disks.values()))
    has_lost_entries = all(disk.last_index < commit_index for disk in disks.values())
    if not has_lost_entries and 2 * len({*unreadable, *unwritable}) < len(members):
        return None
    recovery = (
        f"restore a backup, or run `qlease cluster force-recovery --accept-data-loss --data-dir {data_directory}`"
    )
    messages = []
    if unwritable:
        messages.append(describe_unwritable_disks(unwritable))
    if unreadable:
        messages.append(
            f"{', '.join(unreadable)} could not read their logs: once the read errors have ended, restart them (on one "
            f"machine, `qlease cluster down` and `qlease cluster up`). If the errors persist, {recovery}"
        )
    elif has_lost_entries:
        state = (
            "damaged"
            if all(disk.last_index < disk.known_commit_index for disk in disks.values())
            else "damaged or behind"
        )
        messages.append(f"every copy is {state}, and no log reaches committed entry {commit_index}: {recovery}")
    return "; ".join(messages)


def _describe_unfinished_recovery(
    voter_flags: Mapping[str, bool], statuses: Mapping[str, StorageStatus | None]
) -> str | None:
    """Return the remedy if forced replicas wait for a log that no voter has."""
    disks = {name: status for name in voter_flags if (status := statuses.get(name))}
    index = max((disk.peer_commit_index for disk in disks.values()), default=0)
    holders = [name for name in voter_flags if name not in disks or disks[name].last_index >= index]
    if any(voter_flags[name] for name in holders):
        return None
    cause = f"the forced replicas lack committed entry {index}"
    if holders:
        return f"{cause}. To keep it, also run `qlease cluster force-recovery` on the host of {holders[0]}"
    return (
        f"{cause}. No running replica has it: start one that does, restore a backup, "
        "or repeat `force-recovery` to give it up"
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
    majority = len(members) // 2 + 1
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
        f"--data-dir {data_directory}` on its host. Replace a lost host with `qlease cluster replace-host OLD NEW`"
    )
