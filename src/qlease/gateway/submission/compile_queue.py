"""Shares a gateway's compiler processes between users by fair queueing.

The cost of a compilation is unknown beforehand, since a few bytes can describe a long loop. One that outlasts
`compile_slice_s` therefore gives up its slot and continues in the background, and the pool grows by a process.
"""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from qlease.gateway.middleware.quotas import RETRY_AFTER_S, Quota
from qlease.gateway.options import GatewayLimits
from qlease.model.errors import OverloadedError
from qlease.model.fair_share import FairQueue
from qlease.protocol.catalog_api import User

# The weight of the latest compilation in a user's mean duration.
DURATION_SMOOTHING = 0.2
# The least estimate of a compilation's duration.
MIN_COST_S = 0.002
COST_S_PER_BYTE = 1e-7


class CompileQueue:
    """`slot_count` compilations run at once, besides those in the background.

    `reserve_processes` is called with the number of processes that keeps one ready for each free slot. No user gets
    every process.
    """

    def __init__(
        self,
        slot_count: int,
        limits: GatewayLimits,
        reserve_processes: Callable[[int], None],
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self.pending = Quota(
            "pending compilations", limits.max_pending_compilations_per_user, limits.max_pending_compilations
        )
        self._limits = limits
        self._reserve_processes = reserve_processes
        self._read_clock = read_clock
        self._slot_count = slot_count
        self._user_limit = max(1, slot_count - 1)
        self._queue: FairQueue[tuple[str, asyncio.Future[None]]] = FairQueue()
        self._mean_durations_s: dict[str, float] = {}
        self._running_counts: Counter[str] = Counter()
        self._running: set[asyncio.Future[None]] = set()
        self._overdue: set[asyncio.Future[None]] = set()

    @asynccontextmanager
    async def hold_slot(self, user: User, byte_count: int) -> AsyncIterator[None]:
        """Wait for a compiler process. Raise `OverloadedError` if the queue is full or the wait is too long."""
        name, loop = user.name, asyncio.get_running_loop()
        cost_s = max(MIN_COST_S + COST_S_PER_BYTE * byte_count, self._mean_durations_s.get(name, 0.0))
        self._check_predicted_wait(user, cost_s)
        with self.pending.hold(name):
            grant = await self._wait_for_grant(user, cost_s)
            timer = loop.call_later(self._limits.compile_slice_s, self._move_to_background, grant)
            started_at = self._read_clock()
            try:
                yield
            finally:
                self._record_duration(name, cost_s, self._read_clock() - started_at)
                timer.cancel()
                self._release_slot(name, grant)

    async def _wait_for_grant(self, user: User, cost_s: float) -> asyncio.Future[None]:
        grant: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        entry, timeout_s = (user.name, grant), self._limits.compile_queue_timeout_s
        self._queue.push_item(user.name, entry, cost_s, user.weight)
        self._grant_slots()
        try:
            if not grant.done():
                await asyncio.wait([grant], timeout=timeout_s)
            if not grant.done():
                raise OverloadedError(f"no compiler process was free within {timeout_s:g} s", RETRY_AFTER_S, "compiler")
        except BaseException:
            if grant.done():
                self._release_slot(user.name, grant)
            else:
                self._queue.remove_item(user.name, entry)
            raise
        return grant

    def _check_predicted_wait(self, user: User, cost_s: float) -> None:
        """A user with nothing waiting is not refused, because the others' backlog delays them by one round at most."""
        if waiting_count := self._queue.count_items(user.name):
            shared_s = self._queue.estimate_cost_ahead(user.name, cost_s, user.weight) / self._slot_count
            limit_s = self._limits.max_predicted_compile_wait_s
            if (excess_s := max(shared_s, waiting_count * cost_s / self._user_limit) - limit_s) > 0:
                message = f"the predicted wait for a compiler process exceeds {limit_s:g} s"
                raise OverloadedError(message, max(excess_s, RETRY_AFTER_S), "compiler")

    def _record_duration(self, user: str, estimate_s: float, duration_s: float) -> None:
        self._queue.charge_user(user, duration_s - estimate_s)
        mean_s = self._mean_durations_s.get(user, duration_s)
        self._mean_durations_s[user] = mean_s + DURATION_SMOOTHING * (duration_s - mean_s)

    def _grant_slots(self) -> None:
        background_count = min(len(self._overdue), self._limits.max_background_compilations)
        self._reserve_processes(max(self._slot_count, 2) + background_count)
        while len(self._running) < self._slot_count + background_count:
            entry = self._queue.pop_item(lambda user: self._running_counts[user] < self._user_limit)
            if entry is None:
                return
            user, grant = entry
            grant.set_result(None)
            self._running_counts[user] += 1
            self._running.add(grant)

    def _move_to_background(self, grant: asyncio.Future[None]) -> None:
        if grant in self._running:
            self._overdue.add(grant)
            self._grant_slots()

    def _release_slot(self, user: str, grant: asyncio.Future[None]) -> None:
        self._running_counts[user] -= 1
        self._running.remove(grant)
        self._overdue.discard(grant)
        self._grant_slots()
