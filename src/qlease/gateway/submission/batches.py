"""The path of a batch's submission: one compilation, one admission of all programs, then their creation.

The first program is created before the others, and from then on the batch exists: a request that cannot create the rest
has an unknown outcome, and its retry creates those that are missing. A tombstone keeps both from creating a program of
a batch that was cancelled or deleted meanwhile.
"""

import asyncio
import hashlib
import secrets
from collections.abc import Awaitable, Iterable
from itertools import repeat
from typing import TypeVar

from qlease.compiler.payload import CompileResponse
from qlease.gateway.backend import Backend
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.submission.batch_members import BatchMembers
from qlease.gateway.submission.programs import SubmissionAttempt, SubmissionRequest, Submitter
from qlease.gateway.submission.refusals import convert_refusal, offer_retry_key
from qlease.model.batch import MAX_PROGRAMS, derive_member_id, list_member_ids
from qlease.model.errors import ConflictError, OverloadedError, UnavailableError
from qlease.model.program import ProgramStatus
from qlease.protocol.blobs import MAX_BATCH_COST
from qlease.protocol.ledger_api import GetRefusal, HasTombstone, StoredRefusal

T = TypeVar("T")

_PARTLY_STORED = "the batch is partly stored: "


class BatchSubmitter:
    def __init__(self, backend: Backend, submitter: Submitter, health: HealthMonitor) -> None:
        self._backend = backend
        self._submitter = submitter
        self._health = health

    async def submit_batch(self, request: SubmissionRequest) -> BatchMembers:
        """Return the batch once each of its programs is replicated, or has a tombstone."""
        key = request.idempotency_key or secrets.token_hex(16)
        digests = await self._submitter.digester.compute_digests(request.identity.user.name, request.body)
        with offer_retry_key(key):
            # No key of a program contains a line feed.
            attempt = await self._submitter.create_attempt(request, f"batch\n{key}", digests)
            result = await self._submitter.run_attempt(attempt, self._accept_batch)
            if isinstance(result, BatchMembers):
                return result
            with convert_refusal(_PARTLY_STORED):
                return await self._complete_batch(attempt, result)

    async def _accept_batch(self, attempt: SubmissionAttempt) -> BatchMembers:
        submitter, user, layout = self._submitter, attempt.request.identity.user, self._backend.layout
        # A batch must fit the user's quota of active programs, and should leave capacity in the queue for other users.
        capacity = layout.settings.max_running_programs + layout.settings.max_queued_programs // 2
        max_count = max(1, min(user.max_active_programs or MAX_PROGRAMS, MAX_PROGRAMS, capacity))
        compiled = await submitter.compile_batch(attempt, max_count)
        attempts = _list_attempts(attempt, len(compiled))
        for shard in {layout.get_shard(item.program_id) for item in attempts}:
            if await self._health.is_shard_unreachable(shard):
                error_type = UnavailableError if attempt.request.may_be_retry else OverloadedError
                message = f"shard: ledger shard {shard}, which would store a part of the batch, is unreachable"
                raise error_type(message, 1.0, "shard")
        async with submitter.storage_quotas.reserve_storage(user, compiled):
            return await self._create_batch(attempts, compiled)

    async def _create_batch(self, attempts: list[SubmissionAttempt], compiled: list[CompileResponse]) -> BatchMembers:
        submitter, attempt = self._submitter, attempts[0]
        admission = await submitter.admit_batch(attempts, compiled)
        # A controller computes ahead, so a run that starts just before the others delays them by up to its length.
        # A small first program is therefore stored without its placement, and sent again with the others.
        is_deferred = len(compiled) > 1 and compiled[0].program.cost <= MAX_BATCH_COST
        first_admission = admission._replace(placements={}) if is_deferred else admission
        async with submitter.hold_admissions(attempts):
            first_program = await submitter.create_program(attempt, compiled[0].program, first_admission, is_first=True)
            if len(list_member_ids(first_program)) != len(compiled):
                raise UnavailableError("another request with this key has divided the batch differently")
            members = BatchMembers([item.program_id for item in attempts], {first_program.id: first_program})
            with convert_refusal(_PARTLY_STORED):
                start = 0 if is_deferred and first_program.id in admission.placements else 1
                programs = (item.program for item in compiled[start:])
                creations = map(submitter.create_program, attempts[start:], programs, repeat(admission))
                await self._collect_members(members, attempts[start:], creations)
                if members.deleted_ids:
                    await self._refresh_first_program(members, attempt)
        return members

    async def _complete_batch(self, attempt: SubmissionAttempt, first_program: ProgramStatus) -> BatchMembers:
        """Create the programs that an earlier request has not."""
        submitter = self._submitter
        members = BatchMembers(list_member_ids(first_program), {first_program.id: first_program})
        attempts = _list_attempts(attempt, len(members.ids))
        await self._collect_members(members, attempts[1:], map(submitter.find_program, attempts[1:]))
        if uncreated_ids := set(members.list_uncreated_ids()):
            compiled = await submitter.compile_batch(attempt, len(attempts), is_accepted=True)
            rows = [row for row in zip(attempts, compiled, strict=True) if row[0].program_id in uncreated_ids]
            attempts = await asyncio.gather(*(self._acknowledge_lapse(row[0]) for row in rows))
            compiled = [row[1] for row in rows]
            async with submitter.storage_quotas.reserve_storage(attempt.request.identity.user, compiled):
                admission = await submitter.admit_batch(attempts, compiled)
                async with submitter.hold_admissions(attempts):
                    programs = (item.program for item in compiled)
                    creations = map(submitter.create_program, attempts, programs, repeat(admission))
                    await self._collect_members(members, attempts, creations)
            if members.deleted_ids:
                await self._refresh_first_program(members, attempt)
        return members

    async def _acknowledge_lapse(self, member: SubmissionAttempt) -> SubmissionAttempt:
        """A later program has a refusal only if its admission has lapsed. The caller must get a new one afterwards."""
        refusal = await self._backend.call_shard(member.program_id, GetRefusal(member.program_id), StoredRefusal | None)
        return member if refusal is None else member._replace(seen_refusal_us=refusal.time_us)

    async def _collect_members(
        self, members: BatchMembers, attempts: list[SubmissionAttempt], calls: Iterable[Awaitable[ProgramStatus | None]]
    ) -> None:
        """Add to `members` the program that each of `calls` returns, or the tombstone that it meets."""

        async def collect_member(attempt: SubmissionAttempt, call: Awaitable[ProgramStatus | None]) -> None:
            try:
                if (program := await call) is not None:
                    members.programs[program.id] = program
            except ConflictError:
                if not await self._backend.call_shard(attempt.program_id, HasTombstone(attempt.program_id), bool):
                    raise
                members.deleted_ids.add(attempt.program_id)

        await _gather_all(map(collect_member, attempts, calls))

    async def _refresh_first_program(self, members: BatchMembers, attempt: SubmissionAttempt) -> None:
        """The batch was cancelled since the first program was read. Raise `ConflictError` if it was deleted too."""
        if (program := await self._submitter.find_program(attempt)) is not None:
            members.programs[program.id] = program


def _list_attempts(first: SubmissionAttempt, count: int) -> list[SubmissionAttempt]:
    """The later programs' digests include `count`, which determines their points."""
    digest = hashlib.sha256(b"%b/%d" % (first.digest, count)).digest()
    return [
        first,
        *(
            SubmissionAttempt(first.request, derive_member_id(first.program_id, index), digest)
            for index in range(1, count)
        ),
    ]


async def _gather_all(calls: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but an error is raised only once every call has ended."""
    tasks = [asyncio.ensure_future(call) for call in calls]
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]
