"""One submission to a simulated cluster, and what its user observes."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final

from qlease.ledger.blob_client import iterate_batches, upload_program
from qlease.ledger.stored.pages import PairPage, ResultPage, format_pairs, format_results
from qlease.model.errors import OverloadedError, ProgramMovedError, ProgramRefusedError, UnavailableError
from qlease.model.program import FINAL_STATES, CompiledProgram, ProgramStatus
from qlease.model.results import OperationResult, PairRecord
from qlease.model.time_units import SECOND
from qlease.protocol.blobs import expand_piece
from qlease.protocol.catalog_api import AdmitProgram
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import (
    CancelProgram,
    CreateProgram,
    GetProgram,
    HasTombstone,
    PlaceProgram,
    ReadBlob,
    ReadPairs,
    ReadResults,
)
from qlease.protocol.program_codec import encode_program
from qlease.protocol.scheduler_choice import SchedulerChooser
from qlease.verify.audit.lines import decode_pairs, decode_results
from qlease.verify.history import Accepted, ClientRecord, Refused, StatusRead, record_pairs, record_results
from qlease.verify.simulation.client import RETRY_DELAY_NS, SimulatedClient

LONG_POLL_MS: Final = 1000
# A refusal for a full disk suggests a minute, and an injected fault lasts seconds.
MAX_RETRY_AFTER_S: Final = 5.0


class SimulatedJob:
    """`status` is the last program object that was read, and `records` is the history for the audit.

    `read_times_ns` has the virtual time of each result's first read.
    """

    def __init__(
        self,
        client: SimulatedClient,
        get_layout: Callable[[], Layout],
        program_id: str,
        user: str,
        program: CompiledProgram | None = None,
        expected: str | None = None,
    ) -> None:
        self.id = program_id
        self.user = user
        self._program = program
        self.expected = expected
        self.status: ProgramStatus | None = None
        self.refusal: ProgramRefusedError | None = None
        self.is_done = False
        self.is_cancel_requested = False
        self.records: list[ClientRecord] = []
        self.read_times_ns: list[int] = []
        self._client = client
        self._get_layout = get_layout
        self._testbed_version = get_layout().testbed_version
        # The first owner of the ID that has not answered with `ProgramMovedError`.
        self.shard = get_layout().list_owners(program_id)[0]
        self._acknowledged_count = 0

    @property
    def program(self) -> CompiledProgram:
        assert self._program is not None, f"only a gateway has compiled program {self.id}"
        return self._program

    def record_acceptance(self, status: ProgramStatus) -> None:
        """Record the answer to another's submission, such as that of a batch. `run` then only waits."""
        self._record_status(status, 0)

    async def run(self, retry_overload: bool, follow_results: bool, request: tuple[bytes, str] | None = None) -> None:
        """Submit the program and wait until it is refused or final. `request` is a body and a key for a gateway."""
        if await self._submit_program(retry_overload, request):
            if follow_results:
                await self.fetch_results(follow=True)
            while (await self.fetch_status(LONG_POLL_MS)).state not in FINAL_STATES:
                pass
        self.is_done = True

    async def cancel(self) -> None:
        while self.status is None:
            if self.is_done:
                return
            await self._client.sleep(RETRY_DELAY_NS)
        self.is_cancel_requested = True
        await self._request_status(CancelProgram(self.id, self.user))

    async def fetch_status(self, wait_ms: int = 0) -> ProgramStatus:
        return await self._request_status(GetProgram(self.id, self.user, wait_ms))

    async def fetch_results(self, follow: bool = False) -> list[OperationResult]:
        """Return the results that are acknowledged now, or with `follow` all of them."""
        results: list[OperationResult] = []
        while True:
            request = ReadResults(self.id, self.user, len(results), wait_ms=LONG_POLL_MS if follow else 0)
            page = await self._call_shard(request, ResultPage)
            if lines := decode_results(format_results(page)):
                self.records.append(record_results(self.id, len(results), lines))
                results += lines
                self.read_times_ns += [self._client.time_ns] * (len(results) - len(self.read_times_ns))
                self._acknowledged_count = max(self._acknowledged_count, len(results))
            if page.is_last or not (follow or lines):
                return results

    async def fetch_pairs(self) -> list[PairRecord]:
        pairs: list[PairRecord] = []
        start = 0
        while True:
            page = await self._call_shard(ReadPairs(self.id, self.user, start), PairPage)
            pairs += decode_pairs(format_pairs(page))
            start = page.next_start
            if page.is_last:
                self.records.append(record_pairs(self.id, pairs))
                return pairs

    async def fetch_output(self, name: str) -> bytes:
        batches = iterate_batches(self._client, self._list_replicas(), ReadBlob(self.id, self.user, name))
        return b"".join([expand_piece(piece) async for batch in batches for piece in batch.pieces])

    async def _submit_program(self, retry_overload: bool, request: tuple[bytes, str] | None) -> bool:
        is_first = True
        while self.status is None:
            try:
                if request is None:
                    await self._create_program()
                else:
                    self._record_status(await self._client.submit_once(self.user, *request, is_first), 0)
            except UnavailableError:
                await self._client.sleep(RETRY_DELAY_NS)
            except ProgramRefusedError as error:
                if not (retry_overload and isinstance(error, OverloadedError)):
                    self.refusal = error
                    self.records.append(Refused(self.id, error.message))
                    return False
                await self._client.sleep(round(min(error.retry_after_s or 0.1, MAX_RETRY_AFTER_S) * SECOND))
            is_first = False
        self.records.append(Accepted(self.id, self.expected))
        return True

    async def _create_program(self) -> None:
        """Admit and store the compiled program without a gateway."""
        admission = AdmitProgram(self.id, self.user, self.program.demand)
        call = partial(self._client.call, request=admission, response_type=PlaceProgram | None)
        chooser = SchedulerChooser(lambda: self._client.time_ns / SECOND)
        placement = await chooser.call_scheduler(call, self._get_layout(), admission)
        encoded = encode_program(self.program)
        if len(self._get_layout().list_owners(self.id)) > 1:
            await self._call_shard(HasTombstone(self.id), bool)
        last_batch = await upload_program(self._client, self._list_replicas(), self.id, self.user, encoded)
        creation = CreateProgram(
            self.id, self.user, encoded.blob.digest, last_batch, placement, testbed_version=self._testbed_version
        )
        while self.status is None:
            try:
                await self._request_status(creation)
            except ProgramRefusedError:
                # As in the gateway, the outcome is unknown: an earlier copy of the request may have committed.
                await self._client.sleep(5 * RETRY_DELAY_NS)

    def _list_replicas(self) -> list[str]:
        return self._get_layout().list_ledger_replicas(self.shard)

    async def _call_shard(self, request: object, response_type: Any) -> Any:
        while True:
            shard = self.shard
            try:
                return await self._client.call(self._list_replicas(), request, response_type)
            except ProgramMovedError:
                self.shard = max(
                    self.shard, next(item for item in self._get_layout().list_owners(self.id) if item > shard)
                )

    async def _request_status(self, request: CreateProgram | GetProgram | CancelProgram) -> ProgramStatus:
        known_count = self._acknowledged_count
        return self._record_status(await self._call_shard(request, ProgramStatus), known_count)

    def _record_status(self, status: ProgramStatus, known_count: int) -> ProgramStatus:
        self.records.append(StatusRead(self.id, status, known_count))
        self._acknowledged_count = max(self._acknowledged_count, status.acknowledged_operation_count)
        if self.status is None or self.status.state not in FINAL_STATES:
            self.status = status
        return status
