"""One authenticated TCP or TLS connection between two nodes. Payloads flow in both directions.

If both nodes have an `Inbox` on the same host, small payloads go through those while the connection lasts, and can
overtake larger ones.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from typing import Final, Protocol, cast

import msgspec

from qlease.protocol.node import Kind, encode_payload
from qlease.runtime.network.framing import MAX_FRAME_BYTES, FrameDecoder, ProtocolError, encode_frames
from qlease.runtime.network.handshake import MAX_HANDSHAKE_BYTES, Handshake
from qlease.runtime.network.inbox import Inbox, InboxAddress, InboxWriter, open_inbox
from qlease.runtime.network.tls import TlsSession

HANDSHAKE_TIMEOUT_S: Final = 5.0
# Unacknowledged data aborts the connection after this time. Otherwise TCP's exponential backoff would keep a
# connection silent long after a partition has healed.
USER_TIMEOUT_MS: Final = 1200
MAX_WRITE_BUFFER_BYTES: Final = 32 << 20

# The last three are what msgspec raises for invalid, non-UTF-8 and too deeply nested input.
MALFORMED_INPUT_ERRORS: Final = (ProtocolError, ssl.SSLError, msgspec.DecodeError, UnicodeDecodeError, RecursionError)
# The payloads that no node sees.
_CONNECTION_KINDS: Final = frozenset((Kind.INBOX_ADDRESS, Kind.KEEPALIVE))

logger = logging.getLogger(__name__)

MessageHandler = Callable[[str, bytes], None]


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, USER_TIMEOUT_MS)


class ConnectionOwner(Protocol):
    inbox: Inbox | None
    report_partial_frame: Callable[[str], None]

    def register_connection(self, connection: "PeerConnection") -> MessageHandler:
        """Take an authenticated connection and return the handler of its payloads."""

    def unregister_connection(self, connection: "PeerConnection") -> None: ...

    def wake(self) -> None: ...

    def fail(self, error: Exception) -> None: ...


class PeerConnection(asyncio.Protocol):
    """`is_active` is set by every payload in either direction."""

    def __init__(self, owner: ConnectionOwner, handshake: Handshake, tls_context: ssl.SSLContext | None) -> None:
        self.peer_name = handshake.peer_name
        self.is_dialer = handshake.is_dialer
        self.is_active = True
        self.transport: asyncio.Transport
        self.handshake_finished = asyncio.Event()
        self._owner = owner
        self._handshake = handshake
        self._tls = TlsSession(tls_context, self.is_dialer) if tls_context else None
        self._decoder = FrameDecoder(MAX_HANDSHAKE_BYTES)
        self._handle_message: MessageHandler | None = None
        self._handshake_timer: asyncio.TimerHandle | None = None
        self._is_congested = False
        self._inbox_address: InboxAddress | None = None
        self._inbox_writer: InboxWriter | None = None

    @property
    def peer_epoch(self) -> int:
        return self._handshake.peer_epoch

    @property
    def shared_epochs(self) -> dict[str, int]:
        return self._handshake.shared_epochs

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(MAX_WRITE_BUFFER_BYTES, MAX_WRITE_BUFFER_BYTES // 2)
        configure_socket(transport.get_extra_info("socket"))
        self._handshake_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_S, self.transport.abort)
        if self.is_dialer and self._tls is not None:
            self.transport.write(self._tls.continue_handshake(b""))
        elif self.is_dialer:
            self._write_frames([self._handshake.create_hello()])

    def connection_lost(self, exc: Exception | None) -> None:
        self._finish_handshake()
        self._owner.unregister_connection(self)
        if self._inbox_address is not None and self._owner.inbox is not None:
            self._owner.inbox.unregister_sender(self._inbox_address)
        if self._inbox_writer is not None:
            self._inbox_writer.close()
            self._inbox_writer = None

    def pause_writing(self) -> None:
        self._is_congested = True

    def resume_writing(self) -> None:
        self._is_congested = False

    def write_payloads(self, payloads: list[bytes]) -> bool:
        """Return False if payloads were dropped because the write buffer is full."""
        self.is_active = True
        if self._inbox_writer is not None:
            payloads = self._inbox_writer.write_payloads(payloads)
            if not payloads:
                return True
        if not self._is_congested:
            self._write_frames(payloads)
        return not self._is_congested

    def write_keepalive(self) -> None:
        self.is_active = True
        if not self._is_congested:
            self._write_frames([bytes([Kind.KEEPALIVE])])

    def data_received(self, data: bytes) -> None:
        try:
            if self._tls is not None:
                data = self._tls.decrypt(data) if self._tls.is_established else self._continue_tls(self._tls, data)
            if self._handle_message is None:
                data = self._continue_handshake(data)
            handle_message, sender = self._handle_message, self.peer_name
            if handle_message is not None:
                self.is_active = True
                if not (payloads := self._decoder.decode(data)):
                    self._owner.report_partial_frame(sender)
                for payload in payloads:
                    if payload[0] not in _CONNECTION_KINDS:
                        handle_message(sender, payload)
                    elif payload[0] == Kind.INBOX_ADDRESS:
                        self._open_peer_inbox(payload)
        except Exception as error:
            self._handle_error(error)
        self._owner.wake()

    def _write_frames(self, payloads: list[bytes]) -> None:
        data = encode_frames(payloads)
        self.transport.write(data if self._tls is None else self._tls.encrypt(data))

    def _continue_tls(self, tls: TlsSession, data: bytes) -> bytes:
        """Consume TLS handshake records and return the plaintext that follows them."""
        self.transport.write(tls.continue_handshake(data))
        if tls.is_established and self.is_dialer:
            self._write_frames([self._handshake.create_hello()])
        return tls.decrypt(b"") if tls.is_established else b""

    def _handle_error(self, error: Exception) -> None:
        if isinstance(error, MALFORMED_INPUT_ERRORS):
            is_tls_failure = self._tls is not None and not self._tls.is_established
            message = "TLS handshake failed" if is_tls_failure else "closed a connection"
            logger.warning(message, extra={"peer": self.peer_name, "reason": str(error)[:200]})
            self.transport.abort()
        else:
            self._owner.fail(error)

    def _offer_inbox(self, inbox: Inbox, handle_message: MessageHandler) -> None:
        def handle_payload(payload: bytes) -> None:
            self.is_active = True
            try:
                handle_message(self.peer_name, payload)
            except Exception as error:
                self._handle_error(error)

        self._inbox_address = inbox.register_sender(handle_payload)
        self.write_payloads([encode_payload(Kind.INBOX_ADDRESS, self._inbox_address)])

    def _open_peer_inbox(self, payload: bytes) -> None:
        if self._inbox_address is not None and self._inbox_writer is None:
            self._inbox_writer = open_inbox(msgspec.msgpack.decode(payload[1:], type=InboxAddress))

    def _is_peer_on_same_host(self) -> bool:
        local, remote = (self.transport.get_extra_info(key) for key in ("sockname", "peername"))
        return bool(local and remote and local[0] == remote[0])

    def _continue_handshake(self, data: bytes) -> bytes:
        """Consume handshake frames and return the rest of `data`, to which the larger frame limit applies."""
        while data and not self._handshake.is_complete:
            size = self._decoder.missing_bytes
            for payload in self._decoder.decode(data[:size]):
                if response := self._handshake.handle_payload(payload):
                    self._write_frames([response])
            data = data[size:]
        if self._handshake.is_complete:
            self.peer_name = self._handshake.peer_name
            self._decoder.max_frame_bytes = MAX_FRAME_BYTES
            self._handle_message = self._owner.register_connection(self)
            self._finish_handshake()
            if self._owner.inbox is not None and not self.transport.is_closing() and self._is_peer_on_same_host():
                self._offer_inbox(self._owner.inbox, self._handle_message)
        return data

    def _finish_handshake(self) -> None:
        if self._handshake_timer is not None:
            self._handshake_timer.cancel()
        self.handshake_finished.set()
