"""Resolves host names without a shared thread pool, in which a few hanging lookups would delay all other work."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any

AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


async def resolve_host(host: str, port: int) -> list[AddressInfo]:
    """Return the TCP addresses of `host`, or raise `OSError`. A name gets a thread of its own."""

    def look_up_name() -> None:
        if result.set_running_or_notify_cancel():
            try:
                result.set_result(list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)))
            except Exception as error:
                result.set_exception(error)

    try:
        return list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST))
    except socket.gaierror:
        result: Future[list[AddressInfo]] = Future()
    threading.Thread(target=look_up_name, daemon=True).start()
    return await asyncio.wrap_future(result)
