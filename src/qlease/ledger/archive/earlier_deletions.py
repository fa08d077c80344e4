"""Repeats, in a restored or copied shard, the deletions of programs that were archived only after its backup.

Such a shard has those programs on its disks or in bundles of its own, and no pointer to the bundles with their markers.
"""

import contextlib
from functools import partial

from qlease.ledger.archive import bundles, registry
from qlease.ledger.archive.eraser import IDLE_S, Eraser
from qlease.ledger.archive.fetcher import FETCH_TIMEOUT_NS
from qlease.ledger.archive.ownership import Ownership
from qlease.ledger.archive.reader import ArchiveReader
from qlease.ledger.archive.uploads import StoreAccess
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.leader.tasks import Future
from qlease.ledger.state.commands import Evict, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.model.errors import ArchiveDamagedError, UnavailableError


class UncheckedProgramError(UnavailableError):
    """Await `EarlierDeletions.wait_for_check`, and read again."""


class EarlierDeletions:
    """Reads the present store once in a term, and again after a take-over.

    `pending_ids` are the deleted programs that the shard still has. One that runs is deleted once it has finished.
    """

    def __init__(
        self,
        access: StoreAccess,
        state: LedgerState,
        deleter: ProgramDeleter,
        ownership: Ownership,
        reader: ArchiveReader,
        eraser: Eraser,
    ) -> None:
        self.pending_ids: set[str] = set()
        self._access = access
        self._state = state
        self._deleter = deleter
        self._ownership = ownership
        self._reader = reader
        self._eraser = eraser
        # By URL, the instance and the `take_over_count` with which it was read.
        self._read_versions: dict[str, tuple[str, int]] = {}
        self._checked: Future[None] = Future()

    def check_program(self, submitted_us: int) -> None:
        """Raise if an earlier instance may have deleted the finished program that was submitted at `submitted_us`."""
        if (url := self._state.record.archive_policy.url) is None:
            return
        if url in (lineage := self._ownership.lineage).unchecked_urls and submitted_us < lineage.inherited_before_us:
            raise UncheckedProgramError("the deletions of earlier instances are being read from the archive")

    async def wait_for_check(self) -> None:
        if not await self._access.runner.wait_for(self._checked, FETCH_TIMEOUT_NS):
            raise UnavailableError(
                "this cluster is restored, copied or being upgraded, and has not read from its archive which programs "
                "were deleted since; if that store is gone, run `qlease archive set none`",
                retry_after_s=1.0,
            )

    async def delete_programs(self) -> float:
        """Return the seconds until the next step."""
        if (url := self._state.record.archive_policy.url) is not None:
            await self.read_store(url)
        for program_id in sorted(self.pending_ids):
            await self._delete_program(program_id)
        # A program that another task had locked, or that has just been closed, waits for the next step.
        is_unchecked = url in self._ownership.lineage.unchecked_urls
        is_read = url is not None and self._read_versions.get(url) == self._get_version()
        if url and is_unchecked and is_read and not any(map(self._state.program_store.find_program, self.pending_ids)):
            await self._ownership.record_checked_url(url)
            checked, self._checked = self._checked, Future()
            checked.set_outcome(None)
        return IDLE_S

    async def read_store(self, url: str) -> None:
        ownership, version = self._ownership, self._get_version()
        if ownership.is_founder or self._read_versions.get(url) == version:
            return
        found = await ownership.load_registry(url)
        lineage, instance = ownership.lineage, ownership.instance
        creators = [instance.group, *lineage.instance_ids]
        deleter_ids = {item for creator in creators for item in lineage.list_deleters(found, creator, instance.id)}
        for deleter_id in sorted(deleter_ids):
            list_ids = partial(registry.list_deletions, cluster_id=lineage.cluster_id, instance_id=deleter_id)
            deletions = await self._access.call_store(url, list_ids)
            for program_id, submitted_us in deletions.items():
                await self._access.runner.share_loop()
                if self._find_submission_us(program_id) == submitted_us:
                    self.pending_ids.add(program_id)
            if url in lineage.unchecked_urls:
                await self._delete_archived_programs(deletions, {instance.group, lineage.founder_id, deleter_id})
        self._read_versions[url] = version

    def _get_version(self) -> tuple[str, int]:
        return self._ownership.instance.id, self._ownership.take_over_count

    async def _delete_archived_programs(self, deletions: dict[str, int], marked_creators: set[str | None]) -> None:
        """The deleter has put markers into the bundles of `marked_creators`, so those are not read."""
        numbers = set()
        for program_id in deletions:
            await self._access.runner.share_loop()
            numbers.update(self._reader.index.list_periods(program_id))
        for period in filter(None, map(self._reader.rows.find_period, sorted(numbers))):
            for bundle in period.bundles:
                if bundle.program_count and registry.get_creator(bundle.prefix) not in marked_creators:
                    with contextlib.suppress(ArchiveDamagedError):
                        read_manifest = partial(bundles.read_manifest, bundle=bundle)
                        entries = (await self._access.call_store(bundle.url, read_manifest)).programs
                        deleted = {
                            key: item for key, item in entries.items() if deletions.get(key) == item.submitted_us
                        }
                        await self._eraser.delete_entries(period.number, deleted)

    async def _delete_program(self, program_id: str) -> None:
        """A later step finds the program gone, and removes it from `pending_ids`."""
        if (live := self._state.programs.get(program_id)) is not None:
            if live.record.finished_us is not None:
                await self._access.runner.commit(encode_command(Evict(program_id, None)))
        elif (closed := self._state.program_store.find_program(program_id)) is None:
            self.pending_ids.remove(program_id)
        elif program_id not in self._deleter.locked_ids:
            self._deleter.delete_program(closed)
            await self._deleter.wait_for_garbage_collection()

    def _find_submission_us(self, program_id: str) -> int | None:
        if (live := self._state.programs.get(program_id)) is not None:
            return live.record.submitted_us
        closed = self._state.program_store.find_program(program_id)
        return None if closed is None else round(closed.status.submitted_at * 1e6)
