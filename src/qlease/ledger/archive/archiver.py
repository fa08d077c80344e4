"""The jobs with which a shard's leader changes its archive. They run one at a time, and only they write its rows.

Each change takes three steps: commit a row that names its prefix, upload and verify objects, and commit the rows that
point to them. A failed rewrite leaves unused objects, which its `Sweep` deletes. A failed first upload is repeated as
a later generation with the content of its `PendingBundle`, because a later backup may have committed it.
"""

import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Final

from qlease.ledger.archive import bundles
from qlease.ledger.archive.bundles import Bundle, Manifest
from qlease.ledger.archive.earlier_deletions import EarlierDeletions
from qlease.ledger.archive.eraser import IDLE_S, Eraser
from qlease.ledger.archive.fetcher import Fetcher
from qlease.ledger.archive.orphans import OrphanEraser
from qlease.ledger.archive.ownership import Ownership, build_fenced_error
from qlease.ledger.archive.periods import PENDING_KEY, Erasure, Orphan, PendingBundle, Period
from qlease.ledger.archive.reader import ArchiveReader
from qlease.ledger.archive.registry import build_prefix, get_creator
from qlease.ledger.archive.tombstone_scan import TombstoneScan
from qlease.ledger.archive.uploads import StoreAccess
from qlease.ledger.archive.writer import ArchiveWriter
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.state.commands import Delete, UpdateArchive
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.records import RowWrite
from qlease.ledger.stored.programs import decode_program
from qlease.model.errors import QleaseError
from qlease.model.time_units import SECOND
from qlease.protocol.archive import ArchiveStatus, compute_slack_s
from qlease.protocol.layout import get_group_name
from qlease.storage.encoding import CorruptionError
from qlease.storage.records.rows import HORIZON_KEY

# One log entry drops the programs of a bundle.
MAX_BUNDLE_PROGRAMS = 512
# A bundle takes no further program once it has this size.
BUNDLE_BYTES: Final = 64 << 20
# A clone is recognized if its original has run for this long between the copy and the clone's start.
HEARTBEAT_INTERVAL_S: Final = 15.0
_MAX_RETRY_DELAY_S: Final = 30.0
# An error is reported until its job has not failed for this long.
_ERROR_LIFETIME_NS: Final = 5 * SECOND

_logger = logging.getLogger(__name__)


@dataclass
class _Job:
    """`run_step` returns the seconds until the next step."""

    run_step: Callable[[], Awaitable[float]]
    due_ns: int = 0
    failure_count: int = 0
    failed_ns: int = 0
    error: str | None = None


class Archiver:
    def __init__(
        self,
        access: StoreAccess,
        state: LedgerState,
        reader: ArchiveReader,
        fetcher: Fetcher,
        deleter: ProgramDeleter,
        ownership: Ownership,
    ) -> None:
        self._access = access
        self._runner = access.runner
        self._replica = access.runner.replica
        self._state = state
        self._reader = reader
        self._rows = reader.rows
        self._deleter = deleter
        self._ownership = ownership
        self._writer = ArchiveWriter(access, reader.rows, ownership)
        self._eraser = eraser = Eraser(self._writer, state, deleter)
        self.deletions = EarlierDeletions(access, state, deleter, ownership, reader, eraser)
        reader.check_program, reader.is_clone = self.deletions.check_program, ownership.is_clone
        self._scan: TombstoneScan | None = None
        self._moved_ns: int | None = None
        # The stores that have a task for their heartbeats after a change of the URL.
        self._watched_urls: set[str] = set()
        orphans = OrphanEraser(self._writer, state, reader, fetcher, deleter)
        steps = (
            self._store_heartbeat,
            self.deletions.delete_programs,
            self._move_programs,
            self._move_tombstones,
            eraser.expire_programs,
            eraser.erase_programs,
            eraser.recount_bytes,
            eraser.follow_owners,
            eraser.sweep_prefixes,
            orphans.find_orphans,
            orphans.erase_programs,
        )
        self._jobs = list(map(_Job, steps))
        self._runner.start_task(self._run_jobs())

    def build_status(self) -> ArchiveStatus:
        summary, unerased_count = self._writer.summary, self._eraser.count_deferred_erasures()
        return ArchiveStatus(
            summary.program_count - unerased_count,
            summary.tombstone_count,
            summary.byte_count,
            next(filter(None, (job.error for job in self._jobs)), None),
            bool(self._ownership.lineage.foreign_origins),
            unerased_count,
        )

    async def _run_jobs(self) -> None:
        if (instance := self._ownership.instance).is_restored or instance.has_own_directory_time:
            # Only the founder can be found without a row, so a backup must name any other instance.
            # A later leader with a replaced disk could not tell that its instance is the founder.
            await self._ownership.register_instance()
        while not (self._state.record.archive_policy.url or self._state.record.archive_revision):
            await self._runner.sleep(SECOND)
        while True:
            for job in self._jobs:
                if self._runner.read_clock() >= job.due_ns:
                    await self._run_step(job)
            await self._runner.sleep(min(job.due_ns for job in self._jobs) - self._runner.read_clock())

    async def _run_step(self, job: _Job) -> None:
        try:
            self._writer.summary = self._rows.get_summary()
            await self._ownership.register_instance()
            await self._flush_index()
            delay_s = IDLE_S if self._state.record.is_awaiting_losses else await job.run_step()
        except CorruptionError:
            raise
        except QleaseError as error:
            if job.error is None:
                _logger.warning("a change of the archive failed, and will be retried: %s", error.message)
            delay_s = min(IDLE_S * 2 ** min(job.failure_count, 10), _MAX_RETRY_DELAY_S)
            job.error, job.failure_count, job.failed_ns = (
                error.message,
                job.failure_count + 1,
                self._runner.read_clock(),
            )
        else:
            if self._runner.read_clock() - job.failed_ns > _ERROR_LIFETIME_NS:
                job.error, job.failure_count = None, 0
        job.due_ns = self._runner.read_clock() + round(delay_s * SECOND)

    async def _store_former_heartbeats(self, url: str) -> None:
        """A former store may have been shut down, so its calls delay no job, and its errors are not reported."""
        while True:
            while url == self._state.record.archive_policy.url:
                await self._runner.sleep(round(IDLE_S * SECOND))
            try:
                await self._ownership.store_heartbeat(url)
            except CorruptionError:
                raise
            except QleaseError as error:
                _logger.debug("the former archive has no new heartbeat: %s", error.message)
            await self._runner.sleep(round(HEARTBEAT_INTERVAL_S * SECOND))

    async def _store_heartbeat(self) -> float:
        for new_url in sorted(set(self._ownership.lineage.urls) - self._watched_urls):
            self._watched_urls.add(new_url)
            self._runner.start_task(self._store_former_heartbeats(new_url))
        if (url := self._state.record.archive_policy.url) is None:
            return IDLE_S
        await self._ownership.store_heartbeat(url)
        return HEARTBEAT_INTERVAL_S

    async def _move_programs(self) -> float:
        await self._resolve_pending_bundle()
        policy, now_ns = self._state.record.archive_policy, self._runner.read_clock()
        slack_s = compute_slack_s(policy.after_s)
        if policy.url is None or (self._moved_ns is not None and now_ns - self._moved_ns < slack_s * SECOND):
            return IDLE_S
        await self.deletions.read_store(policy.url)
        before_us = self._deleter.compute_time_before(policy.after_s)
        rows = self._state.records.scan("program/", None, before_us, MAX_BUNDLE_PROGRAMS, oldest_first=True)
        groups: dict[int, dict[str, int]] = {}
        byte_counts = Counter[int]()
        for _, submitted_us, value in rows:
            await self._runner.share_loop()
            number, program = self._choose_period(submitted_us).number, decode_program(value)
            if byte_counts[number] < BUNDLE_BYTES and program.status.id not in self.deletions.pending_ids:
                byte_counts[number] += program.stored_bytes
                groups.setdefault(number, {})[program.status.id] = submitted_us
        for programs in groups.values():
            await self._add_bundle(PendingBundle(policy.url, self._draw_prefix(), programs))
        has_more = len(rows) == MAX_BUNDLE_PROGRAMS or sum(map(len, groups.values())) < len(rows)
        self._moved_ns = None if has_more or not rows else now_ns
        return 0 if has_more and groups else IDLE_S

    async def _move_tombstones(self) -> float:
        """Move the ledger's tombstones to a bundle, and have the record store purge them and its own."""
        await self._resolve_pending_bundle()
        if (url := self._state.record.archive_policy.url) is None:
            return IDLE_S
        scan = self._scan = self._scan or TombstoneScan(self._runner, self._state.records.get_horizon())
        is_full = await scan.extend_scan()
        if not scan.is_worth_purging:
            return IDLE_S
        if scan.tombstones:
            await self._add_bundle(PendingBundle(url, self._draw_prefix(), {}, scan.tombstones, scan.version))
        else:
            await self._writer.commit_update(UpdateArchive([RowWrite(HORIZON_KEY, b"", "", scan.version)]))
            self._scan = TombstoneScan(self._runner, scan.version)
        return 0 if is_full else IDLE_S

    def _choose_period(self, submitted_us: int) -> Period:
        """A program after the last period gets a new one."""
        period = self._rows.find_last_period(submitted_us + 1) if submitted_us <= self._writer.summary.end_us else None
        return period or Period(self._writer.summary.period_count, self._writer.summary.end_us + 1)

    async def _add_bundle(self, pending: PendingBundle) -> None:
        await self._ownership.require_ownership(pending.url, pending.prefix)
        await self._writer.commit_writes([pending.build_write()])
        await self._write_bundle(pending)

    async def _resolve_pending_bundle(self) -> None:
        """Repeat an upload that has failed. Abandon it if the archive has another URL, or it cannot be completed."""
        if (pending := self._rows.find_pending_bundle()) is None:
            return
        if pending.url == self._state.record.archive_policy.url and await self._follow_earlier_uploads(pending):
            return
        sweep_write = self._writer.build_sweep_write(pending.url, pending.prefix, 0)
        orphan = Orphan(pending.url, pending.prefix, list(pending.programs))
        async with self._deleter.lock_programs(pending.programs):
            await self._writer.commit_writes([RowWrite(PENDING_KEY, None), sweep_write, orphan.build_write()])

    async def _follow_earlier_uploads(self, pending: PendingBundle) -> bool:
        """Apply the deletions under the prefix of `pending`. Return whether it was then committed.

        The owner of the prefix uploads again. Another instance can only use an upload that the owner has completed.
        """
        is_owner, registry = await self._ownership.check_ownership(pending.url, pending.prefix)
        creator, instance_id = get_creator(pending.prefix), self._ownership.instance.id
        if creator == instance_id and not is_owner:
            # The new owner may be sweeping this upload, so it is neither used nor abandoned.
            raise build_fenced_error(pending.url)
        deleter_ids = self._ownership.lineage.list_deleters(registry, creator, instance_id)
        read_uploads = partial(bundles.read_earlier_uploads, prefix=pending.prefix, deleter_ids=deleter_ids)
        generation, deleted_ids = await self._access.call_store(pending.url, read_uploads)
        for program_id in sorted(deleted_ids.intersection(pending.programs).difference(self._deleter.locked_ids)):
            if (program := self._state.program_store.find_program(program_id)) is not None:
                self._deleter.delete_program(program)
        await self._runner.commit()
        if is_owner:
            bundle = await self._write_bundle(pending, generation)
            await self._writer.delete_unused_objects(bundle.url, bundle.prefix, bundle)
            return True
        survey = await self._access.call_store(
            pending.url, partial(bundles.find_complete_upload, url=pending.url, prefix=pending.prefix)
        )
        if survey is not None:
            for name in (survey.bundle.manifest_name, *(pack.name for pack in survey.manifest.packs)):
                await self._access.verify_object(pending.url, pending.prefix, name)
            await self._commit_move(pending, survey.bundle, survey.manifest, has_earlier_uploads=True)
        return survey is not None

    async def _write_bundle(self, pending: PendingBundle, previous_generation: int | None = None) -> Bundle:
        """Upload and commit `pending`. `previous_generation` is None for the first attempt."""
        upload = self._writer.create_upload(pending.url, pending.prefix, previous_generation or 0)
        upload.manifest.tombstones = dict(pending.tombstones)
        await upload.add_programs(pending.programs, self._state.records.get)
        bundle = await self._writer.finish_upload(upload)
        await self._commit_move(pending, bundle, upload.manifest, has_earlier_uploads=previous_generation is not None)
        return bundle

    async def _commit_move(
        self, pending: PendingBundle, bundle: Bundle, manifest: Manifest, has_earlier_uploads: bool
    ) -> None:
        entries = manifest.programs
        period = self._choose_period(bundle.oldest_us) if entries else Period(self._writer.summary.period_count, 0)
        command, byte_counts = UpdateArchive([RowWrite(PENDING_KEY, None)]), Counter[str]()
        if has_earlier_uploads:
            command.writes.append(self._writer.build_sweep_write(bundle.url, bundle.prefix, period.number))
        async with self._deleter.lock_programs(entries):
            for program_id, entry in entries.items():
                await self._runner.share_loop()
                byte_counts[entry.user] += entry.stored_bytes
                if (program := self._state.program_store.find_program(program_id)) is None:
                    erasure = Erasure(entry.user, entry.stored_bytes)
                    command.writes.append(erasure.build_write(program_id, period.number))
                else:
                    command.moved.append(Delete(program_id, program.result_starts, program.pair_starts, program.blobs))
            await self._writer.add_user_writes(command, period.number, byte_counts, set(byte_counts))
            if pending.horizon is not None:
                command.writes.append(RowWrite(HORIZON_KEY, b"", "", pending.horizon))
            await self._commit_bundle(command, period, bundle, manifest)
        if pending.horizon is not None:
            self._scan = TombstoneScan(self._runner, pending.horizon)
        await self._deleter.wait_for_garbage_collection()

    async def _flush_index(self) -> None:
        while full_paths := self._writer.summary.full_paths:
            writes, new_paths = self._reader.index.plan_flush(full_paths[-1])
            await self._writer.commit_update(UpdateArchive(writes), full_paths=[*full_paths[:-1], *new_paths])

    def _draw_prefix(self) -> str:
        random_name = self._replica.environment.random.randbytes(12).hex()
        return build_prefix(get_group_name(self._replica.name), self._ownership.instance.id, random_name)

    async def _commit_bundle(self, command: UpdateArchive, period: Period, bundle: Bundle, manifest: Manifest) -> None:
        period.bundles.append(bundle)
        writes, full_paths = self._reader.index.plan_insertion(
            [*manifest.programs, *manifest.tombstones], period.number
        )
        command.writes += [*writes, period.build_write()]
        end_us = max([self._writer.summary.end_us, *(entry.submitted_us for entry in manifest.programs.values())])
        period_count = max(self._writer.summary.period_count, period.number + 1)
        full_paths = [*self._writer.summary.full_paths, *full_paths]
        await self._writer.commit_update(
            command, [bundle], end_us=end_us, period_count=period_count, full_paths=full_paths
        )
