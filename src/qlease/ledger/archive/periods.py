"""The rows through which a shard finds its bundles, and those that list its pending work in the archive.

A *period* has the bundles of the programs that were submitted from its `start_us` to that of the next. It has several
if some of its programs finished late. A period of tombstones has no time, and a `start_us` of 0.
"""

from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple, TypeVar

import msgspec

from qlease.ledger.archive.bundles import Bundle
from qlease.ledger.archive.registry import Heartbeat, Registry
from qlease.ledger.state.records import RowWrite
from qlease.storage.records.rows import PERMANENT_PREFIX
from qlease.storage.records.store import RecordStore

SUMMARY_KEY: Final = f"{PERMANENT_PREFIX}summary/"
LINEAGE_KEY: Final = f"{PERMANENT_PREFIX}lineage/"
PERIOD_PREFIX: Final = f"{PERMANENT_PREFIX}period/"
USER_PREFIX: Final = f"{PERMANENT_PREFIX}user/"
ORPHAN_PREFIX: Final = f"{PERMANENT_PREFIX}orphan/"
ERASURE_PREFIX: Final = "erasure/"
SWEEP_PREFIX: Final = "sweep/"
PENDING_KEY: Final = "pending-bundle/"
PERIODS_PER_USER_ROW = 4096
# The owner of each period that still has a program.
_OCCUPIED: Final = "occupied"
_ALL_ROWS: Final = 1 << 40

T = TypeVar("T")


class Summary(msgspec.Struct):
    """`end_us` is the last submission in any period. `full_paths` are the nodes of the index that await a flush."""

    period_count: int = 0
    end_us: int = 0
    program_count: int = 0
    tombstone_count: int = 0
    byte_count: int = 0
    full_paths: list[str] = []

    def count_bundle(self, bundle: Bundle, sign: int) -> None:
        self.program_count += sign * bundle.program_count
        self.tombstone_count += sign * bundle.tombstone_count
        self.byte_count += sign * bundle.byte_count

    def build_write(self) -> RowWrite:
        return RowWrite(SUMMARY_KEY, msgspec.msgpack.encode(self))


class Origin(NamedTuple):
    """The bundles of one creator in one store."""

    url: str
    creator: str


class Lineage(msgspec.Struct, frozen=True):
    """`instance_ids` are the instances that have led this log, the present one last. Release 0.7.0 ignores the row.

    Only `founder_id` claims the bundles of 0.7.0 without an admin's request. The stores at `urls` have had an identity.
    `foreign_origins` had another owner at their last check. The user rows of `recount_groups` may count too much.
    `copy_time_us` is the Unix time at which a leader in a copied directory last began an instance, or 0.
    Earlier instances may have deleted programs from before the log time `inherited_before_us`, in `unchecked_urls`.
    The stores at `unsearched_urls` may have orphans without a row. `last_submissions_us` has, by earlier instance, the
    last submission when the next one began; the shard's name stands for those from before the first row.
    """

    cluster_id: str
    founder_id: str | None
    instance_ids: list[str] = []
    urls: list[str] = []
    foreign_origins: list[Origin] = []
    recount_groups: list[int] = []
    copy_time_us: int = 0
    heartbeats: dict[str, Heartbeat] = {}
    inherited_before_us: int = 0
    unchecked_urls: list[str] = []
    unsearched_urls: list[str] = []
    last_submissions_us: dict[str, int] = {}

    def get_heartbeat(self, url: str) -> Heartbeat:
        return self.heartbeats.get(url, Heartbeat())

    def get_last_shared_submission_us(self, instance_id: str) -> int:
        """Return the time up to which this log has the submissions of the earlier instance `instance_id`."""
        return self.last_submissions_us.get(instance_id, min(self.last_submissions_us.values(), default=0))

    def list_deleters(self, registry: Registry, creator: str, instance_id: str) -> set[str]:
        """Return the instances whose deletion markers apply to `instance_id`, whose own deletions are in its rows."""
        return (registry.list_owners(creator) | set(self.instance_ids)) - {instance_id}

    def build_write(self) -> RowWrite:
        return RowWrite(LINEAGE_KEY, msgspec.msgpack.encode(self))


class Period(msgspec.Struct, array_like=True):
    number: int
    start_us: int
    bundles: list[Bundle] = []

    def build_write(self) -> RowWrite:
        owner = _OCCUPIED if any(bundle.program_count for bundle in self.bundles) else ""
        return RowWrite(f"{PERIOD_PREFIX}{self.number}", msgspec.msgpack.encode(self), owner, self.start_us)


class UserPeriods(msgspec.Struct, array_like=True):
    """Of `PERIODS_PER_USER_ROW` consecutive periods: a bit for each that has a program of one user, and their bytes."""

    mask: bytes = b""
    stored_bytes: int = 0

    def build_write(self, group: int, user: str) -> RowWrite:
        return RowWrite(
            f"{USER_PREFIX}{group}/{user}", msgspec.msgpack.encode(self), user, group + 1 if self.mask else 0
        )


class Erasure(msgspec.Struct, frozen=True, array_like=True):
    """A deleted program that its bundle still holds. It has already left its user's quota."""

    user: str
    stored_bytes: int

    def build_write(self, program_id: str, period: int) -> RowWrite:
        return RowWrite(ERASURE_PREFIX + program_id, msgspec.msgpack.encode(self), str(period), period + 1)


class PendingBundle(msgspec.Struct, frozen=True, array_like=True):
    """The content of the next bundle, which is committed before its upload.

    It has either `programs`, with their submission times by ID, or the `tombstones` up to the version `horizon`.
    """

    url: str
    prefix: str
    programs: dict[str, int] = {}
    tombstones: dict[str, bytes] = {}
    horizon: int | None = None

    def build_write(self) -> RowWrite:
        return RowWrite(PENDING_KEY, msgspec.msgpack.encode(self), "", 1)


class Sweep(msgspec.Struct, frozen=True, array_like=True):
    """A prefix that may have unused objects."""

    url: str
    prefix: str
    period: int

    def build_write(self, time_us: int | None) -> RowWrite:
        """A `time_us` of None deletes the row."""
        key = SWEEP_PREFIX + self.prefix
        return RowWrite(key, None) if time_us is None else RowWrite(key, msgspec.msgpack.encode(self), "", time_us)


class Orphan(msgspec.Struct, frozen=True, array_like=True):
    """A bundle to which no period points, and those of its programs that the shard has too. See `orphans`."""

    url: str
    prefix: str
    program_ids: list[str]

    def build_write(self) -> RowWrite:
        return RowWrite(ORPHAN_PREFIX + self.prefix, msgspec.msgpack.encode(self), "", int(bool(self.program_ids)))


class PeriodRows:
    def __init__(self, records: RecordStore) -> None:
        self._records = records

    def get_summary(self) -> Summary:
        return self._find_row(SUMMARY_KEY, Summary) or Summary()

    def find_lineage(self) -> Lineage | None:
        return self._find_row(LINEAGE_KEY, Lineage)

    def get_user_periods(self, group: int, user: str) -> UserPeriods:
        return self._find_row(f"{USER_PREFIX}{group}/{user}", UserPeriods) or UserPeriods()

    def find_period(self, number: int) -> Period | None:
        return self._find_row(f"{PERIOD_PREFIX}{number}", Period)

    def find_pending_bundle(self) -> PendingBundle | None:
        return self._find_row(PENDING_KEY, PendingBundle)

    def find_last_period(self, before_us: int | None, is_occupied: bool = False) -> Period | None:
        """Return the last period that starts before `before_us`. With `is_occupied`, it must have a program."""
        rows = self._records.scan(PERIOD_PREFIX, _OCCUPIED if is_occupied else None, before_us, 1)
        return msgspec.msgpack.decode(rows[0][2], type=Period) if rows else None

    def find_oldest_submission_us(self) -> int | None:
        """Return the earliest submission time among the closed programs, whether or not they are archived."""
        rows = self._records.scan(PERIOD_PREFIX, _OCCUPIED, None, 1, oldest_first=True)
        bundles = msgspec.msgpack.decode(rows[0][2], type=Period).bundles if rows else []
        local_times_us = [order for _, order, _ in self._records.scan("program/", None, None, 1, oldest_first=True)]
        return min([*local_times_us, *(bundle.oldest_us for bundle in bundles if bundle.program_count)], default=None)

    def iterate_periods(self, user: str | None, before_us: int | None) -> Iterator[Period]:
        """Yield the periods that start before `before_us` and have a program of `user`, newest first."""
        period = self.find_last_period(before_us, is_occupied=True)
        if user is None:
            while period is not None:
                yield period
                period = self.find_last_period(period.start_us, is_occupied=True)
        elif period is not None:
            yield from filter(None, map(self.find_period, self._iterate_user_periods(user, period.number)))

    def plan_user_writes(self, period: int, byte_changes: Mapping[str, int], users: set[str]) -> Iterator[RowWrite]:
        """Yield a write for each user in `byte_changes`. Of those, only `users` have a program in `period`."""
        index, bit = divmod(period, PERIODS_PER_USER_ROW)
        for user, byte_count in byte_changes.items():
            row = self.get_user_periods(index, user)
            mask = int.from_bytes(row.mask) & ~(1 << bit) | (user in users) << bit
            row = UserPeriods(mask.to_bytes(-(-mask.bit_length() // 8)), row.stored_bytes + byte_count)
            yield row.build_write(index, user)

    def is_erased(self, program_id: str) -> bool:
        return self._records.get(ERASURE_PREFIX + program_id) is not None

    def list_erased_ids(self, period: int) -> set[str]:
        return set(self.list_erasures(period))

    def list_erasures(self, period: int) -> dict[str, Erasure]:
        rows = self._records.scan(ERASURE_PREFIX, str(period), None, _ALL_ROWS)
        return {key.removeprefix(ERASURE_PREFIX): msgspec.msgpack.decode(value, type=Erasure) for key, _, value in rows}

    def find_last_erasure(self, before_period: int | None) -> int | None:
        """Return the last period below `before_period` that has an erasure."""
        rows = self._records.scan(ERASURE_PREFIX, None, None if before_period is None else before_period + 1, 1)
        return rows[0][1] - 1 if rows else None

    def list_sweeps(self, before_us: int | None, limit: int) -> list[Sweep]:
        rows = self._records.scan(SWEEP_PREFIX, None, before_us, limit, oldest_first=True)
        return [msgspec.msgpack.decode(value, type=Sweep) for _, _, value in rows]

    def list_orphans(self) -> list[Orphan]:
        rows = self._records.scan(ORPHAN_PREFIX, None, None, _ALL_ROWS)
        return [msgspec.msgpack.decode(value, type=Orphan) for _, _, value in rows]

    def list_job_prefixes(self) -> list[tuple[str, str]]:
        """Return the URL and the prefix of each sweep, of each orphan and of the pending bundle."""
        jobs: list[Sweep | Orphan | PendingBundle | None] = [
            *self.list_sweeps(None, _ALL_ROWS),
            *self.list_orphans(),
            self.find_pending_bundle(),
        ]
        return [(job.url, job.prefix) for job in jobs if job is not None]

    def _iterate_user_periods(self, user: str, last_number: int) -> Iterator[int]:
        order = last_number // PERIODS_PER_USER_ROW + 2
        while rows := self._records.scan(USER_PREFIX, user, order, 1):
            _, order, value = rows[0]
            first_number = (order - 1) * PERIODS_PER_USER_ROW
            mask = int.from_bytes(msgspec.msgpack.decode(value, type=UserPeriods).mask)
            mask &= (2 << min(last_number - first_number, PERIODS_PER_USER_ROW)) - 1
            while mask:
                yield first_number + (bit := mask.bit_length() - 1)
                mask ^= 1 << bit

    def _find_row(self, key: str, row_type: type[T]) -> T | None:
        value = self._records.get(key)
        return None if value is None else msgspec.msgpack.decode(value, type=row_type)
