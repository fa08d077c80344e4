"""The base class of nodes that serve requests from a replicated state machine."""

from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Final

import msgspec

from qlease.model.errors import ConflictError, QleaseError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.node import Environment, Kind
from qlease.protocol.outage import StorageStatus
from qlease.protocol.quorum import MembershipStatus
from qlease.raft.health.reachability import ReachabilityMonitor
from qlease.raft.messages import RecoveryOrder
from qlease.raft.replica import DEFAULT_BATCH_INTERVAL_NS, DEFAULT_ELECTION_TIMEOUT_NS, Replica
from qlease.raft.state_machine import StateMachine
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.rpc.requests import Reply, decode_forwarded, decode_request, encode_forwarded
from qlease.runtime.rpc.searches import LeaderSearches
from qlease.storage.replica_storage import Storage

# Requests take this much of a step. The rest of a burst waits, so that it delays no vote, lease or report.
REQUEST_SLICE_NS: Final = 2 * MILLISECOND
# A fixed slice would starve them on a slow host, so it is at least the last step's other work divided by this.
REQUEST_SHARE_DIVISOR: Final = 3
# A request beyond this many is dropped, and its caller sends it again.
MAX_WAITING_REQUESTS: Final = 20_000


class GetReplicaStatus(msgspec.Struct, frozen=True, tag=True):
    """Answered by any replica -> ReplicaStatus, or a `ConflictError` with the reason if it waits outside its group."""


class GetCommittedPosition(msgspec.Struct, frozen=True, tag=True):
    """Answered after a read barrier -> (term, index) of an entry that follows everything acknowledged before."""


class TransferLeadership(msgspec.Struct, frozen=True, tag=True):
    """Answered by any replica -> bool: whether it leads and has started a leadership transfer to another voter."""


class GetRecoveryStatus(msgspec.Struct, frozen=True, tag=True):
    """Answered by any replica, even one that waits -> RecoveryStatus."""


class DeclareLost(msgspec.Struct, frozen=True, tag=True):
    """Answered by any replica -> None. Elections count `names` as empty disks, and a leader removes them."""

    names: list[str]


class ReplicaStatus(msgspec.Struct, frozen=True):
    """One replica's view of its group. `is_voter` is false from a restart until the replica's log has caught up,
    and for a learner. While `is_replaying`, its state machine has not, and it would be slow to take over as leader.
    """

    leader: str | None
    term: int
    is_leader: bool
    is_voter: bool
    applied_index: int
    free_disk_bytes: int
    incarnation: int = 0
    is_replaying: bool = False
    storage: StorageStatus | None = None
    membership: MembershipStatus | None = None
    # The elections that its process has won, by cause.
    election_counts: dict[str, int] = {}


class ReplicatedService:
    """A `Node` that owns a `Replica` and passes requests to its subclass only while it leads.

    `request_type` is the union of the tagged structs that `handle_request` accepts.
    """

    def __init__(
        self,
        environment: Environment,
        members: Sequence[str],
        storage: Storage,
        state_machine: StateMachine,
        request_type: Any,
        *,
        election_timeout_ns: int = DEFAULT_ELECTION_TIMEOUT_NS,
        preferred_leader: str | None = None,
        batch_interval_ns: int = DEFAULT_BATCH_INTERVAL_NS,
    ) -> None:
        self.environment = environment
        self.storage = storage
        self.replica = Replica(
            environment,
            members,
            storage,
            state_machine,
            election_timeout_ns=election_timeout_ns,
            preferred_leader=preferred_leader,
            batch_interval_ns=batch_interval_ns,
        )
        self._request_decoder = msgspec.msgpack.Decoder(
            request_type
            | GetReplicaStatus
            | GetCommittedPosition
            | TransferLeadership
            | GetRecoveryStatus
            | RecoveryOrder
            | DeclareLost
        )
        self.reachability = ReachabilityMonitor(self.replica, self)
        self._leading_term: int | None = None
        self._searches = LeaderSearches(environment.read_clock)
        # Keyed by sender and request ID, so that retransmissions do not multiply a backlog.
        self._waiting_requests: OrderedDict[tuple[str, int], tuple[object, Reply]] = OrderedDict()
        self.request_slice_ns = REQUEST_SLICE_NS
        self.step_slice_ns = self._request_budget_ns = REQUEST_SLICE_NS

    def handle_request(self, request: Any, reply: Reply) -> None:
        """Serve one request on the leader. A raised `QleaseError` fails the reply."""
        raise NotImplementedError

    def handle_payload(self, sender: str, payload: bytes) -> None:
        """Accept a payload that is neither consensus traffic nor a request, on any replica."""

    def advance_leader(self) -> int:
        """Run the leader's due work and return the monotonic time of the next."""
        return self.environment.read_clock() + 60 * SECOND

    def handle_disconnection(self, peer: str) -> None:
        """Take a hint that the process of `peer` has ended."""
        self.replica.handle_disconnection(peer)

    def handle_leadership_change(self, is_leader: bool) -> None:
        """React to gaining or losing leadership. Calls alternate, starting with True."""

    def get_probe_requests(self) -> Mapping[str, object]:
        """Return, for each node that a leader must reach, a request that the node answers."""
        return {}

    def list_suspect_nodes(self) -> list[str]:
        """Return the nodes that this leader needs now and does not hear from. A follower that does may take over."""
        return []

    def follow_members(
        self, maps: MapFollower, choose_members: Callable[[ClusterMap], tuple[Sequence[str], str | None]]
    ) -> None:
        """Make the members that `choose_members` finds in each map, with the preferred leader, the group's target."""

        def set_target(cluster_map: ClusterMap) -> None:
            members, preferred_leader = choose_members(cluster_map)
            self.replica.membership.set_target(members, cluster_map.version, preferred_leader)

        def confirm_target(cluster_map: ClusterMap) -> None:
            self.replica.membership.is_target_confirmed = True

        self.replica.membership.is_target_confirmed = False
        maps.subscribe(set_target)
        maps.subscribe_confirmed(confirm_target)
        maps.describe_membership = lambda: self.replica.describe_membership() if self.replica.is_leader else None

    def commit(self, command: bytes, reply: Reply) -> None:
        """Replicate `command` and reply with the result of `apply`. A returned `QleaseError` fails the reply."""
        self.replica.propose(command, lambda result: _send_result(reply, result), lambda: self.redirect(reply))

    def read(self, reply: Reply, compute: Callable[[], object]) -> None:
        """Reply with `compute()` after a read barrier. A raised or returned `QleaseError` fails the reply."""
        self.replica.read(lambda: self.answer(reply, compute), lambda: self.redirect(reply))

    def answer(self, reply: Reply, compute: Callable[[], object]) -> None:
        """Reply with `compute()` now. A raised or returned `QleaseError` fails the reply."""
        with fail_on_error(reply):
            _send_result(reply, compute())

    def redirect(self, reply: Reply) -> None:
        """Tell the caller to retry, at the leader if another replica is known to lead."""
        leader = self.replica.leader
        reply.redirect(None if leader == self.environment.name else leader)

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.CONSENSUS:
            self.replica.handle_message(sender, payload)
            self._report_leadership()
        elif payload[0] == Kind.REQUEST:
            self._accept_request(sender, payload, None)
        elif payload[0] == Kind.FORWARDED:
            self._handle_forwarded(sender, payload)
        else:
            self.reachability.client.handle_message(sender, payload)
            self.handle_payload(sender, payload)

    def advance(self) -> int:
        self._route_waiting_requests()
        start_ns = self.environment.read_clock()
        due_ns = self.replica.advance()
        # The limit keeps a pause of the process out of the slice.
        duration_ns = min(self.environment.read_clock() - start_ns, self.replica.election_timeout_ns // 2)
        self.step_slice_ns = self._request_budget_ns = max(self.request_slice_ns, duration_ns // REQUEST_SHARE_DIVISOR)
        if self._waiting_requests:
            due_ns = self.environment.read_clock()
        self._report_leadership()
        if self._leading_term is not None:
            due_ns = min(due_ns, self.advance_leader())
        due_ns = min(due_ns, self.reachability.advance())
        # The subclass may have proposed a command or read a corrupt record since `Replica.advance` returned.
        return min(due_ns, self.replica.flush())

    def _accept_request(self, caller: str, payload: bytes, proxy: str | None) -> None:
        request, reply = decode_request(self.environment, caller, payload, self._request_decoder)
        reply.proxy = proxy
        if isinstance(request, GetReplicaStatus):
            self.answer(reply, self._build_replica_status)
            if not self.replica.is_leader:
                self._searches.add_probe(reply)
        elif len(self._waiting_requests) < MAX_WAITING_REQUESTS:
            self._waiting_requests[caller, reply.request_id] = (request, reply)
            self._route_waiting_requests()

    def _handle_forwarded(self, sender: str, payload: bytes) -> None:
        forwarded, leader = decode_forwarded(payload), self.replica.leader
        if forwarded.payload[0] == Kind.RESPONSE:
            self.environment.send(forwarded.caller, forwarded.payload)
        elif forwarded.destination is not None:
            self.environment.send(forwarded.destination, encode_forwarded(forwarded.caller, forwarded.payload))
        elif sender != forwarded.caller or sender in self.replica.peers:
            # During a change of members, the proxy may be a replica that this one does not list.
            self.reachability.record_forwarded_request()
            self._accept_request(forwarded.caller, forwarded.payload, sender)
        elif leader in self.replica.peers:
            self.environment.send(leader, encode_forwarded(sender, forwarded.payload))
        else:
            self._accept_request(sender, forwarded.payload, None)

    def _route_waiting_requests(self) -> None:
        while self._waiting_requests and self._request_budget_ns > 0:
            start_ns = self.environment.read_clock()
            self._route_request(*self._waiting_requests.popitem(last=False)[1])
            self._request_budget_ns -= self.environment.read_clock() - start_ns

    def _route_request(self, request: object, reply: Reply) -> None:
        replica = self.replica
        if isinstance(request, GetRecoveryStatus):
            reply.send(replica.recovery.build_status(replica.is_elected, self.storage.can_write()))
        elif isinstance(request, RecoveryOrder):
            replica.recovery.execute_order(request)
            reply.send(None)
        elif isinstance(request, DeclareLost):
            replica.membership.lost_names.update(request.names)
            reply.send(None)
        elif isinstance(request, TransferLeadership):
            reply.send(replica.transfer_leadership())
        elif not replica.is_leader:
            self.redirect(reply)
        elif isinstance(request, GetCommittedPosition):
            self.read(reply, lambda: (replica.term, replica.applied_index))
        else:
            with fail_on_error(reply):
                self.handle_request(request, reply)

    def _build_replica_status(self) -> ReplicaStatus:
        replica = self.replica
        if replica.leader is None and (reason := replica.recovery.find_wait_reason()):
            raise ConflictError(reason)
        return ReplicaStatus(
            replica.leader,
            replica.term,
            replica.is_leader,
            replica.is_voter and replica.name in replica.voters,
            replica.applied_index,
            self.storage.get_free_bytes(),
            replica.incarnation,
            replica.is_replaying,
            self._build_storage_status(),
            replica.describe_membership(),
            replica.election_counts,
        )

    def _build_storage_status(self) -> StorageStatus | None:
        replica, storage, log = self.replica, self.storage, self.storage.log
        is_catching_up = replica.leader is not None and (not replica.is_voter or replica.is_replaying)
        rejects_writes = log.jobs.is_blocked or (
            (is_catching_up or replica.is_bulk_stalled()) and storage.bulk_jobs.is_blocked
        )
        if not rejects_writes and replica.leader:
            return None
        return StorageStatus(
            last_index=log.last_index,
            last_term=log.end[0],
            known_commit_index=storage.known_commit_index,
            has_unread_log=storage.has_unread_log,
            rejects_writes=rejects_writes,
            conflicting_peers=tuple(replica.recovery.list_conflicting_peers()),
            committed_at=log.get_position(log.commit_index).time_ns / SECOND,
            copy=storage.describe_copy(),
            is_founding=replica.get_founding_end() is not None,
        )

    def _report_leadership(self) -> None:
        term = self.replica.term if self.replica.is_leader else None
        if term == self._leading_term:
            return
        if self._leading_term is not None:
            self._leading_term = None
            self.handle_leadership_change(False)
        if term is not None:
            self._leading_term = term
            self.handle_leadership_change(True)
            self._searches.announce_leader(self._build_replica_status)


@contextmanager
def fail_on_error(reply: Reply) -> Iterator[None]:
    """Fail `reply` with a `QleaseError` that the block raises."""
    try:
        yield
    except QleaseError as error:
        reply.fail(error)


def _send_result(reply: Reply, result: object) -> None:
    if isinstance(result, QleaseError):
        reply.fail(result)
    else:
        reply.send(result)
