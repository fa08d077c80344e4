"""The catalog leader of one term. All of its state is rebuilt from the replicated records and the shards."""

import logging
import statistics
from collections.abc import Callable

from msgspec import UNSET
from msgspec.structs import replace

from qlease.catalog.controllers.archive import reconcile_archive_policy
from qlease.catalog.controllers.leader_programs import LeaderReconciler
from qlease.catalog.controllers.retention import reconcile_retention
from qlease.catalog.controllers.round_trip_monitor import RoundTripMonitor
from qlease.catalog.controllers.shards import POLL_INTERVAL_PER_SHARD_NS, POLL_WAIT_MS, ShardFollower
from qlease.catalog.controllers.workers import WorkerMonitor
from qlease.catalog.messages import HINT_INTERVAL_NS, LeaderHints, send_message
from qlease.catalog.planning.reports import Backlog, ClusterConditions, DeviceLoads, DeviceState, ProgramCounts
from qlease.catalog.planning.scheduler import Scheduler
from qlease.catalog.planning.tasks import TaskQueue
from qlease.catalog.refusal_log import RefusalLog
from qlease.catalog.regional.adoption import OrphanMonitor
from qlease.catalog.regional.directory import RegionDirectory
from qlease.catalog.regional.messages import TAKEOVER_NS
from qlease.catalog.state.machine import CatalogState, RaiseCredentialVersion, encode_command
from qlease.catalog.state.regions import SetRegions
from qlease.ledger.finality import compute_failover_ns
from qlease.model.testbed import Testbed
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.compression import compress_bytes
from qlease.protocol.layout import Layout, get_worker_name
from qlease.protocol.ledger_api import ShardStatus
from qlease.protocol.node import Environment
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.replica import Replica
from qlease.runtime.rpc.client import RequestClient, compute_probe_interval_ns
from qlease.scheduler.admission.memory import summarize_memory
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.concurrency import ConcurrencyController, LoadSample
from qlease.scheduler.reservations.crossing_limit import is_overloaded
from qlease.scheduler.reservations.program import ScheduledProgram

TICK_NS = 250 * MILLISECOND
_FIRST_STATUS_TICK_COUNT = 8
# With more shards, the leader polls each on every second tick, and tolerates longer stalls of its own and of theirs.
# Each election or search for a leader opens connections, which cause more stalls; see journal/scaling.md.
_MANY_SHARDS_COUNT = 24
_MANY_SHARDS_TIMEOUT_FACTOR = 3
# With more shards, a new leader's probes of all their replicas would open so many connections that it loses its term.
_MAX_PROBED_SHARD_COUNT = 8
_SHARD_OUTAGE_TICK_COUNT = 12
# A log entry costs more than its commands, and programs take longer on a loaded testbed. So each unfinished program
# lengthens the time between entries.
_MIN_BATCH_NS = MILLISECOND
_BATCH_NS_PER_PROGRAM = 200 * MICROSECOND
_MAX_BATCH_NS = 80 * MILLISECOND
# Each region's scheduler adds at most one call to an entry, and a program that spans regions waits for one in each.
_MAX_BATCH_NS_PER_REGION = 3 * MILLISECOND
_MAX_DEFERRAL_NS = SECOND
_STATUS_TRANSIT_NS = 20 * MILLISECOND

_logger = logging.getLogger(__name__)


def has_many_shards(layout: Layout) -> bool:
    return layout.shard_count > _MANY_SHARDS_COUNT


def compute_election_timeout_ms(layout: Layout) -> float:
    """Return the catalog's own election timeout."""
    return layout.settings.election_timeout_ms * (_MANY_SHARDS_TIMEOUT_FACTOR if has_many_shards(layout) else 1)


def compute_status_delay_ns(layout: Layout) -> int:
    """Return the time within which a scheduler normally learns that one of its programs has finished."""
    if (interval_ns := POLL_INTERVAL_PER_SHARD_NS * layout.shard_count) >= POLL_WAIT_MS * MILLISECOND:
        interval_ns = round(TICK_NS * max(layout.testbed.time_scale, 1.0)) * (2 if has_many_shards(layout) else 1)
    return interval_ns + _STATUS_TRANSIT_NS


def create_client(environment: Environment, layout: Layout) -> RequestClient:
    probe_interval_ns = compute_probe_interval_ns(compute_election_timeout_ms(layout))
    return RequestClient(
        environment, probe_interval_ns, tries_first_replica=layout.shard_count > _MAX_PROBED_SHARD_COUNT
    )


def build_route_model(layout: Layout, has_real_hosts: bool, own_region: int | None = None) -> RouteModel:
    """The failure of a coordinator can take the catalog's leader, and then the scheduler of `own_region`."""
    testbed = Testbed(layout.testbed)
    if (failover_ns := compute_failover_ns(testbed, layout)) and own_region is not None:
        failover_ns += testbed.scale_host_duration(TAKEOVER_NS)
    if failover_ns:
        extra_timeout_ms = compute_election_timeout_ms(layout) - layout.settings.election_timeout_ms
        failover_ns += testbed.scale_host_duration(extra_timeout_ms * MILLISECOND)
    return RouteModel(testbed, layout.settings, failover_ns, has_real_hosts, layout.processor_regions, own_region)


class CatalogLeader:
    """Follows the shards and the workers, and passes their measurements to the schedulers.

    It has either its own `scheduler` for the whole testbed, or the `directory` of the regions' schedulers.
    """

    def __init__(
        self,
        layout: Layout,
        replica: Replica,
        state: CatalogState,
        model: RouteModel,
        policy: PlacementPolicy,
        initial_running_limit: int | None,
        hints: LeaderHints,
        refusal_log: RefusalLog,
        measure_saturation: Callable[[], bool],
    ) -> None:
        self._earlier_uptime_ns = hints.uptime_ns
        self.avoided_node_ticks = hints.avoided_node_ticks
        self.environment = environment = replica.environment
        self.state = state
        self.layout = layout
        self.testbed = model.testbed
        self.refusal_log = refusal_log
        self.client = create_client(environment, layout)
        self.workers = WorkerMonitor(environment, layout, model.testbed, self.client, hints.down_workers)
        self.devices = DeviceState()
        self.batch_interval_ns = _MIN_BATCH_NS
        self._measure_saturation = measure_saturation
        self.scheduler: Scheduler | None = None
        self.directory: RegionDirectory | None = None
        self._round_trip_monitor = RoundTripMonitor(layout, self.client, model.round_trips)
        self._round_trips = model.round_trips
        self._first_link_fidelities: dict[int, float] = {}
        if layout.protocol_version >= RELEASE_0_8_VERSION:
            self._first_link_fidelities = state.layouts.find_first_link_fidelities(model.testbed)
        self._replica = replica
        self._controller = ConcurrencyController(model, initial_running_limit)
        self._controller.accept_running_count(sum(record.placement is not None for record in state.programs.values()))
        # No other task runs until the table is restored.
        self._restoration = TaskQueue()
        self._exclusions: tuple[set[int], set[int], set[tuple[int, int]]] = (set(), set(), set())
        self._partial_outages: dict[int, set[int]] = {}
        # The results of `list_unreachable_shards` in this tick.
        self._avoided_shards: dict[bool, list[int]] = {}
        self._tick_ns = round(TICK_NS * max(layout.testbed.time_scale, 1.0))
        self._elected_at_ns = environment.read_clock()
        self._next_tick_ns = self._next_hints_ns = self._tick_count = 0
        self._correction_counts: tuple[int, int] | None = None
        self._sampled_at_ns = 0
        regions = layout.processor_regions if layout.has_regional_schedulers else ()
        if regions != state.regions.assignments.processor_regions:
            replica.propose(encode_command(SetRegions(regions)))
        self.shards = self._create_directory() if regions else self._create_scheduler(model, policy)
        for shard in self.shards:
            shard.prefer_replica(hints.shard_leaders)

    def advance(self) -> int:
        """Run the periodic work and some steps of the tasks. Return the monotonic time of the next work."""
        now_ns = self.environment.read_clock()
        if not self._next_hints_ns or now_ns >= self._next_hints_ns:
            self._next_hints_ns = now_ns + HINT_INTERVAL_NS
            self._send_hints()
        if self._restoration:
            self._restoration.run_step()
            return self.environment.read_clock() + MICROSECOND
        if not self._next_tick_ns or now_ns >= self._next_tick_ns:
            self._next_tick_ns = now_ns + self._tick_ns
            self._run_tick()
        self._update_devices()
        if self.directory is not None:
            self.directory.notify_regions()
        due_ns = self.scheduler.advance() if self.scheduler is not None else self._next_tick_ns
        return min(due_ns, self._poll_shards(now_ns), self.client.advance(), self._next_tick_ns)

    @property
    def running_limit(self) -> int:
        return self._controller.running_limit

    def list_counts(self) -> list[ProgramCounts]:
        return self.directory.list_counts() if self.directory else [self._get_scheduler().count_programs()]

    def list_loads(self) -> list[DeviceLoads]:
        return self.directory.list_loads() if self.directory else [self._get_scheduler().measure_loads()]

    def measure_backlog(self) -> Backlog:
        return self.directory.backlog if self.directory else self._get_scheduler().measure_backlog()

    def renew_admissions(self, program_ids: list[str]) -> None:
        (self.directory or self._get_scheduler().reconciler).renew_admissions(program_ids)

    def read_time_s(self) -> float:
        return self._replica.read_log_time() / SECOND

    @property
    def is_awaiting_shards(self) -> bool:
        """Whether a shard has yet to send its first status, so that summed counters would appear to drop."""
        return self._is_recently_elected and any(shard.status is None for shard in self.shards)

    @property
    def _is_recently_elected(self) -> bool:
        return self.environment.read_clock() < self._elected_at_ns + _FIRST_STATUS_TICK_COUNT * self._tick_ns

    def list_unreachable_shards(self, include_congested: bool = False) -> list[int]:
        """Return the shards that submissions should avoid: none, if all are silent."""
        if include_congested not in self._avoided_shards:
            self._avoided_shards[include_congested] = self._find_avoided_shards(include_congested)
        return self._avoided_shards[include_congested]

    def _find_avoided_shards(self, include_congested: bool) -> list[int]:
        shards, limit_ns = self.shards, _SHARD_OUTAGE_TICK_COUNT * self._tick_ns
        indexes = [shard.index for shard in shards if shard.silence_ns > limit_ns]
        congested = [
            shard.index
            for shard in (shards if include_congested else ())
            if shard.index in indexes
            or (shard.status is not None and shard.status.memory.backlogs_s)
            or any(item.deferred_ns > _MAX_DEFERRAL_NS for item in shard.programs.values())
        ]
        return next((avoided for avoided in (congested, indexes) if 0 < len(avoided) < len(shards)), [])

    @property
    def uptime_ns(self) -> int:
        return self._earlier_uptime_ns + self.environment.read_clock() - self._elected_at_ns

    def list_suspect_nodes(self) -> list[str]:
        """Return the workers that are down, and the replicas of the shards that do not answer."""
        nodes = list(map(get_worker_name, sorted(self.workers.down_workers)))
        if not self.is_awaiting_shards:
            shards = (shard.index for shard in self.shards if not shard.is_directly_reachable)
            nodes += [name for shard in shards for name in self.layout.list_ledger_replicas(shard)]
        return nodes

    def set_avoided_nodes(self, remaining_ticks: dict[str, int]) -> None:
        """Set `avoided_node_ticks`. The followers learn of a new node at once."""
        if remaining_ticks.keys() - self.avoided_node_ticks.keys():
            self._next_hints_ns = 0
        self.avoided_node_ticks = remaining_ticks

    def sum_rate(self, counter: str) -> float:
        return self.sum_rates([counter])[counter]

    def sum_rates(self, names: list[str]) -> dict[str, float]:
        rates = [shard.compute_rates(names) for shard in self.shards]
        return {name: sum([item[name] for item in rates if item], 0.0) for name in names}

    def _get_scheduler(self) -> Scheduler:
        assert self.scheduler is not None
        return self.scheduler

    def _create_directory(self) -> list[ShardFollower]:
        layout, reported_workers = self.layout, set[int]()
        self.directory = RegionDirectory(self._replica, self.state, layout, self.refusal_log)
        monitor = OrphanMonitor(self._replica, self.state, layout)
        return [
            ShardFollower(self.environment, layout, self.client, index, monitor, reported_workers)
            for index in range(layout.shard_count)
        ]

    def _create_scheduler(self, model: RouteModel, policy: PlacementPolicy) -> list[ShardFollower]:
        def is_awaiting_measurement(program: ScheduledProgram) -> bool:
            """A deadline needs the workers' round trips. A quota or a sampled deadline needs the sampling programs."""
            has_deadline = program.demand.deadline_s is not None
            if has_deadline and self._is_awaiting_round_trips:
                return True
            has_quota = reconciler.table.get_user(program.user).max_active_programs is not None
            needs_sampling_programs = has_quota or (has_deadline and program.demand.sampling_cost_s > 0)
            return needs_sampling_programs and (self.is_awaiting_shards or reconciler.is_fetching_sampling_programs)

        layout = self.layout
        reconciler = LeaderReconciler(layout, self._replica, self.state, self.client, Network(model), policy)
        reconciler.dispatcher.capacity.running_limit = self.running_limit
        self.scheduler = Scheduler(
            self.environment,
            layout,
            reconciler,
            self.refusal_log,
            compute_status_delay_ns(layout),
            is_awaiting_measurement,
        )
        self._restoration.add_task(reconciler.restore_programs(list(self.state.programs.values())))
        return reconciler.shards

    @property
    def _is_awaiting_round_trips(self) -> bool:
        return self._is_recently_elected and bool(self._round_trip_monitor.awaited_workers)

    def _poll_shards(self, now_ns: int) -> int:
        """Renew the long polls that are due, and return the time of the next."""
        shards = self.shards
        if not shards[0].is_long_polled:
            return self._next_tick_ns
        return min(self._next_tick_ns, *(shard.renew_poll(now_ns) for shard in shards))

    def _reconcile_credentials(self) -> None:
        version = max((shard.status.credential_version for shard in self.shards if shard.status), default=0)
        if version > self.state.credential_version:
            _logger.warning("the catalog has lost a change of a token or role; check every user, and repeat it")
            self._replica.propose(encode_command(RaiseCredentialVersion(version)))

    def _run_tick(self) -> None:
        self._tick_count += 1
        self._avoided_shards.clear()
        self.batch_interval_ns = min(_MIN_BATCH_NS + _BATCH_NS_PER_PROGRAM * len(self.state.programs), _MAX_BATCH_NS)
        if self.directory is not None:
            self.batch_interval_ns = min(self.batch_interval_ns, _MAX_BATCH_NS_PER_REGION * self.layout.region_count)
        self._replica.set_batch_interval(self.batch_interval_ns)
        stride = 2 if has_many_shards(self.layout) else 1
        for shard in self.shards[self._tick_count % stride :: stride]:
            shard.poll_status()
            shard.reconcile_testbeds(self.state.layouts, lambda command: self._replica.propose(encode_command(command)))
        reconcile_archive_policy(self._replica, self.state, self.shards)
        reconcile_retention(self._replica, self.state, self.shards)
        self._reconcile_credentials()
        shard_statuses = {s.index: (s.received_at_ns, s.status) for s in self.shards if s.status and s.is_reachable}
        self.workers.update_workers(shard_statuses)
        fresh_statuses = self.workers.list_statuses(only_fresh=True)
        self._round_trip_monitor.update_round_trips(self._tick_count, fresh_statuses, self.workers.down_workers)
        conditions = self._measure_conditions(list(shard_statuses.values()))
        if self.directory is None:
            self._get_scheduler().apply_conditions(conditions, self._tick_ns / SECOND)
            return
        round_trips_ns = (
            None if self._is_awaiting_round_trips else compress_bytes(self._round_trips.values_ns.tobytes())
        )
        memory = {index: summarize_memory(status.memory) for index, (_, status) in shard_statuses.items()}
        self.directory.run_tick(replace(conditions, round_trips_ns=round_trips_ns, memory=memory))

    def _send_hints(self) -> None:
        leaders = frozenset(shard.get_leader() for shard in self.shards)
        down_workers = frozenset(self.workers.down_workers - self.workers.partial_outages.keys())
        refusals = self.refusal_log.list_refusals()
        hints = LeaderHints(down_workers, leaders, self.uptime_ns, self.avoided_node_ticks, refusals)
        for peer in self._replica.peers:
            send_message(self.environment, peer, hints)

    def _measure_conditions(self, statuses: list[tuple[int, ShardStatus]]) -> ClusterConditions:
        if self.scheduler is not None:
            running_count = self.scheduler.reconciler.table.running_count
        else:
            running_count = sum(record.placement is not None for record in self.state.programs.values())
        should_shed = self._update_running_limit(statuses, running_count)
        controller = self.workers.list_statuses(only_fresh=True).get(self.layout.controller)
        return ClusterConditions(
            running_count=running_count,
            running_limit=self.running_limit,
            should_shed=should_shed,
            goodput=self.sum_rate("remote_operations") if len(statuses) == len(self.shards) else None,
            free_disk_bytes=min([self._replica.get_min_free_bytes(), *(item.free_disk_bytes for _, item in statuses)]),
            disk_copy_count=self._replica.count_copies_per_disk(),
            commit_latency_ns=max((status.commit_latency_ns for _, status in statuses), default=0),
            avoided_processors=self.workers.list_avoided_processors(),
            is_isolated=self.workers.is_isolated,
            first_link_fidelities=self._first_link_fidelities or UNSET,
            is_backbone_overloaded=is_overloaded(controller)
            if controller and self.layout.regional_controllers
            else None,
        )

    def _update_running_limit(self, statuses: list[tuple[int, ShardStatus]], running_count: int) -> bool:
        """Take one sample, unless no shard has reported since the last. Return whether programs must be suspended."""
        latencies_ns = [status.last_commit_latency_ns for time_ns, status in statuses if time_ns > self._sampled_at_ns]
        if not latencies_ns:
            return False
        self._sampled_at_ns = self.environment.read_clock()
        counts = (self.workers.on_time_count, self.workers.late_count)
        previous, self._correction_counts = self._correction_counts or counts, counts
        on_time_count, late_count = counts[0] - previous[0], counts[1] - previous[1]
        workers = self.workers.list_statuses(only_fresh=True).values()
        sample = LoadSample(
            [status.lag_ns for status in workers],
            late_count / max(on_time_count + late_count, 1),
            statistics.median_low(latencies_ns),
            running_count,
            self.sum_rate("rollbacks"),
            [status.busy_fraction for status in workers],
            self._measure_saturation(),
        )
        self._controller.update_limit(sample)
        if self._controller.should_shed:
            _logger.warning("hosts are overloaded: limiting running programs to %d", self.running_limit)
        return self._controller.should_shed

    def _update_devices(self) -> None:
        state, workers = self.state, self.workers
        exclusions = (state.drained_processors | workers.down_processors, workers.down_links, set(state.drained_links))
        if exclusions == self._exclusions and workers.partial_outages == self._partial_outages:
            return
        self._partial_outages = workers.partial_outages
        self._exclusions = processors, down_links, drained_links = exclusions
        neighbors = self.testbed.neighbors
        drained_indexes = {neighbors[first][second] for first, second in drained_links}
        links = down_links | drained_indexes
        drained_indexes.update(link for index in state.drained_processors for link in neighbors[index].values())
        _logger.warning("out of service: processors %s and %d links", sorted(processors), len(links))
        shard_devices = map(workers.list_down_devices, range(len(self.shards))) if workers.partial_outages else ()
        self.devices = DeviceState(
            (frozenset(processors), frozenset(links)),
            [(frozenset(p | state.drained_processors), frozenset(e | drained_indexes)) for p, e in shard_devices],
        )
        (self.directory or self._get_scheduler()).set_devices(self.devices)
