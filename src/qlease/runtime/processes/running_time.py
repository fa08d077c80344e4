"""Time limits for child processes that exclude pauses, of this process or of the child."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import Final

CHECK_INTERVAL_S: Final = 0.25
# A timer that fires later than this shows that this process was paused, and probably its children too.
MAX_STEP_S: Final = 1.0


@contextlib.asynccontextmanager
async def limit_running_time(timeout_s: float | None, check_child: Callable[[], bool]) -> AsyncIterator[None]:
    """Raise `TimeoutError` once the block has taken `timeout_s`, of which a pause uses at most `MAX_STEP_S`.

    `check_child` is called at every check, and returns whether the time since the last one counts.
    """
    loop, checked_at = asyncio.get_running_loop(), time.monotonic()
    remaining_s = float("inf") if timeout_s is None else timeout_s
    timer: asyncio.TimerHandle

    def check_time() -> None:
        nonlocal checked_at, remaining_s, timer
        now = time.monotonic()
        if check_child():
            remaining_s -= min(now - checked_at, MAX_STEP_S)
        checked_at = now
        if remaining_s <= 0:
            timeout.reschedule(loop.time())
        else:
            timer = loop.call_later(min(remaining_s, CHECK_INTERVAL_S), check_time)

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(min(remaining_s, CHECK_INTERVAL_S), check_time)
        try:
            yield
        finally:
            timer.cancel()
