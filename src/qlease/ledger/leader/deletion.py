"""Deletes closed programs, for their users and by retention.

The state machine never reads the record store, so a command says what it removes. Each command therefore holds a lock
on its programs, from the read on which it rests until it is applied. For the same reason nothing expires while a
new retention period is in the log but not applied, so that every deletion is logged under the period that it used.
"""

import contextlib
from collections.abc import AsyncIterator, Callable, Collection
from typing import Final

from qlease.ledger.archive.periods import Erasure
from qlease.ledger.archive.reader import ArchivedProgram, ArchiveReader
from qlease.ledger.leader.tasks import TaskRunner
from qlease.ledger.state import access, commands
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.programs import ClosedProgram
from qlease.model.errors import UnavailableError
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import Caller

RETENTION_INTERVAL_NS: Final = SECOND
# One log entry deletes this many programs.
RETENTION_BATCH_SIZE: Final = 100


class ProgramDeleter:
    """The deletions of one term. `change_count` rises whenever a lock ends, and so after each deletion."""

    def __init__(self, runner: TaskRunner, state: LedgerState, archive: ArchiveReader) -> None:
        self.locked_ids: set[str] = set()
        self.change_count = 0
        self._proposed_retention_version = 0
        self._archive = archive
        self._runner = runner
        self._state = state
        runner.start_task(self._run_retention())

    def delete_program(
        self, program: ClosedProgram, caller: Caller | None = None, on_applied: Callable[[object], None] | None = None
    ) -> None:
        """`program` was read in this step, and is not locked. An archived one may raise `CacheMissError`."""
        if isinstance(program, ArchivedProgram):
            if (error := access.find_caller_error(self._state.record, caller)) is not None:
                raise error
            # A restored backup has only this record of the deletion.
            self._archive.store_marker(program)

        def release_lock(result: object) -> None:
            self.locked_ids.remove(program.status.id)
            self.change_count += 1
            if on_applied is not None:
                on_applied(result)

        self.locked_ids.add(program.status.id)
        self._runner.replica.propose(commands.encode_command(_build_command(program, caller)), release_lock)

    @contextlib.asynccontextmanager
    async def lock_programs(self, program_ids: Collection[str]) -> AsyncIterator[None]:
        while not self.locked_ids.isdisjoint(program_ids):
            await self._runner.commit()
        self.locked_ids.update(program_ids)
        try:
            yield
        finally:
            self.locked_ids.difference_update(program_ids)
            self.change_count += bool(program_ids)

    def compute_time_before(self, age_s: float) -> int:
        """Return the log time in microseconds since which `age_s` have certainly passed."""
        return max(self._runner.replica.compute_time_before(round(age_s * SECOND)) // 1000, 0)

    def note_retention_change(self, version: int) -> None:
        """Call this in the step that proposes the retention period of `version`."""
        self._proposed_retention_version = max(self._proposed_retention_version, version)

    def compute_expiry_us(self) -> int:
        """Return the submission time before which a command that is proposed in this step may delete programs."""
        record = self._state.record
        if record.retention_s is None or record.retention_version < self._proposed_retention_version:
            return 0
        return self.compute_time_before(record.retention_s)

    async def wait_for_garbage_collection(self) -> None:
        """Keep the rows that await their deletion, which are part of each snapshot and delta, few."""
        await self._runner.commit()
        while self._state.record.blobs.garbage:
            await self._runner.commit()

    async def _run_retention(self) -> None:
        while True:
            await self._runner.sleep(RETENTION_INTERVAL_NS)
            with contextlib.suppress(UnavailableError):
                while self._delete_expired_programs() == RETENTION_BATCH_SIZE:
                    await self.wait_for_garbage_collection()

    def _delete_expired_programs(self) -> int:
        if not (before_us := self.compute_expiry_us()):
            return 0
        expired = self._state.program_store.list_programs(None, before_us, RETENTION_BATCH_SIZE, oldest_first=True)
        for program in expired:
            if program.status.id not in self.locked_ids:
                self.delete_program(program)
        return len(expired)


def _build_command(program: ClosedProgram, caller: Caller | None) -> commands.Command:
    program_id, user = program.status.id, program.status.user
    if isinstance(program, ArchivedProgram):
        write = Erasure(user, program.stored_bytes).build_write(program_id, program.period)
        return commands.UpdateArchive([write], [], [program_id], {user: program.stored_bytes}, caller)
    return commands.Delete(
        program_id, program.result_starts, program.pair_starts, program.blobs, caller, {user: program.stored_bytes}
    )
