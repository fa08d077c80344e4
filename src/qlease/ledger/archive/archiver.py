"""The jobs with which a shard's leader changes its archive. They run one at a time, and only they write its rows.

Each change takes three steps: commit a row that names its prefix, upload and verify objects, and commit the rows that
point to them. A failed rewrite leaves unused objects, which its `Sweep` deletes. A failed first upload is repeated as
a later generation with the content of its `PendingBundle`, because a copy of the cluster may have committed it.
"""

import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Final

from msgspec.structs import replace

from qlease.ledger.archive import bundles
from qlease.ledger.archive.bundles import Bundle, Manifest
from qlease.ledger.archive.periods import ERASURE_PREFIX, PENDING_KEY, Erasure, PendingBundle, Period, Summary, Sweep
from qlease.ledger.archive.reader import ArchiveReader
from qlease.ledger.archive.tombstone_scan import TombstoneScan
from qlease.ledger.archive.uploads import BundleUpload, StoreAccess
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.state.commands import Delete, UpdateArchive, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.records import RowWrite
from qlease.ledger.stored.programs import decode_program
from qlease.model.errors import QleaseError
from qlease.model.time_units import SECOND
from qlease.protocol.archive import ArchiveStatus, compute_slack_s
from qlease.protocol.layout import get_group_name
from qlease.storage.encoding import CorruptionError
from qlease.storage.object_store import REQUEST_TIMEOUT_S
from qlease.storage.records.rows import HORIZON_KEY

# One log entry drops the programs of a bundle.
MAX_BUNDLE_PROGRAMS = 512
# A bundle takes no further program once it has this size.
BUNDLE_BYTES: Final = 64 << 20
# An upload of an abandoned attempt, or of an earlier leader, has ended after this time.
SWEEP_DELAY_S: Final = 2 * REQUEST_TIMEOUT_S
_IDLE_S: Final = 1.0
_MAX_RETRY_DELAY_S: Final = 30.0
# An error is reported until its job has not failed for this long.
_ERROR_LIFETIME_NS: Final = 5 * SECOND
_SWEEPS_PER_STEP: Final = 16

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
    def __init__(self, access: StoreAccess, state: LedgerState, reader: ArchiveReader, deleter: ProgramDeleter) -> None:
        self._access = access
        self._runner = access.runner
        self._replica = access.runner.replica
        self._state = state
        self._reader = reader
        self._rows = reader.rows
        self._deleter = deleter
        self._summary = Summary()
        self._scan: TombstoneScan | None = None
        # A pass goes through the periods in descending order, so that a damaged one does not keep the others waiting.
        self._erased_period: int | None = None
        self._expired_start_us: int | None = None
        self._moved_ns: int | None = None
        steps = (self._move_programs, self._move_tombstones, self._erase_programs, self._expire_programs, self._sweep)
        self._jobs = list(map(_Job, steps))
        self._runner.start_task(self._run_jobs())

    def build_status(self) -> ArchiveStatus:
        summary, error = self._summary, next(filter(None, (job.error for job in self._jobs)), None)
        return ArchiveStatus(summary.program_count, summary.tombstone_count, summary.byte_count, error)

    async def _run_jobs(self) -> None:
        while not (self._state.record.archive_policy.url or self._state.record.archive_revision):
            await self._runner.sleep(SECOND)
        while True:
            for job in self._jobs:
                if self._runner.read_clock() >= job.due_ns:
                    await self._run_step(job)
            await self._runner.sleep(min(job.due_ns for job in self._jobs) - self._runner.read_clock())

    async def _run_step(self, job: _Job) -> None:
        try:
            self._summary = self._rows.get_summary()
            await self._flush_index()
            delay_s = _IDLE_S if self._state.record.is_awaiting_losses else await job.run_step()
        except CorruptionError:
            raise
        except QleaseError as error:
            if job.error is None:
                _logger.warning("a change of the archive failed, and will be retried: %s", error.message)
            delay_s = min(_IDLE_S * 2 ** min(job.failure_count, 10), _MAX_RETRY_DELAY_S)
            job.error, job.failure_count, job.failed_ns = (
                error.message,
                job.failure_count + 1,
                self._runner.read_clock(),
            )
        else:
            if self._runner.read_clock() - job.failed_ns > _ERROR_LIFETIME_NS:
                job.error, job.failure_count = None, 0
        job.due_ns = self._runner.read_clock() + round(delay_s * SECOND)

    async def _move_programs(self) -> float:
        await self._resolve_pending_bundle()
        policy, now_ns = self._state.record.archive_policy, self._runner.read_clock()
        slack_s = compute_slack_s(policy.after_s)
        if policy.url is None or (self._moved_ns is not None and now_ns - self._moved_ns < slack_s * SECOND):
            return _IDLE_S
        before_us = self._deleter.compute_time_before(policy.after_s)
        rows = self._state.records.scan("program/", None, before_us, MAX_BUNDLE_PROGRAMS, oldest_first=True)
        groups: dict[int, dict[str, int]] = {}
        byte_counts = Counter[int]()
        for _, submitted_us, value in rows:
            await self._runner.share_loop()
            number, program = self._choose_period(submitted_us).number, decode_program(value)
            if byte_counts[number] < BUNDLE_BYTES:
                byte_counts[number] += program.stored_bytes
                groups.setdefault(number, {})[program.status.id] = submitted_us
        for programs in groups.values():
            await self._add_bundle(PendingBundle(policy.url, self._draw_prefix(), programs))
        has_more = len(rows) == MAX_BUNDLE_PROGRAMS or sum(map(len, groups.values())) < len(rows)
        self._moved_ns = None if has_more or not rows else now_ns
        return 0 if has_more else _IDLE_S

    async def _move_tombstones(self) -> float:
        """Move the ledger's tombstones to a bundle, and have the record store purge them and its own."""
        await self._resolve_pending_bundle()
        if (url := self._state.record.archive_policy.url) is None:
            return _IDLE_S
        scan = self._scan = self._scan or TombstoneScan(self._runner, self._state.records.get_horizon())
        is_full = await scan.extend_scan()
        if not scan.is_worth_purging:
            return _IDLE_S
        if scan.tombstones:
            await self._add_bundle(PendingBundle(url, self._draw_prefix(), {}, scan.tombstones, scan.version))
        else:
            await self._commit_update(UpdateArchive([RowWrite(HORIZON_KEY, b"", "", scan.version)]))
            self._scan = TombstoneScan(self._runner, scan.version)
        return 0 if is_full else _IDLE_S

    def _choose_period(self, submitted_us: int) -> Period:
        """A program after the last period gets a new one."""
        period = self._rows.find_last_period(submitted_us + 1) if submitted_us <= self._summary.end_us else None
        return period or Period(self._summary.period_count, self._summary.end_us + 1)

    async def _add_bundle(self, pending: PendingBundle) -> None:
        await self._commit_writes([pending.build_write()])
        await self._write_bundle(pending)

    async def _resolve_pending_bundle(self) -> None:
        """Repeat an upload that has failed, or abandon it if the archive has another URL."""
        if (pending := self._rows.find_pending_bundle()) is None:
            return
        if pending.url != self._state.record.archive_policy.url:
            sweep = Sweep(pending.url, pending.prefix, 0)
            await self._commit_writes([RowWrite(PENDING_KEY, None), sweep.build_write(self._read_time_us())])
            return
        read_uploads = partial(bundles.read_earlier_uploads, prefix=pending.prefix)
        generation, deleted_ids = await self._access.call_store(pending.url, read_uploads)
        # A copy of the cluster has deleted these, and will read the new generation.
        for program_id in sorted(deleted_ids.intersection(pending.programs).difference(self._deleter.locked_ids)):
            if (program := self._state.program_store.find_program(program_id)) is not None:
                self._deleter.delete_program(program)
        await self._runner.commit()
        bundle = await self._write_bundle(pending, generation)
        await self._delete_unused_objects(bundle.url, bundle.prefix, bundle)

    async def _write_bundle(self, pending: PendingBundle, previous_generation: int | None = None) -> Bundle:
        """Upload and commit `pending`. `previous_generation` is None for the first attempt."""
        upload = self._create_upload(pending.url, pending.prefix, previous_generation or 0)
        upload.manifest.tombstones = dict(pending.tombstones)
        await upload.add_programs(pending.programs, self._state.records.get)
        bundle, entries = await upload.finish_bundle(), upload.manifest.programs
        period = self._choose_period(bundle.oldest_us) if entries else Period(self._summary.period_count, 0)
        command, byte_counts = UpdateArchive([RowWrite(PENDING_KEY, None)]), Counter[str]()
        if previous_generation is not None:
            command.writes.append(Sweep(bundle.url, bundle.prefix, period.number).build_write(self._read_time_us()))
        async with self._deleter.lock_programs(entries):
            for program_id, entry in entries.items():
                await self._runner.share_loop()
                byte_counts[entry.user] += entry.stored_bytes
                if (program := self._state.program_store.find_program(program_id)) is None:
                    erasure = Erasure(entry.user, entry.stored_bytes)
                    command.writes.append(erasure.build_write(program_id, period.number))
                else:
                    command.moved.append(Delete(program_id, program.result_starts, program.pair_starts, program.blobs))
            await self._add_user_writes(command, period.number, byte_counts, set(byte_counts))
            if pending.horizon is not None:
                command.writes.append(RowWrite(HORIZON_KEY, b"", "", pending.horizon))
            await self._commit_bundle(command, period, bundle, upload.manifest)
        if pending.horizon is not None:
            self._scan = TombstoneScan(self._runner, pending.horizon)
        await self._deleter.wait_for_garbage_collection()
        return bundle

    async def _erase_programs(self) -> float:
        self._erased_period = number = self._rows.find_last_erasure(self._erased_period)
        if number is None:
            return _IDLE_S
        if (period := self._rows.find_period(number)) is not None:
            await self._rewrite_period(period, 0)
        return 0

    async def _expire_programs(self) -> float:
        if (retention_s := self._state.record.retention_s) is None:
            return _IDLE_S
        overdue_us = self._deleter.compute_time_before(retention_s + compute_slack_s(retention_s))
        period = self._rows.find_last_period(min(self._expired_start_us or overdue_us, overdue_us), is_occupied=True)
        self._expired_start_us = None if period is None else period.start_us
        if period is None:
            return _IDLE_S
        if any(0 < bundle.oldest_us < overdue_us for bundle in period.bundles):
            await self._rewrite_period(period, self._deleter.compute_time_before(retention_s))
        return 0

    async def _rewrite_period(self, period: Period, expired_us: int) -> None:
        """Replace the erased programs, and those that were submitted before `expired_us`, by tombstones."""
        erased_ids, old_bundles = self._rows.list_erased_ids(period.number), list(period.bundles)
        users, byte_changes, removed = set[str](), Counter[str](), dict[str, bundles.ProgramEntry]()
        for index, bundle in enumerate(old_bundles):
            if not bundle.program_count:
                continue
            manifest = await self._access.call_store(bundle.url, partial(bundles.read_complete_manifest, bundle=bundle))
            entries = {
                program_id: entry
                for program_id, entry in manifest.programs.items()
                if program_id in erased_ids or entry.submitted_us < expired_us
            }
            users.update(entry.user for program_id, entry in manifest.programs.items() if program_id not in entries)
            if entries or len(manifest.programs) != bundle.program_count:
                sweep = Sweep(bundle.url, bundle.prefix, period.number)
                await self._commit_writes([sweep.build_write(self._read_time_us())])
                upload = self._create_upload(bundle.url, bundle.prefix, manifest.generation)
                await upload.copy_bundle(manifest, entries)
                period.bundles[index] = await upload.finish_bundle()
                removed |= entries
        async with self._deleter.lock_programs(removed):
            erased_ids |= self._rows.list_erased_ids(period.number).intersection(removed)
            command = UpdateArchive([RowWrite(ERASURE_PREFIX + program_id, None) for program_id in sorted(erased_ids)])
            for program_id, entry in removed.items():
                byte_changes[entry.user] -= entry.stored_bytes
                if program_id not in erased_ids:
                    command.deleted_ids.append(program_id)
                    command.released_bytes[entry.user] = command.released_bytes.get(entry.user, 0) + entry.stored_bytes
            await self._add_user_writes(command, period.number, byte_changes, users)
            command.writes.append(period.build_write())
            await self._commit_update(command, period.bundles, old_bundles)
        for bundle in period.bundles:
            if bundle not in old_bundles:
                await self._delete_unused_objects(bundle.url, bundle.prefix, bundle)

    async def _sweep(self) -> float:
        sweeps = self._rows.list_sweeps(self._deleter.compute_time_before(SWEEP_DELAY_S), _SWEEPS_PER_STEP)
        writes = []
        try:
            for sweep in sweeps:
                # One that fails goes to the end of the queue.
                writes.append(sweep.build_write(self._read_time_us()))
                period = self._rows.find_period(sweep.period)
                bundle = (
                    next((item for item in period.bundles if item.prefix == sweep.prefix), None) if period else None
                )
                await self._delete_unused_objects(sweep.url, sweep.prefix, bundle)
                writes[-1] = sweep.build_write(None)
        except QleaseError:
            await self._commit_writes(writes)
            raise
        if writes:
            await self._commit_writes(writes)
        return 0 if len(sweeps) == _SWEEPS_PER_STEP else _IDLE_S

    async def _delete_unused_objects(self, url: str, prefix: str, bundle: Bundle | None) -> None:
        await self._access.call_store(url, partial(bundles.delete_unused_objects, prefix=prefix, bundle=bundle))

    async def _flush_index(self) -> None:
        while full_paths := self._summary.full_paths:
            writes, new_paths = self._reader.index.plan_flush(full_paths[-1])
            await self._commit_update(UpdateArchive(writes), full_paths=[*full_paths[:-1], *new_paths])

    def _draw_prefix(self) -> str:
        name = self._replica.environment.random.randbytes(12).hex()
        return f"{get_group_name(self._replica.name)}/{name[:2]}/{name[2:]}"

    def _read_time_us(self) -> int:
        return self._replica.read_log_time() // 1000

    async def _commit_writes(self, writes: list[RowWrite]) -> None:
        await self._runner.commit(encode_command(UpdateArchive(writes)))

    def _create_upload(self, url: str, prefix: str, previous_generation: int) -> BundleUpload:
        return BundleUpload(self._access, url, prefix, max(self._read_time_us(), previous_generation + 1))

    async def _add_user_writes(
        self, command: UpdateArchive, period: int, byte_changes: Counter[str], users: set[str]
    ) -> None:
        for write in self._rows.plan_user_writes(period, byte_changes, users):
            command.writes.append(write)
            await self._runner.share_loop()

    async def _commit_bundle(self, command: UpdateArchive, period: Period, bundle: Bundle, manifest: Manifest) -> None:
        period.bundles.append(bundle)
        writes, full_paths = self._reader.index.plan_insertion(
            [*manifest.programs, *manifest.tombstones], period.number
        )
        command.writes += [*writes, period.build_write()]
        end_us = max([self._summary.end_us, *(entry.submitted_us for entry in manifest.programs.values())])
        period_count = max(self._summary.period_count, period.number + 1)
        full_paths = [*self._summary.full_paths, *full_paths]
        await self._commit_update(command, [bundle], end_us=end_us, period_count=period_count, full_paths=full_paths)

    async def _commit_update(
        self, command: UpdateArchive, added: Sequence[Bundle] = (), removed: Sequence[Bundle] = (), **fields: object
    ) -> None:
        """Commit `command` with a summary that has `fields`, and counts the bundles `added` instead of `removed`."""
        summary = replace(self._summary, **fields)
        for sign, changed_bundles in ((1, added), (-1, removed)):
            for bundle in changed_bundles:
                summary.count_bundle(bundle, sign)
        command.writes.append(summary.build_write())
        await self._runner.commit(encode_command(command))
        self._summary = summary
