"""Chooses loopback ports and reserves them for the lifetime of a cluster."""

import contextlib
import resource
import socket
from collections.abc import Mapping, Sequence
from typing import Final

from qlease.cluster.config import LOOPBACK_HOST, Address
from qlease.protocol.layout import get_role

MAX_ATTEMPT_COUNT: Final = 10


class PortBindings:
    """Bound sockets that never listen.

    The kernel gives their ports to no other `bind(0)` or `connect`. A node can still listen on its port, because both
    sockets set SO_REUSEADDR, and connections are refused at once while the node is down. Another launcher could bind
    it too, so each port also has a lock: an abstract Unix socket, whose name is unique in the network namespace.
    """

    def __init__(self) -> None:
        self.sockets: list[socket.socket] = []

    def reserve_addresses(self, names: Sequence[str], previous: Mapping[str, Address]) -> dict[str, Address]:
        """Return an address for each of `names`. A node keeps its `previous` ports unless they are taken."""
        _raise_open_file_limit(4 * len(names) + 256)
        # Every free previous port is reserved first, so that the kernel cannot choose one of them for another node.
        previous_ports = [port for address in previous.values() for port in (address.port, address.http_port) if port]
        kept_ports: set[int | None] = set()
        for port in previous_ports:
            with contextlib.suppress(OSError):
                kept_ports.add(self._reserve_port(port))

        def choose_port(previous_port: int | None) -> int:
            return previous_port if previous_port and previous_port in kept_ports else self._reserve_free_port()

        addresses = {}
        for name in names:
            old = previous.get(name, Address(LOOPBACK_HOST, 0))
            http_port = choose_port(old.http_port) if get_role(name) == "gateway" else None
            addresses[name] = Address(LOOPBACK_HOST, choose_port(old.port), http_port)
        return addresses

    def close(self) -> None:
        for bound_socket in self.sockets:
            bound_socket.close()

    def _reserve_free_port(self) -> int:
        """The kernel may choose a port whose lock an exiting supervisor still holds."""
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(OSError):
                return self._reserve_port(0)
        return self._reserve_port(0)

    def _reserve_port(self, port: int) -> int:
        with contextlib.ExitStack() as cleanup:
            bound_socket, lock = (
                cleanup.enter_context(socket.socket(family)) for family in (socket.AF_INET, socket.AF_UNIX)
            )
            bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            bound_socket.bind((LOOPBACK_HOST, port))
            port = int(bound_socket.getsockname()[1])
            lock.bind(f"\0qlease-port-{port}")
            cleanup.pop_all()
        self.sockets += (bound_socket, lock)
        return port


def _raise_open_file_limit(descriptor_count: int) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, min(descriptor_count, hard_limit)), hard_limit))
