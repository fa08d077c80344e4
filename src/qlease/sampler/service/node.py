"""The sampler node: claims finished programs from ledger shards, samples them in processes and commits the outputs.

The node polls each of its shards for a program that `ClaimLimits` allows, and `TimeSharingPool` divides the cores among
the users of the claimed programs.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from functools import partial
from types import NoneType
from typing import get_args

from qlease.model.errors import NotFoundError, QleaseError, UnavailableError
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import ClaimSamplingJob, FailProgram, RenewSamplingClaim, SamplingClaim
from qlease.protocol.quorum import count_majority
from qlease.protocol.sampling_filter import SamplingClass, SamplingFilter, classify_sampling
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.processes.pool import ChildExitedError, ForkServer, PoolProcess
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.sampler.service.claim_limits import ClaimLimits, HeldClaim, build_held_claim
from qlease.sampler.service.job_source import commit_outputs, fetch_job
from qlease.sampler.service.time_sharing import SharedJob, TimeSharingPool

SAMPLING_TARGET = "qlease.sampler.outputs:sample_encoded_job"
MEMORY_LIMIT_BYTES = 4 << 30
# As for compilers. With less, a short job waits for a second on a saturated host; see journal/bulk-data.md.
PROCESS_NICENESS = 1
MAX_SAMPLING_ATTEMPTS = 3
MAX_COMMIT_ATTEMPTS = 6
REQUEST_TIMEOUT_S = 5.0
RENEW_INTERVAL_S = 0.1
CLAIM_RETRY_DELAY_S = 0.1
CLAIM_WAIT_MS = 2000
# A held request would keep a filter that has become too strict, so a node with one polls at this interval instead.
FILTERED_POLL_INTERVAL_S = 0.05
MIN_SHARDS_PER_SAMPLER = 8

logger = logging.getLogger(__name__)


def assign_shards(layout: Layout, sampler_name: str) -> list[int]:
    """Return the shards that a sampler serves. Each shard has samplers on a majority of coordinators, or on three."""
    samplers = layout.list_samplers()
    coverage = max(3, count_majority(layout.coordinator_count))
    count = max(MIN_SHARDS_PER_SAMPLER, math.ceil(coverage * layout.shard_count / len(samplers)))
    first_shard = samplers.index(sampler_name) * layout.shard_count // len(samplers)
    return [(first_shard + offset) % layout.shard_count for offset in range(min(count, layout.shard_count))]


async def run_sampler(
    layout: Layout,
    client: AsyncRequestClient,
    core_count: int,
    create_process: Callable[[], PoolProcess] | None = None,
    maps: MapFollower | None = None,
) -> None:
    """Serve sampling jobs on `core_count` cores until cancelled. `maps` replaces `layout` with later ones."""
    limits, server = ClaimLimits(core_count), ForkServer(SAMPLING_TARGET, MEMORY_LIMIT_BYTES, PROCESS_NICENESS)
    pool = TimeSharingPool(create_process or partial(PoolProcess, server), core_count)
    try:
        await pool.start()
        async with asyncio.TaskGroup() as tasks:
            node = _SamplerNode(client, pool, limits, tasks)
            node.assign_groups(layout if maps is None else maps.current.layout)
            if maps is not None:
                maps.subscribe(lambda cluster_map: node.assign_groups(cluster_map.layout))
                await asyncio.Event().wait()
    finally:
        await pool.close()
        await server.close()


class _SamplerNode:
    def __init__(
        self, client: AsyncRequestClient, pool: TimeSharingPool, limits: ClaimLimits, tasks: asyncio.TaskGroup
    ) -> None:
        self._client, self._pool, self._limits, self._tasks = client, pool, limits, tasks
        self._claim_ended = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._groups: list[list[str]] = []
        self._polled_groups: list[list[str]] = []

    def assign_groups(self, layout: Layout) -> None:
        """Poll this sampler's shards. The poll of another group ends after its present request."""
        shards = assign_shards(layout, self._client.name) if self._client.name in layout.list_samplers() else []
        self._groups = [layout.rank_ledger_replicas(shard) for shard in shards]
        for replicas in self._groups:
            if replicas not in self._polled_groups:
                self._polled_groups.append(replicas)
                self._tasks.create_task(self._poll_shard(replicas))

    async def _poll_shard(self, replicas: list[str]) -> None:
        while replicas in self._groups:
            accepted, claim_ended = self._limits.build_filter(self._loop.time()), self._claim_ended
            is_filtered = accepted != SamplingFilter()
            request = ClaimSamplingJob(
                0 if is_filtered else CLAIM_WAIT_MS, accepted, self._limits.estimate_wait_s(self._loop.time())
            )
            try:
                claim = await self._client.call(
                    replicas, request, SamplingClaim | None, request.wait_ms / 1e3 + REQUEST_TIMEOUT_S
                )
                if claim is not None:
                    await self._start_claim(replicas, claim)
            except QleaseError as error:
                logger.warning("claiming a program failed: %s", error)
                await asyncio.sleep(CLAIM_RETRY_DELAY_S)
                continue
            if claim is None and is_filtered:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(FILTERED_POLL_INTERVAL_S):
                        await claim_ended.wait()
        self._polled_groups.remove(replicas)

    async def _start_claim(self, replicas: list[str], claim: SamplingClaim) -> None:
        """Another shard may have used up a limit since the request. A program that is not short is then released."""
        held = build_held_claim(claim, now_s := self._loop.time())
        fields = (claim.user, claim.sampling_class, max(claim.waited_s, 0.0), held.compute_urgency_s(now_s))
        if claim.sampling_class != "short" and not self._limits.build_filter(now_s).accepts(*fields):
            await self._client.call(replicas, RenewSamplingClaim(claim.program_id, is_released=True), bool)
            return
        self._limits.add_claim(held)
        work = _Claim(self._client, replicas, claim, held.due_s)
        self._tasks.create_task(work.run(self._pool, partial(self._end_claim, held)))

    def _end_claim(self, held: HeldClaim) -> None:
        self._limits.remove_claim(held, self._loop.time())
        self._claim_ended.set()
        self._claim_ended = asyncio.Event()


class _Claim:
    """One claimed program. A claim that is abandoned lapses, and the shard gives the program to another sampler."""

    def __init__(self, client: AsyncRequestClient, replicas: list[str], claim: SamplingClaim, due_s: float) -> None:
        self._client = client
        self._replicas = replicas
        self._claim = claim
        self._program_id = claim.program_id
        self._due_s = due_s

    async def run(self, pool: TimeSharingPool, end_claim: Callable[[], None]) -> None:
        """Return when the outcome is committed or no longer needed. Call `end_claim` once, when it holds few bytes."""
        with contextlib.ExitStack() as held:
            held.callback(end_claim)
            async with asyncio.TaskGroup() as tasks:
                work = tasks.create_task(self._sample_and_commit(pool, held.close))
                renewal = tasks.create_task(self._renew_while_needed())
                work.add_done_callback(lambda _: renewal.cancel())
                renewal.add_done_callback(lambda _: work.cancel())

    async def _renew_while_needed(self) -> None:
        request = RenewSamplingClaim(self._program_id)
        while True:
            await asyncio.sleep(RENEW_INTERVAL_S)
            with contextlib.suppress(QleaseError):
                try:
                    if not await self._client.call(self._replicas, request, bool, REQUEST_TIMEOUT_S):
                        return
                except NotFoundError:
                    return

    async def _sample_and_commit(self, pool: TimeSharingPool, end_claim: Callable[[], None]) -> None:
        try:
            payload = await fetch_job(self._client, self._replicas, self._claim)
        except QleaseError as error:
            logger.warning("fetching program %s failed: %s", self._program_id, error)
            return
        commit: Callable[[], Awaitable[None]]
        try:
            commit = partial(
                commit_outputs, self._client, self._replicas, self._claim, await self._sample_job(pool, payload)
            )
        except QleaseError as error:
            logger.error("sampling of program %s failed: %s", self._program_id, error)
            request = FailProgram(self._program_id, f"sampling failed: {error}", self._claim.submitted_us)
            commit = partial(self._client.call, self._replicas, request, NoneType, REQUEST_TIMEOUT_S)
        if self._claim.sampling_class == "short":
            end_claim()
        for _ in range(MAX_COMMIT_ATTEMPTS):
            try:
                await commit()
            except QleaseError as error:
                logger.warning("committing the outcome of program %s failed: %s", self._program_id, error)
                if isinstance(error, UnavailableError):
                    continue
            return

    async def _sample_job(self, pool: TimeSharingPool, payload: bytes) -> bytes:
        """Return the encoded outputs. Only a crash is retried; any other error would recur."""
        claim = self._claim
        # A deadline goes first only while it is urgent. Distant ones would starve the user's other programs.
        priority = get_args(SamplingClass).index(classify_sampling(claim.cost_s, has_deadline=False))
        create_job = partial(SharedJob, claim.user, claim.weight, claim.cost_s, priority, self._due_s, claim.deadline_s)
        for _ in range(MAX_SAMPLING_ATTEMPTS - 1):
            try:
                return await pool.run(create_job(), payload)
            except ChildExitedError as error:
                logger.warning("sampling of program %s is retried: %s", self._program_id, error)
        return await pool.run(create_job(), payload)
