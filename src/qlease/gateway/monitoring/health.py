"""The cluster's status and replica health, fetched once for all the requests that ask at about the same time."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, Generic, TypeVar

import msgspec

from qlease.catalog.status import ClusterStatus
from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.options import GatewayLimits
from qlease.model.errors import ConflictError, QleaseError, UnavailableError
from qlease.protocol.catalog_api import ExcludedDevices, GetClusterStatus, GetExcludedDevices, ListUnreachableShards
from qlease.protocol.layout import get_coordinator, get_node_index, get_role
from qlease.protocol.low_disk import describe_low_disks
from qlease.protocol.outage import StorageStatus, describe_group_outage, is_unwritable
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.service import GetReplicaStatus, ReplicaStatus

T = TypeVar("T")

MAX_STATUS_AGE_S = 0.1
# Probing takes a request to every replica, so a large cluster's outcome is kept longer.
MAX_AGE_PER_REPLICA_S = 0.004
PROBE_TIMEOUT_S = 0.5
SHARD_LIST_TIMEOUT_S = 0.25


class ReplicaHealth(msgspec.Struct, frozen=True, kw_only=True):
    """One catalog or ledger replica. The fields after `is_reachable` keep their defaults without its status."""

    name: str
    role: str
    shard: int | None
    coordinator: int | None
    is_reachable: bool
    is_leader: bool = False
    is_voter: bool = False
    term: int | None = None
    applied_index: int | None = None
    free_disk_bytes: int | None = None
    storage: StorageStatus | None = None
    wait_reason: str | None = None
    election_counts: dict[str, int] = {}


class SharedFetch(Generic[T]):
    """Shares one call of `fetch` between concurrent callers, and its outcome for `max_age_s` after that."""

    def __init__(self, fetch: Callable[[], Coroutine[Any, Any, T]], max_age_s: float = MAX_STATUS_AGE_S) -> None:
        self._fetch = fetch
        self._max_age_s = max_age_s
        self._task: asyncio.Task[T] | None = None
        self._finished_at = 0.0
        self._next_task: asyncio.Task[T] | None = None

    async def get_value(self, max_age_s: float | None = None) -> T:
        """A caller may accept a greater `max_age_s`."""
        loop, max_age_s = asyncio.get_running_loop(), max(max_age_s or 0.0, self._max_age_s)
        if self._task is None or (self._task.done() and loop.time() - self._finished_at > max_age_s):
            self._task = self._start_fetch()
        return self._task.result() if self._task.done() else await asyncio.shield(self._task)

    def prefetch_value(self) -> None:
        """Start a fetch now. Until it ends, callers get the last outcome while that is recent enough."""
        self._start_fetch()

    def invalidate(self) -> None:
        self._task = self._next_task = None

    def _start_fetch(self) -> asyncio.Task[T]:
        if self._next_task is None:
            loop = asyncio.get_running_loop()
            self._next_task = loop.create_task(self._run_fetch(loop))
            self._next_task.add_done_callback(mark_exception_retrieved)
        return self._next_task

    async def _run_fetch(self, loop: asyncio.AbstractEventLoop) -> T:
        task = asyncio.current_task()
        try:
            return await self._fetch()
        finally:
            if self._next_task is task:
                self._task, self._next_task, self._finished_at = self._next_task, None, loop.time()


class HealthMonitor:
    """Asks only on demand, so an idle gateway sends nothing. A submission's lists are kept for `list_age_s`."""

    def __init__(self, backend: Backend, list_age_s: float = GatewayLimits.token_refresh_s) -> None:
        self._backend = backend
        self.cluster_status = SharedFetch(self._fetch_cluster_status)
        self._last_status: ClusterStatus | None = None
        replica_count = sum(map(len, backend.shard_replicas))
        self.replicas = SharedFetch(self._probe_replicas, max(MAX_AGE_PER_REPLICA_S * replica_count, MAX_STATUS_AGE_S))
        self._unreachable_shards = SharedFetch(self._fetch_unreachable_shards, list_age_s)
        self.excluded_devices = SharedFetch(self._fetch_excluded_devices, list_age_s)
        self._last_excluded_devices = ExcludedDevices()

    def prefetch_lists(self) -> None:
        """Call this with each refresh of the credentials. The requests share its frame, and delay no submission."""
        self._unreachable_shards.prefetch_value()
        self.excluded_devices.prefetch_value()

    async def is_shard_unreachable(self, shard: int, include_congested: bool = False) -> bool:
        """Return whether the catalog says so now. Without its prompt answer, a shard counts as reachable."""
        if shard not in await self._unreachable_shards.get_value():
            return False
        return shard in await self._fetch_unreachable_shards(include_congested)

    async def list_leaderless_groups(self) -> dict[str, Sequence[str]]:
        """Return the members of each replica group in which no reachable replica leads, by the group's name."""
        leaders = {replica.name for replica in await self.replicas.get_value() if replica.is_leader}
        groups = {"catalog": self._backend.catalog_replicas}
        groups |= {f"ledger-{shard}": names for shard, names in enumerate(self._backend.shard_replicas)}
        return {group: names for group, names in groups.items() if leaders.isdisjoint(names)}

    async def describe_outage(self, members: Sequence[str]) -> str:
        """Return ": " and what an operator must do for the group of `members`, or "" if it recovers by itself."""
        replicas = await self.replicas.get_value()
        voter_flags = {item.name: item.is_voter for item in replicas if item.is_reachable and item.name in members}
        statuses = {item.name: item.storage for item in replicas}
        reasons = {item.name: item.wait_reason for item in replicas if item.wait_reason}
        outage = describe_group_outage(members, voter_flags, storage_statuses=statuses, wait_reasons=reasons)
        return f": {outage}" if outage else ""

    async def describe_low_disks(self) -> str | None:
        return describe_low_disks(await self.replicas.get_value(), self._backend.layout.settings)

    async def describe_problems(self, leaderless_groups: Mapping[str, Sequence[str]]) -> dict[str, object]:
        outages = [
            {"group": group, "message": (await self.describe_outage(members)).removeprefix(": ")}
            for group, members in leaderless_groups.items()
        ]
        return {"outages": outages, "low_disk": await self.describe_low_disks()}

    async def _fetch_cluster_status(self) -> ClusterStatus:
        last = self._last_status
        status = await self._backend.call_catalog(
            GetClusterStatus(last.devices_version if last else None), ClusterStatus
        )
        if last is not None and not status.processors:
            status = msgspec.structs.replace(status, links=last.links, processors=last.processors)
        self._last_status = status
        return status

    async def _fetch_unreachable_shards(self, include_congested: bool = True) -> list[int]:
        try:
            async with asyncio.timeout(SHARD_LIST_TIMEOUT_S):
                return await self._backend.call_catalog(ListUnreachableShards(include_congested), list[int])
        except (TimeoutError, UnavailableError):
            return []

    async def _fetch_excluded_devices(self) -> ExcludedDevices:
        """Without the catalog's prompt answer, return its last one."""
        with contextlib.suppress(TimeoutError, UnavailableError):
            if self._backend.layout.protocol_version >= RELEASE_0_8_VERSION:
                async with asyncio.timeout(SHARD_LIST_TIMEOUT_S):
                    devices = await self._backend.call_catalog(GetExcludedDevices(), ExcludedDevices)
                self._last_excluded_devices = devices
        return self._last_excluded_devices

    async def _probe_replicas(self) -> list[ReplicaHealth]:
        groups = [self._backend.catalog_replicas, *self._backend.shard_replicas]
        return await asyncio.gather(*(self._probe_replica(name) for names in groups for name in sorted(names)))

    async def _probe_replica(self, name: str) -> ReplicaHealth:
        role = get_role(name)
        shard = get_node_index(name) if role == "ledger" else None
        health = ReplicaHealth(name=name, role=role, shard=shard, coordinator=get_coordinator(name), is_reachable=False)
        try:
            client = self._backend.client
            status = await client.call([name], GetReplicaStatus(), ReplicaStatus, timeout_s=PROBE_TIMEOUT_S)
        except ConflictError as error:
            return msgspec.structs.replace(health, wait_reason=error.message)
        except QleaseError:
            return health
        return msgspec.structs.replace(
            health,
            is_reachable=True,
            is_leader=status.is_leader,
            is_voter=status.is_voter and not is_unwritable(status.storage),
            term=status.term,
            election_counts=dict(status.election_counts),
            applied_index=status.applied_index,
            free_disk_bytes=status.free_disk_bytes,
            storage=status.storage,
        )
