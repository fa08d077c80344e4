"""An index of the newest programs by user, with which a gateway answers the listings of many open dashboards.

Listings that arrive together share one *round*: one request to each shard for what has changed. Each waits for a round
that is sent after its arrival, so it is linearizable like any other read. While a shard does not answer, the index
gives partial listings of the others. See journal/listing-index.md.
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from qlease.gateway.backend import Backend
from qlease.gateway.listing import LEADER_CHECK_INTERVAL_S, ProgramLister, compute_page_size
from qlease.model.errors import QleaseError
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.protocol.ledger_api import ListChanges, ListingChanges, ListingCursor, ListPrograms

# A gateway that got fewer listings in the last second asks the shards for each.
MIN_LISTING_RATE = 8
# Rounds are this far apart for each listing of the last second, up to the maximum.
ROUND_INTERVAL_PER_LISTING_S = 0.004
MAX_ROUND_INTERVAL_S = 0.25
# A round for which only dashboards in the background wait is this long after the last.
BACKGROUND_ROUND_INTERVAL_S = 1.0
# The index serves a `limit` of up to the first value. It keeps the second, so that a few deletions need no new listing.
MAX_INDEXED_LIMIT = 128
USER_CAPACITY = 160
MAX_USER_COUNT = 1000
USER_IDLE_TIMEOUT_S = 10.0
# Filling an index asks every shard. Dashboards that open together would otherwise stall the gateway and the leaders.
MAX_CONCURRENT_FILL_COUNT = 2


class EncodedListing(msgspec.Struct, frozen=True, array_like=True):
    """`programs` has the JSON of each program."""

    programs: list[bytes]
    missing_shards: list[int] = []

    def encode_json(self) -> bytes:
        missing_shards = msgspec.json.encode(self.missing_shards)
        return b'{"programs":[%b],"missing_shards":%b}' % (b",".join(self.programs), missing_shards)


class _Row(NamedTuple):
    submitted_at: float
    id: str
    encoded: bytes


def _encode_row(status: ProgramStatus) -> _Row:
    return _Row(status.submitted_at, status.id, msgspec.json.encode(status))


class _UserIndex:
    """Has every finished program of one user that was submitted after `floor`, which is None until it is filled.

    It lacks those of `missing_shards`, which do not answer, and those of `stale_shards`, whose changes it has missed,
    until they are listed again.
    """

    def __init__(self, missing_shards: set[int], used_at: float) -> None:
        self.missing_shards = missing_shards
        self.floor: float | None = None
        self.stale_shards: set[int] = set()
        self.used_at = used_at
        self.filling: asyncio.Task[None] | None = None
        # Whether `filling` has sent its requests, whose responses may predate a later round.
        self.is_listing = False
        self._rows: dict[str, _Row] = {}
        self._filled_count = 0
        self._deleted_ids: set[str] = set()

    @property
    def is_complete(self) -> bool:
        return self.floor is not None and not self.stale_shards

    @property
    def is_depleted(self) -> bool:
        """Whether so many programs were deleted that older ones are needed."""
        min_count = self._filled_count - (USER_CAPACITY - MAX_INDEXED_LIMIT)
        return self.is_complete and bool(self.floor) and len(self._rows) < min_count

    def add_row(self, row: _Row) -> None:
        if row.submitted_at > (self.floor or 0.0):
            self._rows[row.id] = row

    def remove_rows(self, program_ids: set[str]) -> None:
        for program_id in self._rows.keys() & program_ids:
            del self._rows[program_id]
        if not self.is_complete:
            self._deleted_ids |= program_ids

    def remove_shards(self, stale_shards: set[int], missing_shards: set[int], get_shard: Callable[[str], int]) -> None:
        shards = stale_shards | missing_shards
        self._rows = {key: row for key, row in self._rows.items() if get_shard(key) not in shards}
        self.stale_shards, self.missing_shards = (self.stale_shards | stale_shards) - missing_shards, missing_shards

    def fill(self, programs: list[ProgramStatus]) -> None:
        """Add the newest `USER_CAPACITY` programs."""
        self.floor = programs[-1].submitted_at if len(programs) >= USER_CAPACITY else 0.0
        self.add_programs(programs)
        self._filled_count = len(self._rows)

    def add_programs(self, programs: Iterable[ProgramStatus]) -> None:
        """Add all that the index lacks after `floor`. What rounds have brought meanwhile takes precedence."""
        rows, self._rows = self._rows, {}
        finished = (item for item in programs if item.state in FINAL_STATES and item.id not in self._deleted_ids)
        for row in itertools.chain(map(_encode_row, finished), rows.values()):
            self.add_row(row)
        self._deleted_ids.clear()
        self.stale_shards.clear()

    def trim(self) -> None:
        if self.is_complete and len(self._rows) > 2 * USER_CAPACITY - MAX_INDEXED_LIMIT:
            self.floor = sorted(self._rows.values())[-USER_CAPACITY - 1].submitted_at
            self._rows = {row.id: row for row in self._rows.values() if row.submitted_at > self.floor}
            self._filled_count = len(self._rows)

    def select_rows(self, unfinished: list[_Row], limit: int) -> list[_Row] | None:
        """Return the newest `limit` programs, or None if the index may lack some."""
        if self.floor is None or self.stale_shards:
            return None
        listed = (row for row in unfinished if row.submitted_at > self.floor and row.id not in self._rows)
        rows = sorted([*self._rows.values(), *listed], reverse=True)
        return _take_page(rows, limit) if len(rows) >= limit or not self.floor else None


def _take_page(rows: list[_Row], limit: int) -> list[_Row]:
    """Like `ProgramLister`, include the programs that share the time of the last."""
    tied = itertools.takewhile(lambda row: row.submitted_at == rows[limit - 1].submitted_at, rows[limit:])
    return [*rows[:limit], *tied]


class _RoundResult(NamedTuple):
    """`unfinished` has the programs, newest first, of each user for whom all but `missing_shards` have sent them."""

    unfinished: dict[str | None, list[_Row]]
    missing_shards: set[int]


class _Round(NamedTuple):
    users: set[str | None]
    result: asyncio.Future[_RoundResult]


class ProgramIndex:
    """The user None stands for the admins, who list every program."""

    def __init__(self, backend: Backend, lister: ProgramLister) -> None:
        self._backend = backend
        self._lister = lister
        self._users: dict[str | None, _UserIndex] = {}
        self._cursors: dict[int, ListingCursor] = {}
        self._missing_shards: set[int] = set()
        self._fill_slots = asyncio.Semaphore(MAX_CONCURRENT_FILL_COUNT)
        self._arrival_times: deque[float] = deque()
        self._next_round: _Round | None = None
        self._is_round_urgent = False
        self._runner: asyncio.Task[None] | None = None
        self._suspended_until = self._sent_at = float("-inf")

    async def find_programs(self, request: ListPrograms, is_background: bool = False) -> EncodedListing | None:
        """Return the listing, or None if the shards must be asked for it."""
        now = asyncio.get_running_loop().time()
        self._arrival_times.append(now)
        while self._arrival_times[0] < now - 1:
            self._arrival_times.popleft()
        user, is_indexed = request.user, request.is_unfinished or request.limit <= MAX_INDEXED_LIMIT
        is_worthwhile = len(self._arrival_times) >= MIN_LISTING_RATE and now >= self._suspended_until
        if request.before is not None or not (is_indexed and is_worthwhile):
            return None
        if not request.is_unfinished:
            if user not in self._users and len(self._users) >= MAX_USER_COUNT:
                return None
            self._users.setdefault(user, _UserIndex(self._missing_shards, now)).used_at = now
        self._is_round_urgent |= not is_background
        unfinished_by_user, missing_shards = await self._join_round(user)
        if (unfinished := unfinished_by_user.get(user)) is None:
            return None
        rows: list[_Row] | None = _take_page(unfinished, request.limit)
        if not request.is_unfinished:
            if (index := self._users.get(user)) is None:
                return None
            if not index.is_complete:
                index.filling = index.filling or asyncio.create_task(self._fill_index(user, index))
                await asyncio.shield(index.filling)
            rows, missing_shards = index.select_rows(unfinished, request.limit), missing_shards | index.missing_shards
        return None if rows is None else EncodedListing([row.encoded for row in rows], sorted(missing_shards))

    async def _fill_index(self, user: str | None, index: _UserIndex) -> None:
        """This follows a round that indexed `user`, so the later rounds bring every change that the listing lacks."""
        async with self._fill_slots:
            index.is_listing, index.used_at = True, asyncio.get_running_loop().time()
            with contextlib.suppress(QleaseError):
                if index.floor is not None and (programs := await self._list_stale_shards(user, index)) is not None:
                    index.add_programs(programs)
                else:
                    request, skipped_shards = ListPrograms(user, USER_CAPACITY), index.missing_shards
                    programs, missing_shards = await self._lister.list_programs(request, True, skipped_shards)
                    if skipped_shards.issuperset(missing_shards):
                        index.fill(programs)
        index.filling, index.is_listing = None, False

    async def _list_stale_shards(self, user: str | None, index: _UserIndex) -> list[ProgramStatus] | None:
        """Return their programs after `index.floor`, or None if one page of each does not reach that."""
        shard_count = len(self._backend.shard_replicas)
        request = ListPrograms(user, compute_page_size(USER_CAPACITY, shard_count), shard_count=shard_count)
        requests = dict.fromkeys(index.stale_shards, request)
        pages = (await self._lister.ask_shards(requests, list[ProgramStatus], allows_partial=True)).values()
        has_gap = any(len(page) >= request.limit and page[-1].submitted_at > index.floor for page in pages)
        return None if has_gap or len(pages) < len(requests) else list(itertools.chain.from_iterable(pages))

    async def _join_round(self, user: str | None) -> _RoundResult:
        if self._next_round is None:
            self._next_round = _Round(set(), asyncio.get_running_loop().create_future())
        if self._runner is None or self._runner.done():
            self._runner = asyncio.create_task(self._run_rounds())
        self._next_round.users.add(user)
        return await asyncio.shield(self._next_round.result)

    async def _run_rounds(self) -> None:
        loop = asyncio.get_running_loop()
        while self._next_round is not None:
            interval_s = min(ROUND_INTERVAL_PER_LISTING_S * len(self._arrival_times), MAX_ROUND_INTERVAL_S)
            await asyncio.sleep(self._sent_at + interval_s - loop.time())
            while not self._is_round_urgent and loop.time() < self._sent_at + BACKGROUND_ROUND_INTERVAL_S:
                await asyncio.sleep(interval_s)
            (users, result), self._next_round, self._sent_at = self._next_round, None, loop.time()
            outcome, self._is_round_urgent = _RoundResult({}, set()), False
            try:
                if self._sent_at >= self._suspended_until:
                    outcome = await self._run_round(users)
            except QleaseError:
                # `ProgramLister` finds out which shard is missing.
                self._suspended_until = loop.time() + LEADER_CHECK_INTERVAL_S
            finally:
                result.set_result(outcome)

    async def _run_round(self, listing_users: set[str | None]) -> _RoundResult:
        shards, idle_at = range(len(self._backend.shard_replicas)), self._sent_at - USER_IDLE_TIMEOUT_S
        self._users = {user: index for user, index in self._users.items() if index.filling or index.used_at > idle_at}
        users = list(self._users), list(listing_users)
        requests = {
            shard: ListChanges(self._cursors.get(shard, ListingCursor()), *users, len(shards)) for shard in shards
        }
        # A slow shard delays the round. Separate listings would only add to its load, and to that of all the others.
        responses: dict[int, ListingChanges] = await self._lister.ask_shards(requests, ListingChanges, True)
        self._cursors = {shard: response.cursor for shard, response in responses.items()}
        self._apply_changes(responses, set(shards).difference(responses))
        lists: dict[str | None, list[list[ProgramStatus]]] = {user: [] for user in listing_users}
        for user, programs in itertools.chain.from_iterable(response.unfinished for response in responses.values()):
            lists[user].append(programs)
        unfinished = {user: _sort_rows(items) for user, items in lists.items() if len(items) == len(responses)}
        return _RoundResult(unfinished, self._missing_shards)

    def _apply_changes(self, responses: dict[int, ListingChanges], missing_shards: set[int]) -> None:
        for status in itertools.chain.from_iterable(response.finished for response in responses.values()):
            row = _encode_row(status)
            for user in self._users.keys() & {status.user, None}:
                self._users[user].add_row(row)
        deleted_ids = {program_id for response in responses.values() for program_id in response.deleted_ids}
        # After an election, listing every shard again for every user would take each leader about a second.
        stale_shards = {shard for shard, response in responses.items() if not response.is_continued}
        has_changed, layout = bool(stale_shards) or missing_shards != self._missing_shards, self._backend.layout
        self._missing_shards = missing_shards
        for user, index in self._users.items():
            index.remove_rows(deleted_ids)
            index.trim()
            if has_changed and not (index.is_listing or layout.former_shard_counts):
                index.remove_shards(stale_shards, missing_shards, layout.get_shard)
            elif has_changed or index.is_depleted:
                self._users[user] = _UserIndex(missing_shards, index.used_at)


def _sort_rows(lists: Iterable[list[ProgramStatus]]) -> list[_Row]:
    return sorted(map(_encode_row, itertools.chain.from_iterable(lists)), reverse=True)
