"""The state that a gateway's handlers share, and an authenticated request as they see it."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import AbstractAsyncContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
from aiohttp import hdrs, web

from qlease.gateway.aggregators import (
    AggregatedRead,
    AggregatorClient,
    ReadListing,
    ReadNodeHealth,
    ReadOverview,
    ReadSummary,
)
from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.listing import ProgramLister
from qlease.gateway.middleware.authentication import Authenticator, Identity
from qlease.gateway.middleware.bodies import decode_body, read_body
from qlease.gateway.middleware.headers import ResponseHeaders
from qlease.gateway.middleware.quotas import Quota, RateLimiter
from qlease.gateway.middleware.stalls import StallMonitor
from qlease.gateway.middleware.turns import ContentCache, TurnQueue
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.monitoring.metrics import GatewayMetrics
from qlease.gateway.monitoring.nodes import NodeMonitor
from qlease.gateway.monitoring.steps import StepCollector
from qlease.gateway.monitoring.summary import SummaryEncoder
from qlease.gateway.options import GatewayOptions
from qlease.gateway.overview import OverviewBuilder
from qlease.gateway.program_index import EncodedListing, ProgramIndex
from qlease.gateway.submission.batches import BatchSubmitter
from qlease.gateway.submission.compile_queue import SMALL_BODY_BYTES, CompileQueue
from qlease.gateway.submission.estimates import Estimator
from qlease.gateway.submission.programs import SubmissionRequest, Submitter
from qlease.gateway.submission.refusals import ConnectionHistory, convert_refusal, offer_retry_key
from qlease.model.errors import (
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from qlease.model.program import FIRST_ATTEMPT_HEADER
from qlease.protocol.catalog_api import SCHEDULER_LEASE_S, User
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import ListPrograms
from qlease.runtime.processes.pool import JobTimeoutError, ProcessPool
from qlease.runtime.rpc.client import AsyncRequestClient

T = TypeVar("T")

# A handler that waits for a shard notices a closed connection or a revoked token within this time.
WAIT_SLICE_MS = 1000
# After a larger chunk of a request body, the next one waits for a turn.
MAX_UNQUEUED_CHUNK_BYTES = 64 * 1024
# A listing encodes and frees this many programs in one turn of the event loop.
PROGRAMS_PER_TURN = 500
SHARD_HEADER = "Qlease-Shard"


class Gateway:
    """A gateway holds no durable state, so any gateway serves any request."""

    def __init__(self, layout: Layout, client: AsyncRequestClient, pool: ProcessPool, options: GatewayOptions) -> None:
        self.options = options
        self.urls, self.headers = options.urls, ResponseHeaders(options.urls)
        limits = self.limits = options.limits
        self.backend = Backend(layout, client, limits.backend_timeout_s)
        self.authenticator = Authenticator(self.backend, limits)
        self.health = HealthMonitor(self.backend, limits.token_refresh_s)
        self.authenticator.on_refresh = self.health.prefetch_lists
        self.lister = ProgramLister(self.backend, self.health)
        self.program_index = ProgramIndex(self.backend, self.lister)
        self.summaries = SummaryEncoder()
        self.aggregators = AggregatorClient(options.node_name, self.backend, self.answer_read)
        self.overviews = OverviewBuilder(
            self.aggregators, self.health, self.summaries, self.program_index, self.list_shards
        )
        self.steps = StepCollector(layout, options.probe_client)
        self.rate_limiter = RateLimiter(limits.requests_per_second, limits.request_burst)
        self.streams = Quota("open streams and long polls", limits.max_open_streams_per_user, limits.max_open_streams)
        self.buffers = Quota("buffered bytes", limits.max_buffered_bytes_per_user, limits.max_buffered_bytes)
        self.stalls = StallMonitor()
        queue = CompileQueue(
            options.compiler_process_count, limits, self._reserve_compilers, count_long_jobs=pool.count_long_jobs
        )
        self.metrics = GatewayMetrics([self.streams, self.buffers, queue.pending])
        self.submitter = Submitter(self.backend, self.authenticator, self.health, queue, self._run_compiler)
        self.estimator = Estimator(self.backend, queue, self.submitter.compile_body, self._run_compiler)
        self.batch_submitter = BatchSubmitter(self.backend, self.submitter, self.health)
        self.nodes = NodeMonitor(layout, self.health, options.probe_client)
        self.turns, self.contents = TurnQueue(), ContentCache()
        self._has_started_compilers = False
        self._pool = pool

    def apply_map(self, cluster_map: ClusterMap, urls: tuple[str, ...]) -> None:
        self.backend.apply_map(cluster_map)
        self.urls, self.headers = urls, ResponseHeaders(urls)
        self.steps = StepCollector(cluster_map.layout, self.options.probe_client)
        self.nodes = NodeMonitor(cluster_map.layout, self.health, self.options.probe_client)

    async def wait_for_cached_copies(self) -> None:
        """Return once every gateway and regional scheduler acts on the catalog's changes from before this call.

        The records of the early admissions that preceded those changes have a second lease to commit.
        """
        await asyncio.sleep(max(self.limits.token_refresh_s, 2 * SCHEDULER_LEASE_S))

    async def answer_read(self, request: AggregatedRead) -> object:
        match request:
            case ReadNodeHealth():
                return await self.nodes.encoded_health.get_value()
            case ReadSummary(user, has_replicas):
                status = self.health.cluster_status.get_value()
                if not has_replicas:
                    return self.summaries.encode_summary(await status, [], [], user)
                parts = await asyncio.gather(status, self.health.replicas.get_value(), self.nodes.services.get_value())
                return self.summaries.encode_summary(*parts, user)
            case ReadListing(listing):
                return await self.program_index.find_programs(listing)
            case ReadOverview():
                return await self.overviews.build_overview(request)
        return None

    async def list_shards(self, user: User, request: ListPrograms, allows_partial: bool) -> EncodedListing:
        """Ask every shard for `request`, and encode the programs in the turns of `user`."""
        programs, missing_shards = await self.lister.list_programs(request, allows_partial)
        encoded: list[bytes] = []
        while programs:
            await self.turns.wait_for_turn(user)
            encoded += map(msgspec.json.encode, programs[:PROGRAMS_PER_TURN])
            del programs[:PROGRAMS_PER_TURN]
        return EncodedListing(encoded, missing_shards)

    def encode_own_fields(self) -> bytes:
        """Return the JSON object that this gateway adds to an aggregator's answer."""
        return msgspec.json.encode({"gateway": self.options.node_name, "urls": self.urls})

    @property
    def has_compilers(self) -> bool:
        return self._has_started_compilers and self._pool.has_processes

    async def start_compilers(self) -> None:
        await self._pool.start()
        self._has_started_compilers = True

    def _reserve_compilers(self, process_count: int) -> None:
        if self._has_started_compilers:
            self._pool.reserve_processes(process_count)

    async def _run_compiler(self, payload: bytes) -> bytes:
        with self.metrics.compile_durations.time():
            try:
                return await self._pool.run(payload, self.limits.compile_timeout_s)
            except JobTimeoutError:
                error = JobTimeoutError(f"compilation exceeded the limit of {self.limits.compile_timeout_s:g} s")
                error.is_state_dependent = True
                raise error from None


@dataclass(slots=True)
class Call:
    """One authenticated request. `resources` holds its quota until the handler returns."""

    gateway: Gateway
    request: web.Request
    identity: Identity
    resources: ExitStack
    connection: ConnectionHistory

    @property
    def user(self) -> User:
        return self.identity.user

    @property
    def owner_filter(self) -> str | None:
        """The user whose programs this call may see, or None for all."""
        return None if self.user.role == "admin" else self.user.name

    @property
    def program_backend(self) -> Backend:
        """The backend for the program in the path. Release 0.7.0 could store one ID in two of its owners."""
        backend = self.gateway.backend
        if (shard := self.request.headers.get(SHARD_HEADER)) is None:
            return backend
        owners = list(map(str, backend.layout.list_owners(self.get_program_id())))
        if shard not in owners:
            raise InvalidInputError(f"{SHARD_HEADER} must be a shard that has owned this ID: {', '.join(owners)}")
        return backend.select_shard(int(shard))

    def require_admin(self) -> None:
        if self.user.role != "admin":
            raise PermissionDeniedError(f"{self.request.method} {self.request.path} needs the admin role")

    def get_program_id(self) -> str:
        program_id = self.request.match_info["program_id"]
        if not re.fullmatch("[0-9a-f]{24}", program_id):
            raise NotFoundError(f"program {program_id[:64]!r} does not exist; an ID has 24 hexadecimal digits")
        return program_id

    def get_idempotency_key(self) -> str | None:
        key = self.request.headers.get("Idempotency-Key")
        if key is not None and not re.fullmatch("[ -~]{1,256}", key):
            raise InvalidInputError("Idempotency-Key must have 1 to 256 printable ASCII characters")
        return key

    def hold_quota(self, quota: Quota, amount: int = 1) -> None:
        self.resources.enter_context(quota.hold(self.user.name, amount))

    def hold_slot(self, resource: str = "catalog") -> AbstractAsyncContextManager[None]:
        """Queue this user's concurrent uses of `resource` here, where they delay no other user."""
        return self.gateway.backend.hold_user_slot(self.user.name, resource)

    async def read_body(self, max_bytes: int) -> bytes:
        """Return the body, charged to the user's buffer quota as it arrives."""
        charge = self.resources.enter_context(self.gateway.buffers.open_account(self.user.name))

        async def admit_chunk(byte_count: int) -> None:
            charge(byte_count)
            if byte_count > MAX_UNQUEUED_CHUNK_BYTES:
                await self.gateway.turns.wait_for_turn(self.user)

        return await read_body(self.request, max_bytes, self.gateway.limits.read_timeout_s, admit_chunk)

    async def read_submission_body(self) -> bytes:
        """Authenticate again after the upload: an estimate or a retry commits nothing that would check the token."""
        body = await self.read_body(self.gateway.limits.max_submission_bytes)
        self.identity = await self.gateway.authenticator.authenticate(self.request.headers.get(hdrs.AUTHORIZATION))
        return body

    async def read_submission(self) -> SubmissionRequest:
        key = self.get_idempotency_key()
        with convert_uncommitted_refusal(self.request):
            body = await self.read_submission_body()
        if len(body) > SMALL_BODY_BYTES:
            # The caller decodes the body for its digest in this turn.
            await self.gateway.turns.wait_for_turn(self.user)
        is_first = _is_first_attempt(self.request)
        return SubmissionRequest(self.identity, body, key, is_first, self.connection.idle_since, self.connection)

    @contextmanager
    def report_acceptance(self, subject: str) -> Iterator[None]:
        """Wrap the response to an accepted submission, which a limit of this gateway must not turn into a refusal."""
        with offer_retry_key(self.get_idempotency_key()), convert_refusal(f"{subject} is accepted, but "):
            yield

    async def verify_identity(self) -> None:
        """Replace `identity` by the catalog's present view, before a change that a shard commits."""
        self.identity = await self.gateway.authenticator.verify_token(self.identity.token_hash)

    async def read_json(self, body_type: type[T]) -> T:
        return decode_body(await self.read_body(self.gateway.limits.max_body_bytes), body_type)

    async def revalidate(self) -> None:
        """Raise if the client has disconnected or lost its token or its admin role since the request began."""
        if self.request.transport is None:
            raise ConnectionResetError("the client disconnected")
        identity = await self.gateway.authenticator.authenticate(self.request.headers.get(hdrs.AUTHORIZATION))
        if self.user.role == "admin" and identity.user.role != "admin":
            raise UnavailableError(f"user {self.user.name} lost the admin role during this request; send it again")
        self.identity = identity

    async def await_with_revalidation(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Return the result of `coroutine`, and call `revalidate` every `WAIT_SLICE_MS` until then."""
        task = asyncio.create_task(coroutine)
        task.add_done_callback(mark_exception_retrieved)
        try:
            while not (await asyncio.wait([task], timeout=WAIT_SLICE_MS / 1000))[0]:
                await self.revalidate()
            return task.result()
        finally:
            task.cancel()


def _is_first_attempt(request: web.Request) -> bool:
    return request.headers.get(FIRST_ATTEMPT_HEADER) == "true"


@contextmanager
def convert_uncommitted_refusal(request: web.Request) -> Iterator[None]:
    """Answer a possible retry with 503 and not 429, because an earlier request with its key may be stored."""
    may_be_retry = "Idempotency-Key" in request.headers and not _is_first_attempt(request)
    with convert_refusal() if may_be_retry else nullcontext():
        yield


Handler = Callable[[Call], Awaitable[web.StreamResponse]]
Route = tuple[str, str, Handler]
