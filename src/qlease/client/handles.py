"""What a real cluster and the virtual clock have in common: they take submissions and return handles."""

import math
import os
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from concurrent import futures
from typing import TYPE_CHECKING, Generic, Self, TypeVar, Unpack

import msgspec

from qlease.client.background import start_background_call
from qlease.client.records.record_layout import STIM_OUTPUT_NAMES
from qlease.client.sources import CircuitInput
from qlease.client.stim_outputs import DetectionEvents, decode_detection_events
from qlease.client.submissions import BatchInput, Bindings, SubmissionOptions
from qlease.model.batch import BatchStatus
from qlease.model.errors import ConflictError, NotFoundError, QleaseError
from qlease.model.program import (
    EXHAUSTION_OUTPUT,
    FINAL_STATES,
    PARITIES_OUTPUT,
    STIM_OUTPUT,
    ProgramStatus,
    Submission,
)
from qlease.model.results import resolve_result_columns
from qlease.model.testbed import TestbedSpec

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa
    import stim

    from qlease.client.records.record import BatchRecord, ProgramRecord

Status = TypeVar("Status", ProgramStatus, BatchStatus)

# Each long poll is short, because its duration adds to the time that it takes to notice a paused gateway.
_POLL_S = 2.0
# The answer to the last poll of a wait may arrive this long after its timeout.
_LAST_RESPONSE_TIMEOUT_S = 1.0


class ProgramFailedError(QleaseError):
    """An accepted program failed or was cancelled. `status` is its program object, or a batch that lacks a program."""

    code = "program_failed"

    def __init__(self, status: ProgramStatus | BatchStatus) -> None:
        outcome = "was cancelled" if status.state == "cancelled" else f"failed: {status.error}"
        super().__init__(
            f"{status.id}: {status.error}" if isinstance(status, BatchStatus) else f"program {status.id} {outcome}"
        )
        self.status = status

    def __reduce__(self) -> tuple[type[Self], tuple[ProgramStatus | BatchStatus], dict[str, object]]:
        return type(self), (self.status,), self.__dict__


class Handle(ABC, Generic[Status]):
    """`last_status` is the object that was read last. `submission` is known only where the handle was submitted."""

    def __init__(self, status: Status, submission: Submission | None) -> None:
        self.id: str = status.id
        self.last_status: Status = status
        self.submission = submission
        self._polls_by_pid: dict[int, futures.Future[Status]] = {}

    def __repr__(self) -> str:
        return f"{type(self).__name__}(id={self.id!r}, state={self.last_status.state!r})"

    @abstractmethod
    def get_status(self, wait_s: float = 0.0) -> Status:
        """Return the present status, after waiting up to `wait_s` for a final state."""

    @abstractmethod
    def cancel(self) -> Status:
        """Stop whatever is unfinished. Acknowledged results stay."""

    def wait(self, timeout_s: float | None = None) -> Status:
        """Return the status in any final state. After `timeout_s`, raise `TimeoutError` and cancel nothing."""
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            remaining_s = max(0.0, deadline - time.monotonic())
            status = self.get_status(_POLL_S) if remaining_s == math.inf else self._poll_with_timeout(remaining_s)
            if status is not None and status.state in FINAL_STATES:
                return status
            if time.monotonic() >= deadline:
                note = ", as last read; the cluster has not answered since" if status is None else ""
                state = self.last_status.state
                raise TimeoutError(f"program {self.id} is still {state} after timeout_s={timeout_s}{note}")

    def _poll_with_timeout(self, timeout_s: float) -> Status | None:
        """Return None without an answer in time. The next call continues that poll, so a long download still ends."""
        poll = self._polls_by_pid.pop(os.getpid(), None)
        if poll is None or (poll.done() and (poll.exception() or poll.result().state not in FINAL_STATES)):
            poll = start_background_call(lambda: self.get_status(min(_POLL_S, timeout_s)))
        if futures.wait([poll], min(timeout_s + _LAST_RESPONSE_TIMEOUT_S, threading.TIMEOUT_MAX)).done:
            return poll.result()
        self._polls_by_pid[os.getpid()] = poll
        return None

    def _store_status(self, status: Status) -> Status:
        if status.id != self.id:
            raise QleaseError(f"a request for program {self.id} was answered with program {status.id}")
        self.last_status = status
        return status

    def result(self, timeout_s: float | None = None) -> Status:
        """Wait, and return the status with its `counts`. Raise `ProgramFailedError` unless it completed."""
        status = self.wait(timeout_s)
        check_completion(status)
        return status


class ProgramHandle(Handle[ProgramStatus]):
    @abstractmethod
    def fetch_record(self, *, wait: bool = True) -> "ProgramRecord":
        """Return the results, pairs and counts as tables. Without `wait`, return what is acknowledged now."""

    def fetch_results(self, columns: Sequence[str] | None = None, *, wait: bool = True) -> "pd.DataFrame":
        """Return `columns` of `fetch_record().results`, by default all, without the rest of the record."""
        from qlease.client.records.tables import convert_to_frame

        names = resolve_result_columns(columns)
        return convert_to_frame(self._read_result_table(self.wait() if wait else self.get_status(), names))

    def _read_result_table(self, status: ProgramStatus, columns: Sequence[str]) -> "pa.Table":
        """Return `columns` of the results that `status` counts."""
        return self.fetch_record(wait=False).result_table.select(columns).slice(0, status.acknowledged_operation_count)

    def fetch_detection_events(self, *, bit_packed: bool = False) -> DetectionEvents:
        """Wait, and return the detectors and observables of a Stim circuit, packed as Stim does if `bit_packed`."""
        return decode_detection_events(self._fetch_stim_output(PARITIES_OUTPUT), bit_packed)

    def fetch_stim_circuit(self) -> "stim.Circuit":
        """Wait, and return the executed Stim circuit with the noise of this run, for a decoder."""
        import stim

        return stim.Circuit(self._fetch_stim_output(STIM_OUTPUT).decode())

    def _read_stim_outputs(self, status: ProgramStatus) -> dict[str, bytes]:
        return {name: self._read_output(name) for name in STIM_OUTPUT_NAMES if name in (status.outputs or ())}

    @abstractmethod
    def _read_output(self, name: str) -> bytes: ...

    def _fetch_stim_output(self, name: str) -> bytes:
        if name not in (self.result().outputs or ()):
            raise NotFoundError(
                f"program {self.id} has no output {name}: that needs shots, and a Stim circuit with a DETECTOR or an "
                f"OBSERVABLE_INCLUDE that is within the limit on exports"
            )
        return self._read_output(name)


class BatchHandle(Handle[BatchStatus]):
    @property
    @abstractmethod
    def jobs(self) -> Sequence[ProgramHandle]:
        """The batch's programs, in the order of their points."""

    def check_programs_exist(self) -> None:
        """Raise `ConflictError` if a program of the batch was deleted or is not stored yet."""
        status = self.last_status
        stored_count = sum(program.points.count for program in status.programs if program.points)
        if stored_count < status.point_count:
            raise ConflictError(
                f"batch {self.id} is incomplete: its programs have {stored_count:,} of {status.point_count:,} points"
            )

    def locate_point(self, point: int) -> tuple[ProgramHandle, Sequence[int]]:
        """Return the program that runs `point`, and the executions that belong to it there."""
        point = range(self.last_status.point_count)[point]
        for job in self.jobs:
            points = job.last_status.points
            if points is not None and 0 <= (offset := point - points.first) < points.count:
                return job, job.last_status.list_point_executions(offset)
        raise NotFoundError(f"the program of point {point} of batch {self.id} was deleted or is not stored yet")

    def fetch_record(self, *, wait: bool = True) -> "BatchRecord":
        """Return the counts of every point and the record of every program."""
        from qlease.client.records.record import BatchRecord

        self.wait() if wait else self.get_status()
        return BatchRecord([job.fetch_record(wait=wait) for job in self.jobs], self.submission, self.id)

    def _slice_submission(self, program: ProgramStatus) -> Submission | None:
        """Return the submission that runs only the points of `program`. Point i is sampled with `seed + i`."""
        whole, points = self.submission, program.points
        if whole is None or not whole.point_count or points is None:
            return None
        span = slice(points.first, points.first + points.count)
        bindings = whole.bindings and {name: values[span] for name, values in whole.bindings.items()}
        seed = None if whole.seed is None else (whole.seed + points.first) % 2**63
        return msgspec.structs.replace(
            whole, bindings=bindings, sources=whole.sources and whole.sources[span], seed=seed
        )


class Runner(ABC):
    """Runs programs: a `Client` or a `VirtualCluster`."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def get_testbed(self) -> TestbedSpec: ...

    @abstractmethod
    def submit(
        self,
        circuit: "CircuitInput | Submission",
        *,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> ProgramHandle: ...

    @abstractmethod
    def submit_batch(
        self,
        circuit: "BatchInput",
        bindings: Bindings | None = None,
        *,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> BatchHandle: ...


def join_sampling_notes(programs: Iterable[ProgramStatus]) -> str | None:
    """Return each distinct `sampling_note` once. The programs of a batch can have different ones."""
    return "; ".join(dict.fromkeys(program.sampling_note for program in programs if program.sampling_note)) or None


def count_exhausted_shots(programs: Iterable[ProgramStatus]) -> int | None:
    """Return the total `exhausted_shot_count` of the distinct `programs`, or None if none has one."""
    counts = {item.id: item.exhausted_shot_count for item in programs if item.exhausted_shot_count is not None}
    return sum(counts.values()) if counts else None


def read_exhausted_shot_counts(job: ProgramHandle, status: ProgramStatus) -> list[int | None]:
    """Return each point's share of `status.exhausted_shot_count`, or None if only the total was stored."""
    if EXHAUSTION_OUTPUT in (status.outputs or ()):
        return msgspec.json.decode(job._read_output(EXHAUSTION_OUTPUT), type=list[int | None])
    point_count, total = status.points.count if status.points else 1, status.exhausted_shot_count
    return [None if total and point_count > 1 else total] * point_count


def check_completion(status: ProgramStatus | BatchStatus) -> None:
    """Raise `ProgramFailedError` for the program, or the batch's first one, that did not complete."""
    for program in status.programs if isinstance(status, BatchStatus) else []:
        check_completion(program)
    if status.state != "completed":
        raise ProgramFailedError(status)
