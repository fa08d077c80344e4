"""One authenticated TCP or TLS connection between two nodes. Payloads flow in both directions."""

import asyncio
import logging
import socket
from collections.abc import Callable
from typing import Final, Protocol, cast

import msgspec

from qlease.transport.framing import MAX_FRAME_BYTES, FrameDecoder, ProtocolError, encode_frame
from qlease.transport.handshake import MAX_HANDSHAKE_BYTES, Handshake

HANDSHAKE_TIMEOUT_S: Final = 5.0
# Unacknowledged data aborts the connection after this time. Otherwise TCP's exponential backoff would keep a
# connection silent long after a partition has healed.
USER_TIMEOUT_MS: Final = 1200
MAX_WRITE_BUFFER_BYTES: Final = 32 << 20

# What msgspec raises for invalid, non-UTF-8 and too deeply nested input.
MALFORMED_INPUT_ERRORS: Final = (ProtocolError, msgspec.DecodeError, UnicodeDecodeError, RecursionError)

logger = logging.getLogger(__name__)

MessageHandler = Callable[[str, bytes], None]


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, USER_TIMEOUT_MS)


class ConnectionOwner(Protocol):
    def register_connection(self, connection: "Connection") -> MessageHandler:
        """Take an authenticated connection and return the handler of its payloads."""

    def unregister_connection(self, connection: "Connection") -> None: ...

    def wake(self) -> None: ...

    def fail(self, error: Exception) -> None: ...


class Connection(asyncio.Protocol):
    """`is_congested` is set while the write buffer is full; the sender then drops payloads."""

    def __init__(self, owner: ConnectionOwner, handshake: Handshake) -> None:
        self.peer_name = handshake.peer_name
        self.is_dialer = handshake.is_dialer
        self.is_congested = False
        self.is_active = True
        self.transport: asyncio.Transport
        self.handshake_finished = asyncio.Event()
        self._owner = owner
        self._handshake = handshake
        self._decoder = FrameDecoder(MAX_HANDSHAKE_BYTES)
        self._handle_message: MessageHandler | None = None
        self._handshake_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(MAX_WRITE_BUFFER_BYTES, MAX_WRITE_BUFFER_BYTES // 2)
        configure_socket(transport.get_extra_info("socket"))
        self._handshake_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_S, self.transport.abort)
        if self.is_dialer:
            self.transport.write(encode_frame(self._handshake.create_hello()))

    def connection_lost(self, exc: Exception | None) -> None:
        self._finish_handshake()
        self._owner.unregister_connection(self)

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False

    def data_received(self, data: bytes) -> None:
        try:
            if self._handle_message is None:
                data = self._continue_handshake(data)
            handle_message, sender = self._handle_message, self.peer_name
            if handle_message is not None:
                self.is_active = True
                for payload in self._decoder.decode(data):
                    handle_message(sender, payload)
        except MALFORMED_INPUT_ERRORS as error:
            logger.warning("closed a connection", extra={"peer": self.peer_name, "reason": str(error)[:200]})
            self.transport.abort()
        except Exception as error:
            self._owner.fail(error)
        self._owner.wake()

    def _continue_handshake(self, data: bytes) -> bytes:
        """Consume handshake frames and return the rest of `data`, to which the larger frame limit applies."""
        while data and not self._handshake.is_complete:
            size = self._decoder.missing_bytes
            for payload in self._decoder.decode(data[:size]):
                if response := self._handshake.handle_payload(payload):
                    self.transport.write(encode_frame(response))
            data = data[size:]
        if self._handshake.is_complete:
            self.peer_name = self._handshake.peer_name
            self._decoder.max_frame_bytes = MAX_FRAME_BYTES
            self._handle_message = self._owner.register_connection(self)
            self._finish_handshake()
        return data

    def _finish_handshake(self) -> None:
        if self._handshake_timer is not None:
            self._handshake_timer.cancel()
        self.handshake_finished.set()
