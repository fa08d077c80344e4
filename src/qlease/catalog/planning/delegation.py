"""The leader's side of planning on followers. See journal/catalog-failover.md."""

from collections.abc import Callable
from typing import NamedTuple

from qlease.catalog.messages import HINT_INTERVAL_NS, PlanItem, PlanRequest, PlanResponse, send_message
from qlease.model.fair_share import FairQueue
from qlease.model.time_units import MILLISECOND
from qlease.raft.replica import Replica
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.planner import Plan, is_costly_to_plan
from qlease.scheduler.placement.region import MAX_FULL_SEARCH_SIZE
from qlease.scheduler.reservations.dispatch import Dispatcher

BATCH_SIZE = 8
CALL_TIMEOUT_NS = 400 * MILLISECOND
_READY_DURATION_NS = 3 * HINT_INTERVAL_NS


def is_planning_delegated(network: Network) -> bool:
    """Return whether the testbed takes more programs than one slow core can plan."""
    return network.processor_count > MAX_FULL_SEARCH_SIZE


class _Job(NamedTuple):
    item: PlanItem
    callback: Callable[[Plan | None], None]


class _DelegatedCall(NamedTuple):
    id: int
    jobs: list[_Job]
    deadline_ns: int


class PlanDelegator:
    """Sends batches to the first ready follower, which sees the load of all its earlier proposals.

    Followers that plan at the same time do not see each other's, so a further one gets only a full batch.
    """

    def __init__(self, replica: Replica, dispatcher: Dispatcher) -> None:
        self._environment = replica.environment
        self._dispatcher = dispatcher
        self._ready_until_ns = dict.fromkeys(replica.peers, 0)
        self.jobs: FairQueue[_Job] = FairQueue()
        self._calls: dict[str, _DelegatedCall] = {}
        self._last_id = replica.generate_id()
        self._is_enabled = bool(replica.peers) and is_planning_delegated(dispatcher.network)
        # The backlog of an election reaches a new leader before its followers have answered its first hints.
        self._grace_end_ns = self._environment.read_clock() + HINT_INTERVAL_NS

    def request_plan(self, user: str, item: PlanItem, callback: Callable[[Plan | None], None]) -> bool:
        """Return False if the leader must plan `item`. Otherwise `callback` runs later, with None on any failure."""
        if not self._is_enabled or is_costly_to_plan(item.demand):
            return False
        self.jobs.push_item(user, _Job(item, callback), 1.0)
        return True

    def handle_ready(self, follower: str) -> None:
        self._ready_until_ns[follower] = self._environment.read_clock() + _READY_DURATION_NS

    def handle_response(self, follower: str, response: PlanResponse) -> None:
        self.handle_ready(follower)
        if follower in self._calls and self._calls[follower].id == response.id:
            for job, plan in zip(self._calls.pop(follower).jobs, response.plans, strict=True):
                job.callback(plan)

    def expire_calls(self) -> None:
        """Leave the jobs of a call that timed out to the leader, because they may be as slow on every follower."""
        now_ns = self._environment.read_clock()
        for follower in [name for name, call in self._calls.items() if call.deadline_ns < now_ns]:
            self._ready_until_ns[follower] = 0
            for job in self._calls.pop(follower).jobs:
                job.callback(None)

    def send_batches(self) -> None:
        """Without a follower, return one batch to the leader. The rest stays, in case a follower becomes ready."""
        if not self.jobs:
            return
        followers = self._list_ready_followers()
        if not followers and self._environment.read_clock() >= self._grace_end_ns:
            for job in self._take_batch():
                job.callback(None)
        for follower in followers:
            if follower not in self._calls and len(self.jobs) >= (BATCH_SIZE if self._calls else 1):
                self._send_batch(follower)

    def _take_batch(self) -> list[_Job]:
        return [job for _ in range(BATCH_SIZE) if (job := self.jobs.pop_item())]

    def _list_ready_followers(self) -> list[str]:
        now_ns = self._environment.read_clock()
        return [name for name, until_ns in self._ready_until_ns.items() if now_ns < until_ns]

    def _send_batch(self, follower: str) -> None:
        network, jobs = self._dispatcher.network, self._take_batch()
        self._last_id += 1
        deadline_ns = self._environment.read_clock() + network.testbed.scale_host_duration(CALL_TIMEOUT_NS)
        self._calls[follower] = _DelegatedCall(self._last_id, jobs, deadline_ns)
        request = PlanRequest(
            self._last_id,
            [job.item for job in jobs],
            network.excluded_processors,
            network.excluded_links,
            self._dispatcher.avoided_processors,
        )
        send_message(self._environment, follower, request)
