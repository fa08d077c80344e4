"""Handlers for the users' stored bytes and for the archive."""

import asyncio
from types import NoneType
from typing import Annotated, Final

import msgspec
from aiohttp import web
from msgspec import UNSET, Meta, UnsetType

from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.request_ids import choose_secret_key, derive_request_id
from qlease.gateway.middleware.responses import build_json_response
from qlease.model.errors import ConflictError, UnavailableError
from qlease.protocol.archive import ArchivePolicy, ArchiveReport, ArchiveStatus, normalize_archive_url
from qlease.protocol.catalog_api import GetArchivePolicy, ListUsers, SetArchivePolicy, User
from qlease.protocol.ledger_api import GetArchiveStatus, ProbeArchive, TakeOverArchive
from qlease.protocol.storage_usage import StorageUsage, UserStorage
from qlease.protocol.versions import RELEASE_0_8_VERSION

STATUS_TIMEOUT_S: Final = 3.0


class ArchiveRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Without `after_s`, the present value remains."""

    url: str | None
    after_s: Annotated[float, Meta(ge=0, le=4e9)] | UnsetType = UNSET


async def list_storage(call: Call) -> web.Response:
    """Return `stored_bytes`, `reserved_bytes` and `max_stored_mib` of the caller, or for an admin of all `users`."""
    users = [call.user] if call.owner_filter else await call.gateway.backend.call_catalog(ListUsers(), list[User])
    async with call.hold_slot("storage usage"):
        usages = await call.gateway.submitter.storage_quotas.fetch_usages(call.owner_filter)
    rows = []
    for user in users:
        usage = usages.get(user.name, StorageUsage())
        rows.append(UserStorage(user.name, usage.stored_bytes, usage.reserved_bytes, user.max_stored_mib))
    return build_json_response({"users": rows})


async def get_archive(call: Call) -> web.Response:
    """Return `url`, `after_s`, the counts of what is archived, `has_foreign_objects` and `errors`. Needs an admin."""
    call.require_admin()
    backend = call.gateway.backend

    async def fetch_status(replicas: list[str]) -> ArchiveStatus:
        try:
            return await backend.client.call(replicas, GetArchiveStatus(), ArchiveStatus, STATUS_TIMEOUT_S)
        except UnavailableError:
            return ArchiveStatus(error="it does not answer, and is not counted")

    policy = await backend.call_catalog(GetArchivePolicy(), ArchivePolicy)
    statuses = await asyncio.gather(*map(fetch_status, backend.shard_replicas))
    report = ArchiveReport(
        policy.url,
        policy.after_s,
        sum(status.program_count for status in statuses),
        sum(status.tombstone_count for status in statuses),
        sum(status.byte_count for status in statuses),
        [f"ledger-{shard}: {status.error}" for shard, status in enumerate(statuses) if status.error],
        any(status.has_foreign_objects for status in statuses),
        sum(status.unerased_count for status in statuses),
    )
    return build_json_response(report)


async def set_archive(call: Call) -> web.Response:
    """Set where finished programs move, or null for nowhere, and how long after their submission. Needs an admin."""
    call.require_admin()
    body, backend = await call.read_json(ArchiveRequest), call.gateway.backend
    if (url := body.url) is not None:
        url = normalize_archive_url(url)
        await backend.call(backend.shard_replicas[0], ProbeArchive(url), NoneType)
    request_id = derive_request_id(call.request, choose_secret_key(call.request), body)
    after_s = None if body.after_s is UNSET else body.after_s
    request = SetArchivePolicy(url, after_s, None, call.identity.token_hash, request_id=request_id)
    await backend.call_catalog(request, NoneType)
    return await get_archive(call)


async def take_over_archive(call: Call) -> web.Response:
    """Let this cluster erase the archived programs that it has inherited, and stop their owner. Needs an admin."""
    call.require_admin()
    backend = call.gateway.backend
    if backend.layout.protocol_version < RELEASE_0_8_VERSION:
        raise ConflictError(f"a take-over needs protocol version {RELEASE_0_8_VERSION}; run `qlease cluster upgrade`")
    request = TakeOverArchive(call.identity.caller)
    await asyncio.gather(*(backend.call(replicas, request, NoneType) for replicas in backend.shard_replicas))
    return await get_archive(call)


ROUTES: list[Route] = [
    ("GET", "/v1/storage", list_storage),
    ("GET", "/v1/archive", get_archive),
    ("PUT", "/v1/archive", set_archive),
    ("POST", "/v1/archive/take-over", take_over_archive),
]
