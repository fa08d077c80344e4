"""Which node schedules each region, and the commands with which it writes the records of its programs.

The log orders the regions' batches, so quotas, duplicate IDs and revocations are decided here, exactly once.
"""

from collections import Counter, defaultdict

import msgspec
from msgspec.structs import replace

from qlease.catalog.state.administration import Administration
from qlease.catalog.state.entry import CatalogEntry
from qlease.model.errors import ErrorDetail, OverloadedError, QleaseError, UnavailableError
from qlease.model.fair_share import exceeds_share
from qlease.protocol.catalog_api import User

_RETRY_AFTER_S = 1.0


class _Change(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class AdmitRecords(_Change, frozen=True):
    """Add those `records` of one user whose IDs are new, or none of them.

    They will also wait in `other_regions`, so the user must have capacity there in a queue of `max_queued_count`.
    A program that `is_early` was admitted while its user had no quota, so a later quota does not refuse it.
    """

    records: list[CatalogEntry]
    caller_token_hash: bytes | None
    other_regions: list[int]
    max_queued_count: int
    is_early: bool = False


class UpdateRecord(_Change, frozen=True):
    """Replace an own record unless its revision has changed. Another `region` in `record` hands it over."""

    record: CatalogEntry


class EndRuns(_Change, frozen=True):
    """These own programs have left the testbed, and count toward their quotas until they are sampled."""

    program_ids: list[str]


class RemoveRecords(_Change, frozen=True):
    program_ids: list[str]


class RevokeHold(_Change, frozen=True):
    """Suspend the program of another region, for which this one keeps devices. Every holder then releases them."""

    program_id: str
    commit_timeout_s: float


Change = AdmitRecords | UpdateRecord | EndRuns | RemoveRecords | RevokeHold


class _Command(msgspec.Struct, frozen=True, tag=True):
    pass


class RegionBatch(_Command, frozen=True):
    """Applied only in the region's present `epoch`, and only as the next `sequence`."""

    region: int
    epoch: int
    sequence: int
    changes: list[Change]


class AssignRegion(_Command, frozen=True):
    """Begin a new epoch for `node`, which has chosen the random `session`."""

    region: int
    node: str
    session: int


class SetRegions(_Command, frozen=True):
    """End every epoch, and divide the records anew. Without `processor_regions`, the catalog's leader schedules."""

    processor_regions: tuple[int, ...]


class AdoptRecord(_Command, frozen=True):
    """Add the record of a program that only its shard knows."""

    record: CatalogEntry


RegionCommand = RegionBatch | AssignRegion | SetRegions | AdoptRecord


class AdmissionOutcome(msgspec.Struct, frozen=True, array_like=True):
    error: ErrorDetail | None = None
    duplicate_ids: list[str] = []


class RegionOwner(msgspec.Struct, frozen=True):
    """`outcomes` are those of the `AdmitRecords` in batch `sequence`, for a scheduler that repeats it."""

    node: str
    session: int
    epoch: int
    sequence: int = 0
    outcomes: list[AdmissionOutcome] = []


class RegionAssignments(msgspec.Struct):
    processor_regions: tuple[int, ...] = ()
    owners: dict[int, RegionOwner] = {}
    # The last revision or epoch. It follows log time, so it also exceeds those of a log that was lost.
    revision: int = 0


class RegionTable:
    """Changes `programs` while `assignments` has regions. `changed_regions` is not replicated."""

    def __init__(self, programs: dict[str, CatalogEntry], assignments: RegionAssignments) -> None:
        self.assignments = assignments
        self.changed_regions: set[int] = set()
        self._programs = programs
        self._time_us = 0
        self._build_indexes()

    def list_records(self, region: int) -> list[CatalogEntry]:
        """Return the records that `region` owns or holds."""
        return list(self._records[region].values())

    def count_other_programs(self, region: int, users: set[str]) -> dict[str, int]:
        """Return, for each of `users`, the unfinished programs that `region` does not know.

        Adopted ones that wait do not count, so that two of them never wait for each other.
        """
        counts = {user: self._counts[user] - self._unchecked_counts[user] for user in users & self._counts.keys()}
        for record in self._records[region].values() if counts else ():
            if record.user in counts and not record.is_adopted:
                counts[record.user] -= 1
        return counts

    def apply_command(self, command: RegionCommand, administration: Administration, time_us: int) -> None:
        assignments, self._time_us = self.assignments, time_us
        match command:
            case SetRegions(processor_regions):
                self._set_regions(processor_regions)
            case AssignRegion(region, node, session) if region <= max(assignments.processor_regions, default=-1):
                assignments.owners[region] = RegionOwner(node, session, self._allocate_revision())
            case AdoptRecord(record) if assignments.processor_regions and record.program_id not in self._programs:
                self._put_record(replace(record, revision=self._allocate_revision()))
            case RegionBatch(region, epoch, sequence, changes):
                owner = assignments.owners.get(region)
                if owner is not None and (owner.epoch, owner.sequence + 1) == (epoch, sequence):
                    results = [self._apply_change(region, change, administration) for change in changes]
                    outcomes = [result for result in results if result is not None]
                    assignments.owners[region] = replace(owner, sequence=sequence, outcomes=outcomes)

    def _apply_change(self, region: int, change: Change, administration: Administration) -> AdmissionOutcome | None:
        match change:
            case AdmitRecords():
                try:
                    return self._admit_records(region, change, administration)
                except QleaseError as error:
                    return AdmissionOutcome(error.to_detail())
            case UpdateRecord(record):
                if (old := self._find_own_record(region, record.program_id)) and old.revision == record.revision:
                    self._transfer_record(region, record)
            case EndRuns(program_ids):
                for program_id in program_ids:
                    if old := self._find_own_record(region, program_id):
                        self._put_record(replace(_release_devices(old), is_sampling=True))
            case RemoveRecords(program_ids):
                for program_id in program_ids:
                    if self._find_own_record(region, program_id):
                        self._remove_record(program_id)
            case RevokeHold(program_id, commit_timeout_s):
                if (old := self._programs.get(program_id)) and region in old.holders:
                    self._suspend_record(replace(old, commit_timeout_s=max(old.commit_timeout_s, commit_timeout_s)))
        return None

    def _admit_records(self, region: int, change: AdmitRecords, administration: Administration) -> AdmissionOutcome:
        user, programs = change.records[0].user, self._programs
        administration.authorize_caller(change.caller_token_hash, user)
        duplicate_ids = [record.program_id for record in change.records if record.program_id in programs]
        if any(programs[program_id].is_provisional for program_id in duplicate_ids):
            raise UnavailableError("the regions are still deciding on an earlier request for this program")
        records = [record for record in change.records if record.program_id not in programs]
        quota, count = administration.users.get(user, User(user)).max_active_programs, self._counts[user]
        if records and not change.is_early and quota is not None and count + len(records) > quota:
            message = f"quota: user {user} has {count} unfinished programs, and max_active_programs is {quota}"
            raise OverloadedError(message, _RETRY_AFTER_S, "quota")
        for other_region in change.other_regions if records else ():
            self._check_queue(other_region, user, change.max_queued_count)
        for record in records:
            self._transfer_record(region, record)
        return AdmissionOutcome(None, duplicate_ids)

    def _check_queue(self, region: int, user: str, max_count: int) -> None:
        records = self._records[region].values()
        users = [item.user for item in records if item.region == region and not (item.placement or item.is_sampling)]
        if users and exceeds_share(users.count(user) + 1, len(users) + 1, max_count):
            message = (
                f"queue: the program also needs region {region}, whose queue holds {len(users)} of {max_count} "
                f"programs, {users.count(user)} of user {user}"
            )
            raise OverloadedError(message, _RETRY_AFTER_S, "queue")

    def _set_regions(self, processor_regions: tuple[int, ...]) -> None:
        """A running program goes to the last of its regions, and the others hold it."""
        self.assignments.processor_regions, self.assignments.owners = processor_regions, {}
        for program_id, record in self._programs.items() if processor_regions else ():
            processors = record.placement.collect_processors() if record.placement else ()
            regions = sorted({processor_regions[processor] for processor in processors})
            *holders, region = regions or [record.region % (1 + max(processor_regions))]
            self._programs[program_id] = replace(record, region=region, holders=tuple(holders), reserved_placement=None)
        self._build_indexes()

    def _find_own_record(self, region: int, program_id: str) -> CatalogEntry | None:
        record = self._programs.get(program_id)
        return record if record is not None and record.region == region else None

    def _transfer_record(self, region: int, record: CatalogEntry) -> None:
        self._put_record(record if record.region == region else replace(record, revision=self._allocate_revision()))

    def _suspend_record(self, record: CatalogEntry) -> None:
        version = max(record.version + 1, self._time_us) if record.placement else record.version
        self._put_record(replace(_release_devices(record), version=version, revision=self._allocate_revision()))

    def _allocate_revision(self) -> int:
        self.assignments.revision = max(self.assignments.revision + 1, self._time_us)
        return self.assignments.revision

    def _build_indexes(self) -> None:
        self._records: defaultdict[int, dict[str, CatalogEntry]] = defaultdict(dict)
        self._counts: Counter[str] = Counter()
        self._unchecked_counts: Counter[str] = Counter()
        for record in self._programs.values() if self.assignments.processor_regions else ():
            self._index_record(record, 1)

    def _put_record(self, record: CatalogEntry) -> None:
        if (old := self._programs.get(record.program_id)) is not None:
            self._index_record(old, -1)
        if record.revision != (old.revision if old else 0):
            self.changed_regions.add(record.region)
        self._programs[record.program_id] = record
        self._index_record(record, 1)

    def _remove_record(self, program_id: str) -> None:
        self._index_record(self._programs.pop(program_id), -1)

    def _index_record(self, record: CatalogEntry, sign: int) -> None:
        self.changed_regions.update(record.holders)
        for region in (record.region, *record.holders):
            if sign > 0:
                self._records[region][record.program_id] = record
            else:
                del self._records[region][record.program_id]
        for counts in (self._counts, self._unchecked_counts)[: 1 + record.is_adopted]:
            counts[record.user] += sign
            if not counts[record.user]:
                del counts[record.user]


def _release_devices(record: CatalogEntry) -> CatalogEntry:
    return replace(record, placement=None, reserved_placement=None, holders=())
