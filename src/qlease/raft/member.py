"""The state that every role of a replica shares, and the decisions on which safety depends."""

from collections.abc import Collection, Mapping, Sequence
from typing import Final, TypeVar

import msgspec

from qlease.protocol.copies import NO_ENTRY, DiskCopy, EntryId, merge_commits
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import is_majority, proves_complete
from qlease.raft.health.load import LoadMeter
from qlease.raft.health.stalls import StallHistory
from qlease.raft.log_clock import LogClock
from qlease.raft.membership import Membership
from qlease.raft.messages import Append, AppendReply, BeginHistory, Message, VoteReply, VoteRequest
from qlease.raft.replication.apply_cost import ApplyCost
from qlease.raft.state_machine import Applier, StateMachine
from qlease.storage.job_queue import NEVER
from qlease.storage.replica_storage import Storage
from qlease.storage.superblock import NO_HISTORY, Status

# In election timeouts. Records that await the disk reach their limit only after several times as long.
BULK_STALL_FACTOR: Final = 20

MessageT = TypeVar("MessageT", bound=Message)


class Member:
    """One incarnation of a group member. It starts as a non-voter, unless its disk is proven to be current."""

    def __init__(
        self,
        environment: Environment,
        members: Sequence[str],
        storage: Storage,
        state_machine: StateMachine,
        election_timeout_ns: int,
        preferred_leader: str | None,
    ) -> None:
        self.environment = environment
        self.name = environment.name
        self.membership = Membership(storage, members, preferred_leader)
        self.election_timeout_ns = election_timeout_ns
        # A service that cannot wait long for a new leader lowers this, and its leader is replaced in a slow snapshot.
        self.max_snapshot_grace_ns = NEVER
        # The most by which a leader whose steps are slow may extend its followers' election timeout.
        self.max_load_grace_ns = 0
        # A service sets this once every replica understands a `SharedMessage`.
        self.may_share_messages = False
        self.storage = storage
        self.limits = storage.limits
        self.log = storage.log
        self.applier = Applier(state_machine, storage.records)
        self.apply_cost = ApplyCost(self.limits.window_bytes)
        self.clock = LogClock(environment)
        self.incarnation = self.generate_id()
        # Transfers have stored the rows up to this version.
        self.transferred_index = 0
        self.stalls = StallHistory(election_timeout_ns)
        self.load = LoadMeter()
        self._has_recovered = False
        # A history ID, and the first result of `get_member_commit_time` in that history.
        self._member_commit: tuple[int, int] | None = None
        if storage.is_current:
            self._become_voter()

    @property
    def heartbeat_interval_ns(self) -> int:
        return self.election_timeout_ns // 5

    @property
    def resend_interval_ns(self) -> int:
        """The time between two copies of a message for which an election or a commit waits."""
        return self.election_timeout_ns // 15

    @property
    def term(self) -> int:
        return self.log.vote.term

    @property
    def voters(self) -> tuple[str, ...]:
        """The members that count toward a majority, each while it `is_voter`."""
        return self.membership.configuration.voters

    @property
    def peers(self) -> list[str]:
        """The other voters and learners."""
        return [name for name in self.membership.configuration.members if name != self.name]

    @property
    def preferred_leader(self) -> str | None:
        return self.membership.preferred_leader

    @property
    def applied_index(self) -> int:
        return self.applier.applied_index

    @property
    def is_voter(self) -> bool:
        return self.may_vote()

    @property
    def is_blank(self) -> bool:
        """Whether nothing ties the replica to a history: no data and no right to vote."""
        return not (self._has_recovered or self._has_data())

    def is_bulk_stalled(self) -> bool:
        """Return whether writes of records or snapshots have been failing or hanging, even if the log's succeed."""
        wait_ns = self.environment.read_clock() - self.storage.bulk_jobs.waiting_since_ns
        return wait_ns > BULK_STALL_FACTOR * self.election_timeout_ns

    def may_vote(self) -> bool:
        """Return whether this replica's votes and acknowledgements count toward a majority."""
        return self._has_recovered

    def has_quorum(self, names: Collection[str]) -> bool:
        """Return whether the members `names` suffice to commit an entry."""
        return is_majority(names, self.voters)

    def has_won_election(self, copies: Mapping[str, DiskCopy], voters: Collection[str]) -> bool:
        """Return whether the supporters with these `copies`, of which `voters` may vote, elect this replica."""
        current_names = voters if self.is_voter else ()
        copies = {**dict.fromkeys(self.membership.lost_names, DiskCopy(is_empty=True)), **copies}
        return self.may_lead(self.log.end) and proves_complete(
            self.log.end, copies, self.voters, self.membership.list_electorate(), current_names
        )

    def list_missing_electors(self, names: Collection[str]) -> list[str]:
        """Return the replicas whose votes a unanimous election needs besides this one's and those of `names`."""
        present_names = {self.name, *names, *self.membership.lost_names}
        return [name for name in self.membership.list_electorate() if name not in present_names]

    def record_removal(self, committed: EntryId) -> None:
        """Stop campaigning. In any later start too, this disk supports no log that lacks the removal."""
        self.membership.is_removed = True
        committed = merge_commits(self.storage.superblock.committed, committed)
        self.storage.update_superblock(committed=committed, is_catching_up=True)

    def may_lead(self, log_end: EntryId) -> bool:
        """Return whether a log that ends at `log_end` has everything that this disk holds, or knows to be committed."""
        return not self.storage.describe_copy().contradicts(log_end)

    def describe_copy(self, request: VoteRequest) -> DiskCopy:
        """In a history without entries, an empty disk has forgotten nothing."""
        return DiskCopy() if request.founding_end is not None and self.is_blank else self.storage.describe_copy()

    def get_founding_end(self) -> EntryId | None:
        """Return the end of the log with which this replica's history would begin, or None if that has begun."""
        if self.storage.superblock.parent_history_id != NO_HISTORY:
            return self.log.end
        return None if self._has_data() else NO_ENTRY

    def get_member_commit_time(self) -> int | None:
        """Return the earliest known log time that no entry exceeds which precedes the one that added this member."""
        history_id = self.storage.superblock.history_id
        if self._member_commit is None or self._member_commit[0] != history_id:
            configuration, log = self.membership.committed_configuration, self.log
            if not configuration.index or self.name not in configuration.members:
                return None
            known_time_ns = log.get_position(max(configuration.index, log.base.index)).time_ns
            self._member_commit = history_id, configuration.previous_time_ns or known_time_ns
        return self._member_commit[1]

    def has_diverged_from(self, candidate: str, request: VoteRequest | Append) -> bool:
        """Return whether this replica has committed an entry that the log of `candidate` cannot have.

        In one log, every commit of a replica that does not know a member precedes the one that added that member.
        """
        if request.member_commit_ns is None:
            return False
        configuration, log = self.membership.committed_configuration, self.log
        if candidate in configuration.members or candidate in configuration.removed:
            return False
        own_commit = log.get_position(log.commit_index)
        return own_commit.index >= request.commit_index or own_commit.time_ns > request.member_commit_ns

    def record_founding_vote(self, request: VoteRequest) -> None:
        """Call this before a vote is stored. A blank replica that elects a history's first leader is its member."""
        if request.founding_end is not None and self.is_blank:
            if request.founding_end != NO_ENTRY:
                self.adopt_history(request.history_id, request.founding_end)
                self.storage.update_superblock(first_log_index=request.founding_end[1])
            self.storage.update_superblock(status=Status.MEMBER)

    def adopt_history(self, history_id: int, committed: EntryId) -> None:
        """Give this blank replica the history in which `committed` is a lower bound on the last commit."""
        self.log.truncate(0)
        self.storage.update_superblock(
            history_id=history_id,
            founding_members=(),
            committed=committed,
            is_catching_up=committed != NO_ENTRY,
            status=Status.MEMBER,
        )

    def found_history(self, beginning: BeginHistory) -> None:
        """Become a voter at once. No replica has promised anything in the new history."""
        if self.is_blank:
            self.log.truncate(0)
        self.storage.update_superblock(
            history_id=beginning.history_id,
            parent_history_id=beginning.parent_history_id,
            founding_members=beginning.members,
            status=Status.MEMBER,
            committed=beginning.first_log_end,
            first_log_index=beginning.first_log_end[1],
            lost_end=NO_ENTRY,
            is_catching_up=self.log.last_index < beginning.first_log_end[1],
        )
        self._has_recovered = self.membership.is_removed = False
        self._become_voter()

    def record_first_leader(self) -> None:
        """Call this before the log gets a leader's entries. The history then has an ID, and has left its parent."""
        superblock = self.storage.superblock
        self.storage.update_superblock(
            member_id=superblock.member_id or self.generate_id(),
            history_id=superblock.history_id or self.generate_id(),
            parent_history_id=NO_HISTORY,
            founding_members=self.membership.founding_members,
            is_exact=True,
        )

    def may_commit(self, index: int) -> bool:
        """Return whether counting copies can commit the entry at `index`: only one of the current term."""
        return self.log.get_term(index) == self.term

    def finish_recovery(self, recovery_index: int) -> None:
        """Become a voter if `recovery_index`, proposed after this incarnation started, is committed and durable."""
        if 0 < recovery_index <= self.log.applicable_index:
            self._become_voter()

    def compute_stall_grace_ns(self) -> int:
        """Return how much longer a peer may be silent, because this process keeps stalling too."""
        # A service that limits the other extensions needs its failover within that time.
        limit_ns = max(self.max_snapshot_grace_ns, self.max_load_grace_ns)
        return min(self.stalls.compute_grace_ns(self.environment.read_clock()), limit_ns)

    def estimate_backlog_ns(self) -> int:
        """Return how long this process will take to apply the entries that it knows to be committed."""
        return self.apply_cost.estimate_ns(self.log.count_bytes(self.applied_index, self.log.commit_index))

    def estimate_lag_ns(self, index: int) -> int:
        """Return how long a replica that has applied `index` would take to reach this one's state."""
        return self.apply_cost.estimate_ns(self.log.count_bytes(index, self.applied_index))

    def generate_id(self) -> int:
        """Return a nonce. The wall clock keeps it distinct even if a restart repeats the random seed."""
        return (self.environment.random.getrandbits(62) ^ self.environment.read_wall_clock()) % (1 << 62) + 1

    def send(self, destination: str, message: Message) -> None:
        self.environment.send(destination, encode_payload(Kind.CONSENSUS, self.stamp_message(message)))

    def stamp_message(self, message: MessageT) -> MessageT:
        """Return `message` with the fields that identify this replica's history."""
        is_neutral = isinstance(message, VoteReply | AppendReply) and self.is_blank
        history_id = NO_HISTORY if is_neutral else self.storage.superblock.history_id
        fields = {"member_commit_ns": self.get_member_commit_time()} if isinstance(message, Append) else {}
        return msgspec.structs.replace(message, history_id=history_id, **fields)

    def _has_data(self) -> bool:
        """Return whether the disk shows a commit or a command. A leader's first entry has none."""
        log, superblock = self.log, self.storage.superblock
        if log.commit_index or superblock.parent_history_id != NO_HISTORY:
            return True
        copy = self.storage.describe_copy()
        if (copy.committed, copy.lost_end, log.detached.end) != (NO_ENTRY,) * 3:
            return True
        has_commands = any(log.get_entry(index + 1).commands for index in range(log.last_index))
        return has_commands or superblock.status not in (Status.EMPTY, Status.MEMBER)

    def _become_voter(self) -> None:
        if not self._has_recovered:
            self.storage.start_voting()
            self._has_recovered = True
