"""The archiver's jobs for deleted programs. Each step returns the seconds until the next.

A deletion is first an `Erasure` row, which ends the program for its user. Only a committed row leads to a rewrite, and
only the owner of a bundle rewrites it. Any other instance follows the owner's generations.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from typing import Final

from qlease.ledger.archive import bundles, periods
from qlease.ledger.archive.bundles import Bundle, Manifest, ProgramEntry
from qlease.ledger.archive.periods import ERASURE_PREFIX, Erasure, Origin, Period
from qlease.ledger.archive.registry import get_creator
from qlease.ledger.archive.writer import ArchiveWriter, Recount
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.state.commands import UpdateArchive, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.records import RowWrite
from qlease.ledger.stored.programs import DELETED_TOMBSTONE
from qlease.model.errors import QleaseError
from qlease.protocol.archive import compute_slack_s
from qlease.storage.object_store import REQUEST_TIMEOUT_S

IDLE_S: Final = 1.0
# An upload of an abandoned attempt, or of an earlier leader, has ended after this time.
SWEEP_DELAY_S: Final = 2 * REQUEST_TIMEOUT_S
_SWEEPS_PER_STEP: Final = 16
# Every pass visits the periods whose erasures wait for a take-over again, so each such step is followed by a delay.
_DEFERRED_STEP_S: Final = 0.02


class Eraser:
    def __init__(self, writer: ArchiveWriter, state: LedgerState, deleter: ProgramDeleter) -> None:
        self._writer = writer
        self._access = writer.access
        self._runner = writer.access.runner
        self._rows = writer.rows
        self._ownership = writer.ownership
        self._state = state
        self._deleter = deleter
        # A pass goes through the periods in descending order, so that a damaged one does not keep the others waiting.
        self._erased_period: int | None = None
        self._expired_start_us: int | None = None
        self._followed_start_us: int | None = None
        # By period, the erasures that had to wait while the lineage had these foreign origins.
        self._deferred_counts: dict[int, int] = {}
        self._deferred_origins: list[Origin] = []

    def count_deferred_erasures(self) -> int:
        return sum(self._deferred_counts.values())

    async def erase_programs(self) -> float:
        self._erased_period = number = self._rows.find_last_erasure(self._erased_period)
        if number is None:
            return IDLE_S
        origins = self._ownership.lineage.foreign_origins
        is_deferred = self._deferred_counts.get(number) == len(self._rows.list_erased_ids(number))
        if is_deferred and origins == self._deferred_origins:
            return _DEFERRED_STEP_S
        if (period := self._rows.find_period(number)) is not None:
            await self._update_period(period)
        return 0

    async def expire_programs(self) -> float:
        if (retention_s := self._state.record.retention_s) is None:
            return IDLE_S
        overdue_us = self._deleter.compute_time_before(retention_s + compute_slack_s(retention_s))
        period = self._rows.find_last_period(min(self._expired_start_us or overdue_us, overdue_us), is_occupied=True)
        self._expired_start_us = None if period is None else period.start_us
        if period is None:
            return IDLE_S
        if len(self._rows.list_erased_ids(period.number)) >= sum(bundle.program_count for bundle in period.bundles):
            return _DEFERRED_STEP_S
        if any(0 < bundle.oldest_us < overdue_us for bundle in period.bundles):
            for bundle in (bundle for bundle in period.bundles if bundle.program_count):
                manifest = await self._access.call_store(bundle.url, partial(bundles.read_manifest, bundle=bundle))
                await self.delete_entries(period.number, manifest.programs, self._deleter.compute_expiry_us)
        return 0

    async def follow_owners(self) -> float:
        """Find what the owners of foreign bundles have deleted, in one period."""
        if self._ownership.lineage.foreign_origins:
            period = self._rows.find_last_period(self._followed_start_us, is_occupied=True)
            self._followed_start_us = None if period is None else period.start_us
            if period is not None:
                await self._update_period(period)
        return IDLE_S

    async def recount_bytes(self) -> float:
        """Release the bytes of programs that another instance has erased. A tombstone has no user and no size."""
        writer, size = self._writer, periods.PERIODS_PER_USER_ROW
        if not (groups := self._ownership.lineage.recount_groups):
            return IDLE_S
        if (recount := writer.recount) is None or recount.take_over_count != self._ownership.take_over_count:
            recount = writer.recount = Recount(groups[-1], groups[-1] * size, self._ownership.take_over_count)
        if recount.next_period < min((recount.group + 1) * size, writer.summary.period_count):
            if (period := self._rows.find_period(recount.next_period)) is not None:
                for entry in (await self._update_period(period)).values():
                    recount.byte_counts[entry.user] += entry.stored_bytes
            recount.next_period += 1
            return 0
        writes, released_bytes = [], {}
        for user in sorted({*self._state.record.user_bytes, *recount.byte_counts}):
            await self._runner.share_loop()
            row = self._rows.get_user_periods(recount.group, user)
            if excess_bytes := row.stored_bytes - recount.byte_counts[user]:
                row.stored_bytes, released_bytes[user] = recount.byte_counts[user], excess_bytes
                writes.append(row.build_write(recount.group, user))
        if recount.take_over_count != self._ownership.take_over_count:
            return 0
        command = self._ownership.change_lineage(recount_groups=[item for item in groups if item != recount.group])
        command.writes += writes
        command.released_bytes, writer.recount = released_bytes, None
        await self._runner.commit(encode_command(command))
        return 0

    async def sweep_prefixes(self) -> float:
        """Delete unused objects. A sweep that fails, or whose prefix is another instance's, goes to the queue's end."""
        writer, writes = self._writer, []
        sweeps = self._rows.list_sweeps(self._deleter.compute_time_before(SWEEP_DELAY_S), _SWEEPS_PER_STEP)
        try:
            for sweep in sweeps:
                writes.append(sweep.build_write(writer.read_time_us()))
                if not (await self._ownership.check_ownership(sweep.url, sweep.prefix))[0]:
                    continue
                period = self._rows.find_period(sweep.period)
                bundle = (
                    next((item for item in period.bundles if item.prefix == sweep.prefix), None) if period else None
                )
                await writer.delete_unused_objects(sweep.url, sweep.prefix, bundle)
                writes[-1] = sweep.build_write(None)
        except QleaseError:
            await writer.commit_writes(writes)
            raise
        if writes:
            await writer.commit_writes(writes)
        return 0 if len(sweeps) == _SWEEPS_PER_STEP else IDLE_S

    async def delete_entries(
        self, period: int, entries: Mapping[str, ProgramEntry], compute_limit_us: Callable[[], int] | None = None
    ) -> None:
        """Commit an erasure for each of `entries` that lacks one, if it was submitted before `compute_limit_us()`.

        That is evaluated in the step that proposes the command.
        """
        async with self._deleter.lock_programs(entries):
            erased_ids, command = self._rows.list_erased_ids(period), UpdateArchive([])
            limit_us = compute_limit_us and compute_limit_us()
            for program_id, entry in entries.items():
                if program_id not in erased_ids and (limit_us is None or entry.submitted_us < limit_us):
                    command.writes.append(Erasure(entry.user, entry.stored_bytes).build_write(program_id, period))
                    command.deleted_ids.append(program_id)
                    command.released_bytes[entry.user] = command.released_bytes.get(entry.user, 0) + entry.stored_bytes
            if command.writes:
                await self._runner.commit(encode_command(command))

    async def _update_period(self, period: Period) -> dict[str, ProgramEntry]:
        """Point `period` to its bundles' last generations, without the erased programs. Return those that remain."""
        old_bundles, remaining, removed_ids = list(period.bundles), dict[str, ProgramEntry](), list[str]()
        own_bundles, erased_ids = [], set[str]()
        for index, bundle in enumerate(old_bundles):
            if bundle.program_count:
                is_owner, period.bundles[index], manifest = await self._update_bundle(period.number, bundle)
                remaining |= manifest.programs
                if period.bundles[index] != bundle:
                    removed_ids += (key for key, value in manifest.tombstones.items() if value == DELETED_TOMBSTONE)
                    own_bundles += [period.bundles[index]] * is_owner
                if not is_owner:
                    erased_ids |= self._rows.list_erased_ids(period.number).intersection(manifest.programs)
        # A deletion that has read the old pointer commits before this, and any later one finds a tombstone.
        async with self._deleter.lock_programs(removed_ids):
            await self._commit_period(period, old_bundles, remaining, removed_ids)
        self._record_deferral(period.number, len(erased_ids))
        for bundle in own_bundles:
            await self._writer.delete_unused_objects(bundle.url, bundle.prefix, bundle)
        return remaining

    async def _update_bundle(self, period: int, bundle: Bundle) -> tuple[bool, Bundle, Manifest]:
        """Return whether this instance owns `bundle`, and the generation to which its period is to point."""
        is_owner, registry = await self._ownership.check_ownership(bundle.url, bundle.prefix)
        survey = await self._access.call_store(bundle.url, partial(bundles.survey_bundle, bundle=bundle))
        manifest, instance_id = survey.manifest, self._ownership.instance.id
        deleter_ids = self._ownership.lineage.list_deleters(registry, get_creator(bundle.prefix), instance_id)
        marked_ids = bundles.list_marked_ids(survey.object_names, deleter_ids)
        await self.delete_entries(period, {key: item for key, item in manifest.programs.items() if key in marked_ids})
        erased_ids = self._rows.list_erased_ids(period).intersection(manifest.programs) if is_owner else set()
        has_leftovers = survey.bundle != bundle and bundles.list_unused_objects(survey.object_names, manifest)
        if erased_ids or has_leftovers:
            await self._writer.commit_writes([self._writer.build_sweep_write(bundle.url, bundle.prefix, period)])
        if not erased_ids:
            return is_owner, survey.bundle, manifest
        upload = self._writer.create_upload(bundle.url, bundle.prefix, bundles.get_last_generation(survey.object_names))
        await upload.copy_bundle(manifest, erased_ids)
        return True, await self._writer.finish_upload(upload), upload.manifest

    async def _commit_period(
        self, period: Period, old_bundles: list[Bundle], remaining: dict[str, ProgramEntry], removed_ids: list[str]
    ) -> None:
        erasures = {key: item for key, item in self._rows.list_erasures(period.number).items() if key not in remaining}
        if not erasures and period.bundles == old_bundles:
            return
        command = UpdateArchive([period.build_write(), *(RowWrite(ERASURE_PREFIX + key, None) for key in erasures)])
        byte_changes = Counter[str]()
        for erasure in erasures.values():
            byte_changes[erasure.user] -= erasure.stored_bytes
        users = {entry.user for entry in remaining.values()}
        await self._writer.add_user_writes(command, period.number, byte_changes, users)
        if sum(bundle.program_count for bundle in old_bundles) != len(remaining) + len(erasures):
            command.deleted_ids = removed_ids
            command.writes += self._request_recount(period.number)
        await self._writer.commit_update(command, period.bundles, old_bundles)

    def _request_recount(self, period: int) -> list[RowWrite]:
        group, recount = period // periods.PERIODS_PER_USER_ROW, self._writer.recount
        if recount is not None and recount.group == group and period < recount.next_period:
            self._writer.recount = None
        groups = self._ownership.lineage.recount_groups
        return [] if group in groups else self._ownership.change_lineage(recount_groups=[*groups, group]).writes

    def _record_deferral(self, period: int, erasure_count: int) -> None:
        if (origins := self._ownership.lineage.foreign_origins) != self._deferred_origins:
            self._deferred_counts, self._deferred_origins = {}, origins
        self._deferred_counts[period] = erasure_count
        if not erasure_count:
            del self._deferred_counts[period]
