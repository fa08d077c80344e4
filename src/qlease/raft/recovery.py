"""Decides which history a replica belongs to, and whether it may take part in it. See journal/recovery.md.

| The disk holds | The replica |
|---|---|
| A history's data | Takes part, and ignores the peers of any other history |
| Nothing | Adopts the history of any leader. If all members are empty, their first leader draws one |
| A restored copy | Waits until it has seen that the whole deployment was restored, and then begins a history |
| Salvaged data | Waits for the forced recovery that has salvaged it |
"""

import hashlib
import logging
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Final

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.copies import NO_ENTRY, DiskCopy
from qlease.protocol.layout import get_group_name
from qlease.raft.member import Member
from qlease.raft.messages import (
    Append,
    BeginHistory,
    MergeReply,
    MergeRequest,
    Message,
    RecoveryOrder,
    RecoveryQuery,
    RecoveryReport,
    RecoveryStatus,
    VoteReply,
    VoteRequest,
)
from qlease.raft.row_merge import RowMerge, answer_merge_request
from qlease.storage.encoding import RestartRequiredError
from qlease.storage.job_queue import NEVER
from qlease.storage.superblock import NO_HISTORY, Status

_QUERY_INTERVAL_NS: Final = 200 * MILLISECOND
# What a peer has said counts for this long, or for ten election timeouts if those are longer.
_MIN_EXPIRY_NS: Final = 2 * SECOND
_LOG_INTERVAL_NS: Final = 10 * SECOND

_logger = logging.getLogger(__name__)


class Recovery:
    """`leave_history` must end the replica's present role."""

    def __init__(self, member: Member, leave_history: Callable[[], None]) -> None:
        # The members of each group of the deployment. A restore must include all of them.
        self.groups: Sequence[Sequence[str]] = [member.membership.founding_members]
        # The `Layout.generation` and `testbed_version` of the data at the start. A shard gets both from the catalog.
        self.layout_versions: tuple[int, ...] = ()
        # Whether something outside the replica's directory shows that its group has had data.
        self.has_had_data = False
        # Whether the catalog says that the group is being added. Any earlier one of its name is then abandoned.
        self.is_new_group = False
        self._member = member
        self._leave_history = leave_history
        self._expiry_ns = max(_MIN_EXPIRY_NS, 10 * member.election_timeout_ns)
        # By sender, with the time of arrival.
        self._reports: dict[str, tuple[RecoveryStatus, int]] = {}
        self._foreign_peers: dict[str, int] = {}
        self._foreign_leader: str | None = None
        self._merge: RowMerge | None = None
        self._query_ns = 0
        self._log_ns = member.environment.read_clock() + _LOG_INTERVAL_NS

    @property
    def is_suspended(self) -> bool:
        """Whether the replica must neither send nor accept any message of Raft."""
        superblock = self._member.storage.superblock
        return superblock.status not in (Status.EMPTY, Status.MEMBER) or superblock.start_action is not None

    @property
    def is_erased(self) -> bool:
        """Whether the replica has lost all data of a group that had some. It then supports no empty leader."""
        member = self._member
        if member.storage.superblock.status != Status.EMPTY or self.is_new_group:
            return False
        return (self.has_had_data or member.membership.has_replacement) and member.is_blank

    def accept_message(self, sender: str, message: Message) -> bool:
        """Return whether the replica should handle `message`, after adopting its history if the disk is blank."""
        # The sender may have joined in entries that this replica lacks.
        member, is_own_group = self._member, get_group_name(sender) == get_group_name(self._member.name)
        if isinstance(message, RecoveryQuery):
            member.send(sender, RecoveryReport(member.term, self.build_status()))
        elif isinstance(message, RecoveryReport):
            self._reports[sender] = message.status, member.environment.read_clock()
        elif isinstance(message, MergeRequest):
            if is_own_group:
                answer_merge_request(member, sender, message)
        elif isinstance(message, MergeReply):
            if self._merge is not None:
                self._merge.handle_reply(sender, message)
        elif is_own_group and not self.is_suspended:
            if isinstance(message, VoteRequest) and message.founding_end == NO_ENTRY:
                # An empty candidate would begin a history of its own.
                is_own_history = message.history_id == member.storage.superblock.history_id
                # A replacement knows only that the group has had a leader, which may have committed nothing.
                is_refused = self.is_erased and (self.has_had_data or message.history_id == NO_HISTORY)
                return not is_refused and (is_own_history or member.is_blank)
            if isinstance(message, VoteRequest | Append) and message.history_id == member.storage.superblock.history_id:
                self._check_divergence(sender, message)
            if message.history_id in (member.storage.superblock.history_id, NO_HISTORY):
                self._foreign_peers.pop(sender, None)
                return True
            if member.is_blank:
                if isinstance(message, Append) and message.term >= member.term:
                    member.adopt_history(message.history_id, (0, message.commit_index))
                return isinstance(message, Append | VoteRequest | VoteReply)
            self._foreign_peers[sender] = member.environment.read_clock()
            self._foreign_leader = sender if isinstance(message, Append) else self._foreign_leader
        return False

    def advance(self, now_ns: int) -> int:
        member, storage = self._member, self._member.storage
        if storage.superblock.start_action is not None and storage.is_superblock_durable:
            raise RestartRequiredError(f"{member.name} restarts to {storage.superblock.start_action} its files")
        if now_ns >= self._log_ns:
            self._log_ns = now_ns + _LOG_INTERVAL_NS
            if reason := self.find_wait_reason():
                _logger.error("this replica waits: %s", reason)
        if self._merge is not None:
            return self._merge.advance(now_ns)
        is_restored = storage.superblock.status == Status.RESTORED
        if not (is_restored or self.is_erased):
            return NEVER
        if is_restored:
            self._try_finish_restore()
        if now_ns >= self._query_ns:
            self._query_ns = now_ns + _QUERY_INTERVAL_NS
            for name in (name for group in self.groups for name in group) if is_restored else member.peers:
                if name != member.name:
                    member.send(name, RecoveryQuery(member.term))
        return self._query_ns

    def execute_order(self, order: RecoveryOrder) -> None:
        """Carry out an operator's order, if it was decided for this process in its present history."""
        member, storage, action = self._member, self._member.storage, order.action

        def is_addressed() -> bool:
            return (order.incarnation, order.history_id) == (member.incarnation, storage.superblock.history_id)

        def begin_history() -> None:
            if is_addressed() and isinstance(action, BeginHistory):
                _logger.warning("%s begins a new history at entry %d", member.name, action.first_log_end[1])
                self._leave_history()
                self._foreign_peers.clear()
                member.found_history(action)

        if is_addressed() and isinstance(action, BeginHistory):
            self._merge = None
            storage.abandon_losses(begin_history)
        elif is_addressed() and order.source_names:
            if self._merge is None or self._merge.source_names != order.source_names:
                self._merge = RowMerge(member, order.source_names)
        elif is_addressed():
            self._merge = None
            self._leave_history()
            storage.update_superblock(start_action=action)

    def build_status(self, has_leader: bool = False, can_write: bool = True) -> RecoveryStatus:
        member, superblock, log = self._member, self._member.storage.superblock, self._member.log
        return RecoveryStatus(
            incarnation=member.incarnation,
            member_id=superblock.member_id,
            status=superblock.status,
            history_id=superblock.history_id,
            parent_history_id=superblock.parent_history_id,
            restored_member_ids=superblock.restored_member_ids,
            # A blank replica drops its entries when it joins a history.
            copy=DiskCopy(is_empty=True) if member.is_blank else member.storage.describe_copy(),
            log_end=NO_ENTRY if member.is_blank else log.end,
            committed_at=log.get_position(log.commit_index).time_ns / SECOND,
            is_blank=member.is_blank,
            is_erased=self.is_erased,
            is_exact=superblock.is_exact,
            is_restarting=superblock.start_action is not None,
            has_leader=has_leader,
            can_write=can_write,
            layout_versions=self.layout_versions,
        )

    def list_conflicting_peers(self) -> list[str]:
        """Return the peers whose recent messages were of another history."""
        oldest_ns = self._member.environment.read_clock() - self._expiry_ns
        return sorted(peer for peer, time_ns in self._foreign_peers.items() if time_ns > oldest_ns)

    def find_wait_reason(self) -> str | None:
        """Return the cause and the remedy if only an operator can let the replica join. Anyone may read the text."""
        member, status, reports = self._member, self._member.storage.superblock.status, self._list_reports()
        if member.membership.is_removed:
            return "it has been removed from its group. Stop it, and delete its directory"
        if status == Status.RESTORED:
            problem = find_restore_problem(member.name, self.groups, reports) or "it has not yet joined its peers"
            return (
                f"it was restored, but {problem}. Start the missing hosts, or else stop every host, empty every data "
                "directory and repeat the restore. `qlease cluster force-recovery` ends the wait, and may lose data"
            )
        if status.is_salvaged:
            return "a forced recovery has not finished. Repeat it or, if the group has a leader, empty this directory"
        foreign_peers = self.list_conflicting_peers()
        if member.has_quorum(foreign_peers) or self._foreign_leader in foreign_peers:
            return (
                f"it has committed other entries than {', '.join(foreign_peers)}. After a forced recovery or a "
                "restore, start each replica that was not part of it with an empty directory, and likewise each whose "
                "disk was rolled back"
            )
        if self.is_erased and all(report.is_blank for report in reports.values()):
            return _describe_missing_data(member.name, [peer for peer in member.peers if peer not in reports])
        return None

    def _check_divergence(self, candidate: str, request: VoteRequest | Append) -> None:
        """Leave the history if old disks have continued it without `candidate`. No peer has the new history ID."""
        if (member := self._member).has_diverged_from(candidate, request):
            _logger.error(
                "%s has committed entries without %s, which joined in entries that this disk has lost. It leaves its "
                "group, and the requests that it served since its start are void. Start it with an empty directory",
                member.name,
                candidate,
            )
            self._leave_history()
            member.storage.update_superblock(history_id=member.generate_id(), parent_history_id=NO_HISTORY)

    def _list_reports(self) -> dict[str, RecoveryStatus]:
        oldest_ns = self._member.environment.read_clock() - self._expiry_ns
        reports = {name: status for name, (status, time_ns) in self._reports.items() if time_ns > oldest_ns}
        return reports | {self._member.name: self.build_status()}

    def _try_finish_restore(self) -> None:
        member, reports = self._member, self._list_reports()
        if find_restore_problem(member.name, self.groups, reports) is not None:
            return
        restored = select_current_restore(member.name, reports)
        in_group = [restored[name] for name in member.membership.founding_members if name in restored]
        begun_ids = [status.history_id for status in in_group if status.status != Status.RESTORED]
        member.storage.update_superblock(
            status=Status.MEMBER,
            history_id=begun_ids[0] if begun_ids else derive_history_id([status.member_id for status in in_group]),
            parent_history_id=member.storage.superblock.history_id,
            restored_member_ids=tuple(sorted(status.member_id for status in restored.values())),
        )


def derive_history_id(nonces: Sequence[int]) -> int:
    """Return the ID that everyone computes who knows the same random `nonces`."""
    return int.from_bytes(hashlib.sha256(repr(sorted(nonces)).encode()).digest()[:7]) + 2


def select_current_restore(name: str, reports: Mapping[str, RecoveryStatus]) -> dict[str, RecoveryStatus]:
    """Return the restored replicas that still wait, or that any replica has confirmed together with replica `name`.

    Any other is left from an earlier restore, and has its own history.
    """
    confirmations = (report.restored_member_ids for report in reports.values())
    current_ids = {item for member_ids in confirmations if reports[name].member_id in member_ids for item in member_ids}
    return {
        peer: report
        for peer, report in reports.items()
        if report.status == Status.RESTORED or (report.restored_member_ids and report.member_id in current_ids)
    }


def find_restore_problem(
    name: str, groups: Sequence[Sequence[str]], reports: Mapping[str, RecoveryStatus]
) -> str | None:
    """Return why the restored replica `name` must not join its group, given the `reports` of those that answer.

    The replicas of a group that was left out are all empty, and would look like a new group.
    """
    restored = select_current_restore(name, reports)
    own_group = next(group for group in groups if name in group)
    if any(restored[peer].status != Status.RESTORED for peer in own_group if peer in restored):
        return None
    fitting_names = {peer for peer, report in restored.items() if report.history_id == reports[name].history_id}
    data_names = [peer for peer in own_group if peer in reports and not reports[peer].is_blank]
    if other_names := [peer for peer in data_names if peer not in fitting_names]:
        return (
            f"{', '.join(other_names)} hold data that was not restored with this replica. They may have "
            "acknowledged requests that the backup lacks, so back them up before you empty them"
        )
    if silent_names := [peer for peer in own_group if peer not in reports]:
        return f"{', '.join(silent_names)} do not answer"
    for group in groups:
        if restored.keys().isdisjoint(group):
            return f"no running replica of {get_group_name(group[0])} was restored with this replica"
    for peer in sorted(restored.keys() - own_group) if get_group_name(name) == "catalog" else ():
        if any(map(operator.gt, restored[peer].layout_versions, reports[name].layout_versions)):
            return (
                f"the backup of {peer} has a change of the shards, the workers or the testbed that the catalog's "
                "lacks. Restore a backup of the catalog that was taken after those of the shards"
            )
    return None


def _describe_missing_data(name: str, silent_names: Sequence[str]) -> str:
    cause = f"its directory is empty although {get_group_name(name)} has had data, and"
    if silent_names:
        return f"{cause} it needs that of {' or '.join(silent_names)}, which must be started"
    return (
        f"{cause} so are those of its peers. Restore a backup on the hosts that it was taken from, or start the group "
        "without its data: `qlease cluster force-recovery --accept-data-loss`"
    )
