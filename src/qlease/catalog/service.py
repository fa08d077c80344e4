"""The catalog node: a replica that, while it leads, answers the requests of `protocol.catalog_api`."""

from collections.abc import Callable

import msgspec

from qlease.catalog.controllers.map_changes import MapController
from qlease.catalog.controllers.retention import compute_applied_period
from qlease.catalog.leader import CatalogLeader, build_route_model, compute_election_timeout_ms, has_many_shards
from qlease.catalog.messages import (
    MAX_HINT_AGE_NS,
    LeaderHints,
    Message,
    MissingRefusals,
    ReplayRequest,
    ReplayResponse,
    decode_message,
    send_message,
)
from qlease.catalog.planning.scheduler import ReceivedBatch, ReceivedRequest
from qlease.catalog.refusal_log import RefusalLog
from qlease.catalog.regional.messages import SyncRegion
from qlease.catalog.state.administration import ADMIN_NAME
from qlease.catalog.state.machine import (
    SNAPSHOT_VERSION,
    BootstrapAdmin,
    CatalogState,
    ChangeReservations,
    encode_command,
)
from qlease.catalog.summary import StatusBuilder
from qlease.migrations.catalog.upgrade import UpgradeCoordinator, build_replay_response, replay_covered_log
from qlease.model.errors import InvalidInputError, QleaseError, UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import (
    AdmitProgram,
    CallScheduler,
    ChangeMap,
    CheckAdmission,
    CreateUser,
    EstimateProgram,
    ExcludedDevices,
    GetArchivePolicy,
    GetClusterStatus,
    GetCredentials,
    GetExcludedDevices,
    GetMap,
    GetMapProgress,
    GetMemoryLimit,
    GetRetention,
    GetTestbed,
    ListUnreachableShards,
    ListUnrecordedPrograms,
    ListUsers,
    ReleaseStorage,
    RenewAdmissions,
    ReserveStorage,
    Retention,
    SetArchivePolicy,
    SetDrained,
    SetRetentionPeriod,
    SetToken,
    UpdateUser,
)
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import AdoptLayout, LayoutGuard, TestbedVersion, fix_layout
from qlease.protocol.ledger_api import GetWorkerStatus
from qlease.protocol.node import Environment, Kind
from qlease.protocol.ordering import GetChangeCount
from qlease.protocol.storage_reservations import RECENT_WINDOW_S, OtherReservations
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.service import GetReplicaStatus, ReplicatedService
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.rpc.requests import Reply, encode_request
from qlease.scheduler.admission.memory import sum_user_limits
from qlease.scheduler.placement.planner import load_policy
from qlease.scheduler.placement.region import MAX_FULL_SEARCH_SIZE
from qlease.storage.replica_storage import Storage

# A refusal costs far less than the retransmissions of a request that waits, and no lease depends on this event loop.
# With a shard's shorter slice, overload collapses the catalog; see journal/fair-share.md.
_REQUEST_SLICE_NS = 8 * MILLISECOND
# A follower contacts each node once per this many hints, which is well within a connection's idle timeout.
_CONTACT_CYCLE_LENGTH = 20
# A wake-up costs more than the messages that it brings. So a leader with a long batch interval reads them this many
# times in each, once that leaves the given time between two reads.
_READS_PER_BATCH = 12
_MIN_COALESCING_NS = 4 * MILLISECOND
# As long as a gateway waits.
_SCHEDULER_TIMEOUT_NS = 10 * SECOND

_Request = (
    CreateUser
    | UpdateUser
    | SetToken
    | GetCredentials
    | ListUsers
    | ListUnreachableShards
    | GetExcludedDevices
    | ReceivedRequest
    | CallScheduler
    | ListUnrecordedPrograms
    | SyncRegion
    | RenewAdmissions
    | GetMemoryLimit
    | ReserveStorage
    | ReleaseStorage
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
    """The last coordinator leads the fewest shards. A transfer to it would delay a scheduler of many shards."""
    replicas = layout.list_catalog_replicas()
    return replicas, None if has_many_shards(layout) and not layout.has_regional_schedulers else replicas[-1]


class CatalogService(ReplicatedService):
    """`admin_token_hash` becomes the token of the user `admin` when a new cluster elects its first leader.

    `initial_running_limit` is the number of running programs that the hosts are known to sustain. None is any number.
    `measure_saturation` returns `LoadSample.are_cores_saturated`.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        storage: Storage,
        admin_token_hash: bytes,
        initial_running_limit: int | None = None,
        has_real_hosts: bool = False,
        measure_saturation: Callable[[], bool] = lambda: False,
    ) -> None:
        self.state = CatalogState()
        self._layout_guard = LayoutGuard(layout)
        self._admin_token_hash = admin_token_hash
        self._initial_running_limit = initial_running_limit
        self._has_real_hosts = has_real_hosts
        self._measure_saturation = measure_saturation
        self._load_layout(layout)
        self._leader: CatalogLeader | None = None
        self._upgrade: UpgradeCoordinator | None = None
        self._status_builder = StatusBuilder()
        self._refusal_log = RefusalLog()
        self._hints, self._hints_expiry_ns = LeaderHints(), 0
        self._hint_count = 0
        self._elected_ns = 0
        # The sender and the ID of each `CallScheduler` that is under way, so that a retransmission starts no call.
        self._scheduler_calls: set[tuple[str, int]] = set()
        # The driver sets this. For the given time before a deadline, it then lets no message wake the process.
        self.set_coalescing: Callable[[int], None] | None = None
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
        # The other hints name the earlier nodes. Without the uptime, a dead worker would count as starting.
        self._hints = LeaderHints(uptime_ns=self._hints.uptime_ns)
        if self._leader is not None:
            self._store_hints(LeaderHints(uptime_ns=self._leader.uptime_ns))
            self.handle_leadership_change(False)
            self.replica.read(lambda: self.handle_leadership_change(True))

    def _compute_election_timeout_ns(self) -> int:
        return self._model.testbed.scale_host_duration(compute_election_timeout_ms(self._layout) * MILLISECOND)

    def _load_layout(self, layout: Layout) -> None:
        self._layout, self._model = layout, build_route_model(layout, self._has_real_hosts)
        self._policy = load_policy(layout.settings.placement)

    @property
    def leader(self) -> CatalogLeader | None:
        return self._leader

    def handle_leadership_change(self, is_leader: bool) -> None:
        self._layout_guard.check_history(self.state.layouts)
        self._leader = self._upgrade = None
        self._elected_ns = self.environment.read_clock()
        self._scheduler_calls.clear()
        if is_leader and ADMIN_NAME in self.state.users and self.state.replay is not None:
            self._upgrade = UpgradeCoordinator(self.replica, self.state)
        elif is_leader:
            if ADMIN_NAME not in self.state.users:
                self.map_controller.propose_first_map()
                self.replica.propose(encode_command(BootstrapAdmin(self._admin_token_hash, SNAPSHOT_VERSION)))
            if self.state.layouts.fixed is None:
                self.replica.propose(encode_command(AdoptLayout(fix_layout(self._layout))))
            self._leader = CatalogLeader(
                self._layout,
                self.replica,
                self.state,
                self._model,
                self._policy,
                self._initial_running_limit,
                self._hints if self.environment.read_clock() < self._hints_expiry_ns else LeaderHints(),
                self._refusal_log,
                self._measure_saturation,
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
        due_ns = min(super().advance(), self.map_controller.advance(), self.replica.flush())
        self._layout_guard.check_history(self.state.layouts)
        if self.set_coalescing is None:
            return due_ns
        duration_ns = self._leader.batch_interval_ns // _READS_PER_BATCH if self._leader else 0
        is_coalescing = duration_ns >= _MIN_COALESCING_NS
        self.set_coalescing(duration_ns * is_coalescing)
        return min(due_ns, self.environment.read_clock() + duration_ns) if is_coalescing else due_ns

    def advance_leader(self) -> int:
        if self._upgrade is not None:
            if self.state.replay is not None:
                return self._upgrade.advance()
            self.handle_leadership_change(True)
        return super().advance_leader() if self._leader is None else self._leader.advance()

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
                self.read(reply, lambda: self.state.build_credential_update(known_digest))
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
            case GetMap(known_identity):
                self.read(reply, lambda: self.map_controller.encode_unknown_map(known_identity))
            case GetMapProgress():
                self.read(reply, self.map_controller.build_progress)
            case ChangeMap():
                self.map_controller.begin_change(request)
                self.read(reply, lambda: None)
            case ListUsers():
                self.read(reply, lambda: sorted(self.state.users.values(), key=lambda user: user.name))
            case ListUnreachableShards(include_congested):
                reply.send(leader.list_unreachable_shards(include_congested))
            case GetExcludedDevices():
                processors, links = leader.devices.excluded
                reply.send(ExcludedDevices(processors, frozenset(leader.testbed.links[link].ends for link in links)))
            case CheckAdmission() | AdmitProgram() | ReceivedBatch() | EstimateProgram():
                if leader.scheduler is None:
                    raise UnavailableError("the gateway lacks the cluster map with the regional schedulers")
                leader.scheduler.handle_request(request, reply)
            case SyncRegion():
                leader.directory.handle_sync(request, reply) if leader.directory else reply.send(None)
            case GetMemoryLimit():
                reply.send(sum_user_limits([shard.status.memory if shard.status else None for shard in leader.shards]))
            case ReserveStorage():
                self._reserve_storage(request, reply)
            case ReleaseStorage():
                self.commit(encode_command(ChangeReservations(request)), reply)
            case CallScheduler():
                self._call_scheduler(leader, request, reply)
            case ListUnrecordedPrograms(program_ids):
                self.read(reply, lambda: [item for item in program_ids if item not in self.state.programs])
            case RenewAdmissions(program_ids):
                leader.renew_admissions(program_ids)
                reply.send(None)
            case GetClusterStatus() if leader.is_awaiting_shards:
                self.redirect(reply)
            case GetClusterStatus(known_devices_version):
                reply.send(
                    self._status_builder.build_status(
                        leader, self.map_controller.build_progress(), known_devices_version
                    )
                )

    def _reserve_storage(self, request: ReserveStorage, reply: Reply) -> None:
        def send_reservations(others: object) -> None:
            assert isinstance(others, OtherReservations)
            reply.send(OtherReservations(others.pending_bytes, None) if is_new_leader else others)

        is_new_leader = self.environment.read_clock() - self._elected_ns < RECENT_WINDOW_S * SECOND
        command = encode_command(ChangeReservations(request))
        self.replica.propose(command, send_reservations, lambda: self.redirect(reply))

    def _call_scheduler(self, leader: CatalogLeader, request: CallScheduler, reply: Reply) -> None:
        """A region has a scheduler only while that reaches this leader, so this path exists whenever it serves."""

        def send_response(result: object) -> None:
            self._scheduler_calls.discard(key)
            reply.fail(result) if isinstance(result, QleaseError) else reply.send(result)

        if not self._layout.has_regional_schedulers or request.region >= self._layout.region_count:
            raise UnavailableError(f"the gateway lacks the cluster map without a scheduler of region {request.region}")
        if (key := (reply.sender, reply.request_id)) not in self._scheduler_calls:
            self._scheduler_calls.add(key)
            nodes = self._layout.rank_schedulers(request.region)
            leader.client.call(nodes, request.request.copy(), msgspec.Raw, send_response, _SCHEDULER_TIMEOUT_NS)

    def _handle_peer_message(self, sender: str, message: Message) -> None:
        match message:
            case LeaderHints():
                self._refusal_log.merge_refusals(message.recent_refusals)
                self._store_hints(message)
                self._contact_nodes(message)
                missing = self._refusal_log.list_missing_refusals(message.recent_refusals)
                if missing and self._layout.protocol_version >= RELEASE_0_8_VERSION:
                    send_message(self.environment, sender, MissingRefusals(missing))
            case MissingRefusals(refusals):
                self._refusal_log.merge_refusals(refusals)
            case ReplayRequest() if self.replica.applied_index >= message.applied_index:
                if (response := build_replay_response(self.state)) is not None:
                    send_message(self.environment, sender, response)
            case ReplayResponse() if self._upgrade is not None:
                self._upgrade.handle_response(sender, message)

    def _store_hints(self, hints: LeaderHints) -> None:
        max_age_ns = self._model.testbed.scale_host_duration(MAX_HINT_AGE_NS)
        self._hints, self._hints_expiry_ns = hints, self.environment.read_clock() + max_age_ns

    def _contact_nodes(self, hints: LeaderHints) -> None:
        """Keep connections open on a large testbed, so that a takeover does not start with a handshake for each."""
        if self._layout.testbed.processor_count > MAX_FULL_SEARCH_SIZE:
            self._hint_count += 1
            names = [*sorted(hints.shard_leaders), *self._layout.list_schedulers()]
            for name in names[self._hint_count % _CONTACT_CYCLE_LENGTH :: _CONTACT_CYCLE_LENGTH]:
                self.environment.send(name, encode_request(0, GetReplicaStatus()))

    def _get_retention(self, leader: CatalogLeader) -> Retention:
        retention = self.state.administration.retention
        return msgspec.structs.replace(retention, shortest_s=compute_applied_period(retention, leader.shards))

    def _get_testbed(self, version: int | None) -> TestbedVersion:
        layouts = self.state.layouts
        return layouts.get_testbed(layouts.last_version if version is None else version, self._layout)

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
