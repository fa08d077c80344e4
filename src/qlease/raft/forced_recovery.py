"""The operator's side of a forced recovery, without I/O: a restore of one group from its best running replica.

It MAY LOSE ACKNOWLEDGED DATA that only absent or damaged disks hold, so nothing starts it but an operator. It destroys
no readable byte. See journal/recovery.md.
"""

from collections.abc import Mapping, Sequence
from typing import Final

from msgspec.structs import replace

from qlease.model.errors import ConflictError
from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.protocol.outage import describe_history_conflict, describe_unwritable_disks
from qlease.protocol.quorum import is_majority
from qlease.raft.messages import BeginHistory, RecoveryOrder, RecoveryStatus
from qlease.storage.superblock import NO_HISTORY, StartAction, Status

# In election timeouts. Candidates get the entries that only their peers' damaged or detached files have within this.
_SETTLING_FACTOR: Final = 10


class ForcedRecovery:
    """Starts from the `statuses` of the running `members`, who become the voters. `history_id` must be random.

    Call `advance` with fresh statuses, and send its orders, until `is_finished`. Orders may be lost or repeated, and
    a new instance takes over from an interrupted one. Both raise `ConflictError` if the group cannot be recovered.
    Unless it `may_become_empty`, that includes a group whose disks have had entries of which none can be replayed.
    """

    def __init__(
        self,
        members: Sequence[str],
        statuses: Mapping[str, RecoveryStatus],
        history_id: int,
        election_timeout_ns: int,
        may_become_empty: bool = True,
    ) -> None:
        self._may_become_empty = may_become_empty
        self._settling_ns = _SETTLING_FACTOR * election_timeout_ns
        # The most recent exact log, and since when no peer has extended it.
        self._exact_end: EntryId | None = None
        self._exact_end_ns = 0
        self.participants = [name for name, status in statuses.items() if status.can_write]
        self._unwritable = {name: status for name, status in statuses.items() if not status.can_write}
        self._history_id = history_id
        self._parent_history_id = _find_common_history(statuses)
        self._survivor: str | None = None
        self._beginning = BeginHistory(history_id, self._parent_history_id, NO_ENTRY, tuple(members))
        # The replicas whose data is not a prefix of the survivor's, and those that have the new history.
        self._diverged_names: set[str] = set()
        self._finished_names: set[str] = set()
        if not is_majority(self.participants, members):
            missing_names = [name for name in members if name not in statuses]
            raise ConflictError(
                describe_unwritable_disks(list(self._unwritable))
                if self._unwritable
                else f"it needs a majority: start {' or '.join(missing_names)}, even on an empty disk"
            )
        self._check_unwritable_disks(max(_get_best_end(statuses[name]) for name in self.participants))

    @property
    def is_finished(self) -> bool:
        return not self.list_unfinished_names()

    def list_unfinished_names(self) -> list[str]:
        return [name for name in self.participants if name not in self._finished_names]

    def advance(self, statuses: Mapping[str, RecoveryStatus], now_ns: int) -> dict[str, RecoveryOrder]:
        statuses = {
            name: item for name, item in statuses.items() if name in self.participants and not item.is_restarting
        }
        self._finished_names.update(name for name, item in statuses.items() if item.history_id == self._history_id)
        actions = self._salvage_replicas(statuses, now_ns) if self._survivor is None else {}
        if self._survivor is not None:
            # The others discard nothing until the survivor has the new history.
            names = self.list_unfinished_names() if self._survivor in self._finished_names else [self._survivor]
            for name in filter(statuses.__contains__, names):
                needs_reset = name in self._diverged_names and not statuses[name].is_blank
                actions[name] = StartAction.RESET if needs_reset else self._beginning
        return {name: self._build_order(name, statuses[name], action) for name, action in actions.items()}

    def _build_order(self, name: str, status: RecoveryStatus, action: StartAction | BeginHistory) -> RecoveryOrder:
        needs_merge = action == StartAction.SALVAGE and status.status == Status.SALVAGED
        source_names = tuple(sorted(peer for peer in self.participants if needs_merge and peer != name))
        return RecoveryOrder(status.incarnation, status.history_id, action, source_names)

    def _salvage_replicas(
        self, statuses: Mapping[str, RecoveryStatus], now_ns: int
    ) -> dict[str, StartAction | BeginHistory]:
        """Salvage each disk that shows more than the best log has. Choose the survivor once none is left."""
        if len(statuses) < len(self.participants):
            return {}
        exact_ends = {name: status.log_end for name, status in statuses.items() if status.is_exact}
        exact_end = max(exact_ends.values(), default=NO_ENTRY)
        if exact_end != self._exact_end:
            self._exact_end, self._exact_end_ns = exact_end, now_ns
        unsalvaged = {name: status for name, status in statuses.items() if not status.status.is_salvaged}
        if names := [
            name for name, item in unsalvaged.items() if item.is_exact and item.copy.shows_more_than(exact_end)
        ]:
            return dict.fromkeys(names, StartAction.SALVAGE) if now_ns >= self._exact_end_ns + self._settling_ns else {}
        # An inexact state is better only if it has commits that no exact log reaches.
        later_indices = {
            name: status.copy.committed[1]
            for name, status in statuses.items()
            if not status.is_exact and (status.copy.committed[1] > exact_end[1] or not exact_ends)
        }
        if later_indices:
            # A rebuild fails the unfinished work, so a log that lacks no known commit is preferred.
            survivor = max(later_indices, key=lambda name: (_has_all_commits(name, statuses), later_indices[name]))
            if statuses[survivor].status == Status.SALVAGED:
                return {survivor: StartAction.SALVAGE}
            self._diverged_names = set(statuses) - {survivor}
        else:
            survivor = max(exact_ends, key=exact_ends.__getitem__)
            self._diverged_names = set(statuses) - set(exact_ends)
        self._check_unwritable_disks(statuses[survivor].log_end)
        if statuses[survivor].log_end == NO_ENTRY and len(unsalvaged) < len(statuses) and not self._may_become_empty:
            raise ConflictError(
                "no running replica has an intact snapshot or first log entry, so it would start empty. Start any "
                "missing replica, or restore a backup. To start it without its data, stop its replicas, move their "
                "directories elsewhere, start them and follow the instructions that they give"
            )
        self._survivor = survivor
        self._beginning = replace(self._beginning, first_log_end=statuses[survivor].log_end)
        return {}

    def _check_unwritable_disks(self, log_end: EntryId) -> None:
        if names := [name for name, status in self._unwritable.items() if status.log_end > log_end]:
            raise ConflictError(f"{names[0]} has the most recent log, but {describe_unwritable_disks(names)}")


def _has_all_commits(name: str, statuses: Mapping[str, RecoveryStatus]) -> bool:
    return not any(status.copy.contradicts(statuses[name].log_end) for status in statuses.values())


def _get_best_end(status: RecoveryStatus) -> EntryId:
    return max(status.copy.stored_end, status.copy.lost_end)


def _find_common_history(statuses: Mapping[str, RecoveryStatus]) -> int:
    """Terms and indices do not order the logs of two histories. One without an entry still counts as its parent."""
    holders = {name: item for name, item in statuses.items() if _get_best_end(item) != NO_ENTRY}
    if not holders:
        return NO_HISTORY
    first, *others = ({status.history_id, status.parent_history_id} for status in holders.values())
    if not (common_ids := first.intersection(*others) - {NO_HISTORY}):
        raise ConflictError(describe_history_conflict({name: status.committed_at for name, status in holders.items()}))
    # With the parent, an interrupted recovery can be repeated on the replicas that it had not reached.
    return max(common_ids, key=lambda item: any(status.parent_history_id == item for status in holders.values()))
