"""The leader's view of one follower, and the sending side of replication."""

from qlease.raft.member import Member
from qlease.raft.messages import Append, AppendReply, DetachedReply, TransferReply
from qlease.raft.replication.detached_replication import DetachedSender
from qlease.raft.replication.fan_out import FanOut
from qlease.raft.replication.snapshots import Snapshotter
from qlease.raft.replication.transfer import TransferSender
from qlease.raft.replication.transfer_source import TransferSource
from qlease.storage.encoding import Entry

# A follower that catches up gets this much in one step of the leader, and the rest of its window in the next ones.
_MAX_STEP_BYTES = 1 << 19


class PeerProgress:
    """Pipelines entries to `peer`. Everything known about the peer belongs to one of its incarnations."""

    def __init__(self, member: Member, snapshotter: Snapshotter, fan_out: FanOut, peer: str, now_ns: int) -> None:
        self.peer = peer
        self.incarnation = 0
        # Whether its acknowledgements count toward a quorum.
        self.is_counted = False
        self.contact_ns = now_ns
        self.match_index = 0
        self.applied_index = 0
        self.recovery_index = 0
        self.free_disk_bytes: int | None = None
        self.disk_id: int | None = None
        self.transfer: TransferSender | None = None
        self.finished_transfer_count = 0
        self.detached_sender: DetachedSender | None = None
        # Like `match_index`, but the peer may lack entries that were committed without it.
        self.detached_index = 0
        self._member = member
        self._snapshotter = snapshotter
        self._fan_out = fan_out
        self._sent_index = self._window_start_index = member.log.last_index
        self._transferred_index = 0
        self._generation = 0
        self._grace_ns = self._load_grace_ns = 0
        self._heartbeat_ns = self._append_ns = now_ns
        self.heartbeat_interval_ns = member.heartbeat_interval_ns

    def handle_reply(self, reply: AppendReply, now_ns: int) -> None:
        log = self._member.log
        if reply.incarnation != self.incarnation:
            self.incarnation, self.is_counted, self.transfer = reply.incarnation, False, None
            self.match_index = self.applied_index = self._transferred_index = self.detached_index = 0
            self.detached_sender = None
            # The next entry is certainly proposed after this incarnation started.
            self.recovery_index = 0 if reply.is_voter else log.last_index + 1
        self.contact_ns, self.free_disk_bytes, self.disk_id = now_ns, reply.free_disk_bytes, reply.disk_id
        self.is_counted |= reply.is_voter
        self.applied_index = max(self.applied_index, reply.applied_index)
        self._transferred_index = max(self._transferred_index, reply.transferred_index)
        self.match_index = max(self.match_index, reply.match_index)
        self._sent_index = max(self._sent_index, self.match_index)
        self._window_start_index = max(self._window_start_index, self.match_index)
        if self.match_index >= log.base.index and self.transfer and self._snapshotter.is_recent(self.applied_index):
            self.transfer = None
        # One lost append makes the follower reject all that follow it. Only the first rejection rewinds.
        needs_snapshot = self.transfer is not None and self._sent_index < log.base.index
        if reply.retry_index is not None and reply.generation == self._generation and not needs_snapshot:
            self._rewind(reply.retry_index, now_ns)

    def handle_transfer_reply(self, reply: TransferReply, now_ns: int) -> None:
        if self.transfer is not None:
            self.transfer.handle_reply(reply, now_ns)
            if (resume_index := self.transfer.resume_index) is not None:
                self.applied_index = max(self.applied_index, resume_index)
                if self._window_start_index < max(resume_index, self._member.log.base.index):
                    self._rewind(resume_index, now_ns)
                self.transfer, self.finished_transfer_count = None, self.finished_transfer_count + 1

    def handle_detached_reply(self, reply: DetachedReply) -> None:
        if reply.incarnation == self.incarnation:
            self.detached_index = max(self.detached_index, reply.stored_index)
            if self.detached_sender is not None:
                self.detached_sender.handle_reply(reply)

    def advance_heartbeat_deadline(self) -> None:
        """Find a lost append or reply sooner, because a commit waits for this peer."""
        self._heartbeat_ns = min(self._heartbeat_ns, self._append_ns + self._member.resend_interval_ns)

    def request_heartbeat(self, now_ns: int) -> None:
        self._heartbeat_ns = now_ns

    def is_far_behind(self) -> bool:
        """Return whether the peer needs a snapshot, or more than a window of entries, to reach the commit index."""
        log, index = self._member.log, self._window_start_index
        return index < log.base.index or log.count_bytes(index, log.commit_index) > self._member.limits.window_bytes

    def advance(self, now_ns: int, grace_ns: int, load_grace_ns: int, pause_ns: int) -> int:
        """A new `grace_ns` is announced at once. `load_grace_ns` waits for an append. `pause_ns` slows a transfer."""
        member, log, self._load_grace_ns = self._member, self._member.log, load_grace_ns
        if grace_ns != self._grace_ns:
            self._grace_ns, self._heartbeat_ns = grace_ns, now_ns
        sent_index = self._sent_index
        while (
            log.base.index <= self._window_start_index <= self._sent_index < log.last_index
            and log.count_bytes(self._window_start_index, self._sent_index) < member.limits.window_bytes
        ):
            if log.count_bytes(sent_index, self._sent_index) >= _MAX_STEP_BYTES:
                return now_ns
            entries = log.list_entries(self._sent_index + 1, member.limits.message_bytes)
            self._send_append(entries, now_ns)
            self._sent_index += len(entries)
        if now_ns >= self._heartbeat_ns:
            self._send_append([], now_ns)
        silence_ns = now_ns - self.contact_ns
        if self.transfer is None:
            if self._needs_transfer(now_ns) and silence_ns < member.election_timeout_ns:
                source = TransferSource(member, self._snapshotter, max(self.applied_index, self._transferred_index))
                self.transfer = TransferSender(member, source, self.peer, self.incarnation)
        elif silence_ns > 100 * member.election_timeout_ns:
            self.transfer = None
        return (
            self._heartbeat_ns
            if self.transfer is None
            else min(self._heartbeat_ns, self.transfer.advance(now_ns, pause_ns))
        )

    def _needs_transfer(self, now_ns: int) -> bool:
        if self._sent_index < self._member.log.base.index:
            return True
        # Before the first match, `applied_index` may be unknown. The lag is estimated once per append, not per step.
        return (
            self.match_index > 0
            and self._append_ns == now_ns
            and self._snapshotter.is_replay_too_slow(self.applied_index)
        )

    def _rewind(self, index: int, now_ns: int) -> None:
        self._generation += 1
        self._sent_index = self._window_start_index = min(max(index, self.match_index), self._member.log.last_index)
        if self._sent_index >= self._member.log.base.index:
            self._heartbeat_ns = now_ns

    def _send_append(self, entries: list[Entry], now_ns: int) -> None:
        member, log = self._member, self._member.log
        previous_index = max(self._sent_index, log.base.index)
        append = Append(
            member.term,
            previous_index,
            log.get_term(previous_index),
            entries,
            log.commit_index,
            member.clock.read_leader_time(),
            self._generation,
            self.incarnation,
            self.recovery_index,
            max(self._grace_ns, self._load_grace_ns),
            member.membership.founding_members,
            member.clock.origin_term,
        )
        self._fan_out.add_append(self.peer, append)
        self._append_ns, self._heartbeat_ns = now_ns, now_ns + self.heartbeat_interval_ns
