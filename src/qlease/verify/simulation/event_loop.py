"""An asyncio event loop whose callbacks run in the turns of one simulated process, on its virtual clock."""

import asyncio
import contextvars
import math
from collections.abc import Callable, Coroutine
from typing import Any

from qlease.model.time_units import SECOND
from qlease.verify.simulation.simulator import Process


class _Timer:
    """What asyncio needs of a `TimerHandle`."""

    is_cancelled = False

    def cancel(self) -> None:
        self.is_cancelled = True


class SimulatedLoop(asyncio.AbstractEventLoop):
    """It has futures, tasks and timers, and no I/O or threads. A pause or a crash of `process` stops its tasks."""

    def __init__(self, process: Process) -> None:
        self._process = process
        # The garbage collector would close the tasks of a crashed process, at a time that the seed does not determine.
        self._tasks: set[asyncio.Task[Any]] = set()

    def time(self) -> float:
        return self._process.read_clock() / SECOND

    def get_debug(self) -> bool:
        return False

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> asyncio.Task[Any]:  # type: ignore[override]
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def call_soon(self, callback: Callable[..., object], *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.call_later(0, callback, *args, context=context)

    def call_at(self, when: float, callback: Callable[..., object], *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.call_later(when - self.time(), callback, *args, context=context)

    def call_later(self, delay: float, callback: Callable[..., object], *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        timer = _Timer()

        def run_callback() -> None:
            if not timer.is_cancelled:
                outer_loop = asyncio._get_running_loop()
                asyncio._set_running_loop(self)
                try:
                    (context or contextvars.copy_context()).run(callback, *args)
                finally:
                    asyncio._set_running_loop(outer_loop)

        self._process.call_later(max(math.ceil(delay * SECOND), 0), run_callback)
        return timer

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore the reports about tasks that are collected with their simulation."""
