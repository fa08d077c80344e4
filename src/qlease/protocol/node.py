"""The boundary between protocol logic and I/O. Sockets and the simulator both drive a `Node`."""

from random import Random
from typing import Final, Protocol

import msgspec


class Kind:
    """The first byte of every payload, which selects its decoder."""

    CONSENSUS: Final = 0
    REQUEST: Final = 1
    RESPONSE: Final = 2
    LINK_FRAME: Final = 3
    RELAY_INPUT: Final = 4
    RELAY_OUTPUT: Final = 5
    # 6 and 16 mark the reports in ledger logs of format versions 1 and 2.
    GRANT: Final = 7
    HEARTBEAT: Final = 8
    INBOX_ADDRESS: Final = 10
    KEEPALIVE: Final = 11
    CATALOG: Final = 14
    OWNERSHIP: Final = 20
    ENVELOPE: Final = 21
    FORWARDED: Final = 22
    HERALD_COPIES: Final = 23
    HERALD_QUERY: Final = 24
    HERALD_RESPONSE: Final = 25
    HERALD_DETOUR: Final = 26
    HERALD_RECEIPT: Final = 27
    REPORT: Final = 32
    # From `RELEASE_0_8_VERSION` on: the number of a prompt run, all of whose known rows the sender has reported.
    RUN_REPORTED: Final = 33
    ARCHIVE: Final = 37
    MAP: Final = 40
    GENERATION: Final = 41


_encoder = msgspec.msgpack.Encoder()
_PREFIXES = [bytes([kind]) for kind in range(256)]


def encode_payload(kind: int, message: object) -> bytes:
    """Return `kind` followed by `message` in MessagePack."""
    return _PREFIXES[kind] + _encoder.encode(message)


def encode_generation(generation: int) -> bytes:
    """Return the prefix of grants and of payloads between workers, which only a worker of `generation` accepts."""
    return _PREFIXES[Kind.GENERATION] + generation.to_bytes(4) if generation else b""


class Environment(Protocol):
    """Everything that a node may learn from, or do to, the outside."""

    name: str
    random: Random

    def read_clock(self) -> int:
        """Return monotonic nanoseconds. The origin differs between processes."""

    def read_wall_clock(self) -> int:
        """Return Unix nanoseconds. This clock may be wrong and may jump."""

    def send(self, destination: str, payload: bytes) -> None:
        """Queue `payload` for the named node. It may be lost, delayed, duplicated or reordered."""


class Node(Protocol):
    """A protocol participant without I/O of its own."""

    def handle_message(self, sender: str, payload: bytes) -> None:
        """Accept one payload from the authenticated node `sender`."""

    def advance(self) -> int:
        """Run due work and return the monotonic time of the next.

        The driver calls this at start, after each batch of messages or disk completions, and at the returned time.
        """
