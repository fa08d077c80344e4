"""Mutual authentication with the cluster secret, without I/O.

The dialer sends `Hello`, the acceptor answers `Challenge`, and the dialer sends its proof. Each proof is an HMAC of
both names and both nonces, so it reveals nothing about the secret and is valid on no other connection.
"""

import hmac
import secrets
from collections.abc import Callable
from typing import Annotated, Final

import msgspec

from qlease.protocol import versions
from qlease.runtime.network.framing import ProtocolError

MAX_HANDSHAKE_BYTES: Final = 1024
NONCE_BYTES: Final = 16

NodeName = Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9-]{1,100}\Z")]


class Hello(msgspec.Struct, frozen=True, array_like=True):
    """The dialer supports the protocol versions from `min_version` to `version`. Up to release 0.6.0 it had one."""

    version: int
    source: NodeName
    destination: NodeName
    nonce: bytes
    epoch: int = 0
    shared_epochs: dict[str, int] = {}
    min_version: int | None = None


class Challenge(msgspec.Struct, frozen=True, array_like=True):
    nonce: bytes
    proof: bytes
    epoch: int = 0
    shared_epochs: dict[str, int] = {}
    layout_fingerprints: list[int] = []


class Handshake:
    """One side of a handshake. `peer_name` is given for the dialer and learned by the acceptor.

    `get_epoch` returns the epoch of a node's address. A peer with an earlier one runs on a host that was replaced.
    `list_shared_epochs` returns the epochs that a peer must know before it sends or receives a message.
    `layout_fingerprints` has a digest of each fixed value of a node's cluster file. A command has none.
    """

    def __init__(
        self,
        secret: bytes,
        local_name: str,
        peer_name: str = "",
        get_epoch: Callable[[str], int] = lambda _: 0,
        list_shared_epochs: Callable[[str], dict[str, int]] = lambda _: {},
        layout_fingerprints: dict[str, int] | None = None,
    ) -> None:
        self._fingerprints = layout_fingerprints or {}
        self._list_shared_epochs = list_shared_epochs
        # The highest epochs that either side has sent.
        self.shared_epochs = list_shared_epochs(peer_name)
        self._get_epoch = get_epoch
        self.peer_name = peer_name
        # The peer states it, because a process of an earlier epoch may still listen at the present address.
        self.peer_epoch = 0
        self.is_dialer = bool(peer_name)
        self.is_complete = False
        self._secret = secret
        self._local_name = local_name
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._transcript = b""

    def create_hello(self) -> bytes:
        """Return the dialer's first payload."""
        hello = Hello(
            versions.MAX_PROTOCOL_VERSION,
            self._local_name,
            self.peer_name,
            self._nonce,
            self._get_epoch(self._local_name),
            self.shared_epochs,
            versions.MIN_PROTOCOL_VERSION,
        )
        self._transcript = msgspec.msgpack.encode(hello)
        return self._transcript

    def handle_payload(self, payload: bytes) -> bytes | None:
        """Return the payload to send next, if any. Raises `ProtocolError` or `msgspec.DecodeError`."""
        if self.is_dialer:
            challenge = msgspec.msgpack.decode(payload, type=Challenge)
            fields = challenge.epoch, challenge.shared_epochs, challenge.layout_fingerprints
            self._transcript += challenge.nonce + msgspec.msgpack.encode(fields)
            self._verify_proof(b"acceptor", challenge.proof)
            self._check_epoch(self.peer_name, challenge.epoch)
            self._check_fingerprints(challenge.layout_fingerprints)
            self.peer_epoch, self.shared_epochs = challenge.epoch, challenge.shared_epochs
            return self._compute_proof(b"dialer")
        if self._transcript:
            self._verify_proof(b"dialer", payload)
            return None
        hello = msgspec.msgpack.decode(payload, type=Hello)
        if not versions.is_supported(hello.min_version or hello.version, hello.version):
            raise ProtocolError(f"protocol version {hello.version} is not {versions.describe_range()}")
        if hello.destination != self._local_name:
            raise ProtocolError(f"the connection is addressed to {hello.destination}")
        self._check_epoch(hello.source, hello.epoch)
        self.peer_name, self.peer_epoch = hello.source, hello.epoch
        self.shared_epochs = hello.shared_epochs | {
            name: epoch
            for name, epoch in self._list_shared_epochs(hello.source).items()
            if epoch > hello.shared_epochs.get(name, 0)
        }
        fields = self._get_epoch(self._local_name), self.shared_epochs, list(self._fingerprints.values())
        self._transcript = payload + self._nonce + msgspec.msgpack.encode(fields)
        return msgspec.msgpack.encode(Challenge(self._nonce, self._compute_proof(b"acceptor"), *fields))

    def _check_epoch(self, peer_name: str, epoch: int) -> None:
        if epoch < self._get_epoch(peer_name):
            raise ProtocolError(f"{peer_name} runs on a host that `cluster replace-host` has replaced; stop it")

    def _check_fingerprints(self, peer_fingerprints: list[int]) -> None:
        pairs = zip(self._fingerprints.items(), peer_fingerprints, strict=False)
        if keys := [f"layout.{key}" for (key, fingerprint), other in pairs if fingerprint != other]:
            raise ProtocolError(
                f"copy the plan's cluster.json to every host; that of {self.peer_name} differs in {', '.join(keys)}"
            )

    def _compute_proof(self, role: bytes) -> bytes:
        return hmac.digest(self._secret, role + self._transcript, "sha256")

    def _verify_proof(self, role: bytes, proof: bytes) -> None:
        if not hmac.compare_digest(proof, self._compute_proof(role)):
            raise ProtocolError("the peer does not hold the cluster secret")
        self.is_complete = True
