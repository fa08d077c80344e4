"""Refuses a submission that would take its user beyond `max_stored_mib`."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from itertools import starmap
from typing import Final, cast

from qlease.compiler.payload import CompileResponse
from qlease.gateway.backend import Backend
from qlease.gateway.monitoring.health import SharedFetch
from qlease.gateway.options import MIB
from qlease.model.errors import OverloadedError, ProgramRefusedError, UnavailableError
from qlease.protocol.catalog_api import User
from qlease.protocol.ledger_api import GetStorageUsage
from qlease.protocol.storage_usage import StorageUsage, estimate_stored_bytes

SAMPLE_AGE_S: Final = 1.0
# A shard that takes longer counts with its last answer.
SHARD_TIMEOUT_S: Final = 1.0

Usages = dict[str, StorageUsage]


class StorageQuotas:
    """From one sample of all users, a gateway grants its share of a free quota. Beyond that it asks the shards."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._sample = SharedFetch(self._fetch_sample, SAMPLE_AGE_S)
        self._last_usages: dict[int, Usages] = {}
        # By user: the bytes of the submissions that are under way, and of those that have ended since the sample.
        self._pending_bytes: Counter[str] = Counter()
        self._recent_bytes: Counter[str] = Counter()

    @contextlib.asynccontextmanager
    async def reserve_storage(self, user: User, compiled: Sequence[CompileResponse]) -> AsyncIterator[None]:
        """Wrap the creation of the programs `compiled`, or refuse them."""
        if user.max_stored_mib is None:
            yield
            return
        name, quota_bytes = user.name, user.max_stored_mib * MIB
        new_bytes = sum(estimate_stored_bytes(item.demand, item.program) for item in compiled)
        usage = (await self._sample.get_value()).get(name, StorageUsage())
        earlier_bytes = self._pending_bytes[name]
        self._pending_bytes[name] += new_bytes
        try:
            granted_bytes = len(self._backend.layout.list_gateways()) * (
                self._pending_bytes[name] + self._recent_bytes[name]
            )
            if usage.stored_bytes + usage.reserved_bytes + granted_bytes > quota_bytes:
                usage = (await self.fetch_usages(name, allows_stale=True)).get(name, StorageUsage())
                _check_quota(user, usage.stored_bytes, usage.reserved_bytes + earlier_bytes, new_bytes)
            yield
            self._recent_bytes[name] += new_bytes
        finally:
            self._pending_bytes[name] -= new_bytes

    async def fetch_usages(self, user: str | None, allows_stale: bool = False) -> Usages:
        """Return the usage of `user`, or of all users. One who has stored nothing may be missing."""

        async def fetch_shard_usages(shard: int, replicas: list[str]) -> Usages:
            if not allows_stale:
                return cast(Usages, await self._backend.call(replicas, GetStorageUsage(user), Usages))
            with contextlib.suppress(UnavailableError):
                usages: Usages = await self._backend.client.call(
                    replicas, GetStorageUsage(user), Usages, SHARD_TIMEOUT_S
                )
                if user is None:
                    self._last_usages[shard] = usages
                return usages
            return self._last_usages.get(shard, {})

        totals: Usages = {}
        for usages in await asyncio.gather(*starmap(fetch_shard_usages, enumerate(self._backend.shard_replicas))):
            for name, usage in usages.items():
                total = totals.setdefault(name, StorageUsage())
                total.stored_bytes += usage.stored_bytes
                total.reserved_bytes += usage.reserved_bytes
        return totals

    async def _fetch_sample(self) -> Usages:
        self._recent_bytes.clear()
        return await self.fetch_usages(None, allows_stale=True)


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
