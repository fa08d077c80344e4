"""A node of the role `scheduler`. Callers find a region's active one as they find the leader of a replica group."""

import logging
from collections import Counter

import msgspec
import numpy as np

from qlease.catalog.leader import TICK_NS, build_route_model, compute_status_delay_ns, create_client
from qlease.catalog.planning.reports import ClusterConditions
from qlease.catalog.planning.scheduler import ReceivedRequest, Scheduler
from qlease.catalog.refusal_log import RefusalLog
from qlease.catalog.regional.messages import SYNC_INTERVAL_NS, RegionReport, RegionUpdate
from qlease.catalog.regional.reconciler import RegionalReconciler
from qlease.catalog.regional.session import RegionSession
from qlease.catalog.state.regions import AdmissionOutcome, Change
from qlease.model.errors import UnavailableError
from qlease.model.steps import run_steps
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.compression import decompress_frame
from qlease.protocol.layout import Layout, get_coordinator, get_node_index
from qlease.protocol.node import Environment, Kind
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.service import GetReplicaStatus, ReplicaStatus, fail_on_error
from qlease.runtime.router import RoutedNode
from qlease.runtime.rpc.client import FIRST_RETRY_NS
from qlease.runtime.rpc.requests import Forwarded, Reply, decode_forwarded, decode_request, encode_forwarded
from qlease.runtime.rpc.searches import LeaderSearches
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.planner import load_policy
from qlease.scheduler.reservations.program import ScheduledProgram

# Without an update for this long, the scheduler takes no requests, and the timeouts of its programs stop.
MAX_SILENCE_NS = SECOND
# A report is sent on every second tick, and every fourth has the usage and the devices' loads.
_REPORT_TICK_COUNT = 2
_FULL_REPORT_PERIOD = 4
# A scheduler that cannot reach a shard for this many ticks leaves its region to the standbys for this long.
_MAX_CUT_TICK_COUNT = 8
_STEP_DOWN_NS = 5 * SECOND
# A standby's probe of the active node ends before the caller's first retry.
_PROBE_TIMEOUT_NS = FIRST_RETRY_NS * 3 // 4

_logger = logging.getLogger(__name__)

_request_decoder: msgspec.msgpack.Decoder[ReceivedRequest | GetReplicaStatus] = msgspec.msgpack.Decoder(
    ReceivedRequest | GetReplicaStatus
)


class SchedulerNode:
    """`scheduler` is None while the node stands by. Pass each new cluster map to `apply_map`."""

    def __init__(self, environment: Environment, layout: Layout, has_real_hosts: bool = False) -> None:
        self.environment = environment
        self.scheduler: Scheduler | None = None
        self.is_map_changing = False
        self._target_layout = layout
        self._has_real_hosts = has_real_hosts
        self._tick_count = self._report_count = 0
        # The active node, if it has not answered this standby's last probe.
        self._unreachable_node: str | None = None
        self._next_probe_ns = environment.read_clock()
        self._searches = LeaderSearches(environment.read_clock)
        self._client = create_client(environment, layout)
        self._load_layout(layout)

    def apply_map(self, cluster_map: ClusterMap) -> None:
        self.is_map_changing = cluster_map.change is not None
        self._target_layout = cluster_map.target_layout
        if (layout := cluster_map.get_node_layout(self.environment.name)) != self._layout:
            self._close_session()
            self._load_layout(layout)

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.REQUEST:
            self._accept_request(sender, payload, None)
        elif payload[0] == Kind.FORWARDED:
            self._handle_forwarded(sender, decode_forwarded(payload))
        elif payload[0] == Kind.CATALOG:
            self._session.request_sync()
        else:
            self._client.handle_message(sender, payload)

    def advance(self) -> int:
        if not self._is_listed:
            return self.environment.read_clock() + 60 * SECOND
        is_cut = max(self._cut_tick_counts.values(), default=0) >= _MAX_CUT_TICK_COUNT
        if is_cut and self._layout.coordinator_count > 1:
            _logger.warning("stepping down, because a shard that answers the catalog does not answer this node")
            self._close_session()
            self._open_session(round(_STEP_DOWN_NS * self._time_scale))
        due_ns = self._advance_scheduler(self.scheduler) if self.scheduler else self.environment.read_clock() + SECOND
        return min(due_ns, self._session.advance(), self._client.advance())

    def build_report(self) -> RegionReport | None:
        if (scheduler := self.scheduler) is None or self._tick_count < self._report_count * _REPORT_TICK_COUNT:
            return None
        self._report_count += 1
        counts = msgspec.structs.replace(
            scheduler.count_programs(), recent_refusals=scheduler.decisions.refusal_log.list_refusals()
        )
        if self._report_count % _FULL_REPORT_PERIOD != 1:
            return RegionReport(scheduler.measure_backlog(), counts)
        usage_s = self._reconciler.dispatcher.shares.measure_usage_s()
        return RegionReport(scheduler.measure_backlog(), counts, scheduler.measure_loads(), usage_s)

    def handle_update(self, update: RegionUpdate, changes: list[tuple[Change, AdmissionOutcome | None]]) -> None:
        if update.users is not None:
            self._users.clear()
            self._users.update((user.name, user) for user in update.users)
        if self.scheduler is None:
            self.scheduler = self._create_scheduler()
            run_steps(self._reconciler.restore_programs(update.records))
        else:
            self._reconciler.apply_update(update, changes)
        dispatcher = self._reconciler.dispatcher
        dispatcher.quota_gate.other_counts = Counter(update.other_counts)
        if update.other_backlog is not None:
            self.scheduler.other_backlog = update.other_backlog
        if update.other_usage_s is not None:
            dispatcher.shares.other_usage_s = update.other_usage_s
        if update.devices is not None:
            self.scheduler.set_devices(update.devices)
        self._reconciler.pass_waiting_programs(update.idle_regions)
        if update.conditions is not None:
            self._apply_conditions(self.scheduler, update.conditions)
        if self._is_serving:
            self._searches.announce_leader(self._build_status)

    def handle_session_end(self) -> None:
        self._close_session()
        self._open_session()

    @property
    def _is_serving(self) -> bool:
        return self._conditions is not None and self._session.silence_ns < MAX_SILENCE_NS * self._time_scale

    def _load_layout(self, layout: Layout) -> None:
        self._layout, self._is_listed = layout, self.environment.name in layout.list_schedulers()
        self._time_scale = max(layout.testbed.time_scale, 1.0)
        self._policy = load_policy(layout.settings.placement)
        if self._is_listed:
            self._network = Network(
                build_route_model(layout, self._has_real_hosts, get_node_index(self.environment.name))
            )
        self._open_session()

    def _open_session(self, delay_ns: int = 0) -> None:
        self._session = RegionSession(self.environment, self._layout, self._client, self, delay_ns)
        self._cut_tick_counts: dict[int, int] = {}
        self._users: dict[str, User] = {}
        self._conditions: ClusterConditions | None = None
        self._tick_count = self._report_count = 0

    def _close_session(self) -> None:
        """A new client drops the responses to the calls of this scheduler."""
        self._session.close()
        if self.scheduler is not None:
            self._reconciler.abort_admissions()
            self.scheduler, self._client = None, create_client(self.environment, self._layout)

    def _create_scheduler(self) -> Scheduler:
        environment, layout = self.environment, self._layout
        reconciler = RegionalReconciler(
            environment, layout, self._session, self._users, self._client, self._network, self._policy
        )
        # The end of a program reaches its own scheduler, the catalog and this scheduler in turn.
        status_delay_ns = compute_status_delay_ns(layout) + round(3 * SYNC_INTERVAL_NS * self._time_scale)
        scheduler = Scheduler(
            environment, layout, reconciler, RefusalLog(), status_delay_ns, self._is_awaiting_measurement
        )
        self._reconciler, reconciler.admit_provisional = reconciler, scheduler.decisions.admit_reserved_program
        return scheduler

    def _is_awaiting_measurement(self, program: ScheduledProgram) -> bool:
        return program.demand.deadline_s is not None and (
            self._conditions is None or not self._conditions.round_trips_ns
        )

    def _apply_conditions(self, scheduler: Scheduler, conditions: ClusterConditions) -> None:
        self._conditions, reconciler = conditions, self._reconciler
        self._tick_count += 1
        if conditions.round_trips_ns:
            values_ns = np.frombuffer(decompress_frame(conditions.round_trips_ns), np.int64)
            self._network.model.round_trips.set_values(values_ns)
        for shard, status in conditions.memory.items():
            if not reconciler.is_following(shard):
                reconciler.memory.update_shard(shard, status, ())
        # The leader lists the memory of the shards that it reaches.
        self._cut_tick_counts = {
            shard: self._cut_tick_counts.get(shard, 0) + 1
            for shard in conditions.memory
            if reconciler.is_following(shard) and not reconciler.shards[shard].is_reachable
        }
        scheduler.admission.conditions.target_processor_count = self._target_layout.public_testbed.processor_count
        scheduler.apply_conditions(conditions, TICK_NS * self._time_scale / SECOND)

    def _advance_scheduler(self, scheduler: Scheduler) -> int:
        """Nothing starts before the running limit is known."""
        reconciler, now_ns = self._reconciler, self.environment.read_clock()
        due_ns = scheduler.advance() if self._conditions is not None else now_ns + SECOND
        reconciler.remove_departed()
        for shard in reconciler.shards:
            if reconciler.is_following(shard.index):
                due_ns = min(due_ns, shard.renew_poll(now_ns))
        return now_ns if scheduler.decisions.has_work and self._conditions is not None else due_ns

    def _handle_forwarded(self, sender: str, forwarded: Forwarded) -> None:
        """A standby passes requests and responses between the active node and a caller that cannot reach it."""
        active_node = self._session.active_node
        if forwarded.payload[0] == Kind.RESPONSE:
            self.environment.send(forwarded.caller, forwarded.payload)
        elif sender != forwarded.caller:
            self._accept_request(forwarded.caller, forwarded.payload, sender)
        elif self.scheduler is None and active_node is not None and active_node != self.environment.name:
            self._forward_request(forwarded, active_node)
        else:
            self._accept_request(sender, forwarded.payload, None)

    def _forward_request(self, request: Forwarded, active_node: str) -> None:
        """If this node cannot reach `active_node` either, a catalog replica of a third coordinator is the proxy."""

        def record_probe_result(result: object) -> None:
            self._unreachable_node = None if isinstance(result, ReplicaStatus) else active_node

        environment, layout = self.environment, self._layout
        ends = (get_coordinator(environment.name), get_coordinator(active_node))
        proxies = [name for name in layout.list_catalog_replicas() if get_coordinator(name) not in ends]
        if active_node == self._unreachable_node and proxies and layout.protocol_version >= RELEASE_0_8_VERSION:
            payload = encode_forwarded(request.caller, request.payload, active_node)
            environment.send(environment.random.choice(proxies), payload)
        else:
            environment.send(active_node, encode_forwarded(request.caller, request.payload))
        if (now_ns := environment.read_clock()) >= self._next_probe_ns:
            self._next_probe_ns = now_ns + _PROBE_TIMEOUT_NS
            self._client.call([active_node], GetReplicaStatus(), ReplicaStatus, record_probe_result, _PROBE_TIMEOUT_NS)

    def _accept_request(self, caller: str, payload: bytes, proxy: str | None) -> None:
        request, reply = decode_request(self.environment, caller, payload, _request_decoder)
        reply.proxy = proxy
        with fail_on_error(reply):
            self._handle_request(request, reply)

    def _build_status(self) -> ReplicaStatus:
        leader = self._session.active_node if self.scheduler is None else None
        return ReplicaStatus(leader, self._session.epoch, self._is_serving, True, 0, 0)

    def _handle_request(self, request: ReceivedRequest | GetReplicaStatus, reply: Reply) -> None:
        if isinstance(request, GetReplicaStatus):
            reply.send(self._build_status())
            if not self._is_serving:
                self._searches.add_probe(reply)
        elif not self._is_listed:
            raise UnavailableError(f"{self.environment.name} has been removed from the cluster")
        elif self.scheduler is not None and self._is_serving:
            self.scheduler.handle_request(request, reply)
        else:
            reply.redirect(None)


def create_scheduler_node(environment: Environment, layout: Layout, has_real_hosts: bool) -> RoutedNode[SchedulerNode]:
    router = RoutedNode(environment, layout, lambda routed: SchedulerNode(routed, layout, has_real_hosts))
    router.maps.subscribe(router.node.apply_map)
    return router
