"""A Raft replica without I/O of its own. docs/consensus.md describes the protocol."""

import logging
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Final

from qlease.model.time_units import MILLISECOND
from qlease.protocol.node import Environment
from qlease.protocol.quorum import MembershipStatus
from qlease.raft import messages
from qlease.raft.election import Election
from qlease.raft.follower import Follower
from qlease.raft.health.monitor import HealthMonitor
from qlease.raft.leader import NO_QUORUM, Leader
from qlease.raft.log_clock import subtract_age
from qlease.raft.member import Member
from qlease.raft.recovery import Recovery
from qlease.raft.replication.deltas import DeltaReceiver, DeltaSender, DeltaStateMachine
from qlease.raft.replication.fan_out import forward_message
from qlease.raft.replication.proposals import Proposal
from qlease.raft.replication.repair import RowRepairer
from qlease.raft.replication.snapshots import Snapshotter
from qlease.raft.state_machine import StateMachine
from qlease.storage.encoding import Vote
from qlease.storage.job_queue import NEVER
from qlease.storage.replica_storage import Storage

__all__ = ["DEFAULT_BATCH_INTERVAL_NS", "DEFAULT_ELECTION_TIMEOUT_NS", "Replica", "StateMachine"]

DEFAULT_ELECTION_TIMEOUT_NS: Final = 150 * MILLISECOND
DEFAULT_BATCH_INTERVAL_NS: Final = 4 * MILLISECOND
_APPLY_SLICE_NS: Final = 3 * MILLISECOND

_logger = logging.getLogger(__name__)

_LeaderMessage = messages.Append | messages.DetachedAppend | messages.TransferChunk | messages.TimeoutNow


class Replica(Member):
    """A `Node` that replicates `state_machine`. The constructor restores the stored snapshot.

    `members` found a new group. An empty replica of an existing one waits until the leader adds it as a learner.
    """

    def __init__(
        self,
        environment: Environment,
        members: Sequence[str],
        storage: Storage,
        state_machine: StateMachine,
        *,
        election_timeout_ns: int = DEFAULT_ELECTION_TIMEOUT_NS,
        preferred_leader: str | None = None,
        batch_interval_ns: int = DEFAULT_BATCH_INTERVAL_NS,
    ) -> None:
        super().__init__(environment, members, storage, state_machine, election_timeout_ns, preferred_leader)
        if (snapshot := storage.take_recovered_snapshot()) is not None:
            self.applier.restore_snapshot(snapshot)
        self._batch_interval_ns = batch_interval_ns
        # A service sets this to its state machine, so that its followers adopt the leader's results.
        self.delta_state_machine: DeltaStateMachine | None = None
        # The elapsed time of applying entries, since the start of the process.
        self.apply_time_ns = 0
        # The elections that this process has won, by `ElectionCause`.
        self.election_counts = Counter[str]()
        self._election = Election(self)
        self.health = HealthMonitor(self, self._election.start_vote)
        self._snapshotter = Snapshotter(self)
        self._repairer = RowRepairer(self)
        self.recovery = Recovery(self, lambda: self._leave_role("a forced recovery has begun"))
        self._leader: Leader | None = None
        self._follower: Follower | None = None
        # Deltas are between committed states, so they outlast a change of leader.
        self._deltas: DeltaReceiver | None = None
        self._prepared_deltas: DeltaSender | None = None
        self._due_ns = NEVER
        self._is_late = False

    @property
    def is_leader(self) -> bool:
        """Whether this replica leads and has applied an entry of its own term."""
        return self._leader is not None and self._leader.is_ready

    @property
    def is_elected(self) -> bool:
        """Whether this replica leads, even if its first commit still waits for a transfer."""
        return self._leader is not None

    @property
    def leader(self) -> str | None:
        """The member that is believed to lead."""
        if self._leader is not None:
            return self.name
        return self._follower.leader if self._follower and not self._election.is_campaigning() else None

    @property
    def backlog_bytes(self) -> int:
        """The size of the commands that were proposed here and are not yet applied."""
        return self._leader.proposals.backlog_bytes if self._leader else 0

    @property
    def load_grace_ns(self) -> int:
        """The extension of the election timeout that this leader's recent slow steps need."""
        return self._leader.load_grace_ns if self._leader else 0

    @property
    def announced_grace_ns(self) -> int:
        """By how much this leader extends the election timeout. Under load, that also covers earlier slow steps."""
        return self._leader.announced_grace_ns if self._leader else 0

    @property
    def is_replaying(self) -> bool:
        """Whether applying the entries that are known to be committed would take more than an election timeout."""
        return self.estimate_backlog_ns() > self.election_timeout_ns

    def describe_membership(self) -> MembershipStatus:
        configuration, leader = self.membership.configuration, self._leader
        progress = (tuple(leader.list_unreachable_peers()), leader.is_settled) if leader else ((), False)
        return MembershipStatus(configuration.voters, configuration.learners, self.membership.list_target(), *progress)

    def get_min_free_bytes(self) -> int:
        """Return the least free disk space of this replica and, if it leads, of the followers that keep writing."""
        return min([self.storage.get_free_bytes(), *(self._leader.list_follower_free_bytes() if self._leader else ())])

    def count_copies_per_disk(self) -> int:
        """Return, on the leader, the most replicas of this group that share one disk."""
        return self._leader.count_copies_per_disk() if self._leader else 1

    def read_log_time(self) -> int:
        """Return the present log time. Elsewhere than on the leader, this is an estimate."""
        if self._leader is not None:
            return self.clock.read_leader_time()
        return self.clock.read_time() or self.log.get_position(self.log.last_index).time_ns

    def compute_time_before(self, age_ns: int) -> int:
        """Return, on the leader, a log time since which `age_ns` have certainly passed. Downtime does not count."""
        return subtract_age(self.read_log_time(), age_ns, self.applier.time_gaps)

    def propose(
        self,
        command: bytes,
        on_applied: Callable[[object], None] | None = None,
        on_abort: Callable[[], None] | None = None,
        cost: float = 0,
    ) -> None:
        """Replicate `command` and call exactly one of the callbacks.

        `on_applied` gets the result of `apply`, after the entry has finished. `on_abort` means that this replica does
        not lead, or has stopped leading; the command may still commit. A command that is slow to apply has a `cost`,
        and several share an entry only while those sum to at most 1.
        """
        self._submit(Proposal(command, on_applied, on_abort, cost))

    def read(self, on_ready: Callable[[], None], on_abort: Callable[[], None] | None = None) -> None:
        """Call `on_ready` after applying an entry that is proposed after this call: a linearizable read barrier."""
        self._submit(Proposal(None, lambda _: on_ready(), on_abort))

    def set_batch_interval(self, interval_ns: int) -> None:
        """Replace `batch_interval_ns` for the rest of this replica's term as leader."""
        if self._leader is not None:
            self._leader.batch_interval_ns = interval_ns

    def shorten_batch_interval(self, interval_ns: int) -> None:
        """Let the next entry follow the last one after at most `interval_ns`."""
        if self._leader is not None:
            self._leader.shorten_batch_interval(interval_ns)

    def transfer_leadership(self, peer: str | None = None) -> bool:
        """Start handing leadership to `peer`, by default to any other voter. Return whether one is eligible."""
        return self._leader is not None and self._leader.request_leadership_transfer(
            self.environment.read_clock(), peer
        )

    def replay_log(self) -> None:
        """Apply the stored entries that are known to be committed, as far as their records fit in memory."""
        while self._apply_entries(self.environment.read_clock()):
            pass

    def handle_message(self, sender: str, payload: bytes) -> None:
        message = messages.decode_message(payload)
        if isinstance(message, messages.SharedMessage):
            if sender not in self.peers:
                return
            forward_message(self, message)
            sender, message = message.leader, message.message
        if not self.recovery.accept_message(sender, message):
            return
        if sender in self.membership.committed_configuration.removed:
            if isinstance(message, messages.VoteRequest | messages.Append):
                self.send(sender, messages.MemberRemoved(self.term, self.log.get_entry_id(self.log.commit_index)))
            return
        if isinstance(message, _LeaderMessage):
            self._handle_leader_message(sender, message, len(payload))
        elif isinstance(message, messages.VoteRequest):
            if message.term > self.term and not message.is_pre_vote:
                self._leave_role("a later term has started")
            self._election.handle_request(sender, message, self._leader is not None)
        elif isinstance(message, messages.MemberRemoved):
            self._leave_role("it has been removed")
            self.record_removal(message.committed)
        elif isinstance(message, messages.Delta):
            self._handle_delta(message)
        elif isinstance(message, messages.RowRequest):
            self._repairer.handle_request(sender, message)
        elif isinstance(message, messages.RowReply):
            self._repairer.handle_reply(message)
        elif isinstance(message, messages.LogExtension):
            if self._election.is_campaigning():
                self._election.extender.received_runs.append(message.run)
        elif isinstance(message, messages.HealthQuery):
            self.health.handle_query(sender, message)
        elif isinstance(message, messages.HealthReply):
            self.health.handle_reply(sender, message)
        elif message.term > self.term:
            self._leave_role("a later term has started")
            self.log.save_vote(Vote(message.term))
        elif isinstance(message, messages.VoteReply):
            self._election.handle_reply(sender, message)
        elif isinstance(message, messages.TransferRequest):
            if message.term == self.term:
                self.transfer_leadership(sender)
        elif self._leader and message.term == self.term:
            assert isinstance(message, messages.AppendReply | messages.TransferReply | messages.DetachedReply)
            self._leader.handle_reply(sender, message)

    def handle_partial_message(self, peer: str) -> None:
        """Note that a long message of `peer` is arriving. If that is the leader, its heartbeats wait behind it."""
        if self._follower is not None and peer == self._follower.leader == self.leader:
            self._election.repeat_leader_contact()
            self._follower.confirm_contact()
            self.health.record_partial_message(peer)

    def handle_disconnection(self, peer: str) -> None:
        """Take a hint that the process of `peer` has ended. If it is wrong, the others refuse the pre-vote."""
        self._election.record_departure(peer)

    def advance(self) -> int:
        now_ns = self.environment.read_clock()
        if now_ns - self._due_ns > self.election_timeout_ns // 2:
            _logger.info("%s was stalled for at least %d ms", self.name, (now_ns - self._due_ns) // MILLISECOND)
            self.stalls.record_stall(now_ns, now_ns - self._due_ns)
        due_ns = min(self.storage.advance(now_ns), self.recovery.advance(now_ns))
        if self.recovery.is_suspended:
            self.storage.check_health()
            self._due_ns = min(due_ns, now_ns + self.election_timeout_ns)
            return self._due_ns
        if self._leader is not None:
            self._advance_leader(self._leader, now_ns)
        due_ns = min(due_ns, self._advance_health(now_ns))
        if self._leader is None:
            due_ns = min(due_ns, self._advance_election(now_ns))
            if self.leader == self.name:
                # The followers store the first entry while this replica applies its backlog.
                return min(now_ns, self._send_and_write(Leader.replicate))
        elif not (self._leader.deltas or self._snapshotter.is_installing) and self.delta_state_machine and self.peers:
            self._leader.deltas = self._prepared_deltas or DeltaSender(self, self.delta_state_machine)
            self._prepared_deltas = None
        was_late, self._is_late = self._is_late, self._leader is not None and self._leader.is_late(now_ns)
        # The driver sends at the end of a step, so a late leader's heartbeats get a step of their own. If every step is
        # late, that would only delay the entries.
        if self._is_late and not was_late and self.is_leader:
            self._due_ns = min(now_ns, self._send_and_write(Leader.replicate))
            return self._due_ns
        self.log.write()
        if self._apply_entries(now_ns):
            due_ns = now_ns
        due_ns = min(due_ns, self._advance_deltas(now_ns))
        if self._follower is not None and self._follower.term != self.term:
            self._follower = None
        if self._follower is not None:
            self._follower.advance()
        elif self._leader is not None:
            self.finish_recovery(self._leader.first_index)
            if self.log.detached.durable_bytes:
                self.log.detached.release(self.log.get_entry_id(self.log.durable_index))
        if self.storage.superblock.is_catching_up and self.leader is not None:
            self.storage.finish_catching_up(self.transferred_index)
        # The other files must never be ahead of the log.
        if self.applied_index <= self.log.durable_index:
            self._advance_snapshot(now_ns)
            self.storage.records.write(now_ns)
        self._due_ns = min(due_ns, self._send_and_write(Leader.replicate))
        return self._due_ns

    def flush(self) -> int:
        """Send what has become due since `advance`, and return the time at which more will be."""
        return self._send_and_write(Leader.replicate_if_due)

    def _send_and_write(self, replicate: Callable[[Leader, int], int]) -> int:
        self.storage.check_health()
        now_ns = self.environment.read_clock()
        due_ns = replicate(self._leader, now_ns) if self._leader else NEVER
        self.log.write()
        return min(due_ns, self._repairer.advance(now_ns), now_ns + self.election_timeout_ns)

    def _submit(self, proposal: Proposal) -> None:
        if self._leader is not None and self._leader.is_ready:
            self._leader.proposals.add(proposal)
        elif proposal.on_abort is not None:
            proposal.on_abort()

    def _handle_leader_message(self, sender: str, message: _LeaderMessage, byte_count: int) -> None:
        if message.term < self.term:
            self.send(sender, messages.AppendReply(self.term, self.incarnation, False, 0, 0, 0, None))
            return
        self._end_preparation()
        if self._follower is None or message.term > self._follower.term:
            self._leave_role("another replica leads", Follower(self, sender, message.term, self._snapshotter))
            self.record_first_leader()
            if self._deltas is not None:
                self._deltas.extend_deadline()
        assert self._follower is not None
        if message.term > self.term or self.log.vote.candidate is None:
            # An earlier incarnation may have voted in this term, so the vote counts as spent.
            self.log.save_vote(Vote(message.term, sender))
        if isinstance(message, messages.Append):
            self._election.record_leader_contact(sender, message.grace_ns)
            self._follower.handle_append(message)
            self.health.record_append(message, byte_count)
        elif isinstance(message, messages.TransferChunk):
            self._follower.receiver.handle_chunk(message)
            self.handle_partial_message(sender)
        elif isinstance(message, messages.DetachedAppend):
            self._follower.handle_detached_append(message)
            self.handle_partial_message(sender)
        elif self.is_voter:
            self._election.start_vote(self.health.get_transfer_cause())

    def _leave_role(self, reason: str, follower: Follower | None = None) -> None:
        leader, self._leader, self._follower = self._leader, None, follower
        if leader is not None:
            _logger.info("%s stops leading term %d: %s", self.name, self.term, reason)
            self._election.record_leader_contact(self.name)
            self._snapshotter.is_transfer_active = False
            if leader.deltas is not None:
                leader.deltas.close()
            leader.proposals.abort()
        self._election.abandon_campaign()
        self._end_preparation()

    def _end_preparation(self) -> None:
        self._election.preparation_ns = NEVER
        if self._prepared_deltas is not None:
            self._prepared_deltas.close()
            self._prepared_deltas = None

    def _advance_leader(self, leader: Leader, now_ns: int) -> None:
        leader.update_commit_index()
        if (reason := leader.find_step_down_reason(now_ns)) is not None:
            self._leave_role(reason)
            if reason == NO_QUORUM:
                self._election.cause = "no_quorum"
                self._election.campaign_now()
        elif leader.advance_leadership_transfer(now_ns):
            self._leave_role("it has transferred leadership")

    def _advance_health(self, now_ns: int) -> int:
        if self._leader is not None:
            return self.health.advance(now_ns, self.name, False, self._leader.commit_wait_ns)
        if (follower := self._follower) is None or follower.term != self.term:
            return self.health.advance(now_ns, None, False, 0)
        is_applied = not self.is_replaying or (self._deltas is not None and self._deltas.is_waiting(now_ns))
        is_current = follower.has_committed_entries and is_applied and not self._election.is_campaigning()
        return self.health.advance(now_ns, follower.leader, is_current, 0)

    def _advance_election(self, now_ns: int) -> int:
        if not self._election.has_won():
            # A replica that only waits for the next delta has little to apply.
            is_current = self._deltas is not None and self._deltas.is_waiting(now_ns)
            may_campaign = not (self.recovery.is_erased or self.membership.is_removed)
            return self._election.advance(now_ns, is_current, may_campaign)
        self._follower = self._deltas = None
        self.record_first_leader()
        self._leader = Leader(self, self._snapshotter, self._election.grants, self._batch_interval_ns)
        self._election.abandon_campaign()
        self.election_counts[self._election.cause] += 1
        _logger.info("%s leads term %d, cause: %s", self.name, self.term, self._election.cause)
        return NEVER

    def _apply_entries(self, start_ns: int) -> bool:
        """Apply committed, durable entries for one time slice. Return whether more are ready.

        A leader whose steps are slow takes a longer slice, because each entry would otherwise wait for a whole step.
        """
        log, applier, records, grace_ns = self.log, self.applier, self.storage.records, self.load_grace_ns
        if self._snapshotter.is_installing or (self._follower and self._follower.receiver.is_active(start_ns)):
            return False
        while applier.applied_index < (self._leader or log).applicable_index:
            if records.unwritten_bytes > self.limits.unwritten_record_bytes:
                return False
            if self._leader and self._leader.deltas and self._leader.deltas.is_due(start_ns) and not grace_ns:
                # A delta gets a step of its own.
                return True
            if (deltas := self._deltas) is not None:
                if self._prepared_deltas is None and (delta := deltas.adopt_delta()) is not None:
                    # A restart would apply these entries.
                    self._snapshotter.apply_time_ns += delta.apply_time_ns
                    byte_count = log.count_bytes(delta.base_index, delta.index)
                    self.load.add_apply_time(start_ns, delta.apply_time_ns, byte_count)
                    return applier.applied_index < log.applicable_index
                if deltas.is_waiting(start_ns):
                    if start_ns < self._election.preparation_ns:
                        return False
                    assert self.delta_state_machine is not None
                    self._prepared_deltas = self._prepared_deltas or DeltaSender(self, self.delta_state_machine)
            index, entry_start_ns = applier.applied_index + 1, self.environment.read_clock()
            results = applier.apply_entry(log.get_entry(index))
            duration_ns = self.environment.read_clock() - entry_start_ns
            self.apply_time_ns += duration_ns
            self._snapshotter.apply_time_ns += duration_ns
            byte_count = log.count_bytes(index - 1, index)
            # The limit keeps a pause of the process out of the estimate.
            self.apply_cost.add_entry(byte_count, min(duration_ns, self.election_timeout_ns))
            self.load.add_apply_time(start_ns, min(duration_ns, self.election_timeout_ns // 2), byte_count)
            if (sender := self._leader.deltas if self._leader else self._prepared_deltas) is not None:
                sender.add_entry(start_ns, byte_count, duration_ns, grace_ns)
            if self._leader is not None:
                self._leader.proposals.complete(index, results)
            if self.environment.read_clock() - start_ns > max(_APPLY_SLICE_NS, grace_ns // 2):
                return True
        return False

    def _handle_delta(self, delta: messages.Delta) -> None:
        follower = self._follower
        if follower is not None and delta.term == follower.term and self.delta_state_machine is not None:
            self._deltas = self._deltas or DeltaReceiver(self, self.delta_state_machine)
            self._deltas.handle_delta(delta)
            # The leader has applied these entries, and they are this replica's own if it has matched them.
            follower.learn_commit_index(delta.index)

    def _advance_deltas(self, now_ns: int) -> int:
        if self._leader is not None and self._leader.deltas is not None:
            return self._leader.deltas.advance(now_ns, self._leader.fan_out)
        if self._deltas is None or self.applied_index >= self.log.commit_index:
            return NEVER
        due_ns = min(self._deltas.get_deadline_ns(), self._election.preparation_ns)
        return due_ns if due_ns > now_ns else NEVER

    def _advance_snapshot(self, now_ns: int) -> None:
        if not self._snapshotter.is_due():
            if self._leader is not None:
                self._leader.cancel_snapshot()
        elif self._leader is None or self._leader.prepare_snapshot(now_ns):
            self._snapshotter.create_snapshot()
            if (duration_ns := self._snapshotter.last_duration_ns) > self.election_timeout_ns // 2:
                _logger.info("%s took %d ms to create a snapshot", self.name, duration_ns // MILLISECOND)
