"""Handlers for users and their tokens."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import UNSET, Meta, UnsetType

from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.request_ids import choose_secret_key, derive_request_id, derive_request_token
from qlease.gateway.middleware.responses import build_json_response
from qlease.model.errors import InvalidInputError, UnavailableError
from qlease.protocol.catalog_api import CreateUser, ListUsers, SetToken, UpdateUser, User
from qlease.protocol.ledger_api import RevokeCredentials
from qlease.protocol.tokens import hash_token
from qlease.protocol.versions import RELEASE_0_8_VERSION

MAX_NAME_LENGTH = 128

Role = Literal["admin", "user"]
Weight = Annotated[float, Meta(ge=0.001, le=1000)]
ProgramCount = Annotated[int, Meta(ge=0, le=10**9)]
Mebibytes = Annotated[int, Meta(ge=0, le=10**12)]


class NewUser(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    role: Role = "user"
    weight: Weight = 1.0
    max_active_programs: ProgramCount | None = None
    max_stored_mib: Mebibytes | None = None


class UserChanges(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    role: Role | UnsetType = UNSET
    weight: Weight | UnsetType = UNSET
    max_active_programs: ProgramCount | UnsetType | None = UNSET
    max_stored_mib: Mebibytes | UnsetType | None = UNSET


async def get_current_user(call: Call) -> web.Response:
    """Return the caller's user."""
    return build_json_response(call.user)


async def list_users(call: Call) -> web.Response:
    """Return every user. Needs an admin."""
    call.require_admin()
    return build_json_response({"users": await call.gateway.backend.call_catalog(ListUsers(), list[User])})


async def create_user(call: Call) -> web.Response:
    """Create a user, and return it with its `token`. Needs an admin."""
    call.require_admin()
    fields = msgspec.structs.asdict(await call.read_json(NewUser))
    _validate_name(fields["name"])
    with _use_secret_key(call) as key:
        token, request_id = (
            derive_request_token(call.request, key, fields),
            derive_request_id(call.request, key, fields),
        )
        request = CreateUser(User(**fields), hash_token(token), call.identity.token_hash, request_id=request_id)
        user = await call.gateway.backend.call_catalog(request, User)
    return build_json_response(msgspec.structs.asdict(user) | {"token": token}, 201)


async def update_user(call: Call) -> web.Response:
    """Change a user's role, fair share or quotas. Needs an admin."""
    name = call.request.match_info["name"]
    # The catalog decides a keyed change of the caller, because its first attempt may have taken the role.
    if name != call.user.name or call.get_idempotency_key() is None:
        call.require_admin()
    changes = msgspec.to_builtins(await call.read_json(UserChanges))
    with _use_secret_key(call) as key:
        request_id = derive_request_id(call.request, key, changes)
        request = UpdateUser(
            User(name, **changes), None, call.identity.token_hash, tuple(changes), request_id=request_id
        )
        user = await _change_user(call, request)
    # The gateways enforce the first quota from their copies of the users. The second ends early admissions.
    layout = call.gateway.backend.layout
    if "max_stored_mib" in changes or (layout.has_regional_schedulers and "max_active_programs" in changes):
        await call.gateway.wait_for_cached_copies()
    has_early_admissions = layout.has_regional_schedulers and layout.protocol_version >= RELEASE_0_8_VERSION
    if has_early_admissions and changes.get("max_active_programs") is not None:
        try:
            await call.gateway.backend.wait_for_records(name)
        except UnavailableError as error:
            message = f"the quota of user {name!r} is stored, but may not count all of their programs yet"
            raise UnavailableError(f"{message}: {error.message}", error.retry_after_s) from None
    return build_json_response(user)


async def rotate_token(call: Call) -> web.Response:
    """Replace the caller's token, or as an admin anyone's. The response is 503 until every shard enforces it."""
    name = call.request.match_info["name"]
    with _use_secret_key(call) as key:
        if name == call.user.name:
            # While a shard is down the new token cannot be returned, so the caller must keep the old one.
            async with call.hold_slot("revocation"):
                await call.gateway.backend.revoke_credentials(RevokeCredentials(name, 0))
        token = derive_request_token(call.request, key, ascii(name))
        user = await _set_token(call, key, hash_token(token))
    return build_json_response(msgspec.structs.asdict(user) | {"token": token})


async def revoke_token(call: Call) -> web.Response:
    """Revoke the caller's token, or as an admin anyone's. The response is 503 until every shard enforces it."""
    with _use_secret_key(call) as key:
        await _set_token(call, key, None)
    return web.Response(status=204)


@contextmanager
def _use_secret_key(call: Call) -> Iterator[str]:
    """Yield the request's key or a new one. If the outcome is unknown, the error names the new one."""
    given_key, key = call.get_idempotency_key(), choose_secret_key(call.request)
    try:
        yield key
    except UnavailableError as error:
        if key == given_key:
            raise
        raise UnavailableError(f"{error.message}; retry with Idempotency-Key {key}", error.retry_after_s) from None


def _validate_name(name: str) -> None:
    """A name appears in terminals and as a URL path segment, which clients and proxies normalize."""
    if not 1 <= len(name) <= MAX_NAME_LENGTH:
        raise InvalidInputError(f"name must have 1 to {MAX_NAME_LENGTH} characters, not {len(name)}")
    if not name.isprintable() or name != name.strip() or name in (".", ".."):
        raise InvalidInputError(f"name {name!r} must be printable, without surrounding spaces, and not `.` or `..`")


async def _set_token(call: Call, key: str, token_hash: bytes | None) -> User:
    """Users may replace or revoke their own token, and admins anyone's."""
    name = call.request.match_info["name"]
    if name != call.user.name:
        call.require_admin()
    request_id = derive_request_id(call.request, key)
    return await _change_user(call, SetToken(name, token_hash, None, call.identity.token_hash, request_id=request_id))


async def _change_user(call: Call, request: UpdateUser | SetToken) -> User:
    """Commit `request`, and have the shards reject what was authorized under the user's earlier token or role."""
    gateway, name = call.gateway, call.request.match_info["name"]
    try:
        async with call.hold_slot():
            user = await gateway.backend.call_catalog(request, User)
    finally:
        gateway.authenticator.invalidate_user(name)
    if isinstance(request, SetToken) or "role" in request.fields:
        version = (await gateway.authenticator.fetch_current_credentials()).version
        try:
            await gateway.backend.revoke_credentials(RevokeCredentials(name, version))
        except UnavailableError as error:
            message = (
                f"the change of user {name!r} is stored, but a shard may still accept requests that began before it"
            )
            raise UnavailableError(f"{message}: {error.message}", error.retry_after_s) from None
    return user


ROUTES: list[Route] = [
    ("GET", "/v1/me", get_current_user),
    ("GET", "/v1/users", list_users),
    ("POST", "/v1/users", create_user),
    ("PATCH", "/v1/users/{name:[^/]+}", update_user),
    ("POST", "/v1/users/{name:[^/]+}/token", rotate_token),
    ("DELETE", "/v1/users/{name:[^/]+}/token", revoke_token),
]
