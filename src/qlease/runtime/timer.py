"""A timerfd in the event loop. The loop's own timers have 1 ms resolution and can fire early."""

import asyncio
import ctypes
import os
import select
import time
from collections.abc import Callable
from typing import Final

from qlease.model.time_units import SECOND
from qlease.runtime.processes.controls import libc

_TFD_TIMER_ABSTIME: Final = 1
_MAX_DEADLINE_NS: Final = 1 << 62


class PreciseTimer:
    """Calls `callback` in every loop iteration from the deadline on, until the deadline is set again."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._descriptor = libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        # struct itimerspec: the interval, which stays 0, then the expiry.
        self._itimerspec = (ctypes.c_long * 4)()
        self._set_time = ctypes.PyDLL(None).timerfd_settime
        self._deadline_ns = -1
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLIN)
        self._loop.add_reader(self._descriptor, callback)

    def set_deadline(self, deadline_ns: int) -> None:
        """Arm the timer for a `time.monotonic_ns` value. Arming also clears an expiry, which saves a read call."""
        if deadline_ns != self._deadline_ns:
            self._deadline_ns = deadline_ns
            if not 0 < deadline_ns < _MAX_DEADLINE_NS:
                deadline_ns = 1 if deadline_ns <= 0 else _MAX_DEADLINE_NS
            itimerspec = self._itimerspec
            itimerspec[2], itimerspec[3] = divmod(deadline_ns, SECOND)
            self._set_time(self._descriptor, _TFD_TIMER_ABSTIME, itimerspec, None)

    def block_until_deadline(self) -> None:
        """Block the thread, and so the event loop, until the deadline. The expiry stays pending."""
        self._poller.poll()

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)
