"""The state that every role of a replica shares, and the decisions on which safety depends."""

from collections.abc import Collection, Sequence
from typing import Final

from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.raft.history import CommittedHistory
from qlease.raft.log_clock import LogClock
from qlease.raft.messages import Message
from qlease.raft.replication.apply_cost import ApplyCost
from qlease.raft.stalls import StallHistory
from qlease.raft.state_machine import Applier, StateMachine
from qlease.storage.detached_log import EntryId
from qlease.storage.job_queue import NEVER
from qlease.storage.replica_storage import Storage

# In election timeouts. Records that await the disk reach their limit only after several times as long.
_BULK_STALL_FACTOR: Final = 20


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
        if environment.name not in members or len(set(members)) != len(members):
            raise ValueError(f"members {list(members)} must be distinct and include {environment.name!r}")
        if preferred_leader is not None and preferred_leader not in members:
            raise ValueError(f"preferred_leader {preferred_leader!r} is not one of members {list(members)}")
        self.environment = environment
        self.name = environment.name
        self.members = list(members)
        self.peers = [name for name in members if name != self.name]
        self.preferred_leader = preferred_leader
        # While set, this replica does not return leadership to `preferred_leader`.
        self.is_preference_suspended = False
        self.election_timeout_ns = election_timeout_ns
        self.heartbeat_interval_ns = election_timeout_ns // 5
        # A service that cannot wait long for a new leader lowers this, and its leader is replaced in a slow snapshot.
        self.max_snapshot_grace_ns = NEVER
        # The most by which a leader whose steps are slow may extend its followers' election timeout.
        self.max_load_grace_ns = 0
        self.storage = storage
        self.limits = storage.limits
        self.log = storage.log
        self.history = CommittedHistory(storage)
        self.applier = Applier(state_machine, storage.records)
        self.apply_cost = ApplyCost(self.limits.window_bytes)
        self.clock = LogClock(environment)
        self.incarnation = self.generate_id()
        # Transfers have stored the rows up to this version.
        self.transferred_index = 0
        # By voter: until when its last pre-vote request or probe shows that it needs another leader.
        self.campaign_ends_ns: dict[str, int] = {}
        # How often a term ended with a slow leader or link, and until when each such leader is not preferred.
        self.slow_link_count = 0
        self.slow_link_ends_ns: dict[str, int] = {}
        # The consecutive handovers to `preferred_leader` that did not last, and the time of the latest.
        self.preferred_handover_count = self.preferred_handover_ns = 0
        self.stalls = StallHistory(election_timeout_ns)
        self._has_recovered = False
        if storage.is_current or storage.force_recovery:
            self._become_voter()

    @property
    def term(self) -> int:
        return self.log.vote.term

    @property
    def applied_index(self) -> int:
        return self.applier.applied_index

    @property
    def is_voter(self) -> bool:
        return self.may_vote()

    def is_bulk_stalled(self, limit_share: float = 1.0) -> bool:
        """Return whether writes of records or snapshots have been failing or hanging, even if the log's succeed."""
        wait_ns = self.environment.read_clock() - self.storage.bulk_jobs.waiting_since_ns
        return wait_ns > limit_share * _BULK_STALL_FACTOR * self.election_timeout_ns

    def may_vote(self) -> bool:
        """Return whether this replica's votes and acknowledgements count toward a majority."""
        return self._has_recovered

    def has_quorum(self, names: Collection[str]) -> bool:
        """Return whether the members `names` suffice to commit an entry."""
        return 2 * len(names) > len(self.members)

    def has_won_election(self, supporters: Collection[str], voters: Collection[str]) -> bool:
        """Return whether `supporters`, of which `voters` may vote, elect this replica."""
        has_votes = len(supporters) == len(self.members) or (self.is_voter and 2 * len(voters) > len(self.members))
        return has_votes and self.may_lead(self.log.get_entry_id(self.log.last_index))

    def may_lead(self, log_end: EntryId) -> bool:
        """Return whether a log that ends at `log_end` reaches the entries that are detached here, or may be lost."""
        detached = self.log.detached
        # After a forced recovery, the entries before the detached ones may exist nowhere.
        if log_end < detached.end and (not self.storage.force_recovery or detached.list_extensions(log_end)):
            return False
        return log_end[1] >= (self.storage.peer_commit_index if self.is_voter else self.storage.known_commit_index)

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

    def confirm_founder(self, incarnation: int) -> bool:
        """Become a voter if `choose_founders` chose this `incarnation`. Return whether it did."""
        if incarnation == self.incarnation:
            self._become_voter()
        return incarnation == self.incarnation

    def generate_id(self) -> int:
        """Return a nonce. The wall clock keeps it distinct even if a restart repeats the random seed."""
        return (self.environment.random.getrandbits(62) ^ self.environment.read_wall_clock()) % (1 << 62) + 1

    def send(self, destination: str, message: Message) -> None:
        self.environment.send(destination, encode_payload(Kind.CONSENSUS, message))

    def _become_voter(self) -> None:
        if not self._has_recovered:
            self.storage.start_voter_record()
            self.storage.finish_rebuild()
            self._has_recovered = True
