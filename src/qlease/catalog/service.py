"""The catalog node: a replica that, while it leads, answers the requests of `protocol.catalog_api`."""

import functools
from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec

from qlease.catalog.controllers.map_changes import MapController
from qlease.catalog.controllers.retention import compute_applied_period
from qlease.catalog.leader import CatalogLeader, compute_election_timeout_ms, has_many_shards
from qlease.catalog.messages import (
    LeaderHints,
    Message,
    PlanRequest,
    PlanResponse,
    ReplayRequest,
    ReplayResponse,
    StandbyReady,
    decode_message,
    send_message,
)
from qlease.catalog.planning.standby import Standby
from qlease.catalog.state.administration import ADMIN_NAME
from qlease.catalog.state.machine import SNAPSHOT_VERSION, BootstrapAdmin, CatalogState, encode_command
from qlease.catalog.summary import StatusBuilder
from qlease.ledger.finality import compute_failover_ns
from qlease.migrations.catalog.upgrade import UpgradeCoordinator, build_replay_response, replay_covered_log
from qlease.model.errors import InvalidInputError, ProgramRefusedError
from qlease.model.testbed import Testbed
from qlease.model.time_units import MICROSECOND, MILLISECOND
from qlease.protocol.catalog_api import (
    AdmitBatch,
    AdmitProgram,
    ChangeMap,
    CheckAdmission,
    CreateUser,
    Credentials,
    EstimateProgram,
    GetArchivePolicy,
    GetClusterStatus,
    GetCredentials,
    GetMap,
    GetMapProgress,
    GetMemoryLimit,
    GetRetention,
    GetTestbed,
    ListUnreachableShards,
    ListUsers,
    RenewAdmissions,
    Retention,
    SetArchivePolicy,
    SetDrained,
    SetRetentionPeriod,
    SetToken,
    UpdateUser,
)
from qlease.protocol.cluster_map import ClusterMap, encode_map
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import AdoptLayout, LayoutGuard, TestbedVersion, fix_layout
from qlease.protocol.ledger_api import GetWorkerStatus, PlaceProgram
from qlease.protocol.node import Environment, Kind
from qlease.protocol.ordering import GetChangeCount
from qlease.raft.service import GetReplicaStatus, ReplicatedService, fail_on_error
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.rpc.requests import Reply
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.planner import load_policy
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.storage.replica_storage import Storage

# A refusal costs far less than the retransmissions of a request that waits, and no lease depends on this event loop.
# With a shard's shorter slice, overload collapses the catalog; see journal/fair-share.md.
_REQUEST_SLICE_NS = 8 * MILLISECOND

_AdmissionRequest = CheckAdmission | AdmitProgram | AdmitBatch
_Request = (
    CreateUser
    | UpdateUser
    | SetToken
    | GetCredentials
    | ListUsers
    | ListUnreachableShards
    | _AdmissionRequest
    | RenewAdmissions
    | GetMemoryLimit
    | EstimateProgram
    | SetDrained
    | SetRetentionPeriod
    | GetRetention
    | SetArchivePolicy
    | GetArchivePolicy
    | GetTestbed
    | GetMap
    | ChangeMap
    | GetMapProgress
    | GetClusterStatus
    | GetChangeCount
)


def _choose_members(layout: Layout) -> tuple[list[str], str | None]:
    """The last coordinator leads the fewest shards. With many shards, preferring it is not worth a handover's pause."""
    replicas = layout.list_catalog_replicas()
    return replicas, None if has_many_shards(layout) else replicas[-1]


class CatalogService(ReplicatedService):
    """`admin_token_hash` becomes the token of the user `admin` when a new cluster elects its first leader.

    `initial_running_limit` is the number of running programs that the hosts are known to sustain. None is any number.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        storage: Storage,
        admin_token_hash: bytes,
        initial_running_limit: int | None = None,
        has_real_hosts: bool = False,
    ) -> None:
        self.state = CatalogState()
        self._layout_guard = LayoutGuard(layout)
        self._admin_token_hash = admin_token_hash
        self._initial_running_limit = initial_running_limit
        self._has_real_hosts = has_real_hosts
        self._load_layout(layout)
        self._leader: CatalogLeader | None = None
        self._upgrade: UpgradeCoordinator | None = None
        self._status_builder = StatusBuilder()
        # The sender and the request ID of each admission or estimate that waits for its task.
        self._queued_calls: set[tuple[str, int]] = set()
        # A user at their quota may have seen a program finish before the leader has, so the decision waits until the
        # given monotonic time.
        self._held_admissions: deque[tuple[int, _AdmissionRequest, Reply]] = deque()
        replicas, preferred_leader = _choose_members(layout)
        super().__init__(
            environment,
            replicas,
            storage,
            self.state,
            _Request,
            election_timeout_ns=self._compute_election_timeout_ns(),
            preferred_leader=preferred_leader,
            batch_interval_ns=MILLISECOND,
        )
        replay_covered_log(self.state, storage)
        self._layout_guard.check_history(self.state.layouts)
        self.request_slice_ns = _REQUEST_SLICE_NS
        self._standby = Standby(self.replica, self.state, layout, Network(self._model), self._policy)
        self.follow_maps(MapFollower(environment, layout))

    def follow_maps(self, maps: MapFollower) -> None:
        """Use the copy of the cluster map that receives this node's messages."""
        self.map_controller = MapController(maps, self.replica, self.state, lambda: self._leader)
        self.follow_members(maps, lambda cluster_map: _choose_members(cluster_map.layout))
        maps.subscribe(self.apply_map)

    def apply_map(self, cluster_map: ClusterMap) -> None:
        """A leader restores its table as after an election, once the records that it has proposed are applied."""
        if (layout := cluster_map.layout) == self._layout:
            return
        self._load_layout(layout)
        self.replica.election_timeout_ns = self._compute_election_timeout_ns()
        refusal_log = self._standby.refusal_log
        self._standby = Standby(self.replica, self.state, layout, Network(self._model), self._policy)
        self._standby.refusal_log = refusal_log
        if self._leader is not None:
            self.handle_leadership_change(False)
            self.replica.read(lambda: self.handle_leadership_change(True))

    def _compute_election_timeout_ns(self) -> int:
        return self._model.testbed.scale_host_duration(compute_election_timeout_ms(self._layout) * MILLISECOND)

    def _load_layout(self, layout: Layout) -> None:
        self._layout, testbed = layout, Testbed(layout.testbed)
        failover_ns = compute_failover_ns(testbed, layout)
        self._model = RouteModel(testbed, layout.settings, failover_ns, self._has_real_hosts, layout.processor_regions)
        self._policy = load_policy(layout.settings.placement)

    @property
    def leader(self) -> CatalogLeader | None:
        return self._leader

    def handle_leadership_change(self, is_leader: bool) -> None:
        self._layout_guard.check_history(self.state.layouts)
        self._leader = self._upgrade = None
        self._queued_calls.clear()
        self._held_admissions.clear()
        if is_leader and ADMIN_NAME in self.state.users and self.state.replay is not None:
            self._upgrade = UpgradeCoordinator(self.replica, self.state)
        elif is_leader:
            if ADMIN_NAME not in self.state.users:
                self.replica.propose(encode_command(BootstrapAdmin(self._admin_token_hash, SNAPSHOT_VERSION)))
            if self.state.layouts.fixed is None:
                self.replica.propose(encode_command(AdoptLayout(fix_layout(self._layout))))
            self._leader = CatalogLeader(
                self.environment,
                self._layout,
                self.replica,
                self.state,
                self._model,
                self._policy,
                self._initial_running_limit,
                self._standby,
            )

    def get_probe_requests(self) -> dict[str, object]:
        layout = self._layout
        requests: dict[str, object] = dict.fromkeys(layout.list_workers(), GetWorkerStatus())
        for shard in range(layout.shard_count):
            requests |= dict.fromkeys(layout.list_ledger_replicas(shard), GetReplicaStatus())
        return requests

    def list_suspect_nodes(self) -> list[str]:
        return self._leader.list_suspect_nodes() if self._leader else []

    def handle_payload(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.CATALOG:
            self._handle_peer_message(sender, decode_message(payload))
        elif self._leader is not None:
            self._leader.client.handle_message(sender, payload)

    def advance(self) -> int:
        has_work = self._standby.run_step()
        due_ns = min(super().advance(), self.map_controller.advance(), self.replica.flush())
        self._layout_guard.check_history(self.state.layouts)
        return self.environment.read_clock() + MICROSECOND if has_work else due_ns

    def advance_leader(self) -> int:
        if self._upgrade is not None:
            if self.state.replay is not None:
                return self._upgrade.advance()
            self.handle_leadership_change(True)
        if self._leader is None:
            return super().advance_leader()
        held = self._held_admissions
        while held and held[0][0] <= self.environment.read_clock():
            _, request, reply = held.popleft()
            with fail_on_error(reply):
                self._handle_admission(self._leader, request, reply)
        due_ns = self._leader.advance()
        return min(due_ns, held[0][0]) if held else due_ns

    def handle_request(self, request: _Request, reply: Reply) -> None:
        leader = self._leader
        if leader is None:
            self.redirect(reply)
            return
        match request:
            case CreateUser() | UpdateUser() | SetToken() | SetRetentionPeriod() | SetArchivePolicy():
                self.commit(encode_command(request), reply)
            case SetDrained():
                self._validate_drain(request)
                self.commit(encode_command(request), reply)
            case GetCredentials(known_digest):
                self.read(reply, lambda: self._get_changed_credentials(known_digest))
            case GetChangeCount():
                self.read(reply, lambda: self.state.change_log.order.count)
            case GetRetention() if leader.is_awaiting_shards:
                self.redirect(reply)
            case GetRetention():
                self.read(reply, lambda: self._get_retention(leader))
            case GetArchivePolicy():
                self.read(reply, lambda: self.state.administration.archive_policy)
            case GetTestbed(version):
                self.read(reply, lambda: self._get_testbed(version))
            case GetMap():
                self.read(reply, lambda: encode_map(self.map_controller.maps.current))
            case GetMapProgress():
                self.read(reply, self.map_controller.build_progress)
            case ChangeMap():
                self.map_controller.begin_change(request)
                self.read(reply, lambda: None)
            case ListUsers():
                self.read(reply, lambda: sorted(self.state.users.values(), key=lambda user: user.name))
            case ListUnreachableShards(include_congested):
                reply.send(leader.list_unreachable_shards(include_congested))
            case CheckAdmission() | AdmitProgram() | AdmitBatch():
                new_count = len(request.members) if isinstance(request, AdmitBatch) else 1
                if leader.admission.exceeds_quota(request.user, new_count):
                    self._held_admissions.append(
                        (self.environment.read_clock() + leader.status_delay_ns, request, reply)
                    )
                else:
                    self._handle_admission(leader, request, reply)
            case GetMemoryLimit():
                reply.send(leader.keeper.memory.sum_user_limits(self._layout.shard_count))
            case RenewAdmissions(program_ids):
                leader.keeper.renew_admissions(program_ids)
                reply.send(None)
            case EstimateProgram(demand, user):
                self._queue_call(reply, functools.partial(leader.decisions.estimate_program, user, demand), reply.send)
            case GetClusterStatus() if leader.is_awaiting_shards:
                self.redirect(reply)
            case GetClusterStatus(known_devices_version):
                reply.send(
                    self._status_builder.build_status(
                        leader, self.map_controller.build_progress(), known_devices_version
                    )
                )

    def _handle_peer_message(self, sender: str, message: Message) -> None:
        match message:
            case LeaderHints():
                self._standby.handle_hints(sender, message)
            case PlanRequest():
                self._standby.handle_request(sender, message)
            case StandbyReady() if self._leader is not None:
                self._leader.decisions.delegator.handle_ready(sender)
            case PlanResponse() if self._leader is not None:
                self._leader.decisions.delegator.handle_response(sender, message)
            case ReplayRequest() if self.replica.applied_index >= message.applied_index:
                if (response := build_replay_response(self.state)) is not None:
                    send_message(self.environment, sender, response)
            case ReplayResponse() if self._upgrade is not None:
                self._upgrade.handle_response(sender, message)

    def _get_retention(self, leader: CatalogLeader) -> Retention:
        retention = self.state.administration.retention
        return msgspec.structs.replace(retention, shortest_s=compute_applied_period(retention, leader.keeper.shards))

    def _get_testbed(self, version: int | None) -> TestbedVersion:
        layouts = self.state.layouts
        return layouts.get_testbed(layouts.last_version if version is None else version, self._layout)

    def _get_changed_credentials(self, known_digest: bytes) -> Credentials | None:
        credentials = self.state.get_credentials()
        return None if credentials.digest == known_digest else credentials

    def _handle_admission(self, leader: CatalogLeader, request: _AdmissionRequest, reply: Reply) -> None:
        if isinstance(request, CheckAdmission):
            leader.decisions.check_admission(request.user, request.may_be_short)
            reply.send(None)
        else:
            self._queue_admission(leader, request, reply)

    def _queue_admission(self, leader: CatalogLeader, request: AdmitProgram | AdmitBatch, reply: Reply) -> None:
        def find_placement() -> PlaceProgram | list[PlaceProgram] | None:
            placements = list(filter(None, map(leader.keeper.find_first_placement, programs)))
            return next(iter(placements), None) if isinstance(request, AdmitProgram) else placements

        def send_placements(_: object) -> None:
            read = functools.partial(self.read, reply, find_placement)
            # The later programs of a batch are placed while its admission commits, so they are in the next entry.
            self.replica.read(read, lambda: self.redirect(reply)) if len(programs) > 1 else read()

        if leader.is_awaiting_measurement(programs := _list_programs(request)):
            self.redirect(reply)
        else:
            self.state.authorize_caller(request.caller_token_hash, request.user)
            add_task = functools.partial(leader.decisions.admit_program, programs)
            self._queue_call(reply, add_task, send_placements)

    def _queue_call(
        self, reply: Reply, add_task: Callable[[Callable[[Any], None]], None], send_result: Callable[[Any], None]
    ) -> None:
        """Ignore the retransmission of a queued request, so that a backlog does not multiply itself."""

        def finish_call(result: object) -> None:
            self._queued_calls.discard(call)
            if isinstance(result, ProgramRefusedError):
                reply.fail(result)
            else:
                send_result(result)

        if (call := (reply.sender, reply.request_id)) not in self._queued_calls:
            add_task(finish_call)
            self._queued_calls.add(call)

    def _validate_drain(self, request: SetDrained) -> None:
        neighbors = self._model.testbed.neighbors
        if (request.processor is None) == (request.link is None):
            raise InvalidInputError("exactly one of processor and link must be given")
        for processor in request.link or (request.processor or 0,):
            if not 0 <= processor < len(neighbors):
                raise InvalidInputError(f"processor {processor} does not exist: the testbed has {len(neighbors)}")
        if request.link is not None and request.link[1] not in neighbors[request.link[0]]:
            raise InvalidInputError(
                f"the testbed has no link between processors {request.link[0]} and {request.link[1]}"
            )


def _list_programs(request: AdmitProgram | AdmitBatch) -> list[ScheduledProgram]:
    if isinstance(request, AdmitProgram):
        rows = [(request.program_id, request.demand, request.memory_bytes)]
    else:
        rows = [(item.program_id, request.demands[item.demand_index], item.memory_bytes) for item in request.members]
    return [ScheduledProgram(key, request.user, demand, 0.0, memory_bytes=size) for key, demand, size in rows]
