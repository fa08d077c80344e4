"""Shares a gateway's compiler processes fairly between users."""

import asyncio
from collections import Counter, deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from qlease.gateway.options import GatewayLimits
from qlease.gateway.quotas import RETRY_AFTER_S, Quota
from qlease.model.errors import OverloadedError
from qlease.transport.pool import ChildExitedError, JobTimeoutError


class CompileQueue:
    """A bounded queue for `process_count` slots, served round-robin by user.

    No user gets every slot unless there is only one, so circuits that compile slowly or crash the compiler leave a
    process for the other users. A slot whose process was lost stays charged to its user while the process restarts.
    """

    def __init__(self, process_count: int, limits: GatewayLimits) -> None:
        self.pending = Quota(
            "pending compilations", limits.max_pending_compilations_per_user, limits.max_pending_compilations
        )
        self._timeout_s = limits.compile_queue_timeout_s
        self._restart_delay_s = limits.compiler_restart_s
        self._free_slot_count = process_count
        self._user_slot_limit = max(1, process_count - 1)
        self._running_counts: Counter[str] = Counter()
        # Insertion order is the round-robin order.
        self._waiters: dict[str, deque[asyncio.Future[None]]] = {}

    @asynccontextmanager
    async def hold_slot(self, user: str) -> AsyncIterator[None]:
        """Wait for a compiler process. Raise `OverloadedError` if the queue is full or the wait times out."""
        with self.pending.hold(user):
            grant = asyncio.get_running_loop().create_future()
            self._waiters.setdefault(user, deque()).append(grant)
            self._grant_slots()
            has_lost_process = False
            try:
                if not grant.done():
                    await asyncio.wait([grant], timeout=self._timeout_s)
                if not grant.done():
                    raise OverloadedError(f"no compiler process was free within {self._timeout_s:g} s", RETRY_AFTER_S)
                yield
            except (ChildExitedError, JobTimeoutError):
                has_lost_process = True
                raise
            finally:
                if has_lost_process:
                    asyncio.get_running_loop().call_later(self._restart_delay_s, self._release_slot, user)
                elif grant.done():
                    self._release_slot(user)
                else:
                    self._remove_waiter(user, grant)

    def _grant_slots(self) -> None:
        while self._free_slot_count:
            eligible = (user for user in self._waiters if self._running_counts[user] < self._user_slot_limit)
            user = min(eligible, key=self._running_counts.__getitem__, default=None)
            if user is None:
                return
            waiters = self._waiters.pop(user)
            waiters.popleft().set_result(None)
            if waiters:
                self._waiters[user] = waiters
            self._running_counts[user] += 1
            self._free_slot_count -= 1

    def _release_slot(self, user: str) -> None:
        self._running_counts[user] -= 1
        self._free_slot_count += 1
        if user in self._waiters:
            self._waiters[user] = self._waiters.pop(user)
        self._grant_slots()

    def _remove_waiter(self, user: str, grant: asyncio.Future[None]) -> None:
        self._waiters[user].remove(grant)
        if not self._waiters[user]:
            del self._waiters[user]
