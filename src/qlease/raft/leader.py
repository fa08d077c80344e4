"""What a replica does during one term as leader: batch, replicate, commit, and step down."""

import logging
from typing import Final

from qlease.model.time_units import SECOND
from qlease.protocol.quorum import Configuration
from qlease.raft.member import Member
from qlease.raft.membership import check_change
from qlease.raft.messages import AppendReply, DetachedReply, TimeoutNow, TransferReply, VoteReply
from qlease.raft.replication.deltas import DeltaSender
from qlease.raft.replication.detached_replication import DetachedSender
from qlease.raft.replication.fan_out import FanOut
from qlease.raft.replication.progress import PeerProgress
from qlease.raft.replication.proposals import ProposalQueue
from qlease.raft.replication.snapshots import Snapshotter
from qlease.storage.encoding import Entry
from qlease.storage.job_queue import NEVER

NO_QUORUM: Final = "it cannot reach a majority of voters"
# Durations as multiples of the election timeout.
_QUORUM_TIMEOUT_FACTOR: Final = 2
# A leader that fails during a snapshot is replaced this much later, so the grace must leave time for a failover.
_MIN_GRACE_FACTOR: Final = 1.5
_MAX_GRACE_FACTOR: Final = 10
# Applying a command of this many fragments may stall the process beyond the election timeout.
_LONG_COMMAND_FRAGMENT_COUNT: Final = 8
# A successor may be this many entries behind in applying when a leadership transfer starts.
_MAX_SUCCESSOR_LAG: Final = 16
# A leader applies committed entries without its own disk once that lags for the election timeout divided by this.
_DISK_WAIT_DIVISOR: Final = 3
# A loaded leader asks its followers to wait for this multiple of the recent peak of its lateness, which halves in the
# given number of election timeouts. Replacing it would stop the group for longer than its slow steps do.
_LATENESS_FACTOR: Final = 4
_LATENESS_HALF_LIFE_FACTOR: Final = 15
# While the load lasts, such steps recur, so the announced grace remembers them this many times longer.
_LOADED_MEMORY_FACTOR: Final = 30
# And it covers a lateness of this share of the election timeout, because a loaded leader's heartbeats are rarer.
_MIN_LOADED_LATENESS_SHARE: Final = 0.4
# A commit that has waited for the election timeout divided by this is blocked. The voters that lack it then get more
# heartbeats, and detached entries if they are far behind.
_COMMIT_WAIT_DIVISOR: Final = 2
# No commit waits for a learner, so its transfer gets the usual rate divided by this. One that outlasted the log is
# repeated at twice the rate.
_LEARNER_RATE_DIVISOR: Final = 8

_logger = logging.getLogger(__name__)


class Leader:
    """Created on winning an election, from the `grants` that won it."""

    def __init__(
        self, member: Member, snapshotter: Snapshotter, grants: dict[str, VoteReply], batch_interval_ns: int
    ) -> None:
        now_ns, log = member.environment.read_clock(), member.log
        self.proposals = ProposalQueue()
        self.first_index = log.last_index + 1
        self.deltas: DeltaSender | None = None
        self.fan_out = FanOut(member)
        self._member = member
        self._snapshotter = snapshotter
        self.batch_interval_ns = batch_interval_ns
        self._progress = {peer: PeerProgress(member, snapshotter, self.fan_out, peer, now_ns) for peer in member.peers}
        self._required_index = self.first_index
        # The first entry whose frame shows that the configuration is committed, once it is.
        is_committed = member.membership.configuration.index <= log.commit_index
        self._confirmation_index = self.first_index if is_committed else None
        self._entry_ns = self._batch_ns = self._advanced_ns = self._resumed_ns = self._stall_end_ns = now_ns
        self._successor: PeerProgress | None = None
        self._succession_deadline_ns = NEVER
        self._snapshot_ns: int | None = None
        # Since when the followers have committed more than this disk holds.
        self._disk_lag_start_ns = NEVER
        # The first steps of a term are its longest.
        self._lateness_ns, self._loaded_lateness_ns = member.election_timeout_ns / 2, 0.0
        self._replicated_ns = self._due_ns = now_ns
        if not member.list_missing_electors(grants):
            # Every replica compared logs and left all earlier terms, so what these incarnations forgot is irrelevant.
            for peer, progress in self._progress.items():
                if peer in grants:
                    progress.incarnation, progress.is_counted = grants[peer].incarnation, True
                    progress.recovery_index = self.first_index
        last_time_ns = log.get_position(log.last_index).time_ns
        member.clock.start_leading(member.term, grants.values(), len(member.voters), last_time_ns)

    @property
    def is_ready(self) -> bool:
        return self._member.applied_index >= self.first_index

    @property
    def is_settled(self) -> bool:
        """Whether the voters are the target, and each that responds has stored that this is committed."""
        member, index = self._member, self._confirmation_index
        if index is None or member.log.commit_index < index or self._is_changing_members():
            return False
        followers = self._list_storing_followers(member.environment.read_clock())
        return all(self._progress[peer].match_index >= index for peer in followers)

    @property
    def load_grace_ns(self) -> int:
        return self._convert_to_grace_ns(self._lateness_ns)

    @property
    def announced_grace_ns(self) -> int:
        return self._convert_to_grace_ns(max(self._lateness_ns, self._loaded_lateness_ns))

    @property
    def applicable_index(self) -> int:
        """The last entry to apply. A majority holds every committed one, so a slow disk here delays none for long."""
        member = self._member
        lag_ns = member.environment.read_clock() - self._disk_lag_start_ns
        is_disk_slow = lag_ns > member.election_timeout_ns // _DISK_WAIT_DIVISOR or member.log.jobs.is_blocked
        return member.log.commit_index if is_disk_slow else member.log.applicable_index

    @property
    def commit_wait_ns(self) -> int:
        """The age of the oldest uncommitted entry."""
        return self._measure_wait_ns(self._member.log.commit_index)

    def handle_reply(self, sender: str, reply: AppendReply | TransferReply | DetachedReply) -> None:
        progress, now_ns = self._progress.get(sender), self._member.environment.read_clock()
        if progress is None:
            return
        if isinstance(reply, TransferReply):
            progress.handle_transfer_reply(reply, now_ns)
        elif isinstance(reply, DetachedReply):
            progress.handle_detached_reply(reply)
        else:
            progress.handle_reply(reply, now_ns)
            self._required_index = max(self._required_index, progress.recovery_index)

    def is_late(self, now_ns: int) -> bool:
        """Return whether half of the followers' election timeout has passed since the last chance to send."""
        return now_ns - self._replicated_ns > self._member.election_timeout_ns // 2

    def list_unreachable_peers(self) -> list[str]:
        oldest_ns = self._member.environment.read_clock() - _QUORUM_TIMEOUT_FACTOR * self._member.election_timeout_ns
        return [peer for peer, progress in self._progress.items() if progress.contact_ns < oldest_ns]

    def list_follower_free_bytes(self) -> list[int]:
        unreachable_peers = self.list_unreachable_peers()
        followers = (progress for peer, progress in self._progress.items() if peer not in unreachable_peers)
        return [follower.free_disk_bytes for follower in followers if follower.free_disk_bytes is not None]

    def count_copies_per_disk(self) -> int:
        disk_ids = [self._member.storage.disk_id, *(progress.disk_id for progress in self._progress.values())]
        return max((disk_ids.count(disk_id) for disk_id in disk_ids if disk_id is not None), default=1)

    def update_commit_index(self) -> None:
        member, log = self._member, self._member.log
        voters = (progress for progress in self._progress.values() if progress.is_counted)
        matches = [(max(voter.match_index, voter.detached_index), voter.peer) for voter in voters]
        holders = []
        for index, name in sorted([(log.durable_index, member.name), *matches], reverse=True):
            if index <= log.commit_index:
                return
            holders.append(name)
            if member.has_quorum(holders) and member.may_commit(index):
                log.commit_index = index

    def replicate(self, now_ns: int) -> int:
        """Append a batch if one is due, send entries and heartbeats, and return the time of the next of these."""
        half_life_count = (now_ns - self._replicated_ns) / _LATENESS_HALF_LIFE_FACTOR / self._member.election_timeout_ns
        lateness_ns = min(now_ns - self._due_ns, self._member.election_timeout_ns)
        self._lateness_ns, self._replicated_ns = max(self._lateness_ns * 0.5**half_life_count, lateness_ns), now_ns
        min_lateness_ns = _MIN_LOADED_LATENESS_SHARE * self._member.election_timeout_ns
        remembered_ns = self._loaded_lateness_ns * 0.5 ** (half_life_count / _LOADED_MEMORY_FACTOR)
        self._loaded_lateness_ns = max(remembered_ns, lateness_ns, min_lateness_ns) * self._member.load.is_loaded(
            now_ns
        )
        self._change_members(now_ns)
        if self._has_batch() and now_ns >= self._batch_ns:
            self._append_batch(now_ns)
        due_ns = self._batch_ns if self._has_batch() else NEVER
        grace_ns, load_grace_ns, is_transfer_active = self._compute_grace(), self.load_grace_ns, False
        member, announced_grace_ns = self._member, self.announced_grace_ns
        is_blocked = self.commit_wait_ns > member.election_timeout_ns // _COMMIT_WAIT_DIVISOR
        heartbeat_interval_ns = self._compute_heartbeat_interval_ns(load_grace_ns)
        self.fan_out.choose_forwarders([] if is_blocked else self._list_sharing_followers(now_ns))
        for progress in self._progress.values():
            progress.heartbeat_interval_ns = heartbeat_interval_ns
            if is_blocked and progress.match_index <= member.log.commit_index:
                progress.advance_heartbeat_deadline()
                due_ns = min(due_ns, now_ns + member.resend_interval_ns)
            pause_ns = self._compute_transfer_pause(progress, now_ns) if progress.transfer else 0
            due_ns = min(due_ns, progress.advance(now_ns, grace_ns, announced_grace_ns, pause_ns))
            if progress.detached_sender is not None or progress.is_far_behind():
                due_ns = min(due_ns, self._send_detached_entries(progress, now_ns))
            is_transfer_active |= progress.transfer is not None and progress.transfer.source.snapshot is not None
        self.fan_out.send_appends()
        self._snapshotter.is_transfer_active = is_transfer_active
        self._due_ns = max(due_ns, now_ns)
        return self._get_next_due_ns()

    def replicate_if_due(self, now_ns: int) -> int:
        """Like `replicate`, if no reply has arrived since that ran. Only a proposal can then make it due sooner."""
        if self._has_batch():
            self._due_ns = min(self._due_ns, max(self._batch_ns, now_ns))
        return self.replicate(now_ns) if now_ns >= self._due_ns else self._get_next_due_ns()

    def shorten_batch_interval(self, interval_ns: int) -> None:
        self._batch_ns = min(self._batch_ns, self._entry_ns + interval_ns)

    def prepare_snapshot(self, now_ns: int) -> bool:
        """Warn the followers that creating a snapshot will stall this process. Return True once the warning is out."""
        if self._snapshot_ns is None:
            # The driver transmits between calls to `advance`.
            self._snapshot_ns = now_ns + self._member.election_timeout_ns // 100
            # Without a grace for snapshots, the followers' timeouts at least start with the snapshot.
            self._lateness_ns = max(self._lateness_ns, self._snapshotter.last_duration_ns)
            for progress in self._progress.values():
                progress.request_heartbeat(now_ns)
        if now_ns < self._snapshot_ns:
            return False
        self._snapshot_ns = None
        return True

    def cancel_snapshot(self) -> None:
        self._snapshot_ns = None

    def find_step_down_reason(self, now_ns: int) -> str | None:
        """Return why this replica has no majority that can commit, if so."""
        member, log, timeout_ns = self._member, self._member.log, self._member.election_timeout_ns
        if now_ns - self._advanced_ns > timeout_ns // 2:
            # This process was stalled, so replies may be waiting in its inbox.
            self._resumed_ns = now_ns
        self._advanced_ns = now_ns
        is_disk_lagging = log.durable_index < log.commit_index
        self._disk_lag_start_ns = min(self._disk_lag_start_ns, now_ns) if is_disk_lagging else NEVER
        if member.applier.fragment_count >= _LONG_COMMAND_FRAGMENT_COUNT:
            # The followers stall on this command after the leader has.
            self._stall_end_ns = now_ns + _MAX_GRACE_FACTOR * timeout_ns
        if log.jobs.is_blocked and not member.has_quorum(self._list_storing_followers(now_ns)):
            return "its disk rejects writes"
        oldest_ns = now_ns - _QUORUM_TIMEOUT_FACTOR * timeout_ns - member.compute_stall_grace_ns()
        if max(self._resumed_ns, self._stall_end_ns) >= oldest_ns:
            return None
        reachable = [peer for peer, item in self._progress.items() if item.is_counted and item.contact_ns >= oldest_ns]
        return None if member.has_quorum([member.name, *reachable]) else NO_QUORUM

    def request_leadership_transfer(self, now_ns: int, peer: str | None = None) -> bool:
        """Transfer leadership to `peer`, by default the most advanced voter. Return False if none is close enough."""
        if peer is not None:
            return peer in self._progress and self._start_leadership_transfer(self._progress[peer], now_ns)
        target = self._member.membership.list_target()
        successors = sorted(
            self._progress.values(), key=lambda item: (item.peer in target, item.applied_index), reverse=True
        )
        return any(self._start_leadership_transfer(successor, now_ns) for successor in successors)

    def advance_leadership_transfer(self, now_ns: int) -> bool:
        """Drain the log to the successor. Return True once it has been told to take over."""
        member, successor = self._member, self._successor
        if successor is None:
            return False
        if successor.is_counted and successor.match_index == member.applied_index == member.log.last_index:
            member.send(successor.peer, TimeoutNow(member.term))
            return True
        if now_ns >= self._succession_deadline_ns:
            self._successor, self._succession_deadline_ns = None, NEVER
        return False

    def _convert_to_grace_ns(self, lateness_ns: float) -> int:
        grace_ns = round(_LATENESS_FACTOR * lateness_ns) - self._member.election_timeout_ns
        return min(max(grace_ns, 0), self._member.max_load_grace_ns)

    def _get_next_due_ns(self) -> int:
        return min(self._due_ns, self._snapshot_ns or NEVER, self._succession_deadline_ns)

    def _is_changing_members(self) -> bool:
        membership = self._member.membership
        configuration = membership.configuration
        return bool(configuration.learners) or set(configuration.voters) != set(membership.list_target())

    def _change_members(self, now_ns: int) -> None:
        """Take one step toward the target, once the last step and an entry of this term are committed."""
        member, log = self._member, self._member.log
        if self._confirmation_index is None and member.membership.configuration.index <= log.commit_index:
            self._confirmation_index = self._required_index = log.last_index + 1
        if self._confirmation_index is None or not self.is_ready or self._successor is not None:
            return
        planned = None
        if self._is_changing_members():
            # Callers know only the target, so it leads as soon as it can.
            target = member.membership.list_target()
            # After a unanimous election, a follower counts before it knows that it may vote. It refuses to lead.
            peers = (item for item in self._progress.values() if item.applied_index >= item.recovery_index)
            successors = {item.peer for item in peers if member.name not in target}
            if any(self.request_leadership_transfer(now_ns, peer) for peer in target if peer in successors):
                return
            followers = self._list_storing_followers(now_ns)
            caught_up = [peer for peer in followers if self._has_recent_log(self._progress[peer])]
            planned = member.membership.plan_change(member.name, [member.name, *followers], [member.name, *caught_up])
        if member.name not in (planned or member.membership.configuration).members:
            # Its successor removes a leader.
            self.request_leadership_transfer(now_ns)
        elif planned is not None:
            self._append_configuration(planned, now_ns)

    def _append_configuration(self, configuration: Configuration, now_ns: int) -> None:
        member, previous = self._member, self._member.membership.configuration
        assert max(previous.index, self.first_index) <= member.log.commit_index
        check_change(previous, configuration)
        _logger.info("%s changes to voters %s, learners %s", member.name, configuration.voters, configuration.learners)
        self._append_batch(now_ns, configuration)
        self._confirmation_index = None
        self._progress = {
            peer: self._progress.get(peer) or PeerProgress(member, self._snapshotter, self.fan_out, peer, now_ns)
            for peer in member.peers
        }

    def _send_detached_entries(self, progress: PeerProgress, now_ns: int) -> int:
        """Send the newest entries to a voter that is far behind, for as long as no majority commits without it."""
        member, commit_index = self._member, self._member.log.commit_index
        sender = progress.detached_sender
        start_index = commit_index if sender is None else sender.start_index
        holders = [item.peer for item in self._progress.values() if item.is_counted and item.match_index > start_index]
        is_storing = progress.is_counted and now_ns - progress.contact_ns < member.election_timeout_ns
        is_blocked = self.commit_wait_ns > member.election_timeout_ns // _COMMIT_WAIT_DIVISOR
        if member.log.durable_index > start_index:
            holders.append(member.name)
        if progress.match_index >= commit_index or member.has_quorum(holders):
            progress.detached_sender = None
        elif sender is None and is_storing and is_blocked and progress.peer in member.voters:
            progress.detached_sender = DetachedSender(member, progress.peer)
        return NEVER if progress.detached_sender is None else progress.detached_sender.advance(now_ns)

    def _measure_wait_ns(self, stored_index: int) -> int:
        """Return the age of the oldest entry in memory that a replica with `stored_index` lacks."""
        log = self._member.log
        if stored_index >= log.last_index:
            return 0
        return self._member.clock.read_leader_time() - log.get_position(max(stored_index + 1, log.base.index)).time_ns

    def _start_leadership_transfer(self, successor: PeerProgress, now_ns: int) -> bool:
        member = self._member
        is_reachable = now_ns - successor.contact_ns < 2 * member.heartbeat_interval_ns
        is_reachable &= successor.free_disk_bytes is not None
        is_reachable &= successor.peer in member.voters
        if not (successor.is_counted and is_reachable and self._is_caught_up(successor)) or self.proposals.split_offset:
            return False
        self._successor, self._succession_deadline_ns = successor, now_ns + member.election_timeout_ns // 2
        return True

    def _compute_transfer_pause(self, progress: PeerProgress, now_ns: int) -> int:
        """Return the wait after each chunk. A transfer without which nothing commits is not slowed."""
        member, limits = self._member, self._member.limits
        if progress.peer not in member.voters:
            chunk_ns = limits.message_bytes * SECOND // limits.transfer_bytes_per_second
            return max(
                ((_LEARNER_RATE_DIVISOR >> progress.finished_transfer_count) - 1) * chunk_ns, self.load_grace_ns // 2
            )
        return self.load_grace_ns // 2 if member.has_quorum([member.name, *self._list_storing_followers(now_ns)]) else 0

    def _list_storing_followers(self, now_ns: int) -> list[str]:
        oldest_ns = now_ns - self._member.election_timeout_ns - self.load_grace_ns
        return [
            peer
            for peer, item in self._progress.items()
            if item.is_counted and item.transfer is None and item.free_disk_bytes is not None
            if item.contact_ns > oldest_ns
        ]

    def _list_sharing_followers(self, now_ns: int) -> list[str]:
        """Forwarding delays the commits a little, and saves nothing if the followers run on this machine."""
        member = self._member
        if not (member.may_share_messages and member.load.is_loaded(now_ns)) or self.count_copies_per_disk() > 1:
            return []
        oldest_ns = now_ns - member.election_timeout_ns * 2 // 3
        return [
            peer
            for peer in member.membership.rank_voters()
            if (item := self._progress.get(peer)) and item.is_counted and item.contact_ns > oldest_ns
            if item.transfer is None and self._has_recent_log(item)
        ]

    def _is_caught_up(self, progress: PeerProgress) -> bool:
        expected_index = self._member.log.commit_index if self.deltas is None else self.deltas.base_index
        return progress.applied_index + _MAX_SUCCESSOR_LAG >= expected_index and self._has_recent_log(progress)

    def _has_recent_log(self, progress: PeerProgress) -> bool:
        return self._measure_wait_ns(progress.match_index) <= self._member.election_timeout_ns

    def _compute_heartbeat_interval_ns(self, load_grace_ns: int) -> int:
        """A leader with a long batch interval is busy. Its next entry follows soon, and serves as the heartbeat."""
        interval_ns = self._member.heartbeat_interval_ns
        return min(max(interval_ns + load_grace_ns // 4, self.batch_interval_ns), interval_ns * 11 // 6)

    def _compute_grace(self) -> int:
        """Return the extension of the election timeout that covers a snapshot or a very long command."""
        timeout_ns = self._member.election_timeout_ns
        if self._member.applier.fragment_count >= _LONG_COMMAND_FRAGMENT_COUNT:
            return _MAX_GRACE_FACTOR * timeout_ns
        if self._snapshot_ns is None:
            return 0
        grace_ns = max(2 * self._snapshotter.last_duration_ns, round(_MIN_GRACE_FACTOR * timeout_ns))
        return min(grace_ns, _MAX_GRACE_FACTOR * timeout_ns, self._member.max_snapshot_grace_ns)

    def _has_batch(self) -> bool:
        member, log = self._member, self._member.log
        if log.last_index < self.first_index:
            return True
        if self._successor is not None or not (self.proposals.waiting or log.last_index < self._required_index):
            return False
        if member.applied_index < (applicable_index := self.applicable_index):
            # Entries must not queue for a slow state machine. Proposals that wait instead share one entry.
            return False
        return log.count_bytes(applicable_index, log.last_index) < member.limits.window_bytes

    def _append_batch(self, now_ns: int, configuration: Configuration | None = None) -> None:
        member, log, proposals = self._member, self._member.log, self.proposals
        commands = proposals.take_batch(log.last_index + 1, member.limits.message_bytes)
        log.append(
            Entry(member.term, member.clock.read_leader_time(), commands, proposals.split_offset > 0, configuration)
        )
        self._entry_ns = now_ns
        # A full entry is not worth waiting for a larger one.
        self._batch_ns = now_ns + (0 if proposals.waiting else self.batch_interval_ns)
