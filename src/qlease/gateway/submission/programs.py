"""The path of a submission: deduplication, admission check, compilation, admission and replication.

Several requests with one idempotency key can be under way on different gateways. Before one of them is refused, the
program's shard commits the refusal. It then creates the program only for a request that was sent after that.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from types import NoneType
from typing import NamedTuple, TypeVar

import msgspec

from qlease.compiler.context import build_compile_context
from qlease.compiler.payload import CompileResponse, decode_compile_response, encode_compile_request
from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.middleware.authentication import Authenticator, Identity
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.options import MIB
from qlease.gateway.submission.compile_queue import SMALL_BODY_BYTES, CompileQueue
from qlease.gateway.submission.digests import MAX_INLINE_BYTES, BodyDigests, Digester
from qlease.gateway.submission.refusals import ConnectionHistory, convert_refusal, offer_retry_key
from qlease.gateway.submission.storage_quotas import StorageQuotas
from qlease.ledger.blob_client import upload_program
from qlease.model.errors import (
    AuthenticationError,
    ConflictError,
    LimitExceededError,
    NotFoundError,
    OverloadedError,
    ProgramRefusedError,
    QleaseError,
    StaleCredentialsError,
    UnavailableError,
)
from qlease.model.program import Demand, ProgramStatus, derive_program_id
from qlease.protocol.blobs import PackedBlob
from qlease.protocol.catalog_api import (
    ADMISSION_LAPSE_S,
    AdmitBatch,
    AdmitProgram,
    BatchMember,
    CheckAdmission,
    GetMemoryLimit,
    RenewAdmissions,
)
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import (
    REFUSAL_LIFETIME_S,
    CreateProgram,
    GetProgram,
    GetRefusal,
    PlaceProgram,
    RefuseProgram,
    StoredRefusal,
)

T = TypeVar("T")

# For this long after a refusal for overload, admission is checked before each compilation. At other times, and if the
# scheduler or the compilers lack CPU time, the check would only add load.
PRECHECK_DURATION_S = 5.0
# During a longer wait for a compiler the cluster may have filled up, or the client may have succeeded on another
# gateway. Both are checked again, because needless compilation would lengthen the queue further.
RECHECK_AFTER_S = 0.5
# A smaller body compiles faster than a shard answers a lookup, so no compiler is kept idle for that lookup.
LARGE_BODY_BYTES = MIB // 2
MAX_KEY_ATTEMPT_COUNT = 32
# An older request could outlive the shard's record of a refusal.
MAX_REQUEST_AGE_S = 0.9 * REFUSAL_LIFETIME_S
# A sixth of the time after which the catalog lets an admission lapse.
RENEWAL_INTERVAL_S = 0.5
# Decoding or hashing a demand with more edges takes over 0.1 ms.
MAX_NARROW_EDGE_COUNT = 1000


class Admission(NamedTuple):
    """The catalog's answer to `request`, which was sent at `requested_at` in monotonic time."""

    request: AdmitProgram | AdmitBatch
    requested_at: float
    placements: dict[str, PlaceProgram]


class SubmissionRequest(NamedTuple):
    """`arrived_at` is a lower bound of when the client sent it, in monotonic time.

    `is_first` declares that no earlier request with `idempotency_key` can have been accepted.
    `layout` is the one for whose testbed its programs are compiled, by default the present one.
    """

    identity: Identity
    body: bytes
    idempotency_key: str | None
    is_first: bool
    arrived_at: float
    connection: ConnectionHistory | None = None
    layout: Layout | None = None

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
    """Submits programs. `run_compiler` runs `compile_payload` in another process."""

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
        self.storage_quotas = StorageQuotas(backend)
        self._backend = backend
        self._authenticator = authenticator
        self._health = health
        self._queue = queue
        self._run_compiler = run_compiler
        self._read_clock = read_clock
        self._pending: dict[str, _PendingSubmission] = {}
        self._refused_at = float("-inf")

    async def submit_program(self, request: SubmissionRequest) -> ProgramStatus:
        """Return the program once it is replicated."""
        digests = await self.digester.compute_digests(request.identity.user.name, request.body)
        key = await self._choose_key(request)
        with offer_retry_key(key):
            attempt = await self.create_attempt(request, key, digests)
            return await self.run_attempt(attempt, self._share_acceptance)

    async def create_attempt(self, request: SubmissionRequest, key: str, digests: BodyDigests) -> SubmissionAttempt:
        """Use the canonical digest, unless an earlier release has stored the program of `key` with the other."""
        request = request._replace(layout=self._backend.layout)
        attempt = SubmissionAttempt(request, derive_program_id(request.identity.user.name, key), digests.as_ordered)
        if request.idempotency_key is None:
            self._backend.skip_former_owners(attempt.program_id)
        if request.may_be_retry and digests.as_ordered != digests.canonical:
            with contextlib.suppress(ConflictError):
                status = await self.find_program(attempt)
                # With several executions, it is a later release's program whose body omitted that field.
                if status and not (digests.has_one_execution and status.point_executions > 1):
                    return attempt
        return attempt._replace(digest=digests.canonical)

    async def run_attempt(
        self, attempt: SubmissionAttempt, accept: Callable[[SubmissionAttempt], Awaitable[T]]
    ) -> T | ProgramStatus:
        """Return the result of `accept`, or the program that another request with the same key has created."""
        try:
            status = None
            if attempt.request.may_be_retry:
                status, attempt = await asyncio.gather(self.find_program(attempt), self._acknowledge_refusal(attempt))
            if status:
                return status
            attempt = attempt._replace(request=attempt.request._replace(layout=await self._fetch_recent_layout()))
            return await accept(attempt)
        # A compilation can exceed its time limit on this gateway and succeed on another.
        except (ProgramRefusedError, LimitExceededError) as error:
            if isinstance(error, OverloadedError) and error.backlog_scope is None and error.resource != "compiler":
                self._refused_at = self._read_clock()
            if status := await self._commit_refusal(attempt):
                return status
            raise

    async def compile_batch(
        self, attempt: SubmissionAttempt, max_program_count: int, is_accepted: bool = False
    ) -> list[CompileResponse]:
        """With `is_accepted`, the batch has `max_program_count` programs, and has passed the memory limit."""
        request, batch_id = attempt.request, attempt.program_id
        user, body = request.identity.user, request.body
        _, max_memory_bytes = await asyncio.gather(
            self._backend.call_catalog(CheckAdmission(user.name), NoneType),
            asyncio.sleep(0) if is_accepted else self._backend.call_catalog(GetMemoryLimit(), int | None),
        )
        async with self._queue.hold_slot(user, len(body)):
            payload = await self._encode_request(
                body, request.layout, max_program_count, max_memory_bytes, is_accepted, batch_id
            )
            encoded_responses = msgspec.msgpack.decode(await self._run_compiler(payload), type=list[msgspec.Raw])
        responses = []
        for encoded in encoded_responses:
            responses.append(response := msgspec.msgpack.decode(encoded, type=CompileResponse))
            await _yield_if_wide(response.demand)
        return responses

    async def _fetch_recent_layout(self) -> Layout:
        """Return a layout with the testbed of every acknowledged update, which waits for older maps to expire."""
        await self._authenticator.wait_for_recent_map()
        return self._backend.layout

    async def _encode_request(
        self,
        body: bytes,
        layout: Layout | None,
        max_program_count: int | None = None,
        max_memory_bytes: int | None = None,
        is_count_exact: bool = False,
        batch_id: str = "",
    ) -> bytes:
        layout = layout or await self._fetch_recent_layout()
        encode = partial(
            encode_compile_request,
            body,
            layout.public_testbed,
            max_program_count,
            build_compile_context(layout, await self._health.excluded_devices.get_value()),
            max_memory_bytes,
            is_count_exact,
            batch_id,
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

    async def _fetch_refusal(self, program_id: str) -> StoredRefusal | None:
        refusal: StoredRefusal | None = await self._backend.call_shard(
            program_id, GetRefusal(program_id), StoredRefusal | None
        )
        return refusal

    async def _acknowledge_refusal(self, attempt: SubmissionAttempt) -> SubmissionAttempt:
        """Return `attempt` with its key's last refusal, unless the request may be older than that refusal."""
        request = attempt.request
        if (refusal := await self._fetch_refusal(attempt.program_id)) is None:
            return attempt
        is_refusal_delivered = request.connection is not None and request.connection.refusal == (
            attempt.program_id,
            refusal.time_us,
        )
        is_later = is_refusal_delivered or refusal.age_s >= self._read_clock() - request.arrived_at
        return attempt._replace(seen_refusal_us=refusal.time_us) if is_later else attempt

    async def _commit_refusal(self, attempt: SubmissionAttempt) -> ProgramStatus | None:
        """Keep every earlier request with the same key from creating the program, or return it if one has."""
        request, program_id = attempt.request, attempt.program_id
        if not request.may_be_retry:
            return None
        command = RefuseProgram(program_id, attempt.digest, request.identity.user.name)
        with convert_refusal():
            status: ProgramStatus | None = await self._backend.call_shard(program_id, command, ProgramStatus | None)
            if status is None and request.connection is not None and (refusal := await self._fetch_refusal(program_id)):
                request.connection.refusal = (program_id, refusal.time_us)
        return status

    async def admit_batch(
        self, attempts: Sequence[SubmissionAttempt], compiled: Sequence[CompileResponse]
    ) -> Admission:
        """Get admissions for all programs or for none. They lapse unless `create_program` follows."""
        identity, members, indexes = attempts[0].request.identity, [], dict[Demand, int]()
        for attempt, item in zip(attempts, compiled, strict=True):
            index = indexes.setdefault(item.demand, len(indexes))
            members.append(BatchMember(attempt.program_id, index, item.memory_bytes))
            await _yield_if_wide(item.demand)
        request = AdmitBatch(members, identity.user.name, list(indexes), identity.token_hash)
        return await self._request_admission(request)

    @contextlib.asynccontextmanager
    async def hold_admissions(self, attempts: Sequence[SubmissionAttempt]) -> AsyncIterator[None]:
        """Keep the admissions of `attempts` from lapsing during the block."""

        async def renew_admissions() -> None:
            while True:
                await asyncio.sleep(RENEWAL_INTERVAL_S)
                with contextlib.suppress(QleaseError):
                    await self._backend.call_catalog(RenewAdmissions([item.program_id for item in attempts]), NoneType)

        task = asyncio.create_task(renew_admissions())
        try:
            yield
        finally:
            task.cancel()

    async def create_program(
        self, attempt: SubmissionAttempt, program: PackedBlob, admission: Admission, is_first: bool = False
    ) -> ProgramStatus:
        """Store an admitted program in its shard. Only the first of a submission needs its `admission` to hold."""
        store_program = partial(self._store_program, attempt, program, admission, is_first)
        return await self._backend.call_owner(attempt.program_id, attempt.request.identity.user.name, store_program)

    async def _store_program(
        self, attempt: SubmissionAttempt, program: PackedBlob, admission: Admission, is_first: bool, replicas: list[str]
    ) -> ProgramStatus:
        identity = attempt.request.identity
        program = await upload_program(self._backend, replicas, attempt.program_id, identity.user.name, program)
        lapse_s = ADMISSION_LAPSE_S * max(self._backend.layout.testbed.time_scale, 1.0)
        placements = admission.placements
        if self._read_clock() - admission.requested_at > lapse_s:
            # If this gateway was paused or cut off, the catalog has given the capacity to another program.
            placements = (await self._request_admission(admission.request)).placements if is_first else {}
        placement = placements.get(attempt.program_id)
        try:
            return await self._send_creation(replicas, attempt, identity, program, placement)
        except StaleCredentialsError:
            identity = await self._authenticator.verify_token(identity.token_hash)
            return await self._send_creation(replicas, attempt, identity, program, placement)

    async def _choose_key(self, request: SubmissionRequest) -> str:
        """Return a key whose shard is reachable and, unless it may be a retry, not congested."""
        for _ in range(1 if request.idempotency_key else MAX_KEY_ATTEMPT_COUNT):
            key = request.idempotency_key or secrets.token_hex(16)
            if (shard := await self._find_unusable_shard(request, key)) is None:
                return key
        assert shard is not None
        outage = await self._health.describe_outage(self._backend.shard_replicas[shard]) if request.may_be_retry else ""
        # A refusal promises that nothing was accepted, which only the shard knows about an earlier request.
        error_type = UnavailableError if request.may_be_retry else OverloadedError
        raise error_type(
            f"shard: ledger shard {shard}, which stores the program of this Idempotency-Key, is unreachable or "
            f"congested; another key may select another shard{outage}",
            1.0,
            "shard",
        )

    async def _find_unusable_shard(self, request: SubmissionRequest, key: str) -> int | None:
        """The first attempt with a client's key also needs the former owners of its ID, which another key may avoid."""
        *former_owners, shard = self._backend.layout.list_owners(derive_program_id(request.identity.user.name, key))
        if await self._health.is_shard_unreachable(shard, include_congested=not request.may_be_retry):
            return shard
        for owner in former_owners if request.idempotency_key and request.is_first else ():
            if await self._health.is_shard_unreachable(owner):
                return owner
        return None

    async def _share_acceptance(self, attempt: SubmissionAttempt) -> ProgramStatus:
        """Concurrent requests with one key share one compilation. Each decides by itself what a refusal means."""
        program_id = attempt.program_id

        async def accept_program() -> ProgramStatus:
            try:
                return await self._accept_program(attempt)
            finally:
                del self._pending[program_id]

        while pending := self._pending.get(program_id):
            if pending.digest != attempt.digest:
                raise ConflictError("the Idempotency-Key is in use for a submission with another body")
            # That error concerns the token of the other request, which this one may have replaced.
            with contextlib.suppress(AuthenticationError):
                return await asyncio.shield(pending.task)
        self._pending[program_id] = pending = _PendingSubmission(attempt.digest, asyncio.create_task(accept_program()))
        pending.task.add_done_callback(mark_exception_retrieved)
        return await asyncio.shield(pending.task)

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
            compiled = await self.compile_body(body, attempt.request.layout)
        if has_waited and not is_large and (status := await self.find_program(attempt)):
            return status
        identity = attempt.request.identity
        version = None if attempt.request.may_be_retry else identity.credential_version
        request = AdmitProgram(
            attempt.program_id, user.name, compiled.demand, identity.token_hash, compiled.memory_bytes, version
        )
        async with self.storage_quotas.reserve_storage(user, [compiled]):
            admission = await self._request_admission(request)
            async with self.hold_admissions([attempt]):
                return await self.create_program(attempt, compiled.program, admission, is_first=True)

    async def _request_admission(self, request: AdmitProgram | AdmitBatch) -> Admission:
        requested_at = self._read_clock()
        answer = await self._backend.call_catalog(request, list[PlaceProgram] | PlaceProgram | None)
        placements = [answer] if isinstance(answer, PlaceProgram) else answer or []
        return Admission(request, requested_at, {placement.program_id: placement for placement in placements})

    async def _send_creation(
        self,
        replicas: list[str],
        attempt: SubmissionAttempt,
        identity: Identity,
        program: PackedBlob,
        placement: PlaceProgram | None,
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
            (attempt.request.layout or self._backend.layout).testbed_version,
        )
        # A refusal may answer a retransmission whose first copy committed.
        with convert_refusal():
            status: ProgramStatus = await self._backend.call(replicas, request, ProgramStatus)
        return status

    async def compile_body(self, body: bytes, layout: Layout | None = None) -> CompileResponse:
        payload = await self._encode_request(body, layout)
        return decode_compile_response(await self._run_compiler(payload))


async def _yield_if_wide(demand: Demand) -> None:
    """Let other requests run between the programs of a batch, which may have a million edges in all."""
    if len(demand.edges) + len(demand.signal_edges) > MAX_NARROW_EDGE_COUNT:
        await asyncio.sleep(0)
