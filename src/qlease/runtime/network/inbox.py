"""One pipe that carries the small payloads of every peer on the same host, at a fraction of loopback TCP's cost.

The kernel writes up to `PIPE_BUF` bytes atomically, so a writer that dies or pauses leaves no partial record. A peer
learns the pipe's address over an authenticated connection, and only a process of the same user can open it. See
journal/worker-transport.md.
"""

import contextlib
import fcntl
import io
import os
import secrets
import select
import struct
from collections.abc import Callable
from typing import Final

import msgspec

# A record is the token of its sender's connection, the payload's size and the payload.
_RECORD_HEADER: Final = struct.Struct("<QI")
_RECORD_HEADER_BYTES: Final = _RECORD_HEADER.size
_MAX_PAYLOAD_BYTES: Final = select.PIPE_BUF - _RECORD_HEADER_BYTES

_pack_header, _unpack_header = _RECORD_HEADER.pack, _RECORD_HEADER.unpack_from


class InboxAddress(msgspec.Struct, frozen=True, array_like=True):
    """`token` identifies the one peer to which this address was given."""

    pid: int
    descriptor: int
    inode: int
    token: int


class Inbox:
    """The reading end. A record whose token is not registered is dropped, like the data of a closed connection."""

    def __init__(self) -> None:
        # The write end stays open, so the pipe never reports the end of file.
        self.descriptor, self._write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._file = io.FileIO(self.descriptor, "r")
        self._capacity = fcntl.fcntl(self.descriptor, fcntl.F_GETPIPE_SZ)
        self._handlers: dict[int, Callable[[bytes], None]] = {}

    def register_sender(self, handle_payload: Callable[[bytes], None]) -> InboxAddress:
        token = secrets.randbits(64)
        self._handlers[token] = handle_payload
        return InboxAddress(os.getpid(), self.descriptor, os.fstat(self.descriptor).st_ino, token)

    def unregister_sender(self, address: InboxAddress) -> None:
        self._handlers.pop(address.token, None)

    def deliver_payloads(self) -> None:
        """Empty the pipe with one read, which therefore ends at the end of a record."""
        data, handlers = self._file.read(self._capacity) or b"", self._handlers
        offset, data_size = 0, len(data)
        while offset < data_size:
            token, size = _unpack_header(data, offset)
            offset += _RECORD_HEADER_BYTES + size
            if token in handlers:
                handlers[token](data[offset - size : offset])

    def close(self) -> None:
        self._handlers.clear()
        self._file.close()
        os.close(self._write_descriptor)


class InboxWriter:
    """A peer's end of an `Inbox`."""

    def __init__(self, descriptor: int, token: int) -> None:
        self._descriptor = descriptor
        self._token = token

    def write_payloads(self, payloads: list[bytes]) -> list[bytes]:
        """Return the payloads that were not written: too large, or the pipe was full or had no reader."""
        unwritten = []
        for payload in payloads:
            if (size := len(payload)) > _MAX_PAYLOAD_BYTES:
                unwritten.append(payload)
                continue
            try:
                os.write(self._descriptor, _pack_header(self._token, size) + payload)
            except OSError:
                unwritten.append(payload)
        return unwritten

    def close(self) -> None:
        os.close(self._descriptor)


def open_inbox(address: InboxAddress) -> InboxWriter | None:
    """Return None if the pipe's process has exited, belongs to another user or is in another PID namespace."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
        # O_PATH pins the file without opening it, so nothing but the expected pipe is ever opened.
        handle = os.open(f"/proc/{address.pid}/fd/{address.descriptor}", os.O_PATH)
        cleanup.callback(os.close, handle)
        path = f"/proc/self/fd/{handle}"
        if os.readlink(path) == f"pipe:[{address.inode}]":
            return InboxWriter(os.open(path, os.O_WRONLY | os.O_NONBLOCK), address.token)
    return None
