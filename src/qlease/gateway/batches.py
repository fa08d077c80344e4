"""The path of a batch's submission: one compilation, then admission of every program, then their creation.

No program is created unless all were admitted, so a refusal accepts nothing. The first program is created before the
others, and from then on the batch exists: a request that cannot create the rest has an unknown outcome, and its retry
creates those that are missing.
"""

import asyncio
import hashlib
import secrets
from collections.abc import Awaitable, Iterable
from typing import TypeVar

from qlease.compiler.payload import CompileResponse
from qlease.gateway.health import HealthMonitor
from qlease.gateway.submission import SubmissionAttempt, SubmissionRequest, Submitter
from qlease.model.batch import MAX_PROGRAMS, derive_member_id, list_member_ids
from qlease.model.errors import OverloadedError, ProgramRefusedError, UnavailableError
from qlease.model.layout import Layout
from qlease.model.program import ProgramStatus, derive_program_id

T = TypeVar("T")


class BatchSubmitter:
    def __init__(self, layout: Layout, submitter: Submitter, health: HealthMonitor) -> None:
        self._layout = layout
        self._submitter = submitter
        self._health = health

    async def submit_batch(self, request: SubmissionRequest) -> list[ProgramStatus]:
        """Return the batch's programs once all are replicated."""
        key = request.idempotency_key or secrets.token_hex(16)
        # No key of a program contains a line feed.
        batch_id = derive_program_id(request.identity.user.name, f"batch\n{key}")
        digest = await self._submitter.digester.compute_digest(request.identity.user.name, request.body)
        attempt = SubmissionAttempt(request, batch_id, digest)
        try:
            return await self._run_submission(attempt)
        except UnavailableError as error:
            raise UnavailableError(f"{error.message}; retry with Idempotency-Key {key}", error.retry_after_s) from None

    async def _run_submission(self, attempt: SubmissionAttempt) -> list[ProgramStatus]:
        submitter, first_program = self._submitter, None
        if attempt.request.may_be_retry:
            attempt = await submitter.acknowledge_refusal(attempt)
            first_program = await submitter.find_program(attempt)
        if first_program is None:
            try:
                return await self._accept_batch(attempt)
            except ProgramRefusedError:
                if (first_program := await submitter.commit_refusal(attempt)) is None:
                    raise
        try:
            return await self._complete_batch(attempt, first_program)
        except ProgramRefusedError as error:
            raise UnavailableError(f"the batch is partly stored: {error.message}", error.retry_after_s) from None

    async def _accept_batch(self, attempt: SubmissionAttempt) -> list[ProgramStatus]:
        submitter, user = self._submitter, attempt.request.identity.user
        # A batch must fit the user's quota of active programs, or it could never be admitted.
        max_count = max(1, min(user.max_active_programs or MAX_PROGRAMS, MAX_PROGRAMS))
        compiled = await submitter.compile_batch(attempt.request, max_count)
        attempts = _list_attempts(attempt, len(compiled))
        for shard in {self._layout.get_shard(item.program_id) for item in attempts}:
            if await self._health.is_shard_unreachable(shard):
                error_type = UnavailableError if attempt.request.may_be_retry else OverloadedError
                raise error_type(
                    f"shard: ledger shard {shard}, which would store a part of the batch, is unreachable", 1.0
                )
        placements = await _gather_all(map(submitter.admit_program, attempts, (item.demand for item in compiled)))
        first_program = await submitter.create_program(attempt, compiled[0].program, placements[0])
        if len(list_member_ids(first_program)) != len(compiled):
            raise UnavailableError("another request with this key has divided the batch differently")
        programs = (item.program for item in compiled[1:])
        return [
            first_program,
            *await _gather_all(map(submitter.create_program, attempts[1:], programs, placements[1:])),
        ]

    async def _complete_batch(self, attempt: SubmissionAttempt, first_program: ProgramStatus) -> list[ProgramStatus]:
        """Create the programs that an earlier request has not."""
        submitter = self._submitter
        attempts = _list_attempts(attempt, len(list_member_ids(first_program)))
        programs = await _gather_all(map(submitter.find_program, attempts))
        if None not in programs:
            return [program for program in programs if program is not None]
        compiled = await submitter.compile_batch(attempt.request, len(attempts))

        async def create_missing(
            member: SubmissionAttempt, program: ProgramStatus | None, item: CompileResponse
        ) -> ProgramStatus:
            return program or await submitter.create_program(
                member, item.program, await submitter.admit_program(member, item.demand)
            )

        return await _gather_all(create_missing(*row) for row in zip(attempts, programs, compiled, strict=True))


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
