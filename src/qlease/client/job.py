"""A submitted program: its status, results and pairs."""

import threading
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from qlease.client.background import prefetch_chunks
from qlease.client.handles import BatchHandle, ProgramFailedError, ProgramHandle, Status
from qlease.client.http.connection import Connection
from qlease.client.http.protocol import is_loopback
from qlease.model.batch import BatchStatus
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.program import FINAL_STATES, ProgramStatus, Submission
from qlease.model.results import OperationResult, PairRecord, Revocation, UnreportedPair

if TYPE_CHECKING:
    import pyarrow as pa

    from qlease.client.records.record import ProgramRecord
    from qlease.client.records.result_stream import ResultTableBuilder

T = TypeVar("T")

_MAX_INTERRUPTION_COUNT = 20
_RESUME_DELAY_S = 0.05
_MIN_RANGE_ROW_COUNT = 100_000
# The client decodes about as fast as this many gateways encode.
_MAX_RANGE_COUNT = 3


class _StreamInterruptedError(UnavailableError):
    """A streamed response ended before it was complete."""


class Job(ProgramHandle):
    """A handle on one program of a cluster."""

    def __init__(self, connection: Connection, status: ProgramStatus, submission: Submission | None = None) -> None:
        super().__init__(status, submission)
        self._connection = connection
        self._path = get_program_path(status.id)

    def get_status(self, wait_s: float = 0.0) -> ProgramStatus:
        return self._store_status(_poll_status(self._connection, self._path, ProgramStatus, wait_s))

    def cancel(self) -> ProgramStatus:
        return self._store_status(self._connection.call("POST", f"{self._path}/cancel", ProgramStatus))

    def delete(self) -> None:
        """Delete the finished program with its results and pairs."""
        self._connection.send("DELETE", self._path, is_deletion=True)

    def stream_results(self, start: int = 0, *, follow: bool = True) -> Iterator[OperationResult]:
        """Yield each acknowledged result from sequence `start` exactly once, resuming on another gateway if needed.

        With `follow` the stream ends with the program, and raises `ProgramFailedError` at the end if that failed.
        Without, it ends after the results that are acknowledged now.
        """
        interruption_count = 0
        while True:
            query = {"start": start, "follow": follow}
            try:
                for result in self._read_lines("results", OperationResult, query):
                    if result.sequence != start:
                        raise QleaseError(f"program {self.id}: expected sequence {start}, got {result.sequence}")
                    start += 1
                    interruption_count = 0
                    yield result
                if not follow:
                    return
            except _StreamInterruptedError:
                # A followed stream is also idle, and times out, while its program is queued.
                interruption_count += not follow
                if interruption_count > _MAX_INTERRUPTION_COUNT:
                    raise
            if follow and self._is_stream_complete(start):
                return
            time.sleep(_RESUME_DELAY_S)

    def list_pairs(self) -> list[PairRecord]:
        """Return every pair heralded for the program so far."""
        return self._list_lines("pairs", PairRecord, {})

    def get_pair(self, pair_id: str) -> PairRecord | UnreportedPair:
        """Return the state of any pair ID that a lease reserved, even if no herald of it has reached the ledger."""
        line = self._connection.call("GET", f"{self._path}/pairs/{quote(pair_id, safe='')}", dict)
        return msgspec.convert(line, UnreportedPair) if line["link"] is None else msgspec.convert(line, PairRecord)

    def list_revocations(self) -> list[Revocation]:
        """Return the end of each epoch's leases, which discards the pairs of that epoch that are not final."""
        lines = self._list_lines("pairs", dict, {"revocations": True})
        return [msgspec.convert(line, Revocation) for line in lines if line.get("type") == "revocation"]

    def fetch_record(self, *, wait: bool = True) -> "ProgramRecord":
        from qlease.client.records.record import Configuration, build_record

        status = self.wait() if wait else self.get_status()
        query = {"testbed_version": status.testbed_version}
        configuration = self._connection.call("GET", "/v1/configuration", Configuration, query=query)
        # The pairs are read after the status, so they include those of every result that it counts.
        results = self._read_result_table(status, OperationResult.__struct_fields__).combine_chunks()
        pairs = self._retry_stream(self._read_pair_table).combine_chunks()
        record = build_record(status, configuration.testbed, results, pairs, self._read_stim_outputs(status))
        return record.with_provenance("cluster", configuration, self.submission)

    def _read_result_table(self, status: ProgramStatus, columns: Sequence[str]) -> "pa.Table":
        """Several gateways each encode one range of a long stream. Only the calling thread decodes them."""
        import pyarrow as pa

        from qlease.client.records.result_stream import ResultTableBuilder

        row_count = status.acknowledged_operation_count
        count = max(1, min(row_count // _MIN_RANGE_ROW_COUNT, len(self._connection.urls), _MAX_RANGE_COUNT))
        ends = [row_count * (index + 1) // count for index in range(count)]
        builders = [ResultTableBuilder(self.id, columns, start) for start in (0, *ends[:-1])]
        first, *others = map(self._read_result_chunks, builders, ends, range(count))
        stop_event = threading.Event()
        try:
            streams = [first, *(prefetch_chunks(chunks, stop_event) for chunks in others)]
            return pa.concat_tables(list(map(self._read_result_range, builders, ends, streams)))
        finally:
            stop_event.set()

    def _read_result_range(
        self, builder: "ResultTableBuilder", end: int, chunks: Generator[bytes, None, None]
    ) -> "pa.Table":
        """Decode `chunks`, and request the rest up to sequence `end` if they are interrupted."""
        interruption_count = 0
        while (start := builder.next_sequence) < end:
            try:
                with closing(chunks):
                    builder.add_stream(chunks)
                break
            except _StreamInterruptedError:
                interruption_count = interruption_count + 1 if builder.next_sequence == start else 0
                if interruption_count > _MAX_INTERRUPTION_COUNT:
                    raise
                time.sleep(_RESUME_DELAY_S)
                chunks = self._read_result_chunks(builder, end)
        return builder.build_table(end)

    def _read_result_chunks(
        self, builder: "ResultTableBuilder", end: int, gateway_offset: int = 0
    ) -> Generator[bytes, None, None]:
        query = {"start": builder.next_sequence, "end": end, "columns": ",".join(builder.requested_columns)}
        return self._read_chunks("results", query | self._get_arrow_query(), gateway_offset)

    def _read_pair_table(self) -> "pa.Table":
        import pyarrow as pa

        from qlease.client.records.result_stream import read_batches
        from qlease.model.table_schemas import PAIR_SCHEMA

        with closing(self._read_chunks("pairs", self._get_arrow_query())) as chunks:
            return pa.concat_tables(
                [PAIR_SCHEMA.empty_table(), *map(pa.table, read_batches(chunks, PAIR_SCHEMA, self.id))]
            )

    def _get_arrow_query(self) -> dict[str, Any]:
        """Compression leaves a tenth of the bytes, and takes longer than their transfer within one host."""
        return {"format": "arrow", "compression": None if is_loopback(self._connection.urls[0]) else "zstd"}

    def _read_output(self, name: str) -> bytes:
        return self._connection.send("GET", f"{self._path}/outputs/{name}").content

    def _list_lines(self, resource: str, line_type: type[T], query: Mapping[str, Any]) -> list[T]:
        return self._retry_stream(lambda: list(self._read_lines(resource, line_type, query)))

    def _retry_stream(self, read_stream: Callable[[], T]) -> T:
        for _ in range(_MAX_INTERRUPTION_COUNT):
            try:
                return read_stream()
            except _StreamInterruptedError:
                time.sleep(_RESUME_DELAY_S)
        return read_stream()

    def _is_stream_complete(self, next_sequence: int) -> bool:
        status = self.get_status()
        if next_sequence < status.acknowledged_operation_count:
            return False
        if status.state == "failed":
            raise ProgramFailedError(status)
        return status.state in FINAL_STATES or status.acknowledged_operation_count == status.operation_count

    def _read_lines(self, resource: str, line_type: type[T], query: Mapping[str, Any]) -> Iterator[T]:
        decoder, partial_line = msgspec.json.Decoder(line_type), b""
        try:
            with closing(self._read_chunks(resource, query)) as chunks:
                for chunk in chunks:
                    lines, _, partial_line = (partial_line + chunk).rpartition(b"\n")
                    yield from decoder.decode_lines(lines)
            yield from decoder.decode_lines(partial_line)
        except msgspec.DecodeError as error:
            raise QleaseError(f"unexpected line from {self._path}/{resource}: {error}") from error

    def _read_chunks(
        self, resource: str, query: Mapping[str, Any], gateway_offset: int = 0
    ) -> Generator[bytes, None, None]:
        response = self._connection.send(
            "GET", f"{self._path}/{resource}", query=query, is_stream=True, gateway_offset=gateway_offset
        )
        try:
            yield from response.iter_bytes()
        except httpx.TransportError as error:
            self._connection.skip_gateway(str(response.url))
            raise _StreamInterruptedError(f"the {resource} of program {self.id} were interrupted: {error}") from error
        finally:
            response.close()


class Batch(BatchHandle):
    """A handle on one batch of a cluster."""

    def __init__(self, connection: Connection, status: BatchStatus, submission: Submission | None = None) -> None:
        super().__init__(status, submission)
        self._connection = connection
        self._path = get_batch_path(status.id)
        self._jobs_by_id: dict[str, Job] = {}

    @property
    def jobs(self) -> list[Job]:
        # The programs can change: one may be deleted, or stored by a repeated submission.
        for status in self.last_status.programs:
            if status.id not in self._jobs_by_id:
                self._jobs_by_id[status.id] = Job(self._connection, status, self._slice_submission(status))
        return [self._jobs_by_id[status.id] for status in self.last_status.programs]

    def get_status(self, wait_s: float = 0.0) -> BatchStatus:
        return self._store_status(_poll_status(self._connection, self._path, BatchStatus, wait_s))

    def cancel(self) -> BatchStatus:
        return self._store_status(self._connection.call("POST", f"{self._path}/cancel", BatchStatus))

    def delete(self) -> None:
        """Delete every program of the finished batch."""
        self._connection.send("DELETE", self._path, is_deletion=True)


def _poll_status(connection: Connection, path: str, status_type: type[Status], wait_s: float) -> Status:
    query = {"wait_s": f"{wait_s:.3f}"} if wait_s > 0 else None
    return connection.call("GET", path, status_type, query=query, wait_s=wait_s)


def get_batch_path(batch_id: str) -> str:
    return f"/v1/batches/{quote(batch_id, safe='')}"


def get_program_path(program_id: str) -> str:
    return f"/v1/programs/{quote(program_id, safe='')}"
