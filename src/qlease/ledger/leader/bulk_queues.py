"""The queues in which users' reads and writes wait for a shard's leader, so that leases, reports and votes do not."""

from collections import Counter
from collections.abc import Callable
from typing import Final, NamedTuple

from qlease.model.fair_share import FairQueue
from qlease.model.time_units import MICROSECOND
from qlease.protocol.blobs import BATCH_COST
from qlease.protocol.node import Environment
from qlease.runtime.rpc.requests import Reply
from qlease.storage.job_queue import NEVER

# A read is charged this much at first, and its measured duration afterwards.
READ_ESTIMATE_NS: Final = 50 * MICROSECOND
# No write starts while proposed writes of this cost are not applied. That bounds the work of one log entry.
MAX_USER_WRITE_COST: Final = BATCH_COST
MAX_WRITE_COST: Final = 3 * BATCH_COST


class _Work(NamedTuple):
    user: str
    reply: Reply
    action: Callable[[], None]
    cost: int


class _RequestQueue:
    """A fair queue that holds a retransmitted request once."""

    def __init__(self) -> None:
        self._queue: FairQueue[_Work] = FairQueue()
        self._keys: set[tuple[str, int]] = set()

    def list_replies(self) -> list[Reply]:
        return [work.reply for work in self._queue]

    def _push_work(self, work: _Work) -> None:
        if (key := (work.reply.sender, work.reply.request_id)) not in self._keys:
            self._keys.add(key)
            self._queue.push_item(work.user, work, work.cost)

    def _forget_work(self, work: _Work) -> None:
        self._keys.remove((work.reply.sender, work.reply.request_id))


class ReadQueue(_RequestQueue):
    """Runs reads in slices. While there is a backlog, they get up to half of the leader's time."""

    def __init__(self, environment: Environment) -> None:
        super().__init__()
        self._read_clock = environment.read_clock
        self._resume_ns = 0

    def add_read(self, user: str | None, reply: Reply, action: Callable[[], None]) -> None:
        """Queue `action`, which answers `reply`. Administrators, whose `user` is None, share one account."""
        self._push_work(_Work(user or "", reply, action, READ_ESTIMATE_NS))

    def advance(self, slice_ns: int) -> int:
        if not self._keys:
            return NEVER
        start_ns = now_ns = self._read_clock()
        if start_ns < self._resume_ns:
            return self._resume_ns
        while now_ns - start_ns < slice_ns:
            if (work := self._queue.pop_item()) is None:
                return NEVER
            self._forget_work(work)
            work.action()
            previous_ns, now_ns = now_ns, self._read_clock()
            self._queue.charge_user(work.user, max(now_ns - previous_ns - work.cost, 0))
        # The limit keeps a pause of the process out of the delay.
        self._resume_ns = now_ns + min(now_ns - start_ns, 4 * slice_ns)
        return self._resume_ns


class WriteQueue(_RequestQueue):
    """Starts the proposals of commands that carry blobs. `after_barrier(callback)` runs `callback` once they apply."""

    def __init__(self, after_barrier: Callable[[Callable[[], None]], None]) -> None:
        super().__init__()
        self._after_barrier = after_barrier
        self._proposed_costs: Counter[str] = Counter()
        self._is_paused = False

    def add_write(self, user: str, reply: Reply, action: Callable[[], None], cost: int) -> None:
        """Run `action`, which proposes commands of `cost` in the units of `protocol.blobs`, now or later."""
        self._push_work(_Work(user, reply, action, cost))
        self._start_writes()

    def set_paused(self, is_paused: bool) -> None:
        was_paused, self._is_paused = self._is_paused, is_paused
        if was_paused:
            self._start_writes()

    def _start_writes(self) -> None:
        costs = self._proposed_costs
        while self._queue and not self._is_paused and costs.total() < MAX_WRITE_COST:
            if (work := self._queue.pop_item(lambda user: costs[user] < MAX_USER_WRITE_COST)) is None:
                return
            self._start_write(work)

    def _start_write(self, work: _Work) -> None:
        def finish_write() -> None:
            self._forget_work(work)
            self._proposed_costs -= Counter({work.user: work.cost})
            self._start_writes()

        self._proposed_costs[work.user] += work.cost
        work.action()
        self._after_barrier(finish_write)
