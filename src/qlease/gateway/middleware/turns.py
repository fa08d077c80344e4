"""Shares a gateway's event loop between the transfers of its users, and keeps it free for other requests."""

import asyncio
import time
from collections import OrderedDict
from typing import Final

from qlease.model.fair_share import FairQueue
from qlease.protocol.catalog_api import User

TURN_SLICE_S: Final = 0.002
# While transfers have a backlog, the loop pauses them for this share of the time that they last took.
PAUSE_SHARE: Final = 0.5
CACHE_BYTES: Final = 32 << 20


class TurnQueue:
    """Resumes one waiting task in each loop iteration, in fair order. Its turn lasts until it next suspends."""

    def __init__(self) -> None:
        self._queue: FairQueue[tuple[str, asyncio.Future[None]]] = FairQueue()
        self._is_running = False
        self._spent_s = 0.0

    async def wait_for_turn(self, user: User) -> None:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        self._queue.push_item(user.name, (user.name, future), 0.0, user.weight)
        if not self._is_running:
            self._is_running = True
            loop.call_soon(self._start_turn)
        await future

    def _start_turn(self) -> None:
        if (turn := self._queue.pop_item()) is None:
            self._is_running, self._spent_s = False, 0.0
            return
        user, future = turn
        if not future.cancelled():
            future.set_result(None)
        # This callback runs directly after the task that the future resumes.
        asyncio.get_running_loop().call_soon(self._end_turn, user, time.thread_time())

    def _end_turn(self, user: str, started_at: float) -> None:
        self._queue.charge_user(user, cost_s := time.thread_time() - started_at)
        self._spent_s += cost_s
        if self._spent_s < TURN_SLICE_S or len(self._queue) < 2:
            self._start_turn()
        else:
            asyncio.get_running_loop().call_later(PAUSE_SHARE * self._spent_s, self._start_turn)
            self._spent_s = 0.0


class ContentCache:
    """The most recently used formatted pages. A stream holds only the slice that it writes, and returns here."""

    def __init__(self) -> None:
        self._contents: OrderedDict[bytes, bytes] = OrderedDict()
        self._size = 0

    def find_content(self, key: bytes) -> bytes | None:
        if key in self._contents:
            self._contents.move_to_end(key)
        return self._contents.get(key)

    def add_content(self, key: bytes, content: bytes) -> None:
        self._contents[key] = content
        self._size += len(key) + len(content)
        while self._size > CACHE_BYTES and len(self._contents) > 1:
            self._size -= sum(map(len, self._contents.popitem(last=False)))
