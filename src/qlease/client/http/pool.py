"""A pool of connections to one gateway whose cost per request does not depend on their number.

httpcore's own pool polls every idle connection twice per request, under a lock. With many threads, that takes most
of a client's time.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial

import httpx

# As in httpx, which does not reuse a connection after this time.
_MAX_IDLE_S = 5.0


class _ReleasingStream(httpx.SyncByteStream):
    def __init__(self, stream: httpx.SyncByteStream, release: Callable[[], None]) -> None:
        self._stream, self._release = stream, release

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._stream)

    def close(self) -> None:
        try:
            self._stream.close()
        finally:
            self._release()


class TransportPool(httpx.BaseTransport):
    """Gives each request a transport of its own, which therefore has one connection. The last released is the next."""

    def __init__(self, create_transport: Callable[[], httpx.BaseTransport]) -> None:
        self._create_transport = create_transport
        # The finalizer of an abandoned stream can release a transport in a thread that holds the lock.
        self._lock = threading.RLock()
        self._busy: set[httpx.BaseTransport] = set()
        # Each with the monotonic time of its release, oldest first.
        self._idle: deque[tuple[httpx.BaseTransport, float]] = deque()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        with self._lock:
            transport = self._idle.pop()[0] if self._idle else self._create_transport()
            self._busy.add(transport)
            while self._idle and self._idle[0][1] < time.monotonic() - _MAX_IDLE_S:
                self._idle.popleft()[0].close()
        try:
            response = transport.handle_request(request)
        except BaseException:
            self._release_transport(transport)
            raise
        assert isinstance(response.stream, httpx.SyncByteStream)
        response.stream = _ReleasingStream(response.stream, partial(self._release_transport, transport))
        return response

    def close(self) -> None:
        with self._lock:
            transports = [*self._busy, *(transport for transport, _ in self._idle)]
            self._busy.clear()
            self._idle.clear()
        for transport in transports:
            transport.close()

    def _release_transport(self, transport: httpx.BaseTransport) -> None:
        with self._lock:
            if transport in self._busy:
                self._busy.remove(transport)
                self._idle.append((transport, time.monotonic()))
