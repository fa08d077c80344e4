"""The receiving side of replication."""

from typing import Final

from qlease.model.time_units import SECOND
from qlease.raft.member import Member
from qlease.raft.messages import Append, AppendReply, DetachedAppend
from qlease.raft.replication.detached_replication import DetachedReceiver
from qlease.raft.replication.snapshots import Snapshotter
from qlease.raft.replication.transfer import TransferReceiver
from qlease.storage.encoding import StorageError

# Detached entries leave this multiple of their size free, because only the end of a transfer releases them.
_DETACHED_FREE_SPACE_FACTOR: Final = 8


class Follower:
    """Follows one leader in one term."""

    def __init__(self, member: Member, leader: str, term: int, snapshotter: Snapshotter) -> None:
        self.leader = leader
        self.term = term
        self.receiver = TransferReceiver(member, leader, snapshotter)
        self._member = member
        self._detached_receiver = DetachedReceiver(member, leader, term)
        # The log is known to equal this leader's up to here.
        self._verified_index = 0
        self._acknowledged_index = 0
        self._generation = 0
        self._recovery_index = self._leader_commit_index = 0
        self._is_reply_due = False
        self._free_bytes = self._disk_check_ns = self._replied_ns = 0

    @property
    def has_committed_entries(self) -> bool:
        """Whether the log has every entry that the last append called committed."""
        return self._verified_index >= self._leader_commit_index

    def handle_append(self, append: Append) -> None:
        member, log = self._member, self._member.log
        member.clock.follow_leader(append.log_time_ns, append.origin_term)
        if append.founding_members != member.storage.superblock.founding_members:
            member.storage.update_superblock(founding_members=append.founding_members)
        self._generation, self._leader_commit_index = append.generation, append.commit_index
        if append.incarnation == member.incarnation:
            self._recovery_index = self._recovery_index or append.recovery_index
        index = append.previous_index
        if index > log.last_index or (index >= log.base.index and log.get_term(index) != append.previous_term):
            self._send_reply(self._find_retry_index(index))
            return
        for entry in append.entries:
            index += 1
            if log.base.index < index <= log.last_index and log.get_term(index) != entry.term:
                self._check_uncommitted(index)
                log.truncate(index - 1)
            if index > log.last_index:
                log.append(entry)
        self._verified_index = max(self._verified_index, index)
        self.learn_commit_index(append.commit_index)
        # New entries are acknowledged when they are durable. Behind a slow write, the reply shows liveness instead.
        self._is_reply_due |= not append.entries or not log.jobs.is_idle or index <= log.durable_index

    def handle_detached_append(self, append: DetachedAppend) -> None:
        # Detached entries need a majority to have the entries before them. A history's first log may be on one disk.
        has_first_log = self._member.log.durable_index >= self._member.storage.superblock.first_log_index
        if (
            has_first_log
            and self._member.log.detached.durable_bytes * _DETACHED_FREE_SPACE_FACTOR < self._get_free_bytes()
        ):
            self._detached_receiver.handle_append(append)

    def confirm_contact(self) -> None:
        """Reply as to a heartbeat, unless a reply is recent."""
        member = self._member
        self._is_reply_due |= member.environment.read_clock() - self._replied_ns > member.heartbeat_interval_ns

    def learn_commit_index(self, index: int) -> None:
        log = self._member.log
        log.commit_index = max(log.commit_index, min(index, self._verified_index))

    def advance(self) -> None:
        member = self._member
        if not member.is_voter:
            member.finish_recovery(self._recovery_index)
            self._is_reply_due |= member.is_voter
        if member.log.detached.durable_bytes:
            self._detached_receiver.release_entries(self._get_match_index())
        if self._is_reply_due or self._get_match_index() > self._acknowledged_index:
            self._send_reply(None)

    def _get_match_index(self) -> int:
        return min(self._verified_index, self._member.log.durable_index)

    def _find_retry_index(self, previous_index: int) -> int:
        """Return the last index that may match, skipping the whole conflicting term."""
        log = self._member.log
        if previous_index > log.last_index:
            return log.last_index
        self._check_uncommitted(previous_index)
        index, conflicting_term = previous_index, log.get_term(previous_index)
        while index > log.commit_index and log.get_term(index) == conflicting_term:
            index -= 1
        return index

    def _check_uncommitted(self, index: int) -> None:
        if index <= self._member.log.commit_index:
            raise StorageError(
                f"leader {self.leader} lacks entry {index}, which {self._member.name} has committed. After a forced "
                "recovery or a restore, start this replica with an empty directory"
            )

    def _send_reply(self, retry_index: int | None) -> None:
        member = self._member
        self._is_reply_due, self._acknowledged_index = False, self._get_match_index()
        self._replied_ns = member.environment.read_clock()
        reply = AppendReply(
            member.term,
            member.incarnation,
            member.is_voter,
            self._generation,
            self._acknowledged_index,
            member.applied_index,
            retry_index,
            member.transferred_index,
            None if member.log.jobs.is_blocked else self._get_free_bytes(),
            member.storage.disk_id,
        )
        member.send(self.leader, reply)

    def _get_free_bytes(self) -> int:
        if (now_ns := self._member.environment.read_clock()) >= self._disk_check_ns:
            self._free_bytes, self._disk_check_ns = self._member.storage.get_free_bytes(), now_ns + SECOND // 2
        return self._free_bytes
