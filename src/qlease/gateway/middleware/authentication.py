"""Maps bearer tokens to users, with a recent copy of the catalog's credentials."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from aiohttp import hdrs, web

from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.middleware.request_ids import derive_request_id, get_secret_key
from qlease.gateway.options import GatewayLimits
from qlease.model.errors import AuthenticationError
from qlease.protocol.catalog_api import Credentials, GetCredentials, User
from qlease.protocol.ledger_api import Caller
from qlease.protocol.tokens import hash_token

# A copy is refreshed in the background from this share of `token_refresh_s` on. The rest covers a read barrier.
_EARLY_REFRESH_SHARE = 0.75


class Identity(NamedTuple):
    """The holder of a token at `Credentials.version`."""

    user: User
    token_hash: bytes
    credential_version: int

    @property
    def caller(self) -> Caller:
        return Caller(self.user.name, self.credential_version)


class Authenticator:
    """Trusts its copy for `token_refresh_s`, and no longer: a catalog that seems down may have stored a revocation.

    All requests share one refresh at a time, so neither users nor invalid tokens add to the catalog's load. The
    copy alone permits only reads: the catalog and the shards check the caller of each change again when it commits.
    """

    def __init__(self, backend: Backend, limits: GatewayLimits, read_clock: Callable[[], float] = time.monotonic):
        # Runs with each refresh of the credentials, which fails if this does.
        self.refresh_map: Callable[[], Awaitable[None]] | None = None
        # Runs at the start of each refresh.
        self.on_refresh: Callable[[], None] = lambda: None
        self._backend = backend
        self._limits = limits
        self._read_clock = read_clock
        self._credentials = Credentials(b"", {})
        self._verified_at = float("-inf")
        self._refresh: asyncio.Task[Credentials] | None = None

    async def authenticate(self, authorization: str | None) -> Identity:
        """Return the identity of an `Authorization` header, or raise `AuthenticationError`."""
        token_hash = _hash_authorization(authorization)
        known, age_s = self._credentials, self._read_clock() - self._verified_at
        if token_hash not in known.users:
            return await self._look_up_token(token_hash)
        if age_s >= self._limits.token_refresh_s * _EARLY_REFRESH_SHARE:
            refresh = self._start_refresh()
            if age_s >= self._limits.token_refresh_s:
                known = await asyncio.shield(refresh)
        return _get_identity(known, token_hash)

    async def authenticate_request(self, request: web.Request) -> Identity:
        """Like `authenticate`, but also accept the retry of a request that has replaced or revoked its own token.

        Nothing else has that request's ID, and the catalog answers it with the stored outcome.
        """
        try:
            return await self.authenticate(request.headers.get(hdrs.AUTHORIZATION))
        except AuthenticationError:
            if (key := get_secret_key(request)) is None:
                raise
            credentials = await self.fetch_current_credentials()
            if (user := credentials.own_token_requests.get(derive_request_id(request, key))) is None:
                raise
            return Identity(user, _hash_authorization(request.headers[hdrs.AUTHORIZATION]), credentials.version)

    async def verify_token(self, token_hash: bytes) -> Identity:
        """Return the holder of a token by credentials that are read after this call began."""
        return _get_identity(await self.fetch_current_credentials(), token_hash)

    async def fetch_current_credentials(self) -> Credentials:
        if self._refresh is not None:
            await asyncio.shield(self._refresh)
        return await asyncio.shield(self._start_refresh())

    async def wait_for_recent_map(self) -> None:
        """Return once the map is at most `token_refresh_s` old, or raise `UnavailableError`."""
        min_verified_at = self._read_clock() - self._limits.token_refresh_s
        while self.refresh_map is not None and self._verified_at < min_verified_at:
            await asyncio.shield(self._start_refresh())

    def invalidate_user(self, name: str) -> None:
        """Apply a change of `name`'s token or role on this gateway at once."""
        users = {token_hash: user for token_hash, user in self._credentials.users.items() if user.name != name}
        self._credentials, self._refresh = Credentials(b"", users, self._credentials.version), None

    async def _look_up_token(self, token_hash: bytes) -> Identity:
        if self._refresh is not None:
            # This refresh may predate the token, so it can only accept.
            credentials = await asyncio.shield(self._refresh)
            if token_hash in credentials.users:
                return _get_identity(credentials, token_hash)
        return _get_identity(await asyncio.shield(self._start_refresh()), token_hash)

    def _start_refresh(self) -> asyncio.Task[Credentials]:
        if self._refresh is None:
            self._refresh = asyncio.create_task(self._fetch_credentials())
            self._refresh.add_done_callback(mark_exception_retrieved)
        return self._refresh

    async def _fetch_credentials(self) -> Credentials:
        known, started_at, task = self._credentials, self._read_clock(), asyncio.current_task()
        self.on_refresh()
        try:
            call = self._backend.call_catalog(GetCredentials(known.digest), Credentials | None)
            update = await call if self.refresh_map is None else (await asyncio.gather(call, self.refresh_map()))[0]
        finally:
            # A response that raced with an invalidation may predate it, and is not kept.
            is_current = self._refresh is task
            if is_current:
                self._refresh = None
        credentials = known.apply_update(update)
        if is_current:
            self._credentials, self._verified_at = credentials, started_at
        return credentials


def _hash_authorization(authorization: str | None) -> bytes:
    scheme, _, token = (authorization or "").partition(" ")
    if scheme.lower() != "bearer" or not token.strip():
        raise AuthenticationError("the request needs an `Authorization: Bearer TOKEN` header")
    return hash_token(token.strip())


def _get_identity(credentials: Credentials, token_hash: bytes) -> Identity:
    if token_hash not in credentials.users:
        raise AuthenticationError("the token is unknown or revoked")
    return Identity(credentials.users[token_hash], token_hash, credentials.version)
