"""A submitted program: its status, results and pairs."""

import math
import time
from collections.abc import Iterator, Mapping
from itertools import islice
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from qlease.client.connection import Connection
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import TestbedSpec

if TYPE_CHECKING:
    from qlease.client.record import ProgramRecord

T = TypeVar("T")

# Each long poll is short, because its duration adds to the time that it takes to notice a paused gateway.
_POLL_S = 2.0
_MAX_INTERRUPTION_COUNT = 20
_RESUME_DELAY_S = 0.05


class ProgramFailedError(QleaseError):
    """An accepted program failed or was cancelled. `status` is its program object."""

    code = "program_failed"

    def __init__(self, status: ProgramStatus) -> None:
        outcome = "was cancelled" if status.state == "cancelled" else f"failed: {status.error}"
        super().__init__(f"program {status.id} {outcome}")
        self.status = status


class _StreamInterruptedError(UnavailableError):
    """An NDJSON response ended before it was complete."""


class Job:
    """A handle on one program. `last_status` is the program object that was read last."""

    def __init__(self, connection: Connection, status: ProgramStatus) -> None:
        self.id = status.id
        self.last_status = status
        self._connection = connection
        self._path = get_program_path(status.id)

    def __repr__(self) -> str:
        return f"Job(id={self.id!r}, state={self.last_status.state!r})"

    def get_status(self, wait_s: float = 0.0) -> ProgramStatus:
        """Return the program object, after waiting up to `wait_s` for a final state."""
        query = {"wait_s": f"{wait_s:.3f}"} if wait_s > 0 else None
        self.last_status = self._connection.call("GET", self._path, ProgramStatus, query=query, wait_s=wait_s)
        return self.last_status

    def wait(self, timeout_s: float | None = None) -> ProgramStatus:
        """Return the program in any final state. After `timeout_s`, raise `TimeoutError` and leave it running."""
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            status = self.get_status(min(_POLL_S, max(0.0, deadline - time.monotonic())))
            if status.state in FINAL_STATES:
                return status
            if time.monotonic() >= deadline:
                raise TimeoutError(f"program {self.id} is still {status.state} after timeout_s={timeout_s}")

    def result(self, timeout_s: float | None = None) -> ProgramStatus:
        """Wait for the program and return it with its `counts`. Raise `ProgramFailedError` unless it completed."""
        status = self.wait(timeout_s)
        if status.state != "completed":
            raise ProgramFailedError(status)
        return status

    def cancel(self) -> ProgramStatus:
        """Stop the program. Its acknowledged results stay, and a finished program does not change."""
        self.last_status = self._connection.call("POST", f"{self._path}/cancel", ProgramStatus)
        return self.last_status

    def delete(self) -> None:
        """Delete the finished program with its results and pairs."""
        self._connection.send("DELETE", self._path)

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
        for _ in range(_MAX_INTERRUPTION_COUNT):
            try:
                return list(self._read_lines("pairs", PairRecord, {}))
            except _StreamInterruptedError:
                time.sleep(_RESUME_DELAY_S)
        return list(self._read_lines("pairs", PairRecord, {}))

    def fetch_record(self, *, wait: bool = True) -> "ProgramRecord":
        """Download the results, pairs and counts as tables. Without `wait`, return what is acknowledged now."""
        from qlease.client.record import build_record

        status = self.wait() if wait else self.get_status()
        testbed = self._connection.call("GET", "/v1/testbed", TestbedSpec)
        # The pairs are read after the status, so they include those of every result that it counts.
        results = islice(self.stream_results(follow=False), status.acknowledged_operation_count)
        return build_record(status, testbed, results, self.list_pairs())

    def _is_stream_complete(self, next_sequence: int) -> bool:
        status = self.get_status()
        if next_sequence < status.acknowledged_operation_count:
            return False
        if status.state == "failed":
            raise ProgramFailedError(status)
        return status.state in FINAL_STATES or status.acknowledged_operation_count == status.operation_count

    def _read_lines(self, resource: str, line_type: type[T], query: Mapping[str, Any]) -> Iterator[T]:
        decoder = msgspec.json.Decoder(line_type)
        response = self._connection.send("GET", f"{self._path}/{resource}", query=query, is_stream=True)
        partial_line = b""
        try:
            for chunk in response.iter_bytes():
                lines, _, partial_line = (partial_line + chunk).rpartition(b"\n")
                yield from decoder.decode_lines(lines)
            yield from decoder.decode_lines(partial_line)
        except httpx.TransportError as error:
            self._connection.skip_gateway(str(response.url))
            raise _StreamInterruptedError(f"the {resource} of program {self.id} were interrupted: {error}") from error
        except msgspec.DecodeError as error:
            raise QleaseError(f"unexpected line from {response.url}: {error}") from error
        finally:
            response.close()


def get_program_path(program_id: str) -> str:
    return f"/v1/programs/{quote(program_id, safe='')}"
