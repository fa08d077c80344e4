"""Keeps the scheduler's `RoundTrips` current. An idle worker reports to no shard, so it is asked directly."""

import functools
import heapq
from collections.abc import Mapping, Set

from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout, get_worker_name
from qlease.protocol.ledger_api import GetWorkerStatus, WorkerStatus
from qlease.runtime.rpc.client import RequestClient
from qlease.scheduler.performance.round_trips import RoundTrips

REFRESH_TICK_COUNT = 4
# Each request of a new leader may open a connection.
MAX_REQUESTS_PER_TICK = 16
REQUEST_TIMEOUT_NS = SECOND


class RoundTripMonitor:
    def __init__(self, layout: Layout, client: RequestClient, round_trips: RoundTrips) -> None:
        self._layout = layout
        self._client = client
        self._round_trips = round_trips
        self._statuses: dict[int, WorkerStatus] = {}
        workers = {*layout.processor_workers, *layout.processor_controllers}
        self._refresh_ticks = dict.fromkeys(sorted(workers), 0)
        # The workers whose first request has yet to succeed or fail.
        self.awaited_workers = set(self._refresh_ticks)
        round_trips.update_values(layout, {})

    def update_round_trips(self, tick: int, fresh_statuses: Mapping[int, WorkerStatus], down_workers: Set[int]) -> None:
        self._statuses.update(fresh_statuses)
        for worker in down_workers:
            self._statuses.pop(worker, None)
        self.awaited_workers -= {*fresh_statuses, *down_workers}
        self._round_trips.update_values(self._layout, self._statuses)
        due = [(due_tick, worker) for worker, due_tick in self._refresh_ticks.items() if due_tick <= tick]
        due = [item for item in due if item[1] not in fresh_statuses and item[1] not in down_workers]
        for _, worker in heapq.nsmallest(MAX_REQUESTS_PER_TICK, due):
            self._refresh_ticks[worker] = tick + REFRESH_TICK_COUNT
            callback = functools.partial(self._handle_result, worker)
            self._client.call([get_worker_name(worker)], GetWorkerStatus(), WorkerStatus, callback, REQUEST_TIMEOUT_NS)

    def _handle_result(self, worker: int, result: object) -> None:
        if isinstance(result, WorkerStatus):
            self._statuses[worker] = result
        if self.awaited_workers == {worker}:
            self._round_trips.update_values(self._layout, self._statuses)
        self.awaited_workers.discard(worker)
