"""Maps bearer tokens to users, with a cache that stays usable while the catalog elects a leader."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple

from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.options import GatewayLimits
from qlease.model.catalog_api import Authenticate, User
from qlease.model.errors import AuthenticationError, UnavailableError
from qlease.model.tokens import hash_token

# Tokens that this gateway has never verified share these lookups, so invalid ones cannot saturate the catalog.
MAX_CONCURRENT_FIRST_LOOKUPS = 32
MAX_PENDING_FIRST_LOOKUPS = 4096


class _Entry(NamedTuple):
    user: User
    verified_at: float


class _Lookup(NamedTuple):
    task: asyncio.Task[User]
    started_at: float


class Authenticator:
    """Trusts a verified token for `token_refresh_s`, or for `token_grace_s` while the catalog does not answer."""

    def __init__(self, backend: Backend, limits: GatewayLimits, read_clock: Callable[[], float] = time.monotonic):
        self._backend = backend
        self._limits = limits
        self._read_clock = read_clock
        self._entries: dict[bytes, _Entry] = {}
        self._hashes_by_user: dict[str, bytes] = {}
        self._lookups: dict[bytes, _Lookup] = {}
        self._first_lookups = asyncio.Semaphore(MAX_CONCURRENT_FIRST_LOOKUPS)
        self._invalidated_at = float("-inf")

    async def authenticate(self, authorization: str | None) -> User:
        """Return the user of an `Authorization` header, or raise `AuthenticationError`."""
        scheme, _, token = (authorization or "").partition(" ")
        if scheme.lower() != "bearer" or not token.strip():
            raise AuthenticationError("the request needs an `Authorization: Bearer TOKEN` header")
        token_hash = hash_token(token.strip())
        now = self._read_clock()
        entry = self._entries.get(token_hash)
        if entry is None or now - entry.verified_at >= self._limits.token_grace_s:
            return await asyncio.shield(self._start_lookup(token_hash).task)
        if now - entry.verified_at < self._limits.token_refresh_s / 2:
            return entry.user
        lookup = self._start_lookup(token_hash)
        if now - entry.verified_at < self._limits.token_refresh_s:
            return entry.user
        remaining_s = lookup.started_at + self._limits.token_refresh_timeout_s - now
        if remaining_s > 0:
            await asyncio.wait([lookup.task], timeout=remaining_s)
        if lookup.task.done() and not isinstance(lookup.task.exception(), UnavailableError):
            return lookup.task.result()
        return entry.user

    def invalidate_user(self, name: str) -> None:
        """Apply a change of `name`'s token or role on this gateway at once."""
        self._entries.pop(self._hashes_by_user.pop(name, b""), None)
        self._invalidated_at = self._read_clock()
        self._lookups.clear()

    def _start_lookup(self, token_hash: bytes) -> _Lookup:
        if token_hash not in self._lookups:
            if token_hash not in self._entries and len(self._lookups) >= MAX_PENDING_FIRST_LOOKUPS:
                raise UnavailableError(f"{MAX_PENDING_FIRST_LOOKUPS} token lookups are pending", 1.0)
            task = asyncio.create_task(self._run_lookup(token_hash))
            task.add_done_callback(mark_exception_retrieved)
            self._lookups[token_hash] = _Lookup(task, self._read_clock())
        return self._lookups[token_hash]

    async def _run_lookup(self, token_hash: bytes) -> User:
        try:
            if token_hash in self._entries:
                return await self._verify_token(token_hash)
            async with asyncio.timeout(self._limits.backend_timeout_s):
                await self._first_lookups.acquire()
            try:
                return await self._verify_token(token_hash)
            finally:
                self._first_lookups.release()
        except TimeoutError:
            raise UnavailableError("the catalog did not verify the token in time", 1.0) from None
        finally:
            lookup = self._lookups.get(token_hash)
            if lookup is not None and lookup.task is asyncio.current_task():
                del self._lookups[token_hash]

    async def _verify_token(self, token_hash: bytes) -> User:
        started_at = self._read_clock()
        try:
            user = await self._backend.call_catalog(Authenticate(token_hash), User)
        except AuthenticationError:
            self._entries.pop(token_hash, None)
            raise
        # A response that raced with an invalidation may predate it.
        if started_at >= self._invalidated_at:
            self._entries.pop(self._hashes_by_user.get(user.name, b""), None)
            self._entries[token_hash] = _Entry(user, started_at)
            self._hashes_by_user[user.name] = token_hash
        return user
