"""The catalog leader of one term. All of its state is rebuilt from the replicated records and the shards."""

import functools
import logging
import statistics
from collections.abc import Sequence

from qlease.catalog.controllers.programs import ProgramKeeper
from qlease.catalog.controllers.retention import reconcile_retention
from qlease.catalog.controllers.round_trip_monitor import RoundTripMonitor
from qlease.catalog.controllers.shards import POLL_INTERVAL_PER_SHARD_NS
from qlease.catalog.controllers.workers import WorkerMonitor
from qlease.catalog.messages import HINT_INTERVAL_NS, LeaderHints, send_message
from qlease.catalog.planning.decisions import DecisionQueue
from qlease.catalog.planning.standby import Standby
from qlease.catalog.planning.tasks import TaskQueue
from qlease.catalog.state.machine import CatalogState, RaiseCredentialVersion, encode_command
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.layout import Layout, get_worker_name
from qlease.protocol.ledger_api import ShardStatus
from qlease.protocol.node import Environment
from qlease.protocol.storage_usage import estimate_disk_bytes
from qlease.raft.replica import Replica
from qlease.runtime.rpc.client import RequestClient, compute_probe_interval_ns
from qlease.scheduler.admission.conditions import estimate_circuit_bytes
from qlease.scheduler.admission.decision import Admission
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.planner import Steps
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.concurrency import ConcurrencyController, LoadSample
from qlease.scheduler.reservations.program import ScheduledProgram

TICK_NS = 250 * MILLISECOND
_FIRST_STATUS_TICK_COUNT = 8
# With more shards, the leader polls each on every second tick, and tolerates longer stalls of its own and of theirs.
# Each election or search for a leader opens connections, which cause more stalls; see journal/scaling.md.
_MANY_SHARDS_COUNT = 48
_MANY_SHARDS_TIMEOUT_FACTOR = 3
_SHARD_OUTAGE_TICK_COUNT = 12
# Goodput is taken as the capacity once the cluster has been saturated for this many ticks.
_SATURATED_TICK_COUNT = 8
# The cluster is saturated when the running programs could keep this share of the link time busy, or fill this share of
# the running limit while others wait.
_SATURATED_SHARE = 0.8
# A log entry costs more than its commands, and programs take longer on a loaded testbed. So each unfinished program
# lengthens the time between entries.
_MIN_BATCH_NS = MILLISECOND
_BATCH_NS_PER_PROGRAM = 100 * MICROSECOND
_MAX_BATCH_NS = 50 * MILLISECOND
_MAX_DEFERRAL_NS = SECOND
_STATUS_TRANSIT_NS = 20 * MILLISECOND
# A larger submission waits for the first status of its shards, which tells how much memory they have left.
_MAX_UNMEASURED_BYTES = 8 << 20

_logger = logging.getLogger(__name__)


def has_many_shards(layout: Layout) -> bool:
    return layout.shard_count > _MANY_SHARDS_COUNT


def compute_election_timeout_ms(layout: Layout) -> float:
    """Return the catalog's own election timeout."""
    return layout.settings.election_timeout_ms * (_MANY_SHARDS_TIMEOUT_FACTOR if has_many_shards(layout) else 1)


class CatalogLeader:
    """Follows the shards and the workers, and feeds their measurements into `decisions`."""

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        replica: Replica,
        state: CatalogState,
        model: RouteModel,
        policy: PlacementPolicy,
        initial_running_limit: int | None,
        standby: Standby,
    ) -> None:
        hints = standby.get_hints()
        self._earlier_uptime_ns = hints.uptime_ns
        self.avoided_node_ticks = hints.avoided_node_ticks
        self.environment = environment
        self.state = state
        self.client = RequestClient(
            environment,
            compute_probe_interval_ns(compute_election_timeout_ms(layout)),
            tries_first_replica=has_many_shards(layout),
        )
        self.keeper = ProgramKeeper(environment, layout, replica, state, self.client, Network(model), policy)
        for shard in self.keeper.shards:
            shard.prefer_replica(hints.shard_leaders)
        self.admission = Admission(self.keeper.dispatcher, layout.shard_count, self.keeper.memory)
        self.admission.conditions.sampling_counts = self.keeper.sampling.counts
        self.decisions = DecisionQueue(replica, self.keeper, self.admission, standby.refusal_log)
        self.workers = WorkerMonitor(environment, layout, model.testbed, self.client, hints.down_workers)
        self._round_trip_monitor = RoundTripMonitor(layout, self.client, model.round_trips)
        self._layout = layout
        self._replica = replica
        self._model = model
        self._controller = ConcurrencyController(model, initial_running_limit)
        # No other task runs until the table is restored.
        self._restoration = TaskQueue()
        self._restoration.add_task(self._restore_programs(standby))
        self._exclusions: tuple[set[int], set[int], set[tuple[int, int]]] = (set(), set(), set())
        self._partial_outages: dict[int, set[int]] = {}
        self._tick_ns = round(TICK_NS * max(layout.testbed.time_scale, 1.0))
        self._elected_at_ns = environment.read_clock()
        self._next_tick_ns = self._next_hints_ns = self._tick_count = 0
        self._saturated_tick_count = 0
        self._correction_counts: tuple[int, int] | None = None
        self._sampled_at_ns = 0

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
        self._update_network()
        self.decisions.run_tasks()
        poll_due_ns = self._poll_shards(now_ns)
        due_ns = min(self.client.advance(), self._next_tick_ns, poll_due_ns)
        return self.environment.read_clock() + MICROSECOND if self.decisions.has_work else due_ns

    @property
    def is_awaiting_shards(self) -> bool:
        """Whether a shard has yet to send its first status, so that summed counters would appear to drop."""
        return self._is_recently_elected and any(shard.status is None for shard in self.keeper.shards)

    @property
    def _is_recently_elected(self) -> bool:
        return self.environment.read_clock() < self._elected_at_ns + _FIRST_STATUS_TICK_COUNT * self._tick_ns

    def is_awaiting_measurement(self, programs: Sequence[ScheduledProgram]) -> bool:
        """Return whether an admission lacks an input that this leader has yet to get from the shards.

        Those are the sampling programs for a quota or a deadline, the memory, and under `reserve-after-herald` the
        commit latency. A deadline also needs the workers' round trips.
        """
        is_awaiting_workers = self._is_recently_elected and self._round_trip_monitor.awaited_workers
        if is_awaiting_workers and programs[0].demand.deadline_s is not None:
            return True
        has_quota = self.keeper.table.get_user(programs[0].user).max_active_programs is not None
        has_deadline = programs[0].demand.deadline_s is not None and programs[0].demand.sampling_cost_s > 0
        if (has_quota or has_deadline) and (self.is_awaiting_shards or self.keeper.is_fetching_sampling_programs):
            return True
        shards = {self._layout.get_shard(program.id) for program in programs}
        is_large = sum(program.memory_bytes for program in programs) > _MAX_UNMEASURED_BYTES
        return is_large and any(self.keeper.shards[shard].status is None for shard in shards)

    @property
    def status_delay_ns(self) -> int:
        """The time within which this leader normally learns that a program has finished."""
        if self.keeper.shards[0].is_long_polled:
            return POLL_INTERVAL_PER_SHARD_NS * self._layout.shard_count + _STATUS_TRANSIT_NS
        return self._tick_ns * (2 if has_many_shards(self._layout) else 1) + _STATUS_TRANSIT_NS

    def list_unreachable_shards(self, include_congested: bool = False) -> list[int]:
        """Return the shards that submissions should avoid: none, if all are silent."""
        shards, limit_ns = self.keeper.shards, _SHARD_OUTAGE_TICK_COUNT * self._tick_ns
        indexes = [shard.index for shard in shards if shard.silence_ns > limit_ns]
        congested = [
            shard.index
            for shard in (shards if include_congested else ())
            if shard.index in indexes or any(item.deferred_ns > _MAX_DEFERRAL_NS for item in shard.programs.values())
        ]
        return next((avoided for avoided in (congested, indexes) if 0 < len(avoided) < len(shards)), [])

    @property
    def uptime_ns(self) -> int:
        return self._earlier_uptime_ns + self.environment.read_clock() - self._elected_at_ns

    def list_suspect_nodes(self) -> list[str]:
        """Return the workers that are down, and the replicas of the shards that do not answer."""
        nodes = list(map(get_worker_name, sorted(self.workers.down_workers)))
        if not self.is_awaiting_shards:
            shards = (shard.index for shard in self.keeper.shards if not shard.is_directly_reachable)
            nodes += [name for shard in shards for name in self._layout.list_ledger_replicas(shard)]
        return nodes

    def set_avoided_nodes(self, remaining_ticks: dict[str, int]) -> None:
        """Set `avoided_node_ticks`. The followers learn of a new node at once."""
        if remaining_ticks.keys() - self.avoided_node_ticks.keys():
            self._next_hints_ns = 0
        self.avoided_node_ticks = remaining_ticks

    def sum_rate(self, counter: str) -> float:
        return sum(shard.compute_rate(counter) for shard in self.keeper.shards)

    def _restore_programs(self, standby: Standby) -> Steps[None]:
        yield from self.keeper.restore_programs(standby.find_plan)
        self._controller.accept_running_count(self.keeper.table.running_count)
        self.keeper.dispatcher.capacity.running_limit = self._controller.running_limit

    def _poll_shards(self, now_ns: int) -> int:
        """Renew the long polls that are due, and return the time of the next."""
        shards = self.keeper.shards
        if not shards[0].is_long_polled:
            return self._next_tick_ns
        return min(self._next_tick_ns, *(shard.renew_poll(now_ns) for shard in shards))

    def _reconcile_credentials(self) -> None:
        version = max((shard.status.credential_version for shard in self.keeper.shards if shard.status), default=0)
        if version > self.state.get_credentials().version:
            _logger.warning("the catalog has lost a change of a token or role; check every user, and repeat it")
            self._replica.propose(encode_command(RaiseCredentialVersion(version)))

    def _run_tick(self) -> None:
        keeper = self.keeper
        self._tick_count += 1
        batch_ns = _MIN_BATCH_NS + _BATCH_NS_PER_PROGRAM * len(keeper.table.programs)
        self._replica.set_batch_interval(min(batch_ns, _MAX_BATCH_NS))
        self.decisions.delegator.expire_calls()
        stride = 2 if has_many_shards(self._layout) else 1
        for shard in keeper.shards[self._tick_count % stride :: stride]:
            shard.poll_status()
            shard.reconcile_testbeds(self.state.layouts)
        reconcile_retention(self._replica, self.state, keeper.shards)
        self._reconcile_credentials()
        shard_statuses = {s.index: (s.received_at_ns, s.status) for s in keeper.shards if s.status and s.is_reachable}
        self.workers.update_workers(shard_statuses)
        fresh_statuses = self.workers.list_statuses(only_fresh=True)
        self._round_trip_monitor.update_round_trips(self._tick_count, fresh_statuses, self.workers.down_workers)
        statuses = list(shard_statuses.values())
        self._update_running_limit(statuses)
        keeper.dispatcher.allowances.update_allowances()
        self._update_conditions([status for _, status in statuses])
        if not self.workers.is_isolated:
            keeper.timeouts.fail_overdue_programs(self._tick_ns / SECOND)
        keeper.dispatcher.avoided_processors = self.workers.list_avoided_processors()
        keeper.needs_dispatch = True

    def _send_hints(self) -> None:
        leaders = frozenset(shard.get_leader() for shard in self.keeper.shards)
        down_workers = frozenset(self.workers.down_workers - self.workers.partial_outages.keys())
        refusals = self.decisions.refusal_log.list_refusals()
        hints = LeaderHints(
            self._replica.applied_index, down_workers, leaders, self.uptime_ns, self.avoided_node_ticks, refusals
        )
        for peer in self._replica.peers:
            send_message(self.environment, peer, hints)

    def _update_conditions(self, statuses: list[ShardStatus]) -> None:
        keeper, conditions = self.keeper, self.admission.conditions
        conditions.free_disk_bytes = min([self._replica.get_min_free_bytes(), *(s.free_disk_bytes for s in statuses)])
        conditions.disk_copy_count = self._replica.count_copies_per_disk()
        conditions.reserved_disk_bytes = estimate_disk_bytes(keeper.list_unfinished_demands())
        conditions.reserved_disk_bytes += estimate_circuit_bytes(keeper.table.programs.values())
        sampler_count = max(len(self._layout.list_samplers()), 1)
        conditions.sampler_backlogs_s = {
            user: cost_s / sampler_count for user, cost_s in keeper.sampling.sum_costs_s().items()
        }
        conditions.commit_latency_ns = max((status.commit_latency_ns for status in statuses), default=0)
        conditions.capacity = self._measure_capacity() if len(statuses) == len(keeper.shards) else None

    def _update_running_limit(self, statuses: list[tuple[int, ShardStatus]]) -> None:
        """Take one sample, unless no shard has reported since the last. An outage then leaves the limit as it is."""
        latencies_ns = [status.last_commit_latency_ns for time_ns, status in statuses if time_ns > self._sampled_at_ns]
        if not latencies_ns:
            return
        self._sampled_at_ns = self.environment.read_clock()
        counts = (self.workers.on_time_count, self.workers.late_count)
        previous, self._correction_counts = self._correction_counts or counts, counts
        on_time_count, late_count = counts[0] - previous[0], counts[1] - previous[1]
        workers = self.workers.list_statuses(only_fresh=True).values()
        sample = LoadSample(
            [status.lag_ns for status in workers],
            late_count / max(on_time_count + late_count, 1),
            statistics.median_low(latencies_ns),
            self.keeper.table.running_count,
            self.sum_rate("rollbacks"),
            [status.busy_fraction for status in workers],
        )
        self._controller.update_limit(sample)
        self.keeper.dispatcher.capacity.running_limit = self._controller.running_limit
        if self._controller.should_shed:
            _logger.warning("hosts are overloaded: limiting running programs to %d", self._controller.running_limit)
            self.keeper.dispatcher.shed_programs(self.keeper.read_time_s())

    def _measure_capacity(self) -> float | None:
        """Return the smoothed goodput while links or workers are saturated."""
        dispatcher, table = self.keeper.dispatcher, self.keeper.table
        link_count = dispatcher.network.link_count
        busy_link_count = float(table.running_load.utilization[:link_count].clip(max=1).sum())
        # Between a program's end and its successor's start, the dispatcher is not full.
        is_at_limit = (
            table.waiting_count > 0 and table.running_count >= _SATURATED_SHARE * dispatcher.capacity.running_limit
        )
        is_full = dispatcher.capacity.check_running_count() is not None
        is_saturated = busy_link_count > _SATURATED_SHARE * link_count or is_full or is_at_limit
        self._saturated_tick_count = self._saturated_tick_count + 1 if is_saturated else 0
        if self._saturated_tick_count < _SATURATED_TICK_COUNT:
            return None
        goodput = self.sum_rate("remote_operations")
        return 0.8 * (self.admission.conditions.capacity or goodput) + 0.2 * goodput

    def _update_network(self) -> None:
        state, workers = self.state, self.workers
        exclusions = (state.drained_processors | workers.down_processors, workers.down_links, set(state.drained_links))
        if exclusions != self._exclusions or workers.partial_outages != self._partial_outages:
            self._partial_outages = workers.partial_outages
            self._exclusions = processors, down_links, drained_links = exclusions
            neighbors = self._model.testbed.neighbors
            drained_indexes = {neighbors[first][second] for first, second in drained_links}
            links = down_links | drained_indexes
            drained_indexes.update(link for index in state.drained_processors for link in neighbors[index].values())
            _logger.warning("out of service: processors %s and %d links", sorted(processors), len(links))
            network = Network(self._model, processors, links)
            list_down_devices = functools.cache(workers.list_down_devices)

            def can_continue(program_id: str, footprint: Footprint) -> bool:
                shard_processors, shard_links = list_down_devices(self.keeper.get_shard_index(program_id))
                has_processors = (shard_processors | state.drained_processors).isdisjoint(footprint.processors.tolist())
                return has_processors and (shard_links | drained_indexes).isdisjoint(footprint.resources.tolist())

            self.keeper.dispatcher.set_network(network, self.keeper.read_time_s(), can_continue)
            self.keeper.needs_dispatch = True
