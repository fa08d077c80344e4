"""Refuses a submission that would take its user beyond `max_stored_mib`."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Sequence
from functools import partial
from types import NoneType
from typing import Final

from qlease.compiler.payload import CompileResponse
from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.monitoring.health import SharedFetch
from qlease.gateway.options import MIB
from qlease.model.errors import OverloadedError, ProgramRefusedError, UnavailableError
from qlease.protocol.catalog_api import ReleaseStorage, ReserveStorage, User
from qlease.protocol.ledger_api import GetStorageUsage
from qlease.protocol.storage_reservations import RECENT_WINDOW_S, OtherReservations, StorageReservations
from qlease.protocol.storage_usage import StorageUsage, estimate_stored_bytes
from qlease.protocol.versions import RELEASE_0_8_VERSION

SAMPLE_AGE_S: Final = 1.0
# Without the answer of every shard within this time, a user with a quota is refused.
SHARD_TIMEOUT_S: Final = 1.0

Usages = dict[str, StorageUsage]


class StorageQuotas:
    """Adds the catalog's reservations to a recent sample of all users. Only near a quota does it ask the shards."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._sample = SharedFetch(self._fetch_sample, SAMPLE_AGE_S)
        # A catalog of protocol version 9 has no reservations, so a gateway knows only its own.
        self._own_reservations = StorageReservations()
        self._releases: set[asyncio.Task[None]] = set()

    @contextlib.asynccontextmanager
    async def reserve_storage(self, user: User, compiled: Sequence[CompileResponse]) -> AsyncIterator[None]:
        """Wrap the creation of the programs `compiled`, or refuse them."""
        if user.max_stored_mib is None:
            yield
            return
        name, quota_bytes, loop = user.name, user.max_stored_mib * MIB, asyncio.get_running_loop()
        new_bytes = sum(estimate_stored_bytes(item.demand, item.program) for item in compiled)
        request, stored_bytes = ReserveStorage(name, secrets.token_bytes(12), new_bytes), 0
        is_shared, is_unknown = self._backend.layout.protocol_version >= RELEASE_0_8_VERSION, False
        try:
            sampled_at, usages = await self._sample.get_value()
            if is_shared:
                others, factor = await self._backend.call_catalog(request, OtherReservations), 1
            else:
                others = self._own_reservations.reserve_bytes(name, request.reservation_id, new_bytes, loop.time())
                factor = len(self._backend.layout.list_gateways())
            usage = usages.get(name, StorageUsage())
            free_bytes = quota_bytes - usage.stored_bytes - usage.reserved_bytes
            if (
                others.recent_bytes is None
                or loop.time() - sampled_at > RECENT_WINDOW_S
                or factor * (others.pending_bytes + others.recent_bytes + new_bytes) > free_bytes
            ):
                usage = (await self._fetch_for_submission(name)).get(name, StorageUsage())
                _check_quota(user, usage.stored_bytes, usage.reserved_bytes + others.pending_bytes, new_bytes)
            stored_bytes = new_bytes
            yield
        except UnavailableError:
            # A creation may still commit, so its reservation stays until it expires.
            is_unknown = stored_bytes > 0
            raise
        finally:
            if is_shared and not is_unknown:
                self._start_release(ReleaseStorage(name, request.reservation_id, stored_bytes))
            elif not is_unknown:
                self._own_reservations.release_bytes(name, request.reservation_id, stored_bytes, loop.time())

    async def fetch_usages(self, user: str | None, timeout_s: float | None = None) -> Usages:
        """Return the usage of `user`, or of all users. One who has stored nothing may be missing."""
        call = self._backend.call if timeout_s is None else partial(self._backend.client.call, timeout_s=timeout_s)
        totals: Usages = {}
        for usages in await asyncio.gather(
            *(call(replicas, GetStorageUsage(user), Usages) for replicas in self._backend.shard_replicas)
        ):
            for name, usage in usages.items():
                total = totals.setdefault(name, StorageUsage())
                total.stored_bytes += usage.stored_bytes
                total.reserved_bytes += usage.reserved_bytes
        return totals

    async def _fetch_for_submission(self, user: str | None) -> Usages:
        try:
            return await self.fetch_usages(user, SHARD_TIMEOUT_S)
        except UnavailableError as error:
            message = f"quota: max_stored_mib needs the usage in every shard, and {error.message}"
            raise OverloadedError(message, 1.0, "quota") from None

    async def _fetch_sample(self) -> tuple[float, Usages]:
        return asyncio.get_running_loop().time(), await self._fetch_for_submission(None)

    def _start_release(self, request: ReleaseStorage) -> None:
        self._releases.add(task := asyncio.create_task(self._backend.call_catalog(request, NoneType)))
        task.add_done_callback(self._releases.discard)
        task.add_done_callback(mark_exception_retrieved)


def _check_quota(user: User, stored_bytes: int, reserved_bytes: int, new_bytes: int) -> None:
    quota_bytes = (user.max_stored_mib or 0) * MIB
    message = (
        f"quota: user {user.name} stores {stored_bytes / MIB:,.2f} MiB of max_stored_mib = {user.max_stored_mib:,}, "
        f"and the submission needs up to {new_bytes / MIB:,.3f} MiB"
    )
    if stored_bytes + new_bytes > quota_bytes:
        error = ProgramRefusedError(f"{message}; delete programs, or ask an admin for a larger quota", None, "quota")
        error.is_state_dependent = True
        raise error
    if stored_bytes + reserved_bytes + new_bytes > quota_bytes:
        detail = f"unfinished programs may add {reserved_bytes / MIB:,.3f} MiB"
        raise OverloadedError(f"{message}, while {detail}", 1.0, "quota")
