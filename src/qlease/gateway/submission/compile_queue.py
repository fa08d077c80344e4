"""Shares a gateway's compiler processes between users by fair queueing.

The cost of a compilation is unknown beforehand, since a few bytes can describe a long loop. One that outlasts
`compile_slice_s` therefore releases its slot and continues in the background, and the pool grows by a process.
The slice counts CPU time, because on a saturated host every compilation is slow, and more processes would only take
the cores from the other roles. While the compilers are *starved* like that, the users who keep sending large bodies
share one slot, so the others find a free one and compete with few processes. See journal/gateway-compile-queue.md.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from qlease.gateway.middleware.quotas import RETRY_AFTER_S, Quota
from qlease.gateway.options import GatewayLimits
from qlease.model.errors import OverloadedError
from qlease.model.fair_share import FairQueue
from qlease.model.standing_backlog import StandingBacklog
from qlease.protocol.catalog_api import User

# The weight of the latest compilation in a user's mean duration.
DURATION_SMOOTHING = 0.2
# The least estimate of a compilation's duration.
MIN_COST_S = 0.002
COST_S_PER_BYTE = 1e-7
# A compilation moves to the background after this many slices of elapsed time, whatever CPU time it has had.
MAX_ELAPSED_SLICE_COUNT = 5
# This share of a slice counts as all of it, since a compilation never has the whole elapsed time.
MIN_SLICE_CPU_SHARE = 0.7
# The compilers count as starved for the given time after one has had less than this share of a slice.
STARVED_CPU_SHARE = 0.25
STARVED_DURATION_S = 2.0
# The backlog of a few users delays only themselves. If that of this many exceeds this time and is no burst, the gateway
# is overloaded, and lets no request wait for longer.
MIN_OVERLOAD_USER_COUNT = 16
MAX_STANDING_WAIT_S = 3.0
SMALL_BODY_BYTES = 8192
# A user is a *bulk user* for this long after a slot was granted to a larger body of theirs.
BULK_USER_DURATION_S = 10.0


class CompileQueue:
    """`slot_count` compilations run at once, besides those in the background.

    `reserve_processes` is called with the number of processes that keeps one ready for each free slot. No user gets
    every process. `count_long_jobs` returns how many compilations have used the given CPU time.
    """

    def __init__(
        self,
        slot_count: int,
        limits: GatewayLimits,
        reserve_processes: Callable[[int], None],
        read_clock: Callable[[], float] = time.monotonic,
        count_long_jobs: Callable[[float], float] = lambda min_cpu_s: math.inf,
    ) -> None:
        self.pending = Quota(
            "pending compilations", limits.max_pending_compilations_per_user, limits.max_pending_compilations
        )
        self._limits = limits
        self._reserve_processes = reserve_processes
        self._read_clock = read_clock
        self._count_long_jobs = count_long_jobs
        self._slot_count = slot_count
        self._user_limit = max(1, slot_count - 1)
        self._queue: FairQueue[tuple[str, asyncio.Future[None], int]] = FairQueue()
        self._mean_durations_s: dict[str, float] = {}
        # The mean time for which a compilation holds a slot. It is the estimate for a new user.
        self._typical_duration_s = MIN_COST_S
        self._backlog = StandingBacklog(MAX_STANDING_WAIT_S, read_clock)
        self._running_counts: Counter[str] = Counter()
        # Each running compilation, and the timer of its slice once it has started.
        self._running: dict[asyncio.Future[None], asyncio.TimerHandle | None] = {}
        self._overdue: set[asyncio.Future[None]] = set()
        self._bulk_grants: set[asyncio.Future[None]] = set()
        self._bulk_until: dict[str, float] = {}
        self._starved_until = -math.inf

    @asynccontextmanager
    async def hold_slot(self, user: User, byte_count: int) -> AsyncIterator[None]:
        """Wait for a compiler process. Raise `OverloadedError` if the queue is full or the wait is too long."""
        name = user.name
        cost_s = max(
            MIN_COST_S + COST_S_PER_BYTE * byte_count, self._mean_durations_s.get(name, self._typical_duration_s)
        )
        self._check_predicted_wait(user, cost_s)
        with self.pending.hold(name):
            grant = await self._wait_for_grant(user, cost_s, byte_count)
            self._start_slice(grant, 1)
            started_at = self._read_clock()
            try:
                yield
            finally:
                self._record_duration(name, cost_s, self._read_clock() - started_at)
                self._release_slot(name, grant)

    async def _wait_for_grant(self, user: User, cost_s: float, byte_count: int) -> asyncio.Future[None]:
        grant: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        entry, timeout_s, waited_s = (user.name, grant, byte_count), self._limits.compile_queue_timeout_s, 0.0
        self._queue.push_item(user.name, entry, cost_s, user.weight)
        self._grant_slots()
        try:
            while not grant.done():
                # Lighter users may overtake a request without end.
                if waited_s >= timeout_s or (waited_s and self._backlog.is_standing):
                    message = f"no compiler process was free within {waited_s:g} s"
                    raise OverloadedError(message, RETRY_AFTER_S, "compiler")
                await asyncio.wait([grant], timeout=min(timeout_s - waited_s, MAX_STANDING_WAIT_S))
                waited_s = min(waited_s + MAX_STANDING_WAIT_S, timeout_s)
        except BaseException:
            if grant.done():
                self._release_slot(user.name, grant)
            else:
                self._queue.remove_item(user.name, entry)
            raise
        return grant

    def _check_predicted_wait(self, user: User, cost_s: float) -> None:
        """A user with nothing waiting is refused only in an overload, because others delay them by one round."""
        queue, limit_s = self._queue, self._limits.max_predicted_compile_wait_s
        if queue.count_users() >= MIN_OVERLOAD_USER_COUNT:
            self._backlog.record_backlog(len(queue) * self._typical_duration_s / self._slot_count)
        if is_overloaded := self._backlog.is_standing:
            limit_s = min(limit_s, MAX_STANDING_WAIT_S)
        if (waiting_count := queue.count_items(user.name)) or is_overloaded:
            shared_s = queue.estimate_cost_ahead(user.name, cost_s, user.weight) / self._slot_count
            if (excess_s := max(shared_s, waiting_count * cost_s / self._user_limit) - limit_s) > 0:
                message = f"the predicted wait for a compiler process exceeds {limit_s:g} s"
                raise OverloadedError(message, max(excess_s, RETRY_AFTER_S), "compiler")

    def _record_duration(self, user: str, estimate_s: float, duration_s: float) -> None:
        self._queue.charge_user(user, duration_s - estimate_s)
        slot_s = min(duration_s, MAX_ELAPSED_SLICE_COUNT * self._limits.compile_slice_s)
        self._typical_duration_s += DURATION_SMOOTHING * (slot_s - self._typical_duration_s)
        mean_s = self._mean_durations_s.get(user, duration_s)
        self._mean_durations_s[user] = mean_s + DURATION_SMOOTHING * (duration_s - mean_s)

    def _grant_slots(self) -> None:
        def is_bulk_user(user: str) -> bool:
            return now < self._bulk_until.get(user, -math.inf)

        def is_eligible(user: str) -> bool:
            is_bulk_slot_taken = now < self._starved_until and not self._bulk_grants <= self._overdue
            return self._running_counts[user] < self._user_limit and not (is_bulk_slot_taken and is_bulk_user(user))

        now = self._read_clock()
        background_count = min(len(self._overdue), self._limits.max_background_compilations)
        self._reserve_processes(max(self._slot_count, 2) + background_count)
        while len(self._running) < self._slot_count + background_count:
            if (entry := self._queue.pop_item(is_eligible)) is None:
                return
            user, grant, byte_count = entry
            if is_bulk_user(user):
                self._bulk_grants.add(grant)
            if byte_count > SMALL_BODY_BYTES:
                self._bulk_until[user] = now + BULK_USER_DURATION_S
            grant.set_result(None)
            self._running_counts[user] += 1
            self._running[grant] = None

    def _start_slice(self, grant: asyncio.Future[None], slice_count: int) -> None:
        loop = asyncio.get_running_loop()
        self._running[grant] = loop.call_later(self._limits.compile_slice_s, self._end_slice, grant, slice_count)

    def _end_slice(self, grant: asyncio.Future[None], slice_count: int) -> None:
        def has_new_long_job(cpu_share: float) -> bool:
            return self._count_long_jobs(cpu_share * self._limits.compile_slice_s) > len(self._overdue)

        if not has_new_long_job(STARVED_CPU_SHARE):
            self._starved_until = self._read_clock() + STARVED_DURATION_S
        if slice_count < MAX_ELAPSED_SLICE_COUNT and not has_new_long_job(MIN_SLICE_CPU_SHARE):
            self._start_slice(grant, slice_count + 1)
        else:
            self._overdue.add(grant)
            self._grant_slots()

    def _release_slot(self, user: str, grant: asyncio.Future[None]) -> None:
        self._running_counts[user] -= 1
        if (timer := self._running.pop(grant)) is not None:
            timer.cancel()
        self._overdue.discard(grant)
        self._bulk_grants.discard(grant)
        self._grant_slots()
