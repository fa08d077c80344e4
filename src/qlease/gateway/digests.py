"""Computes the digest that tells a retry from another submission, without a long step of the event loop."""

import asyncio
import hashlib
from weakref import WeakValueDictionary

import msgspec

from qlease.compiler.submission import decode_submission, validate_submission
from qlease.gateway.options import MIB
from qlease.transport.pool import ProcessPool

# A larger body is decoded in a process, because the decoder holds the interpreter lock.
MAX_INLINE_BYTES = MIB
# A larger body is hashed as it is, and only its compiler validates it. Stored digests depend on this value.
MAX_CANONICAL_BYTES = 4 * MIB


def compute_canonical_digest(body: bytes) -> bytes:
    """Return a digest that whitespace, key order and explicit defaults do not change, or raise `InvalidInputError`."""
    submission = decode_submission(body)
    validate_submission(submission)
    return hashlib.sha256(msgspec.json.encode(submission)).digest()


class Digester:
    """Starts its process on demand. Users take turns at it, because each has only one body in its queue."""

    def __init__(self) -> None:
        self._pool = ProcessPool(f"{__name__}:compute_canonical_digest", 0, niceness=1)
        self._user_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self.close = self._pool.close

    async def compute_digest(self, user: str, body: bytes) -> bytes:
        if len(body) > MAX_CANONICAL_BYTES:
            return (await asyncio.to_thread(hashlib.sha256, body)).digest()
        if len(body) <= MAX_INLINE_BYTES:
            return compute_canonical_digest(body)
        async with self._user_locks.setdefault(user, asyncio.Lock()):
            self._pool.reserve_processes(1)
            return await self._pool.run(body, None)
