"""Serves a leader's reads from the archive without blocking it. The driver's executor runs every call to the store."""

import itertools
from collections import OrderedDict
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Final, TypeVar

from qlease.ledger.archive.reader import ArchivedProgram, ArchiveReader, CacheMissError, Fetched
from qlease.ledger.leader.tasks import Future, TaskRunner, run_job
from qlease.model.errors import UnavailableError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.storage.job_queue import Executor

# A request fails if one of its reads takes longer. The read goes on, and serves the retry from the cache.
FETCH_TIMEOUT_NS: Final = 3 * SECOND
MAX_RUNNING_FETCHES: Final = 16
MAX_WAITING_FETCHES: Final = 512

T = TypeVar("T")


class Fetcher:
    """Fills the cache of `reader`. It outlasts a term, so that a store that hangs holds a bounded number of threads."""

    def __init__(self, reader: ArchiveReader, executor: Executor) -> None:
        self._reader = reader
        self._executor = executor
        self._futures: dict[Hashable, Future[None]] = {}
        self._waiting: OrderedDict[Hashable, Callable[[], Fetched]] = OrderedDict()

    async def fetch_values(self, runner: TaskRunner, misses: Sequence[CacheMissError]) -> None:
        for future in [self._request_value(miss) for miss in misses]:
            if not await runner.wait_for(future, FETCH_TIMEOUT_NS):
                raise UnavailableError(f"the archive has not answered within {FETCH_TIMEOUT_NS / SECOND:g} s", 1.0)
            await future

    async def compute_values(self, runner: TaskRunner, computations: Sequence[Callable[[], T]]) -> list[T]:
        """Return the result of each of `computations`, which read through the cache. Their fetches run together."""
        results: dict[int, T] = {}
        while len(results) < len(computations):
            misses = []
            for index in (index for index in range(len(computations)) if index not in results):
                try:
                    results[index] = computations[index]()
                except CacheMissError as miss:
                    misses.append(miss)
            await self.fetch_values(runner, misses)
            await runner.share_loop()
        return [results[index] for index in range(len(computations))]

    def _request_value(self, miss: CacheMissError) -> Future[None]:
        if miss.key not in self._futures:
            if len(self._waiting) >= MAX_WAITING_FETCHES:
                raise UnavailableError(f"{MAX_WAITING_FETCHES} reads of this shard wait for the archive", 1.0)
            self._futures[miss.key], self._waiting[miss.key] = Future(), miss.fetch
        future = self._futures[miss.key]
        self._start_fetches()
        return future

    def _start_fetches(self) -> None:
        while self._waiting and len(self._futures) - len(self._waiting) < MAX_RUNNING_FETCHES:
            key, fetch = self._waiting.popitem(last=False)
            future = run_job(self._executor, fetch)
            future.add_callback(partial(self._finish_fetch, key, future))

    def _finish_fetch(self, key: Hashable, future: Future[Fetched]) -> None:
        if isinstance(future.outcome, Fetched):
            self._reader.cache_value(future.outcome)
        self._futures.pop(key).set_outcome(future.outcome if isinstance(future.outcome, Exception) else None)
        self._start_fetches()

    async def list_statuses(
        self, runner: TaskRunner, user: str | None, after_us: int, before_us: int | None, limit: int
    ) -> list[ProgramStatus]:
        """Return the newest archived programs that were submitted between the two times."""
        reader, locations = self._reader, []
        periods = reader.rows.iterate_periods(user, before_us)
        # Most listings need one period, and those of an infrequent user one for each program.
        for exponent in itertools.count():
            group = list(itertools.islice(periods, min(2**exponent, MAX_RUNNING_FETCHES)))
            pairs = [(period.number, bundle) for period in group for bundle in period.bundles if bundle.program_count]
            # A rewrite during the fetch removes the erasures that apply to these bundles.
            erased_ids = set[str]().union(*(reader.rows.list_erased_ids(period.number) for period in group))
            manifests = await self.compute_values(runner, [partial(reader.load_manifest, item) for _, item in pairs])
            for (number, bundle), manifest in zip(pairs, manifests, strict=True):
                locations += [
                    (entry.submitted_us, partial(reader.load_program, number, bundle, program_id))
                    for program_id, entry in manifest.programs.items()
                    if user in (None, entry.user)
                    and after_us <= entry.submitted_us < (before_us or entry.submitted_us + 1)
                    and program_id not in erased_ids
                ]
                await runner.share_loop()
            if not group or len(locations) >= limit or group[-1].start_us <= after_us:
                break
        loaders = [load for _, load in sorted(locations, key=lambda location: -location[0])[:limit]]
        statuses = []
        for start in range(0, len(loaders), MAX_RUNNING_FETCHES):
            for program in await self.compute_values(runner, loaders[start : start + MAX_RUNNING_FETCHES]):
                if not isinstance(program, ArchivedProgram):
                    raise UnavailableError("a bundle of the archive was rewritten during the listing", 0.1)
                statuses.append(program.status)
        return statuses
