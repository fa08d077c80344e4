"""A node's connections, by peer name: listening, lazy dialing, reconnection and idle timeouts."""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from qlease.runtime.network.connection import MessageHandler, PeerConnection, configure_socket
from qlease.runtime.network.framing import ProtocolError
from qlease.runtime.network.handshake import Handshake
from qlease.runtime.network.inbox import Inbox
from qlease.runtime.network.name_lookup import resolve_host

# Below the kernel's first SYN retransmission at 1 s, so a healed partition is noticed sooner.
CONNECT_TIMEOUT_S: Final = 0.7
MIN_REDIAL_DELAY_S: Final = 0.01
MAX_REDIAL_DELAY_S: Final = 0.2
MAX_PENDING_BYTES: Final = 4 << 20
IDLE_TIMEOUT_S: Final = 120.0
SIMULTANEOUS_DIAL_S: Final = 0.5
LISTEN_BACKLOG: Final = 2048


@dataclass(frozen=True)
class NodeCredentials:
    """The cluster secret, and the TLS contexts if node traffic is encrypted. See `Handshake` for the rest."""

    secret: bytes = field(repr=False)
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None
    layout_fingerprints: dict[str, int] | None = None


@dataclass
class _PendingPayloads:
    payloads: list[bytes] = field(default_factory=list)
    size_bytes: int = 0


# Returns the host and port of a node, or None for a client, which is reachable only over its own connection.
AddressResolver = Callable[[str], tuple[str, int] | None]


class PeerNetwork:
    """Best-effort delivery of payloads. Data for a dead, paused or unknown peer is dropped."""

    def __init__(
        self,
        name: str,
        credentials: NodeCredentials,
        resolve_address: AddressResolver,
        get_handler: Callable[[str], MessageHandler],
        wake: Callable[[], None],
        fail: Callable[[Exception], None],
    ) -> None:
        self.wake = wake
        self.fail = fail
        self.dropped_write_count = 0
        self.connections: set[PeerConnection] = set()
        self.inbox: Inbox | None = None
        # Gets the name of a peer whose connection has ended, for example because its process has.
        self.handle_disconnection: Callable[[str], None] | None = None
        # Gets the name of a peer from which bytes have arrived that complete no payload.
        self.report_partial_frame: Callable[[str], None] = lambda _: None
        self.get_epoch: Callable[[str], int] = lambda _: 0
        self.list_shared_epochs: Callable[[str], dict[str, int]] = lambda _: {}
        # Gets the epochs that a peer has sent, and returns whether one was new.
        self.adopt_epochs: Callable[[dict[str, int]], bool] = lambda _: False
        self._name = name
        self._credentials = credentials
        self._resolve_address = resolve_address
        self._get_handler = get_handler
        self._loop = asyncio.get_running_loop()
        self._routes: dict[str, PeerConnection] = {}
        self._connected_at: dict[str, float] = {}
        self._pending: dict[str, _PendingPayloads] = {}
        self._dial_tasks: dict[str, asyncio.Task[None]] = {}
        self._server: asyncio.Server | None = None
        self._is_closed = False
        self._idle_timer = self._loop.call_later(IDLE_TIMEOUT_S, self._close_idle_connections)

    async def listen(self, host: str | None, port: int) -> int:
        """Accept connections on `host`, or on every interface if it is None. Return the bound port."""
        self._server = await self._loop.create_server(
            lambda: PeerConnection(self, self._create_handshake(), self._credentials.server_context),
            host,
            port,
            backlog=LISTEN_BACKLOG,
            reuse_address=True,
        )
        return int(self._server.sockets[0].getsockname()[1])

    def create_inbox(self) -> None:
        """Exchange small payloads through pipes with the peers on this host that do so too. Call it before `listen`."""
        self.inbox = Inbox()
        self._loop.add_reader(self.inbox.descriptor, self._read_inbox, self.inbox)

    def write(self, peer_name: str, payloads: list[bytes]) -> None:
        """Send payloads to a peer, dialing it first if necessary."""
        connection = self._routes.get(peer_name)
        if connection is None or connection.transport.is_closing():
            self._write_when_connected(peer_name, payloads)
        elif not connection.write_payloads(payloads):
            self.dropped_write_count += 1

    def send_keepalive(self, peer_name: str) -> None:
        """Open a connection to a peer, or keep it from becoming idle. The peer's node receives nothing."""
        connection = self._routes.get(peer_name)
        if connection is None or connection.transport.is_closing():
            self._write_when_connected(peer_name, [])
        else:
            connection.write_keepalive()

    def close(self) -> None:
        self._is_closed = True
        self._idle_timer.cancel()
        if self._server is not None:
            self._server.close()
        for task in self._dial_tasks.values():
            task.cancel()
        for connection in list(self.connections):
            connection.transport.abort()
        if self.inbox is not None:
            self._loop.remove_reader(self.inbox.descriptor)
            self.inbox.close()

    def close_replaced_connections(self) -> None:
        """Close the connections to hosts whose nodes have moved to a later epoch, and to peers that may not know so."""
        for connection in list(filter(self._is_replaced, self.connections)):
            connection.transport.abort()

    def register_connection(self, connection: PeerConnection) -> MessageHandler:
        peer_name = connection.peer_name
        if self.adopt_epochs({peer_name: connection.peer_epoch} | connection.shared_epochs) or connection.shared_epochs:
            self.close_replaced_connections()
        if self._is_replaced(connection):
            raise ProtocolError("a host was replaced during the handshake")
        self.connections.add(connection)
        if self._is_closed:
            connection.transport.abort()
        elif self._should_route_through(connection):
            self._routes[peer_name] = connection
            self._connected_at[peer_name] = time.monotonic()
            if (pending := self._pending.pop(peer_name, None)) and pending.payloads:
                self.write(peer_name, pending.payloads)
        return self._get_handler(peer_name)

    def unregister_connection(self, connection: PeerConnection) -> None:
        self.connections.discard(connection)
        if self._routes.get(connection.peer_name) is connection:
            del self._routes[connection.peer_name], self._connected_at[connection.peer_name]
            if self.handle_disconnection is not None and not self._is_closed:
                self.handle_disconnection(connection.peer_name)
                self.wake()

    def _is_replaced(self, connection: PeerConnection) -> bool:
        epochs = self.list_shared_epochs(connection.peer_name)
        is_peer_stale = any(epoch > connection.shared_epochs.get(name, 0) for name, epoch in epochs.items())
        return is_peer_stale or connection.peer_epoch < self.get_epoch(connection.peer_name)

    def _create_handshake(self, peer_name: str = "") -> Handshake:
        secret, fingerprints = self._credentials.secret, self._credentials.layout_fingerprints
        return Handshake(secret, self._name, peer_name, self.get_epoch, self.list_shared_epochs, fingerprints)

    def _read_inbox(self, inbox: Inbox) -> None:
        inbox.deliver_payloads()
        self.wake()

    def _should_route_through(self, connection: PeerConnection) -> bool:
        """Prefer the newest connection, because an older one may be half-open.

        After simultaneous dials both peers choose the same connection, so that data carries the TCP acknowledgements.
        """
        current = self._routes.get(connection.peer_name)
        if current is None or current.transport.is_closing() or current.is_dialer == connection.is_dialer:
            return True
        if time.monotonic() - self._connected_at[connection.peer_name] > SIMULTANEOUS_DIAL_S:
            return True
        return connection.is_dialer == (self._name < connection.peer_name)

    def _write_when_connected(self, peer_name: str, payloads: list[bytes]) -> None:
        pending = self._pending.setdefault(peer_name, _PendingPayloads())
        if pending.size_bytes < MAX_PENDING_BYTES:
            pending.payloads += payloads
            pending.size_bytes += sum(map(len, payloads))
        else:
            self.dropped_write_count += 1
        if peer_name not in self._dial_tasks and not self._is_closed:
            self._dial_tasks[peer_name] = self._loop.create_task(self._dial_while_pending(peer_name))

    async def _dial_while_pending(self, peer_name: str) -> None:
        delay_s = MIN_REDIAL_DELAY_S
        try:
            while peer_name in self._pending:
                handshake = self._create_handshake(peer_name)
                if address := self._resolve_address(peer_name):
                    with contextlib.suppress(OSError):
                        await self._dial(handshake, *address)
                if self._pending.pop(peer_name, None) is not None:
                    self.dropped_write_count += 1
                    await asyncio.sleep(delay_s)
                    delay_s = min(2 * delay_s, MAX_REDIAL_DELAY_S)
        finally:
            del self._dial_tasks[peer_name]

    async def _dial(self, handshake: Handshake, host: str, port: int) -> None:
        """Return when the handshake has succeeded or failed. Every dial resolves `host` again."""
        tcp_socket = await self._connect_socket(host, port)
        transport, connection = await self._loop.create_connection(
            lambda: PeerConnection(self, handshake, self._credentials.client_context), sock=tcp_socket
        )
        try:
            await connection.handshake_finished.wait()
        except asyncio.CancelledError:
            transport.abort()
            raise

    async def _connect_socket(self, host: str, port: int) -> socket.socket:
        for family, kind, protocol, _, address in await resolve_host(host, port):
            with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
                tcp_socket = cleanup.enter_context(socket.socket(family, kind, protocol))
                tcp_socket.setblocking(False)
                configure_socket(tcp_socket)
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await self._loop.sock_connect(tcp_socket, address)
                cleanup.pop_all()
                return tcp_socket
        raise ConnectionError(f"cannot connect to {host}:{port}")

    def _close_idle_connections(self) -> None:
        for connection in list(self.connections):
            if not connection.is_active:
                connection.transport.abort()
            connection.is_active = False
        self._idle_timer = self._loop.call_later(IDLE_TIMEOUT_S, self._close_idle_connections)
