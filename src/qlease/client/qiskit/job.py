"""The Qiskit job that `QleaseBackend.run` returns."""

import threading
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent import futures
from typing import NamedTuple

from qiskit.providers import BackendV2, JobStatus, JobTimeoutError, JobV1
from qiskit.result import Result

from qlease.client.background import start_background_call
from qlease.client.handles import BatchHandle, ProgramHandle, join_sampling_notes, read_exhausted_shot_counts
from qlease.client.interference import has_stored_pairs
from qlease.client.qiskit.result import ResultFormat
from qlease.client.qiskit.sweeps import (
    SweepCounts,
    SweepRequest,
)
from qlease.client.submission_group import SubmissionGroup
from qlease.model.batch import BatchStatus, combine_states
from qlease.model.errors import QleaseError
from qlease.model.program import FINAL_STATES, ProgramStatus

_TIMING_ONLY_NOTE = "timing only"
_JOB_STATUSES = {
    "running": JobStatus.RUNNING,
    "queued": JobStatus.QUEUED,
    "failed": JobStatus.ERROR,
    "cancelled": JobStatus.CANCELLED,
    "completed": JobStatus.DONE,
}


class SubmittedRequests(NamedTuple):
    """Accepted requests, and the handle of each."""

    requests: list[SweepRequest]
    handles: list[ProgramHandle | BatchHandle]


class QleaseJob(JobV1):  # type: ignore[misc]
    """The programs and batches of one call of `run`, which `group` has submitted.

    If they turn out to have stored pairs, `repeat` submits them again in sequence, and those programs replace them.
    """

    def __init__(
        self,
        backend: BackendV2,
        submitted: SubmittedRequests,
        formats: list[ResultFormat],
        group: SubmissionGroup,
        repeat: Callable[[], SubmittedRequests] | None = None,
    ) -> None:
        super().__init__(backend, str(uuid.uuid4()))
        self._requests, self._handles = submitted
        self._formats = formats
        self._group = group
        self._repeat = repeat
        self._repetition: futures.Future[SubmittedRequests] | None = None
        self._repetition_lock = threading.Lock()
        self._is_cancelled = False
        self._result: Result | None = None
        if repeat is not None and self._requests[0].submission.deadline_s is not None:
            # The deadline also runs while the caller does not ask for the result.
            start_background_call(lambda: self._wait_for_results(None))

    @property
    def programs(self) -> list[ProgramHandle]:
        """The `qlease.Job` that runs each experiment, for explanations, plots and export. Points can share one.

        A repetition in sequence replaces them, so read this after `result`.
        """
        return [
            job
            for handle in self._handles
            for job in _list_jobs(handle)
            for _ in range(job.last_status.points.count if job.last_status.points else 1)
        ]

    def submit(self) -> None:
        raise QleaseError("QleaseBackend.run has already submitted this job")

    def collect_counts(self) -> list[SweepCounts]:
        """Wait, and return the counts of every sweep. Raise if a circuit that measures has none."""
        sweep_points: list[list[tuple[ProgramStatus, dict[str, int]]]] = [[] for _ in self._formats]
        statuses = self._wait_for_results(None)
        for request, status in zip(self._requests, statuses, strict=True):
            for index, point in zip(request.sweep_indices, _list_points(status), strict=True):
                sweep_points[index].append(point)
        sweeps = []
        for points in sweep_points:
            note = join_sampling_notes(program for program, _ in points)
            for program, counts in points:
                if not counts and not (program.sampling_note or "").startswith(_TIMING_ONLY_NOTE):
                    raise QleaseError(f"program {program.id} completed without counts: {note}")
            sweeps.append(SweepCounts([counts for _, counts in points], [program for program, _ in points]))
        return sweeps

    def result(self, timeout: float | None = None) -> Result:
        """Wait for every program. Raise `ProgramFailedError` if one fails, or `JobTimeoutError` after `timeout` s."""
        if self._result is None:
            results, statuses = [], self._wait_for_results(timeout)
            for (indices, submission), handle, status in zip(self._requests, self._handles, statuses, strict=True):
                points = zip(_list_points(status), _list_exhausted_shot_counts(handle, status), strict=True)
                for point, ((program, counts), exhausted_count) in enumerate(points):
                    seed = None if submission.seed is None else submission.seed + point
                    results.append(self._formats[indices[point]].build_result(counts, program, seed, exhausted_count))
            self._result = Result(
                backend_name=self.backend().name,
                backend_version=self.backend().backend_version,
                job_id=self.job_id(),
                success=True,
                status="COMPLETED",
                results=results,
            )
        return self._result

    def status(self) -> JobStatus:
        states = [
            (handle.last_status if handle.last_status.state in FINAL_STATES else handle.get_status()).state
            for handle in self._handles
        ]
        state = combine_states(states)
        if state != "completed" or not (repetition := self._start_repetition()):
            return _JOB_STATUSES[state]
        if not repetition.done():
            return JobStatus.RUNNING
        if repetition.exception():
            return JobStatus.CANCELLED if self._is_cancelled else JobStatus.ERROR
        self._finish_repetition(repetition.result())
        return self.status()

    def cancel(self) -> None:
        self._is_cancelled = True
        if self._repeat is not None:
            self._group.abort()
        for handle in self._handles:
            handle.cancel()

    def _start_repetition(self) -> futures.Future[SubmittedRequests] | None:
        """Return the repetition, unless the completed `_handles` need none."""
        with self._repetition_lock:
            if self._repeat and not self._repetition and has_stored_pairs(item.last_status for item in self._handles):
                self._repetition = start_background_call(self._repeat)
            return self._repetition

    def _finish_repetition(self, submitted: SubmittedRequests) -> None:
        with self._repetition_lock:
            self._requests, self._handles = submitted
            self._repeat = self._repetition = None

    def _wait_for_results(self, timeout_s: float | None) -> list[ProgramStatus | BatchStatus]:
        deadline = None if timeout_s is None else time.monotonic() + timeout_s

        def get_remaining_s() -> float | None:
            return None if deadline is None else max(0.0, deadline - time.monotonic())

        try:
            while True:
                handles = self._handles
                statuses = [handle.result(get_remaining_s()) for handle in handles]
                if handles is self._handles and (repetition := self._start_repetition()):
                    self._finish_repetition(repetition.result(get_remaining_s()))
                if handles is self._handles:
                    return statuses
        except TimeoutError:
            raise JobTimeoutError(f"job {self.job_id()} did not finish within timeout={timeout_s} s") from None


def _list_jobs(handle: ProgramHandle | BatchHandle) -> Sequence[ProgramHandle]:
    return handle.jobs if isinstance(handle, BatchHandle) else [handle]


def _list_exhausted_shot_counts(
    handle: ProgramHandle | BatchHandle, status: ProgramStatus | BatchStatus
) -> list[int | None]:
    programs = zip(_list_jobs(handle), status.programs if isinstance(status, BatchStatus) else [status], strict=True)
    return [count for job, program in programs for count in read_exhausted_shot_counts(job, program)]


def _list_points(status: ProgramStatus | BatchStatus) -> list[tuple[ProgramStatus, dict[str, int]]]:
    """Return the program and the counts of each point."""
    if isinstance(status, ProgramStatus):
        return [(status, status.counts or {})]
    programs = [program for program in status.programs if program.points for _ in range(program.points.count)]
    return list(zip(programs, status.counts or [{}] * len(programs), strict=True))
