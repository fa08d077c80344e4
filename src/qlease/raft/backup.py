"""Chooses the replica that a stopped group's backup copies, and prepares a copy for its restore. It does no I/O."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from qlease.protocol.copies import NO_ENTRY, DiskCopy
from qlease.protocol.quorum import Configuration, is_majority, proves_complete
from qlease.storage.startup import DiskSurvey
from qlease.storage.superblock import LEGACY_HISTORY, NO_HISTORY, Status, Superblock


def copy_complete_replica(
    members: Sequence[str],
    disks: Mapping[str, DiskSurvey],
    try_copy: Callable[[str], str | None],
    failures: dict[str, str],
) -> str | None:
    """Copy a replica whose log the `disks` prove complete, as an election would, and return its name.

    During a change, `members` has the old and the new ones. `try_copy` returns why a replica is not intact, or None
    once it is copied. `failures` gets every reason.
    """
    copies = dict.fromkeys(members, DiskCopy(is_empty=True))
    configurations: dict[str, Configuration] = {}
    for name, disk in disks.items():
        configuration = disk.configuration or Configuration(tuple(members))
        history_names = [peer for peer in disks if disks[peer].history_id == disk.history_id]
        if is_majority(history_names, members) or is_majority(history_names, configuration.voters):
            copies[name], configurations[name] = disk.copy, configuration
        else:
            failures[name] = "it is empty, or its committed entries differ from those of a majority"
    for name in sorted(configurations, key=lambda name: disks[name].log_end, reverse=True):
        log_end, electorate = disks[name].log_end, dict.fromkeys([*members, *configurations[name].members])
        if not proves_complete(log_end, copies, configurations[name].voters, electorate):
            others = [peer for peer in electorate if peer not in copies or not copies[peer].vouches_for(log_end)]
            failures[name] = f"its log may lack entries that {', '.join(others)} acknowledged"
        elif (failure := try_copy(name)) is None:
            return name
        else:
            # A start would quarantine its files.
            failures[name] = failure
            copies[name] = DiskCopy(committed=copies[name].committed, lost_end=copies[name].stored_end)
    return None


def list_restored_fields(superblock: Superblock, member_id: int, history_id: int | None) -> dict[str, Any]:
    """Return the changes to the superblock of a restored copy. Both IDs must be random.

    With a `history_id`, every member gets the copy. Without, the copy waits until it has seen the other members.
    """
    fields: dict[str, Any] = {"member_id": member_id, "parent_history_id": NO_HISTORY}
    # The new history begins with the members of the cluster that starts on the copy.
    fields |= {"founding_members": (), "restored_member_ids": ()}
    # The other replicas proved the copy complete, even if its own disk had lost an entry.
    fields["lost_end"] = NO_ENTRY
    # Without a parent, the copy of a group that never had a leader would be blank, and join any history.
    parent_history_id = superblock.history_id or LEGACY_HISTORY
    if history_id is None:
        return fields | {"status": Status.RESTORED, "history_id": parent_history_id}
    fields["restored_member_ids"] = (member_id,)
    return fields | {"status": Status.MEMBER, "history_id": history_id, "parent_history_id": parent_history_id}
