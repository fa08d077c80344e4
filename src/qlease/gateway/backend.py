"""Requests from a gateway to the catalog and the ledger shards."""

import asyncio
import contextlib
import copy
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from types import NoneType, UnionType
from typing import Any, TypeVar, overload
from weakref import WeakValueDictionary

import msgspec

from qlease.gateway.owners import OwnerLocator
from qlease.gateway.scheduler_paths import SchedulerPaths
from qlease.model.errors import (
    ConflictError,
    NotFoundError,
    ProgramMovedError,
    ProgramRefusedError,
    SupersededError,
    UnavailableError,
)
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.protocol.catalog_api import CatalogRequest, ChangeRequest, ListUnrecordedPrograms, SchedulerRequest
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import (
    MAX_LISTED_PROGRAMS,
    CancelProgram,
    DeleteProgram,
    GetProgram,
    HasTombstone,
    LedgerRequest,
    ListPrograms,
    ReadBlob,
    ReadPairs,
    ReadResults,
    RevokeCredentials,
)
from qlease.protocol.ordering import GetChangeCount
from qlease.protocol.scheduler_choice import SchedulerChooser
from qlease.runtime.rpc.client import AsyncRequestClient

T = TypeVar("T")

# The pages, lists and programs that one user can await from one shard, and likewise from each other resource.
MAX_USER_READ_COUNT = 16
# A shard can commit a map before this gateway receives it.
MAP_WAIT_INTERVAL_S = 0.05
MAP_WAIT_COUNT = 40
RECORD_WAIT_INTERVAL_S = 0.25


class Backend:
    """Routes each request to its replica group. Every call raises `UnavailableError` after `timeout_s`."""

    def __init__(
        self,
        layout: Layout,
        client: AsyncRequestClient,
        timeout_s: float,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self.client = client
        self._timeout_s = timeout_s
        self._read_clock = read_clock
        self._read_slots: WeakValueDictionary[tuple[str | None, str], asyncio.Semaphore] = WeakValueDictionary()
        self._owners = OwnerLocator(
            layout, lambda shard, request: self.call(self.shard_replicas[shard], request, ProgramStatus)
        )
        self._schedulers = SchedulerChooser(read_clock)
        self._scheduler_paths = SchedulerPaths(client, timeout_s, read_clock)
        self._fixed_shard: int | None = None
        self._load_layout(layout)

    def select_shard(self, shard: int) -> "Backend":
        """Return a view for one request, which looks for programs only in `shard`."""
        view = copy.copy(self)
        view._fixed_shard = shard
        return view

    def apply_map(self, cluster_map: ClusterMap) -> None:
        self._load_layout(cluster_map.layout)
        self._owners.apply_map(cluster_map)

    def _load_layout(self, layout: Layout) -> None:
        self.layout = layout
        self.catalog_replicas = layout.list_catalog_replicas()
        self.shard_replicas = [layout.rank_ledger_replicas(shard) for shard in range(layout.shard_count)]

    @overload
    async def call_catalog(self, request: CatalogRequest, response_type: type[T]) -> T: ...

    @overload
    async def call_catalog(self, request: CatalogRequest, response_type: UnionType) -> Any: ...

    async def call_catalog(self, request: CatalogRequest, response_type: Any) -> Any:
        if isinstance(request, ChangeRequest):
            return await self._commit_change(request, response_type)
        try:
            if isinstance(request, SchedulerRequest):
                call = partial(self._scheduler_paths.call_nodes, self.layout, request, response_type)
                return await self._schedulers.call_scheduler(call, self.layout, request)
            return await self.client.call(self.catalog_replicas, request, response_type, timeout_s=self._timeout_s)
        except ProgramRefusedError as error:
            # Even a refusal as infeasible can rest on measured latencies.
            error.is_state_dependent = True
            raise

    @overload
    async def call_shard(self, program_id: str, request: LedgerRequest, response_type: type[T]) -> T: ...

    @overload
    async def call_shard(self, program_id: str, request: LedgerRequest, response_type: UnionType) -> Any: ...

    async def call_shard(self, program_id: str, request: LedgerRequest, response_type: Any) -> Any:
        """Call the shard that stores `program_id`. A long poll's wait does not count toward the timeout."""
        user = getattr(request, "user", None)
        return await self.call_owner(program_id, user, lambda replicas: self.call(replicas, request, response_type))

    async def call_owner(self, program_id: str, user: str | None, call: Callable[[list[str]], Awaitable[T]]) -> T:
        """Pass `call` the replicas of the shard that has a record of `program_id`, or else may create it."""
        for _ in range(MAP_WAIT_COUNT):
            try:
                return await call(await self.locate_program(program_id, user))
            except ProgramMovedError:
                if self._fixed_shard is not None:
                    raise NotFoundError(f"program {program_id} does not exist in shard {self._fixed_shard}") from None
                self._owners.forget_owner(program_id)
                await asyncio.sleep(MAP_WAIT_INTERVAL_S)
        raise UnavailableError("the gateway has not received the cluster map with the added shards yet")

    def skip_former_owners(self, program_id: str) -> None:
        """See `OwnerLocator.add_unpublished_id`."""
        self._owners.add_unpublished_id(program_id)

    async def locate_program(self, program_id: str, user: str | None) -> list[str]:
        """Return the replicas that store `program_id`, if any does."""
        shard = await self._owners.find_owner(program_id, user) if self._fixed_shard is None else self._fixed_shard
        return self.shard_replicas[shard]

    async def call(self, replicas: Sequence[str], request: object, response_type: Any) -> Any:
        """Call a shard. A user's reads wait here beyond `MAX_USER_READ_COUNT`, and not in the shard's memory."""
        wait_ms = getattr(request, "wait_ms", 0)
        timeout_s = self._timeout_s + wait_ms / 1000
        if wait_ms or not isinstance(
            request, ReadResults | ReadPairs | ReadBlob | ListPrograms | GetProgram | HasTombstone
        ):
            return await self.client.call(replicas, request, response_type, timeout_s=timeout_s)
        async with self.hold_user_slot(request.user, replicas[0]):
            return await self.client.call(replicas, request, response_type, timeout_s=timeout_s)

    @contextlib.asynccontextmanager
    async def hold_user_slot(self, user: str | None, resource: str) -> AsyncIterator[None]:
        """Wait until fewer than `MAX_USER_READ_COUNT` requests of `user` use `resource`."""
        queued_at, timeout_s = self._read_clock(), self._timeout_s
        async with self._read_slots.setdefault((user, resource), asyncio.Semaphore(MAX_USER_READ_COUNT)):
            # Its client has probably disconnected, and a backlog of such reads would delay every later one.
            if self._read_clock() - queued_at > timeout_s:
                raise UnavailableError(f"the read has waited for over {timeout_s:g} s behind this user's other reads")
            yield

    async def cancel_program(self, request: CancelProgram) -> ProgramStatus:
        """Only a read may refuse. A later copy of a refused `request` could find the program, and cancel it."""
        await self.call_shard(request.program_id, GetProgram(request.program_id, request.user), ProgramStatus)
        return await self.call_shard(request.program_id, request, ProgramStatus)

    async def delete_program(self, request: DeleteProgram) -> None:
        """Only a read may refuse. A final state never changes, so every copy of `request` then has the same effect."""
        status = await self.call_shard(request.program_id, GetProgram(request.program_id, request.user), ProgramStatus)
        if status.state not in FINAL_STATES:
            raise ConflictError(f"program {status.id} is {status.state}; cancel it before deleting it")
        # An earlier copy may have deleted the program.
        with contextlib.suppress(NotFoundError):
            await self.call_shard(request.program_id, request, NoneType)

    async def revoke_credentials(self, request: RevokeCredentials) -> None:
        """Return once every shard has committed `request`. After one shard's error, the other calls continue."""
        request = msgspec.structs.replace(request, shard_count=len(self.shard_replicas))
        await asyncio.gather(*(self.call(group, request, NoneType) for group in self.shard_replicas))

    async def wait_for_records(self, user: str) -> None:
        """Return once the catalog has a record of each program of `user` that is unfinished now and then.

        A failed scheduler loses the records of its last early admissions, until the catalog adopts those programs.
        """
        listing = ListPrograms(user, MAX_LISTED_PROGRAMS, is_unfinished=True)
        deadline, missing_ids = self._read_clock() + self._timeout_s, None
        while self._read_clock() < deadline:
            lists = await asyncio.gather(
                *(self.call(group, listing, list[ProgramStatus]) for group in self.shard_replicas)
            )
            ids = [item.id for items in lists for item in items if missing_ids is None or item.id in missing_ids]
            if not (missing_ids := set(await self.call_catalog(ListUnrecordedPrograms(ids), list[str]))):
                return
            await asyncio.sleep(RECORD_WAIT_INTERVAL_S)
        raise UnavailableError(f"the catalog has no record of {len(missing_ids or ())} unfinished programs")

    async def _commit_change(self, request: ChangeRequest, response_type: Any) -> Any:
        deadline = time.monotonic() + self._timeout_s
        while True:
            count = await self.client.call(self.catalog_replicas, GetChangeCount(), int, timeout_s=self._timeout_s)
            request = msgspec.structs.replace(request, seen_change_count=count)
            try:
                return await self.client.call(self.catalog_replicas, request, response_type, timeout_s=self._timeout_s)
            except SupersededError:
                if time.monotonic() >= deadline:
                    raise


def mark_exception_retrieved(future: asyncio.Future[Any]) -> None:
    """A done callback for a shared task that may outlive its waiters, so that asyncio does not log its error."""
    if not future.cancelled():
        future.exception()
