"""The Qiskit job that `QleaseBackend.run` returns."""

import time
import uuid
from collections.abc import Sequence

from qiskit.providers import BackendV2, JobStatus, JobTimeoutError, JobV1
from qiskit.result import Result

from qlease.client.handles import BatchHandle, ProgramHandle, join_sampling_notes, read_exhausted_shot_counts
from qlease.client.qiskit.result import ResultFormat
from qlease.client.qiskit.sweeps import (
    SweepCounts,
    SweepRequest,
)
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


class QleaseJob(JobV1):  # type: ignore[misc]
    """The programs and batches of one call of `run`."""

    def __init__(
        self,
        backend: BackendV2,
        requests: list[SweepRequest],
        handles: list[ProgramHandle | BatchHandle],
        formats: list[ResultFormat],
    ) -> None:
        super().__init__(backend, str(uuid.uuid4()))
        self._requests = requests
        self._handles = handles
        self._formats = formats
        self._result: Result | None = None

    @property
    def programs(self) -> list[ProgramHandle]:
        """The `qlease.Job` that runs each experiment, for explanations, plots and export. Points can share one."""
        return [
            job
            for handle in self._handles
            for job in _list_jobs(handle)
            for _ in range(job.last_status.points.count if job.last_status.points else 1)
        ]

    @property
    def submission_count(self) -> int:
        """The programs and the batches that were submitted separately."""
        return len(self._handles)

    def submit(self) -> None:
        raise QleaseError("QleaseBackend.run has already submitted this job")

    def collect_counts(self) -> list[SweepCounts]:
        """Wait, and return the counts of every sweep. Raise if a circuit that measures has none."""
        sweep_points: list[list[tuple[ProgramStatus, dict[str, int]]]] = [[] for _ in self._formats]
        for request, status in zip(self._requests, self._wait_for_results(None), strict=True):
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
        return _JOB_STATUSES[combine_states(states)]

    def cancel(self) -> None:
        for handle in self._handles:
            handle.cancel()

    def _wait_for_results(self, timeout_s: float | None) -> list[ProgramStatus | BatchStatus]:
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        try:
            return [
                handle.result(None if deadline is None else max(0.0, deadline - time.monotonic()))
                for handle in self._handles
            ]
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
