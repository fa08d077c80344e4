"""Repeats, in a restored or copied shard, the deletions of programs that were archived only after its backup.

Such a shard has those programs on its disks, and no pointer to the bundles that have their markers.
"""

from functools import partial

from qlease.ledger.archive import registry
from qlease.ledger.archive.eraser import IDLE_S
from qlease.ledger.archive.ownership import Ownership
from qlease.ledger.archive.uploads import StoreAccess
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.state.commands import Evict, encode_command
from qlease.ledger.state.machine import LedgerState


class EarlierDeletions:
    """Reads the present store once in a term, and again after a take-over.

    `pending_ids` are the deleted programs that the shard still has. One that runs is deleted once it has finished.
    """

    def __init__(self, access: StoreAccess, state: LedgerState, deleter: ProgramDeleter, ownership: Ownership) -> None:
        self.pending_ids: set[str] = set()
        self._access = access
        self._state = state
        self._deleter = deleter
        self._ownership = ownership
        # By URL, the `take_over_count` at which it was read.
        self._read_counts: dict[str, int] = {}

    async def delete_programs(self) -> float:
        """Return the seconds until the next step."""
        if (url := self._state.record.archive_policy.url) is not None:
            await self.read_store(url)
        for program_id in sorted(self.pending_ids):
            await self._delete_program(program_id)
        return IDLE_S

    async def read_store(self, url: str) -> None:
        ownership = self._ownership
        lineage, instance_id, take_over_count = ownership.lineage, ownership.instance.id, ownership.take_over_count
        if lineage.instance_ids == [instance_id] or self._read_counts.get(url) == take_over_count:
            return
        found = await ownership.load_registry(url)
        deleter_ids = {item for key in lineage.instance_ids for item in lineage.list_deleters(found, key, instance_id)}
        for deleter_id in sorted(deleter_ids):
            list_ids = partial(registry.list_deletions, cluster_id=lineage.cluster_id, instance_id=deleter_id)
            for program_id, submitted_us in (await self._access.call_store(url, list_ids)).items():
                await self._access.runner.share_loop()
                if self._find_submission_us(program_id) == submitted_us:
                    self.pending_ids.add(program_id)
        self._read_counts[url] = take_over_count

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
