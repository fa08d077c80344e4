"""Derives the persistent latency of the network from the workers' measurements."""

import functools
import statistics
from collections import deque
from collections.abc import Mapping

from qlease.catalog.workers import FRESH_NS, LATENCY_WINDOW_NS
from qlease.model.errors import QleaseError
from qlease.model.layout import Layout, get_worker_name
from qlease.model.ledger_api import GetWorkerStatus, WorkerStatus
from qlease.model.node import MICROSECOND, Environment
from qlease.scheduler.network_latency import COMMIT_PATH, NetworkLatency, Path, build_path, list_paths
from qlease.scheduler.route_model import RouteModel
from qlease.transport.client import RequestClient

# Idle workers report nothing. This many are probed, and stand for every path that is not measured.
REFERENCE_WORKER_COUNT = 8
PROBES_PER_TICK = 2
# A path that is this many times slower than the reference is remembered, and probed until it no longer is.
SLOW_PATH_FACTOR = 1.5
# Each change empties the cache of route profiles, so smaller ones are ignored.
MIN_CHANGE_NS = 200 * MICROSECOND
MIN_CHANGE_SHARE = 0.05


class LatencyMonitor:
    """Gives `model` each path's least round trip in every `LATENCY_WINDOW_NS`, so that a stall refuses no program."""

    def __init__(self, environment: Environment, layout: Layout, model: RouteModel, client: RequestClient) -> None:
        self._environment = environment
        self._layout = layout
        self._model = model
        self._client = client
        self._time_scale = max(layout.testbed.time_scale, 1.0)
        self._paths = list_paths(layout)
        workers = sorted(set(layout.processor_workers))
        self._reference_workers = set(workers[:: -(-len(workers) // REFERENCE_WORKER_COUNT)])
        self._probe_queue = deque(sorted(self._reference_workers))
        self._window_start_ns = environment.read_clock()
        self._samples_ns: dict[Path, int] = {}
        self._slow_paths_ns: dict[Path, int] = {}

    def update_latency(self, statuses: Mapping[int, WorkerStatus], commit_latency_ns: int) -> bool:
        """Take one sample from the workers that report, and return whether the model has changed."""
        if self._layout.settings.is_pooling:
            self._add_sample(COMMIT_PATH, commit_latency_ns)
        for worker, status in statuses.items():
            self._record_status(worker, status)
        for _ in range(min(PROBES_PER_TICK, len(self._probe_queue))):
            self._probe_queue.rotate(-1)
            if (worker := self._probe_queue[-1]) not in statuses:
                callback, timeout_ns = functools.partial(self._record_status, worker), FRESH_NS * self._time_scale
                self._client.call([get_worker_name(worker)], GetWorkerStatus(), WorkerStatus, callback, int(timeout_ns))
        now_ns = self._environment.read_clock()
        if now_ns - self._window_start_ns < LATENCY_WINDOW_NS * self._time_scale:
            return False
        commit_ns = self._samples_ns.pop(COMMIT_PATH, 0)
        if not self._samples_ns:
            return False
        self._window_start_ns = now_ns
        return self._update_model(self._close_window() | {COMMIT_PATH: commit_ns})

    def _record_status(self, worker: int, status: WorkerStatus | QleaseError) -> None:
        if isinstance(status, WorkerStatus):
            for peer, round_trip_ns in (*status.peer_round_trips_ns.items(), (worker, status.relay_round_trip_ns)):
                self._add_sample(build_path(worker, peer), round_trip_ns)

    def _add_sample(self, path: Path, round_trip_ns: int) -> None:
        # A round trip of 0 has not been measured yet.
        if 0 < round_trip_ns <= self._samples_ns.get(path, round_trip_ns):
            self._samples_ns[path] = round_trip_ns

    def _close_window(self) -> dict[Path, int]:
        """Return the round trip of every path, and choose the workers to probe in the next window."""
        samples_ns, self._samples_ns = self._samples_ns, {}
        references_ns = [time_ns for path, time_ns in samples_ns.items() if self._reference_workers.intersection(path)]
        typical_ns = statistics.median_low(references_ns or samples_ns.values())
        known_ns = self._slow_paths_ns | samples_ns
        limit_ns = SLOW_PATH_FACTOR * typical_ns + MIN_CHANGE_NS
        self._slow_paths_ns = {path: time_ns for path, time_ns in known_ns.items() if time_ns > limit_ns}
        slow_workers = {path[0] for path in self._slow_paths_ns} - self._reference_workers
        waiting = [worker for worker in self._probe_queue if worker in slow_workers]
        self._probe_queue = deque([*sorted(self._reference_workers), *waiting, *sorted(slow_workers - set(waiting))])
        return {path: known_ns.get(path, typical_ns) for path in self._paths}

    def _update_model(self, round_trips_ns: dict[Path, int]) -> bool:
        previous_ns = self._model.latency.round_trips_ns if self._model.latency else {}
        changes_ns = {
            path: time_ns
            for path, time_ns in round_trips_ns.items()
            if abs(time_ns - previous_ns.get(path, 0)) > max(MIN_CHANGE_NS, MIN_CHANGE_SHARE * time_ns)
        }
        if changes_ns:
            self._model.set_latency(NetworkLatency(self._layout, {**previous_ns, **changes_ns}))
        return bool(changes_ns)
