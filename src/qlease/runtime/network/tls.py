"""TLS for one connection, without I/O.

The event loop's own TLS allocates 256 KiB and raises an exception in every read; see journal/worker-transport.md.
"""

import ssl
from typing import Final

# The name in the certificate that all nodes share. The handshake then authenticates the individual node name.
TLS_SERVER_NAME: Final = "node.qlease.invalid"
MAX_RECORD_BYTES: Final = 16384


class TlsSession:
    """Every method raises `ssl.SSLError` if the peer's certificate or data is invalid, or if it ends the session."""

    def __init__(self, context: ssl.SSLContext, is_dialer: bool) -> None:
        self.is_established = False
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._ssl = context.wrap_bio(
            self._incoming, self._outgoing, not is_dialer, server_hostname=TLS_SERVER_NAME if is_dialer else None
        )

    def continue_handshake(self, data: bytes) -> bytes:
        """Return the bytes to send. What follows the handshake in `data` is kept for `decrypt`."""
        self._incoming.write(data)
        try:
            self._ssl.do_handshake()
            self.is_established = True
        except ssl.SSLWantReadError:
            pass
        return self._outgoing.read()

    def encrypt(self, plaintext: bytes) -> bytes:
        offset = self._ssl.write(plaintext)
        while offset < len(plaintext):
            offset += self._ssl.write(memoryview(plaintext)[offset:])
        return self._outgoing.read()

    def decrypt(self, data: bytes) -> bytes:
        """Return the plaintext of the records that `data` completes."""
        self._incoming.write(data)
        records = []
        try:
            while self._incoming.pending:
                if not (record := self._ssl.read(MAX_RECORD_BYTES)):
                    raise ssl.SSLZeroReturnError("the peer ended the TLS session")
                records.append(record)
        except ssl.SSLWantReadError:
            pass
        return b"".join(records)
