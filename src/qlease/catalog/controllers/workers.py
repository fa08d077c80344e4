"""What the catalog leader knows about workers: their measurements, and which devices are down.

A worker is suspect while a shard reports it silent or it does not answer probes, and a connection while one of its ends
reports the other unreachable. Either is down after `DOWN_AFTER_NS` of suspicion. A worker that is up, but slow or
recently down twice, is only avoided by new placements.
"""

import functools
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Set
from dataclasses import dataclass

from qlease.model.errors import QleaseError
from qlease.model.testbed import Testbed
from qlease.model.testbed_updates import list_retired_devices
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout, get_worker_name
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS, GetWorkerStatus, ShardStatus, WorkerStatus
from qlease.protocol.node import Environment
from qlease.protocol.ownership import MoveCause
from qlease.runtime.rpc.client import RequestClient

# A worker, or the connection between two, is down once it has been suspect for this long without interruption.
DOWN_AFTER_NS = 2 * SECOND
# Measurements older than this are ignored. It is also the timeout of a probe.
FRESH_NS = SECOND
# While a worker is down, random others are probed until this many are heard, to tell that the fault is the worker's.
_WITNESS_COUNT = 3
# A worker with this `relay_loss_count` loses messages. It stays up, because no other node may be better.
MIN_LOSS_COUNT = 3
# A saturated host drops some packets itself, and would do so anywhere. So the losses of a busy worker count only by its
# idle share, down to this.
_MIN_LOSS_WEIGHT = 1 / 4
# A worker that has gone down twice within this time is unreliable, until this long after the last time.
UNRELIABLE_NS = 60 * SECOND
# A worker is slow while its lag plus its round trip to the relays exceeds this multiple of the median worker's, plus
# this share of the pair lifetime. After `DOWN_AFTER_NS` of that it is avoided, until `SLOW_AVOIDANCE_NS` after the last
# such sample. It is then tried again, because an idle host shows no lag.
SLOW_FACTOR = 2
SLOW_LIFETIME_SHARE = 0.1
SLOW_AVOIDANCE_NS = 20 * SECOND
# If more than this share of the processors would be avoided, the cause lies elsewhere.
_MAX_AVOIDED_SHARE = 1 / 4


@dataclass(slots=True)
class _Observation:
    status: WorkerStatus
    updated_at_ns: int
    previous_incarnation: int | None
    herald_history: deque[tuple[int, dict[int, int]]]


class WorkerMonitor:
    """Merges the worker statuses that shards and probes deliver. Its counters survive restarts of workers."""

    def __init__(
        self, environment: Environment, layout: Layout, testbed: Testbed, client: RequestClient, down_workers: Set[int]
    ) -> None:
        self.down_workers: set[int] = set()
        # These answer probes, but reach no relay, lose messages or are silent for a shard, unlike as many others.
        self.disconnected_workers: dict[int, MoveCause] = {}
        # By worker, the moves that this leader has committed.
        self.move_counts: defaultdict[int, Counter[str]] = defaultdict(Counter)
        # The pairs of neighbors, neither of them disconnected, of which one reports the other unreachable.
        self.worker_cuts: set[frozenset[int]] = set()
        # By worker, the shards that report it silent.
        self.silence_reporters: dict[int, set[int]] = {}
        # The same for the workers that are down for no other reason. Other shards' programs continue on them.
        self.partial_outages: dict[int, set[int]] = {}
        # A device that an update of the testbed has removed stays down.
        self.retired_processors, self.retired_links = list_retired_devices(layout.testbed, layout.public_testbed)
        self._retired_link_indexes = [i for i, link in enumerate(testbed.links) if link.ends in self.retired_links]
        self.down_processors: set[int] = set()
        self.down_links: set[int] = set()
        self.on_time_count = self.late_count = 0
        self._environment = environment
        self._layout = layout
        self._testbed = testbed
        self._client = client
        self._worker_count = layout.worker_count
        self._time_scale = max(testbed.spec.time_scale, 1.0)
        self._observations: dict[int, _Observation] = {}
        # The sum over the workers' earlier incarnations.
        self._retired_latency_counts = [0] * len(LATENCY_BUCKETS_MS)
        self._retired_latency_ns = 0
        self._answered_at_ns: dict[int, int] = {}
        self._probed_workers: set[int] = set()
        # A key is one worker, or the two workers of a connection. A worker that reaches no relay names itself.
        since_ns = environment.read_clock() - round(DOWN_AFTER_NS * self._time_scale)
        self._suspect_since_ns = {frozenset((worker,)): since_ns for worker in down_workers}
        self._down_keys: set[frozenset[int]] = set()
        self._slow_since_ns: dict[int, int] = {}
        self._updated_at_ns = environment.read_clock()
        self._went_down_at_ns: dict[int, int] = {}
        self._avoided_until_ns: dict[int, float] = {}
        self._set_down_keys(set(self._suspect_since_ns))

    @property
    def is_isolated(self) -> bool:
        """Whether no worker is known to be up, or no controller that answers reaches a majority of its relays.

        That points to the coordinators or to a restart of the cluster.
        """
        if not self.down_workers:
            return False
        statuses = self.list_statuses(only_fresh=True)
        heard_workers = statuses.keys()
        controllers = heard_workers & {self._layout.controller, *self._layout.regional_controllers}
        if controllers and all(worker in statuses[worker].unreachable_workers for worker in controllers):
            return True
        has_lost_only_worker = self._worker_count == 1 and self._observations and not heard_workers
        return not has_lost_only_worker and heard_workers <= self.down_workers

    def list_avoided_processors(self) -> list[int]:
        """Return the processors of workers that answer probes, but are slow or keep failing their programs."""
        now_ns, hosts = self._environment.read_clock(), self._layout.processor_workers
        workers = {worker for worker, until_ns in self._avoided_until_ns.items() if now_ns < until_ns}
        processors = [processor for processor, worker in enumerate(hosts) if worker in workers]
        return processors if len(processors) <= _MAX_AVOIDED_SHARE * len(hosts) else []

    def list_statuses(self, *, only_fresh: bool) -> dict[int, WorkerStatus]:
        observations, oldest_ns = self._observations.items(), self._get_oldest_fresh_ns()
        return {w: o.status for w, o in observations if not only_fresh or o.updated_at_ns >= oldest_ns}

    def sum_added_latency_counts(self) -> list[int]:
        histograms = (observation.status.added_latency_counts for observation in self._observations.values())
        return list(map(sum, zip(self._retired_latency_counts, *histograms, strict=True)))

    def sum_added_latency_ns(self) -> int:
        return self._retired_latency_ns + sum(item.status.added_latency_sum_ns for item in self._observations.values())

    def compute_herald_rates(self) -> list[float]:
        """Return each link's heralds per second over about the last second."""
        rates, oldest_ns = [0.0] * len(self._testbed.links), self._get_oldest_fresh_ns()
        for observation in self._observations.values():
            start_ns, start_counts = observation.herald_history[0]
            end_ns, end_counts = observation.herald_history[-1]
            if end_ns > start_ns and end_ns >= oldest_ns:
                for link, count in end_counts.items():
                    rates[link] += (count - start_counts.get(link, 0)) * SECOND / (end_ns - start_ns)
        return rates

    def list_down_devices(self, shard: int) -> tuple[set[int], set[int]]:
        """Return the processors and the links on which the running programs of `shard` cannot continue."""
        usable_keys = {frozenset((worker,)) for worker, shards in self.partial_outages.items() if shard not in shards}
        return self._list_devices(self._down_keys - usable_keys)

    def update_workers(self, shard_statuses: Mapping[int, tuple[int, ShardStatus]]) -> None:
        """Take one sample from each reachable shard's (time of receipt, status), and probe the suspect workers."""
        self.silence_reporters = {}
        reported: set[int] = set()
        for shard, (received_at_ns, shard_status) in shard_statuses.items():
            if shard_status.generation != self._layout.generation:
                continue
            # The last run of a program may still wait for a removed worker.
            for worker in filter(range(self._worker_count).__contains__, shard_status.silent_workers):
                self.silence_reporters.setdefault(worker, set()).add(shard)
            reported.update(shard_status.workers)
            if received_at_ns >= self._updated_at_ns:
                for worker in shard_status.workers.keys() - set(shard_status.silent_workers):
                    self._record_status(worker, shard_status.workers[worker], received_at_ns)
        self._updated_at_ns = self._environment.read_clock()
        statuses, silent = self.list_statuses(only_fresh=True), set(self.silence_reporters)
        doubted = self._update_suspects(silent, statuses)
        self._probe_workers(silent | (doubted - ((reported & statuses.keys()) - self.down_workers)))
        self._update_slow_workers(statuses)

    def _update_suspects(self, silent: set[int], statuses: dict[int, WorkerStatus]) -> set[int]:
        """Return the workers whose status must be kept fresh.

        A neighbor's word alone takes down only their shared links, because either of the two may be at fault.
        """
        now_ns = self._environment.read_clock()
        cuts = {
            frozenset((worker, other)) for worker, status in statuses.items() for other in status.unreachable_workers
        }
        # A worker that is down explains its neighbors' cuts, and a fresh status shows that a worker is not down.
        doubted = self.down_workers.union(*(cut for cut in cuts if cut.isdisjoint(self.down_workers)))
        unanswering = {w for w in doubted - (statuses.keys() - self.down_workers) if not self._is_answering(w)}
        suspects = cuts | {frozenset((worker,)) for worker in silent | unanswering}
        self._suspect_since_ns = {key: self._suspect_since_ns.get(key, now_ns) for key in suspects}
        limit_ns = now_ns - DOWN_AFTER_NS * self._time_scale
        down_keys = {key for key, since_ns in self._suspect_since_ns.items() if since_ns <= limit_ns}
        if down_keys != self._down_keys:
            self._set_down_keys(down_keys)
        self.partial_outages = {
            worker: self.silence_reporters[worker]
            for worker in self.down_workers & silent
            if self._is_answering(worker) and frozenset((worker,)) not in cuts
        }
        disconnected = {worker for worker in statuses if frozenset((worker,)) in suspects}
        witnesses = (statuses.keys() - disconnected).intersection(self._layout.processor_workers)
        self.disconnected_workers = {
            worker: "relays_unreachable" if frozenset((worker,)) in cuts else "shard_unreachable"
            for worker in (disconnected if len(disconnected) <= len(witnesses) else ())
        }
        lossy = {
            worker
            for worker, status in statuses.items()
            if round(status.relay_loss_count * max(1 - status.busy_fraction, _MIN_LOSS_WEIGHT)) >= MIN_LOSS_COUNT
        }
        if len(lossy) <= sum(not statuses[worker].relay_loss_count for worker in witnesses):
            self.disconnected_workers.update(dict.fromkeys(lossy, "lossy"))
        self.worker_cuts = {cut for cut in cuts if len(cut) == 2 and cut.isdisjoint(self.disconnected_workers)}
        faulty_workers = self.down_workers | disconnected | lossy
        doubted |= lossy
        if faulty_workers and len(statuses.keys() - faulty_workers) < _WITNESS_COUNT:
            doubted.add(self._environment.random.randrange(self._worker_count))
        return doubted

    def _probe_workers(self, workers: set[int]) -> None:
        for worker in sorted(workers - self._probed_workers):
            self._probed_workers.add(worker)
            callback = functools.partial(self._handle_probe_result, worker)
            timeout_ns = round(FRESH_NS * self._time_scale)
            self._client.call([get_worker_name(worker)], GetWorkerStatus(), WorkerStatus, callback, timeout_ns)

    def _set_down_keys(self, keys: set[frozenset[int]]) -> None:
        self._down_keys = keys
        previous, self.down_workers = self.down_workers, {min(key) for key in keys if len(key) == 1}
        for worker in self.down_workers - previous:
            self._record_outage(worker)
        self.down_processors, self.down_links = self._list_devices(keys)

    def _list_devices(self, keys: Set[frozenset[int]]) -> tuple[set[int], set[int]]:
        """Return the processors and the links that need one of the workers or connections `keys`."""
        neighbors = self._testbed.neighbors
        processors, links = set(self.retired_processors), set(self._retired_link_indexes)
        for key in keys:
            key_processors, key_links = self._dependent_devices.get(key, ((), ()))
            processors.update(key_processors)
            links.update(key_links)
        return processors, links.union(*(neighbors[processor].values() for processor in processors))

    @functools.cached_property
    def _dependent_devices(self) -> dict[frozenset[int], tuple[list[int], list[int]]]:
        """By worker or connection, the processors and the links that need it directly."""
        layout, hosts, controllers = self._layout, self._layout.processor_workers, self._layout.processor_controllers
        devices: defaultdict[frozenset[int], tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
        for processor, (worker, controller) in enumerate(zip(hosts, controllers, strict=True)):
            devices[frozenset((worker,))][0].append(processor)
            # Without regions no other processor could replace one that only lacks its controller.
            if controller in layout.regional_controllers:
                devices[frozenset((controller,))][0].append(processor)
        for index, (link, worker) in enumerate(zip(self._testbed.links, layout.generator_workers, strict=True)):
            keys = {frozenset((controllers[end], peer)) for end in link.ends for peer in (worker, hosts[end])}
            for key in {frozenset((worker,)), frozenset(hosts[end] for end in link.ends), *keys}:
                devices[key][1].append(index)
        return dict(devices)

    def _record_outage(self, worker: int) -> None:
        now_ns, window_ns = self._environment.read_clock(), UNRELIABLE_NS * self._time_scale
        if worker in self._went_down_at_ns and now_ns - self._went_down_at_ns[worker] < window_ns:
            self._avoided_until_ns[worker] = now_ns + window_ns
        self._went_down_at_ns[worker] = now_ns

    def _handle_probe_result(self, worker: int, result: WorkerStatus | QleaseError) -> None:
        self._probed_workers.discard(worker)
        if isinstance(result, WorkerStatus):
            now_ns = self._environment.read_clock()
            self._record_status(worker, result, now_ns)
            self._answered_at_ns[worker] = now_ns
            if self._observations[worker].status.incarnation == result.incarnation:
                self._observations[worker].updated_at_ns = now_ns

    def _record_status(self, worker: int, status: WorkerStatus, received_at_ns: int) -> None:
        """Shards hold statuses of different ages, so only one that is newer than the last counts."""
        observation = self._observations.get(worker)
        previous = observation.status if observation else None
        # Two incarnations can arrive in either order, so the one that counts as earlier returns if the other is silent.
        is_fresh = observation is not None and observation.updated_at_ns >= self._get_oldest_fresh_ns()
        previous_incarnation = observation.previous_incarnation if observation and is_fresh else None
        if previous is not None and status.incarnation != previous.incarnation:
            if status.incarnation == previous_incarnation:
                return
            counts = zip(self._retired_latency_counts, previous.added_latency_counts, strict=True)
            self._retired_latency_counts = list(map(sum, counts))
            self._retired_latency_ns += previous.added_latency_sum_ns
            previous_incarnation, previous = previous.incarnation, None
        elif previous is not None and (status == previous or _get_progress(status) < _get_progress(previous)):
            return
        history = observation.herald_history if observation and previous else deque()
        history.append((received_at_ns, status.link_herald_counts))
        while len(history) > 2 and history[1][0] <= received_at_ns - SECOND:
            history.popleft()
        self._observations[worker] = _Observation(status, received_at_ns, previous_incarnation, history)
        self.on_time_count += status.on_time_count - (previous.on_time_count if previous else 0)
        self.late_count += status.late_count - (previous.late_count if previous else 0)

    def _update_slow_workers(self, statuses: dict[int, WorkerStatus]) -> None:
        now_ns, avoided_until_ns = self._environment.read_clock(), self._avoided_until_ns
        latencies_ns = {worker: status.lag_ns + status.relay_round_trip_ns for worker, status in statuses.items()}
        median_ns = statistics.median_low(latencies_ns.values() or [0])
        limit_ns = SLOW_FACTOR * median_ns + SLOW_LIFETIME_SHARE * self._testbed.lifetime_ns
        slow_workers = (worker for worker, latency_ns in latencies_ns.items() if latency_ns > limit_ns)
        self._slow_since_ns = {worker: self._slow_since_ns.get(worker, now_ns) for worker in slow_workers}
        for worker, since_ns in self._slow_since_ns.items():
            if now_ns - since_ns >= DOWN_AFTER_NS * self._time_scale:
                until_ns = now_ns + SLOW_AVOIDANCE_NS * self._time_scale
                avoided_until_ns[worker] = max(avoided_until_ns.get(worker, 0), until_ns)

    def _is_answering(self, worker: int) -> bool:
        return worker in self._answered_at_ns and self._is_fresh(self._answered_at_ns[worker])

    def _is_fresh(self, time_ns: int) -> bool:
        return time_ns >= self._get_oldest_fresh_ns()

    def _get_oldest_fresh_ns(self) -> float:
        return self._environment.read_clock() - FRESH_NS * self._time_scale


def _get_progress(status: WorkerStatus) -> tuple[int, int]:
    return status.sent_frame_count, status.on_time_count + status.late_count
