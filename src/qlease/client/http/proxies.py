"""Chooses each request's proxy from `HTTP_PROXY`, `HTTPS_PROXY`, `ALL_PROXY`, `NO_PROXY` and the system's settings.

httpx can read these itself, but it fails on an IPv6 network in `NO_PROXY`, ignores the prefix length of an IPv4 one,
and rejects an unusable proxy even if no request would go through it.
"""

import functools
import ipaddress
import os
import socket
import ssl
import threading
import urllib.request
import weakref
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

import httpx
from socksio import SOCKSError

from qlease.client.http.pool import TransportPool
from qlease.client.http.protocol import is_loopback
from qlease.model.errors import InvalidInputError

_PROXY_SCHEMES = ("http", "https", "socks5", "socks5h")


def find_proxy(url: str) -> httpx.Proxy | None:
    """Return the proxy for `url`, or None for a direct connection. Loopback is always direct."""
    if is_loopback(url):
        return None
    parts, proxies = urlsplit(url), urllib.request.getproxies()
    variable = parts.scheme if proxies.get(parts.scheme) else "all"
    address = proxies.get(variable)
    if not address or _is_listed(parts.hostname or "", proxies.get("no", "")):
        return None
    if urllib.request.proxy_bypass(parts.netloc):
        return None
    # Desktop environments export `socks://`.
    scheme, _, location = address.rpartition("://")
    scheme = {"": "http", "socks": "socks5"}.get(scheme.lower(), scheme.lower())
    try:
        return httpx.Proxy(f"{scheme}://{location}")
    except (ValueError, httpx.InvalidURL):
        # The value is not quoted, because it may hold a password.
        raise InvalidInputError(
            f"{variable.upper()}_PROXY must have the form SCHEME://HOST:PORT, with one of {', '.join(_PROXY_SCHEMES)}; "
            f"correct it, or add {parts.hostname} to NO_PROXY"
        ) from None


def _is_listed(host: str, no_proxy: str) -> bool:
    """Return whether `no_proxy` has `*` or a network that contains `host`. `proxy_bypass` matches the names."""
    for entry in no_proxy.replace(",", " ").split():
        try:
            if entry == "*" or ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip("[]"), strict=False):
                return True
        except ValueError:
            continue
    return False


class _HandshakeTimeout:
    """A `trace` callback that ends a SOCKS handshake after `timeout_s`, because httpcore gives it no timeout."""

    def __init__(self, timeout_s: float) -> None:
        self.has_expired = False
        self._timeout_s = timeout_s
        self._timer: threading.Timer | None = None

    def __call__(self, event_name: str, details: dict[str, Any]) -> None:
        if event_name == "socks.setup_socks5_connection.started":
            self._timer = threading.Timer(
                self._timeout_s, self._shut_down, [details["stream"].get_extra_info("socket")]
            )
            self._timer.daemon = True
            self._timer.start()
        elif self._timer is not None:
            self._timer.cancel()

    def _shut_down(self, proxy_socket: socket.socket) -> None:
        self.has_expired = True
        with suppress(OSError):
            proxy_socket.shutdown(socket.SHUT_RDWR)


class ProxyTransport(httpx.BaseTransport):
    """One connection pool per gateway, direct or through its proxy. A proxy's failure is an `httpx.ConnectError`.

    Each process has its own pools: on a connection that it inherited, it would read another process's responses.
    """

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._create_transport = functools.partial(httpx.HTTPTransport, verify=ssl_context)
        self._pools: dict[str, tuple[httpx.Proxy | None, TransportPool]] = {}
        _transports.add(self)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        origin = f"{request.url.scheme}://{request.url.netloc.decode()}"
        if origin not in self._pools:
            proxy = find_proxy(origin)
            self._pools.setdefault(
                origin, (proxy, TransportPool(functools.partial(self._create_transport, proxy=proxy)))
            )
        proxy, pool = self._pools[origin]
        if proxy is None:
            return pool.handle_request(request)
        request.extensions["trace"] = handshake = _HandshakeTimeout(request.extensions["timeout"]["read"])
        try:
            return pool.handle_request(request)
        except (httpx.ConnectError, httpx.ConnectTimeout, httpx.ProxyError, SOCKSError) as error:
            reason = "the SOCKS handshake timed out" if handshake.has_expired else error
            raise httpx.ConnectError(f"through proxy {proxy.url}: {reason}") from error

    def close(self) -> None:
        for _, pool in list(self._pools.values()):
            pool.close()

    def discard_pools(self) -> None:
        """Drop the pools without closing them, which would take locks that no thread of a child process releases."""
        self._pools = {}


def _discard_inherited_pools() -> None:
    for transport in _transports:
        transport.discard_pools()


_transports: weakref.WeakSet[ProxyTransport] = weakref.WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_discard_inherited_pools)
