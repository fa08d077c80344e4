"""Erases deleted programs from *orphans*: bundles to which no period points, and which a later backup may need.

An earlier instance has begun them after this one's backup, or a change of the URL has interrupted their upload. Their
other programs stay. Each step returns the seconds until the next.
"""

import contextlib
from functools import partial
from typing import Final

from qlease.ledger.archive import bundles
from qlease.ledger.archive.bundles import BundleSurvey
from qlease.ledger.archive.eraser import IDLE_S
from qlease.ledger.archive.fetcher import Fetcher
from qlease.ledger.archive.periods import Orphan
from qlease.ledger.archive.reader import ArchiveReader
from qlease.ledger.archive.registry import get_creator
from qlease.ledger.archive.writer import ArchiveWriter
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.state.commands import encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.programs import DELETED_TOMBSTONE
from qlease.model.errors import ArchiveDamagedError
from qlease.storage.object_store import ObjectStore

# A pass looks up every program of every orphan, so one serves the deletions of this time.
_PASS_INTERVAL_S: Final = 10.0


class OrphanEraser:
    def __init__(
        self,
        writer: ArchiveWriter,
        state: LedgerState,
        reader: ArchiveReader,
        fetcher: Fetcher,
        deleter: ProgramDeleter,
    ) -> None:
        self._writer = writer
        self._access = writer.access
        self._ownership = writer.ownership
        self._state = state
        self._reader = reader
        self._fetcher = fetcher
        self._deleter = deleter
        # The directories that remain to be searched at `_scan_key`, a URL and a `take_over_count`.
        self._scan_key: tuple[str, int] | None = None
        self._directories: list[str] = []
        self._used_prefixes: set[str] = set()
        self._unvisited: list[Orphan] = []
        self._pass_key: tuple[int, int] | None = None

    async def find_orphans(self) -> float:
        """Search one directory of a store that has been taken over."""
        ownership = self._ownership
        if not ownership.lineage.unsearched_urls:
            return IDLE_S
        url, group = ownership.lineage.unsearched_urls[0], ownership.instance.group
        found = await ownership.load_registry(url)
        if (key := (url, ownership.take_over_count)) != self._scan_key:
            self._used_prefixes = {bundle.prefix async for bundle in ownership.iterate_bundles()}
            if (pending := self._reader.rows.find_pending_bundle()) is not None:
                self._used_prefixes.add(pending.prefix)
            self._directories = await self._access.call_store(url, lambda store: store.list_directories(group))
            self._scan_key = key
        if not self._directories:
            await self._access.runner.commit(
                encode_command(ownership.change_lineage(unsearched_urls=ownership.lineage.unsearched_urls[1:]))
            )
            return 0
        directory = f"{group}/{self._directories[-1]}"
        for name in await self._access.call_store(url, lambda store: store.list_directories(directory)):
            # The bundles of release 0.7.0 name no creator, and may be those of another cluster.
            creator = get_creator(prefix := f"{directory}/{name}")
            is_inherited = creator not in (group, ownership.instance.id) and prefix not in self._used_prefixes
            if is_inherited and found.get_owner(creator) == ownership.instance.id:
                await self._record_orphan(url, prefix)
        self._directories.pop()
        return 0

    async def erase_programs(self) -> float:
        """Visit one orphan. One that fails waits for the next pass."""
        if not self._unvisited:
            if (key := (self._deleter.change_count, self._ownership.take_over_count)) == self._pass_key:
                return IDLE_S
            self._unvisited, self._pass_key = self._reader.rows.list_orphans(), key
            if not self._unvisited:
                return IDLE_S
        pass_key, self._pass_key = self._pass_key, None
        orphan = self._unvisited.pop()
        records = await self._look_up_programs(orphan.program_ids)
        if deleted_ids := {key for key, record in records.items() if record == DELETED_TOMBSTONE}:
            await self._rewrite_orphan(orphan, deleted_ids)
        self._pass_key = pass_key
        return 0 if self._unvisited else _PASS_INTERVAL_S

    async def _record_orphan(self, url: str, prefix: str) -> None:
        if (survey := await self._access.call_store(url, partial(_survey_orphan, url, prefix))) is None:
            return
        entries = survey.manifest.programs
        records = await self._look_up_programs(list(entries))
        # A tombstone has no time. That of a later program is from another use of its key in this log.
        shared_us = self._ownership.lineage.get_last_shared_submission_us(get_creator(prefix))
        if known_ids := [
            key
            for key, item in entries.items()
            if records[key] == item.submitted_us
            or (records[key] == DELETED_TOMBSTONE and item.submitted_us <= shared_us)
        ]:
            await self._writer.commit_writes([Orphan(url, prefix, known_ids).build_write()])
            self._pass_key = None

    async def _rewrite_orphan(self, orphan: Orphan, deleted_ids: set[str]) -> None:
        url, prefix, writer = orphan.url, orphan.prefix, self._writer
        if not (await self._ownership.check_ownership(url, prefix))[0]:
            return
        remaining_ids = []
        if (survey := await self._access.call_store(url, partial(_survey_orphan, url, prefix))) is not None:
            bundle, remaining_ids = survey.bundle, [key for key in orphan.program_ids if key not in deleted_ids]
            if not deleted_ids.isdisjoint(survey.manifest.programs):
                upload = writer.create_upload(url, prefix, bundles.get_last_generation(survey.object_names))
                await upload.copy_bundle(survey.manifest, deleted_ids)
                bundle = await writer.finish_upload(upload)
            await writer.delete_unused_objects(url, prefix, bundle)
        await writer.commit_writes([Orphan(url, prefix, remaining_ids).build_write()])

    async def _look_up_programs(self, program_ids: list[str]) -> dict[str, int | bytes | None]:
        lookups = [partial(self._look_up_program, program_id) for program_id in program_ids]
        return dict(zip(program_ids, await self._fetcher.compute_values(self._access.runner, lookups), strict=True))

    def _look_up_program(self, program_id: str) -> int | bytes | None:
        """Return the program's submission time, or the value of its tombstone."""
        store = self._state.program_store
        if (live := self._state.programs.get(program_id)) is not None:
            return live.record.submitted_us
        if (closed := store.find_program(program_id)) is not None:
            return round(closed.status.submitted_at * 1e6)
        with contextlib.suppress(ArchiveDamagedError):
            location = store.find_tombstone(program_id) or self._reader.locate_program(program_id)
            if not isinstance(location, tuple):
                return location
            return self._reader.load_manifest(location[1]).programs[program_id].submitted_us
        return None


def _survey_orphan(url: str, prefix: str, store: ObjectStore) -> BundleSurvey | None:
    with contextlib.suppress(ArchiveDamagedError):
        return bundles.survey_prefix(store, url, prefix)
    return None
