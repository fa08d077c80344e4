"""Merges the shards' lists of programs, and says which shards it lacks."""

import asyncio
import heapq
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import msgspec

from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.model.errors import UnavailableError
from qlease.model.program import ProgramStatus
from qlease.protocol.ledger_api import MAX_LISTED_PROGRAMS, ListPrograms

# A partial listing checks at this interval whether the shards that it waits for have a leader. An election is shorter.
LEADER_CHECK_INTERVAL_S = 1.0
# IDs spread programs evenly, so a shard is asked for twice its share of a page and this many more.
PAGE_MARGIN = 8


class Listing(NamedTuple):
    programs: list[ProgramStatus]
    missing_shards: list[int]


def compute_page_size(program_count: int, shard_count: int) -> int:
    """Return how many programs to ask of each shard, for the newest `program_count` of all."""
    return min(program_count, 2 * program_count // shard_count + PAGE_MARGIN, MAX_LISTED_PROGRAMS)


class ProgramLister:
    def __init__(self, backend: Backend, health: HealthMonitor) -> None:
        self._backend = backend
        self._health = health

    async def list_programs(
        self, request: ListPrograms, allows_partial: bool, skipped_shards: Collection[int] = ()
    ) -> Listing:
        """Return the newest programs. Raise `UnavailableError` if all shards fail, or any without `allows_partial`."""
        programs: list[ProgramStatus] = []
        all_shards = range(len(self._backend.shard_replicas))
        shards = [shard for shard in all_shards if shard not in skipped_shards]
        limit, before = request.limit, request.before
        while (missing_count := limit - len(programs)) > 0:
            count = compute_page_size(missing_count, len(shards))
            page_request = msgspec.structs.replace(request, shard_count=len(all_shards), limit=count, before=before)
            lists = await self.ask_shards(dict.fromkeys(shards, page_request), list[ProgramStatus], allows_partial)
            shards = list(lists)
            merged = heapq.merge(*lists.values(), key=lambda status: status.submitted_at, reverse=True)
            # A shard with a full list may have more programs, which are older than its last.
            before = max((items[-1].submitted_at for items in lists.values() if len(items) == count), default=None)
            programs += (status for status in merged if before is None or status.submitted_at >= before)
            if before is None:
                break
        # Up to release 0.5.0, shards could assign equal times. The next page would skip the rest of such a tie.
        tied = [status for status in programs[limit:] if status.submitted_at == programs[limit - 1].submitted_at]
        return Listing(programs[:limit] + tied, sorted(set(all_shards).difference(shards)))

    async def ask_shards(
        self, requests: Mapping[int, object], response_type: Any, allows_partial: bool
    ) -> dict[int, Any]:
        """Return the response of each shard that answers. A slow shard that has a leader gets the whole timeout."""
        if not requests:
            return {}
        groups = self._backend.shard_replicas
        tasks = {
            shard: asyncio.create_task(self._backend.call(groups[shard], request, response_type))
            for shard, request in requests.items()
        }
        for task in tasks.values():
            task.add_done_callback(mark_exception_retrieved)
        try:
            while (await asyncio.wait(tasks.values(), timeout=LEADER_CHECK_INTERVAL_S if allows_partial else None))[1]:
                leaderless_groups = (await self._health.list_leaderless_groups()).values()
                if all(task.done() or groups[shard] in leaderless_groups for shard, task in tasks.items()):
                    break
            lists = {
                shard: task.result()
                for shard, task in tasks.items()
                if task.done() and not isinstance(task.exception(), UnavailableError)
            }
        finally:
            for task in tasks.values():
                task.cancel()
        if (missing_shards := [shard for shard in requests if shard not in lists]) and not (lists and allows_partial):
            outage = await self._health.describe_outage(groups[missing_shards[0]])
            hint = "; partial=true lists the programs of the other shards" if lists else ""
            names = ", ".join(f"ledger-{shard}" for shard in missing_shards)
            raise UnavailableError(f"no list of programs came from {names}{outage}{hint}")
        return lists
