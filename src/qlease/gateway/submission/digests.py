"""Computes the digest that tells a retry from another submission, without a long step of the event loop."""

import asyncio
import hashlib
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec

from qlease.compiler.submission import decode_submission, validate_submission
from qlease.gateway.options import MIB
from qlease.model.errors import UnavailableError
from qlease.runtime.processes.pool import ProcessPool

# A larger body is decoded in a process, because the decoder holds the interpreter lock.
MAX_INLINE_BYTES = MIB
# A larger body is hashed as it is, and only its compiler validates it. Stored digests depend on this value.
MAX_CANONICAL_BYTES = 4 * MIB
# A process needs well under a second for one body, and each other user has at most one ahead of it.
DIGEST_TIMEOUT_S = 30.0
_DIGEST_BYTES = hashlib.sha256().digest_size


class BodyDigests(NamedTuple):
    """Whitespace, key order and explicit defaults do not change `canonical`.

    `as_ordered` also depends on the order of the keys in `bindings`. Releases up to 0.5.0 stored that one.
    If the body `has_one_execution`, it omits that field, whose default was 1 up to release 0.6.0.
    """

    canonical: bytes
    as_ordered: bytes
    has_one_execution: bool = False


def encode_digests(body: bytes) -> bytes:
    """Return the fields of `BodyDigests`, concatenated, or raise `InvalidInputError`."""
    submission = decode_submission(body)
    validate_submission(submission)
    has_one_execution = submission.executions == 1
    as_stored = msgspec.structs.replace(submission, executions=None) if has_one_execution else submission
    as_ordered = hashlib.sha256(msgspec.json.encode(as_stored)).digest()
    if not has_one_execution and list(submission.bindings or ()) == sorted(submission.bindings or ()):
        return as_ordered + as_ordered
    canonical = hashlib.sha256(msgspec.json.encode(submission, order="deterministic")).digest()
    return canonical + as_ordered + b"\x01" * has_one_execution


class Digester:
    """Starts its process on demand. Users take turns at it, because each has only one body in its queue."""

    def __init__(self) -> None:
        self._pool = ProcessPool(f"{__name__}:encode_digests", 0, niceness=1)
        self._user_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self.close = self._pool.close

    async def compute_digests(self, user: str, body: bytes) -> BodyDigests:
        if len(body) > MAX_CANONICAL_BYTES:
            digest = (await asyncio.to_thread(hashlib.sha256, body)).digest()
            return BodyDigests(digest, digest)
        encoded = encode_digests(body) if len(body) <= MAX_INLINE_BYTES else await self._run_process(user, body)
        end = 2 * _DIGEST_BYTES
        return BodyDigests(encoded[:_DIGEST_BYTES], encoded[_DIGEST_BYTES:end], bool(encoded[end:]))

    async def _run_process(self, user: str, body: bytes) -> bytes:
        try:
            async with asyncio.timeout(DIGEST_TIMEOUT_S), self._user_locks.setdefault(user, asyncio.Lock()):
                self._pool.reserve_processes(1)
                return await self._pool.run(body, None)
        except TimeoutError:
            raise UnavailableError(f"no process decoded the request body within {DIGEST_TIMEOUT_S:g} s") from None
