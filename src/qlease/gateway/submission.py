"""The path of a submission: deduplication, admission check, compilation, admission and replication.

Several requests with one idempotency key can be under way on different gateways. Before one of them is refused, the
program's shard commits the refusal. It then creates the program only for a request that arrived after that.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable
from functools import partial
from types import NoneType
from typing import NamedTuple

import msgspec

from qlease.compiler.payload import CompileResponse, decode_compile_response, encode_compile_request
from qlease.gateway.authentication import Authenticator, Identity
from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.compile_queue import CompileQueue
from qlease.gateway.digests import MAX_INLINE_BYTES, Digester
from qlease.gateway.health import HealthMonitor
from qlease.gateway.options import MIB
from qlease.ledger.blob_client import upload_program
from qlease.model.blobs import PackedBlob
from qlease.model.catalog_api import AdmitProgram, CheckAdmission, Estimate, EstimateProgram, User
from qlease.model.errors import (
    ConflictError,
    NotFoundError,
    OverloadedError,
    ProgramRefusedError,
    StaleCredentialsError,
    UnavailableError,
)
from qlease.model.ledger_api import (
    REFUSAL_LIFETIME_S,
    CreateProgram,
    GetProgram,
    GetRefusal,
    PlaceProgram,
    RefuseProgram,
    StoredRefusal,
)
from qlease.model.program import Demand, ProgramStatus, derive_program_id
from qlease.model.program_codec import decode_summary

# For this long after a refusal for overload, admission is checked before each compilation. At other times the check
# would only load the catalog.
PRECHECK_DURATION_S = 5.0
# During a longer wait for a compiler the cluster may have filled up, or the client may have succeeded on another
# gateway. Both are checked again, because needless compilation would lengthen the queue further.
RECHECK_AFTER_S = 0.5
# A smaller body compiles faster than a shard answers a lookup, so no compiler is kept idle for that lookup.
LARGE_BODY_BYTES = MIB // 2
SMALL_BODY_BYTES = 8192
MAX_KEY_ATTEMPT_COUNT = 32
# An older request could outlive the shard's record of a refusal.
MAX_REQUEST_AGE_S = 0.9 * REFUSAL_LIFETIME_S


class SubmissionRequest(NamedTuple):
    """`arrived_at` is a lower bound in monotonic time.

    `is_first` declares that no earlier request with `idempotency_key` can have been accepted.
    """

    identity: Identity
    body: bytes
    idempotency_key: str | None
    is_first: bool
    arrived_at: float

    @property
    def may_be_retry(self) -> bool:
        return self.idempotency_key is not None and not self.is_first


class SubmissionAttempt(NamedTuple):
    """One program of a request. `seen_refusal_us` is as in `CreateProgram`."""

    request: SubmissionRequest
    program_id: str
    digest: bytes
    seen_refusal_us: int = 0


class _PendingSubmission(NamedTuple):
    digest: bytes
    task: asyncio.Task[ProgramStatus]


class Submitter:
    """Submits and estimates programs. `run_compiler` runs `compile_payload` in another process."""

    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        health: HealthMonitor,
        queue: CompileQueue,
        run_compiler: Callable[[bytes], Awaitable[bytes]],
        read_clock: Callable[[], float] = time.monotonic,
    ):
        self.digester = Digester()
        self._backend = backend
        self._authenticator = authenticator
        self._health = health
        self._queue = queue
        self._run_compiler = run_compiler
        self._read_clock = read_clock
        self._pending: dict[str, _PendingSubmission] = {}
        self._refused_at = float("-inf")

    async def submit_program(self, request: SubmissionRequest) -> ProgramStatus:
        """Return the program once it is replicated. Concurrent requests with one key share one compilation."""
        digest = await self.digester.compute_digest(request.identity.user.name, request.body)
        key = await self._choose_key(request)
        program_id = derive_program_id(request.identity.user.name, key)
        if program_id not in self._pending:
            task = asyncio.create_task(self._run_submission(SubmissionAttempt(request, program_id, digest)))
            task.add_done_callback(mark_exception_retrieved)
            self._pending[program_id] = _PendingSubmission(digest, task)
        pending = self._pending[program_id]
        if pending.digest != digest:
            raise ConflictError("the Idempotency-Key is in use for a submission with another body")
        try:
            return await asyncio.shield(pending.task)
        except UnavailableError as error:
            raise UnavailableError(f"{error.message}; retry with Idempotency-Key {key}", error.retry_after_s) from None

    async def estimate_program(self, user: User, body: bytes) -> dict[str, object]:
        """Return what the program would use under the present load, without admitting it."""
        async with self._queue.hold_slot(user, len(body)):
            compiled = await self._compile_body(body)
        estimate = await self._estimate_demand(user, compiled.demand)
        program = decode_summary(compiled.program)
        as_written = None
        if program.source_demand is not None:
            with contextlib.suppress(ProgramRefusedError):
                as_written = await self._estimate_demand(user, program.source_demand)
        return estimate | {
            "shots": program.shots,
            "sampling_note": program.sampling_note,
            "partition": program.parts[: sum((program.source_demand or program.demand).qubit_counts)],
            "as_written": as_written,
        }

    async def _estimate_demand(self, user: User, demand: Demand) -> dict[str, object]:
        estimate = await self._backend.call_catalog(EstimateProgram(demand, user.name), Estimate)
        return msgspec.structs.asdict(estimate) | {"operation_count": demand.operation_count}

    async def compile_batch(self, request: SubmissionRequest, max_program_count: int) -> list[CompileResponse]:
        user, body = request.identity.user, request.body
        await self._backend.call_catalog(CheckAdmission(user.name), NoneType)
        async with self._queue.hold_slot(user, len(body)):
            payload = await self._encode_request(body, max_program_count)
            return msgspec.msgpack.decode(await self._run_compiler(payload), type=list[CompileResponse])

    async def _encode_request(self, body: bytes, max_program_count: int | None = None) -> bytes:
        layout = self._backend.layout
        encode = partial(
            encode_compile_request, body, layout.testbed, max_program_count, layout.settings.correction_mode
        )
        return await asyncio.to_thread(encode) if len(body) > MAX_INLINE_BYTES else encode()

    async def find_program(self, attempt: SubmissionAttempt) -> ProgramStatus | None:
        """Return the program that another request with the same key has created."""
        if attempt.request.idempotency_key is None:
            return None
        request = GetProgram(attempt.program_id, attempt.request.identity.user.name, digest=attempt.digest)
        try:
            return await self._backend.call_shard(attempt.program_id, request, ProgramStatus)
        except NotFoundError:
            return None

    async def acknowledge_refusal(self, attempt: SubmissionAttempt) -> SubmissionAttempt:
        """Return `attempt` with its key's last refusal, unless the request may be older than that refusal."""
        refusal = await self._backend.call_shard(
            attempt.program_id, GetRefusal(attempt.program_id), StoredRefusal | None
        )
        if refusal is None or refusal.age_s < self._read_clock() - attempt.request.arrived_at:
            return attempt
        return attempt._replace(seen_refusal_us=refusal.time_us)

    async def commit_refusal(self, attempt: SubmissionAttempt) -> ProgramStatus | None:
        """Keep every earlier request with the same key from creating the program, or return it if one has."""
        if not attempt.request.may_be_retry:
            return None
        request = RefuseProgram(attempt.program_id, attempt.digest)
        try:
            status: ProgramStatus | None = await self._backend.call_shard(
                attempt.program_id, request, ProgramStatus | None
            )
        except ProgramRefusedError as error:
            raise UnavailableError(error.message, error.retry_after_s) from None
        return status

    async def admit_program(self, attempt: SubmissionAttempt, demand: Demand) -> PlaceProgram | None:
        """Get an admission, which lapses unless `create_program` follows."""
        identity = attempt.request.identity
        admission = AdmitProgram(attempt.program_id, identity.user.name, demand, identity.token_hash)
        placement: PlaceProgram | None = await self._backend.call_catalog(admission, PlaceProgram | None)
        return placement

    async def create_program(
        self, attempt: SubmissionAttempt, program: PackedBlob, placement: PlaceProgram | None
    ) -> ProgramStatus:
        """Store an admitted program in its shard."""
        identity, replicas = attempt.request.identity, self._backend.get_replicas(attempt.program_id)
        whole_program = program
        program = await upload_program(self._backend, replicas, attempt.program_id, identity.user.name, program)
        if program.first_index:
            placement = await self._renew_admission(attempt, decode_summary(whole_program).demand)
        try:
            return await self._send_creation(attempt, identity, program, placement)
        except StaleCredentialsError:
            identity = await self._authenticator.verify_token(identity.token_hash)
            return await self._send_creation(attempt, identity, program, placement)

    async def _renew_admission(self, attempt: SubmissionAttempt, demand: Demand) -> PlaceProgram | None:
        """Admit a program again, because its admission may have lapsed during its upload."""
        try:
            return await self.admit_program(attempt, demand)
        except ProgramRefusedError as error:
            # Other programs of its batch may exist by now, so this is no refusal of the whole request.
            raise UnavailableError(error.message, error.retry_after_s) from None

    async def _choose_key(self, request: SubmissionRequest) -> str:
        """Return a key whose shard is reachable and, unless it may be a retry, not congested."""
        for _ in range(1 if request.idempotency_key else MAX_KEY_ATTEMPT_COUNT):
            key = request.idempotency_key or secrets.token_hex(16)
            shard = self._backend.layout.get_shard(derive_program_id(request.identity.user.name, key))
            if not await self._health.is_shard_unreachable(shard, include_congested=not request.may_be_retry):
                return key
        outage = await self._health.describe_outage(self._backend.shard_replicas[shard]) if request.may_be_retry else ""
        # A refusal promises that nothing was accepted, which only the shard knows about an earlier request.
        error_type = UnavailableError if request.may_be_retry else OverloadedError
        raise error_type(
            f"shard: ledger shard {shard}, which stores the program of this Idempotency-Key, is unreachable or "
            f"congested; another key may select another shard{outage}",
            1.0,
            "shard",
        )

    async def _run_submission(self, attempt: SubmissionAttempt) -> ProgramStatus:
        try:
            status = None
            if attempt.request.may_be_retry:
                status, attempt = await asyncio.gather(self.find_program(attempt), self.acknowledge_refusal(attempt))
            return status or await self._accept_program(attempt)
        except ProgramRefusedError as error:
            if isinstance(error, OverloadedError):
                self._refused_at = self._read_clock()
            if status := await self.commit_refusal(attempt):
                return status
            raise
        finally:
            del self._pending[attempt.program_id]

    async def _accept_program(self, attempt: SubmissionAttempt) -> ProgramStatus:
        user, body = attempt.request.identity.user, attempt.request.body
        is_large = len(body) > LARGE_BODY_BYTES
        precheck = CheckAdmission(user.name, len(body) <= SMALL_BODY_BYTES)
        if is_large or self._read_clock() - self._refused_at < PRECHECK_DURATION_S:
            await self._backend.call_catalog(precheck, NoneType)
        queued_at = self._read_clock()
        async with self._queue.hold_slot(user, len(body)):
            has_waited = self._read_clock() - queued_at > RECHECK_AFTER_S
            if has_waited:
                await self._backend.call_catalog(precheck, NoneType)
                if is_large and (status := await self.find_program(attempt)):
                    return status
            compiled = await self._compile_body(body)
        if has_waited and not is_large and (status := await self.find_program(attempt)):
            return status
        return await self.create_program(attempt, compiled.program, await self.admit_program(attempt, compiled.demand))

    async def _send_creation(
        self, attempt: SubmissionAttempt, identity: Identity, program: PackedBlob, placement: PlaceProgram | None
    ) -> ProgramStatus:
        if (age_s := self._read_clock() - attempt.request.arrived_at) > MAX_REQUEST_AGE_S:
            raise UnavailableError(f"the request may have waited for {age_s:.0f} s in this gateway")
        request = CreateProgram(
            attempt.program_id,
            identity.user.name,
            attempt.digest,
            program,
            placement,
            identity.caller,
            attempt.seen_refusal_us,
            identity.user.weight,
        )
        try:
            return await self._backend.call_shard(request.program_id, request, ProgramStatus)
        except ProgramRefusedError as error:
            # The refusal may answer a retransmission whose first copy committed, so the outcome is unknown.
            raise UnavailableError(error.message, error.retry_after_s) from None

    async def _compile_body(self, body: bytes) -> CompileResponse:
        payload = await self._encode_request(body)
        return decode_compile_response(await self._run_compiler(payload))
