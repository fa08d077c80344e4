"""A Qiskit backend that runs circuits on a qlease cluster or on the virtual clock."""

import copy
import os
import threading
import time
import uuid
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.providers import BackendV2, JobStatus, JobTimeoutError, JobV1, Options
from qiskit.result import Result
from qiskit.transpiler import Target
from qiskit.transpiler.preset_passmanagers.plugin import list_stage_plugins

from qlease.client.bindings import export_with_bindings, order_parameter_values
from qlease.client.client import Client
from qlease.client.handles import BatchHandle, ProgramHandle, Runner, join_sampling_notes
from qlease.client.http import protocol
from qlease.client.qiskit.matrices import MATRIX_WRAPPER_TYPES
from qlease.client.qiskit.parameters import bind_parameters
from qlease.client.qiskit.result import ResultFormat
from qlease.client.qiskit.source import build_target, convert_qiskit_errors, export_circuit
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import build_submission, get_executions
from qlease.compiler.limits import MAX_QUBITS
from qlease.model.batch import MAX_POINTS, BatchStatus, combine_states
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.program import FINAL_STATES, ProgramStatus, Submission
from qlease.model.schema import check_keys
from qlease.model.testbed import TestbedSpec

# The defaults of the submission fields that are run options under their own names. Qiskit names or sets the others.
_SUBMISSION_OPTIONS = {
    field.name: field.default
    for field in msgspec.structs.fields(Submission)
    if field.name not in ("source", "bindings", "name", "shots", "seed")
}
RUN_OPTIONS = (*_SUBMISSION_OPTIONS, "admission_timeout_s")
_MAX_NAME_LENGTH = 100
# Several such batches compile side by side, and the first runs meanwhile.
_CIRCUITS_PER_BATCH = 8
_MAX_JOINED_SOURCE_LENGTH = 16_384
_TIMING_ONLY_NOTE = "timing only"
_JOB_STATUSES = {
    "running": JobStatus.RUNNING,
    "queued": JobStatus.QUEUED,
    "failed": JobStatus.ERROR,
    "cancelled": JobStatus.CANCELLED,
    "completed": JobStatus.DONE,
}


class CircuitSweep(NamedTuple):
    """A circuit and its points: `values` has one row per point, in the order of `circuit.parameters`."""

    circuit: QuantumCircuit
    values: NDArray[np.float64]
    shots: int | None


class SweepCounts(NamedTuple):
    """The counts and the program of each point of a `CircuitSweep`."""

    counts: list[dict[str, int]]
    programs: list[ProgramStatus]


class _Request(NamedTuple):
    """Consecutive points, which are submitted together. `sweep_indices` has the sweep of each."""

    sweep_indices: list[int]
    submission: Submission


class QleaseBackend(BackendV2):  # type: ignore[misc]
    """Runs circuits on `cluster`, a `Client`, a `VirtualCluster` or a URL. `options` are the defaults of `run`.

    Without `cluster` or `QLEASE_URL`, the first run starts an embedded cluster on `testbed`. `close()` stops it,
    and so does the interpreter's exit.
    """

    # IBM Runtime's primitives check a circuit against the limits of IBM's hardware unless this is set.
    simulator = True

    def __init__(
        self,
        cluster: Runner | str | None = None,
        *,
        token: str | None = None,
        testbed: str | os.PathLike[str] | TestbedSpec | None = None,
        **options: Any,
    ) -> None:
        check_keys(options, self._default_options(), "QleaseBackend options")
        super().__init__(name="qlease", description="Simulated, linked processors", backend_version="1", **options)
        if cluster is not None and testbed is not None:
            raise InvalidInputError("testbed applies to an embedded cluster only; pass either cluster or testbed")
        self._client = cluster if isinstance(cluster, Runner) else None
        self._is_client_owned = self._client is None
        self._url = cluster if isinstance(cluster, str) else None
        self._token = token
        self._testbed = testbed
        self._client_lock = threading.Lock()
        self._original: QleaseBackend | None = None
        self._target = build_target(**MATRIX_WRAPPER_TYPES)

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        """Return a backend with its own options and this one's cluster. IBM Runtime copies a backend for each job."""
        clone = copy.copy(self)
        clone._options, clone._original, clone._is_client_owned = copy.deepcopy(self._options, memo), self, False
        return clone

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @classmethod
    def _default_options(cls) -> Options:
        return Options(
            shots=1024,
            memory=False,
            seed_simulator=None,
            parameter_binds=None,
            admission_timeout_s=600.0,
            **_SUBMISSION_OPTIONS,
        )

    @property
    def target(self) -> Target:
        return self._target

    @property
    def num_qubits(self) -> int:
        """The compiler's limit, for libraries that need a number. A cluster checks its own capacity at submission."""
        return MAX_QUBITS

    @property
    def max_circuits(self) -> None:
        return None

    def get_translation_stage_plugin(self) -> str | None:
        """Qiskit finds a stage by its entry point, which only an installed qlease has."""
        return "qlease" if "qlease" in list_stage_plugins("translation") else None

    def get_client(self) -> Runner:
        """Return the cluster's client. The first call connects, or starts the embedded cluster."""
        if self._original is not None:
            return self._original.get_client()
        with self._client_lock:
            if self._client is None:
                if self._url or (self._testbed is None and os.environ.get(protocol.URL_VARIABLE)):
                    self._client = Client(self._url, self._token)
                else:
                    from qlease.client.local_cluster import LocalCluster

                    self._client = LocalCluster("reference" if self._testbed is None else self._testbed)
            return self._client

    def close(self) -> None:
        """Close the client, unless the caller supplied it."""
        with self._client_lock:
            if self._is_client_owned and self._client is not None:
                self._client.close()
                self._client = None

    def run(self, run_input: QuantumCircuit | Sequence[QuantumCircuit], **options: Any) -> "QleaseJob":
        """Submit each circuit, with its `parameter_binds` as one batch, and return once all are accepted.

        A refusal for overload is retried for up to `admission_timeout_s`. If a circuit is refused, the others are
        cancelled and its error is raised. Experiment `i` is sampled with the seed `seed_simulator + i`.
        """
        check_keys(options, self.options, "run options")
        options = {**self.options, **options}
        circuits = [run_input] if isinstance(run_input, QuantumCircuit) else list(run_input)
        return self.run_sweeps(_list_sweeps(circuits, options["parameter_binds"], options["shots"]), **options)

    def run_sweeps(
        self, sweeps: Sequence[CircuitSweep], group: SubmissionGroup | None = None, **options: Any
    ) -> "QleaseJob":
        """Like `run`, for circuits with their parameter values and shots. Another thread may abort `group`.

        A primitive passes `group`, and exposes no program. Its single circuits are therefore submitted in batches.
        """
        check_keys(options, self.options, "run options")
        options = {**self.options, **options}
        requests, seed = [], options["seed_simulator"]
        for index, sweep in enumerate(sweeps):
            name = sweep.circuit.name[:_MAX_NAME_LENGTH] if sweep.circuit.name.isprintable() else None
            fields: dict[str, Any] = {key: options[key] for key in _SUBMISSION_OPTIONS} | {
                "name": name,
                "shots": sweep.shots,
            }
            for submission in _build_submissions(sweep, get_executions(fields)):
                point_count = submission.point_count or 1
                requests.append(_Request([index] * point_count, build_submission(submission, seed=seed, **fields)))
                seed = None if seed is None else int(seed) + point_count
        if group is not None and len(requests) > _CIRCUITS_PER_BATCH and _admits_batches(self.get_client()):
            requests = _join_requests(requests)
        group, submissions = group or SubmissionGroup(), [item.submission for item in requests]
        try:
            handles = group.submit_all(self.get_client(), submissions, options["admission_timeout_s"])
        except BaseException as error:
            for failure in group.abort():
                error.add_note(failure)
            raise
        formats = [ResultFormat(sweep.circuit, sweep.shots, options["memory"]) for sweep in sweeps]
        return QleaseJob(self, requests, handles, formats)


class QleaseJob(JobV1):  # type: ignore[misc]
    """The programs and batches of one call of `run`."""

    def __init__(
        self,
        backend: QleaseBackend,
        requests: list[_Request],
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
            for job in (handle.jobs if isinstance(handle, BatchHandle) else [handle])
            for _ in range(job.last_status.points.count if job.last_status.points else 1)
        ]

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
            results = [
                self._formats[indices[point]].build_result(counts, program, None if seed is None else seed + point)
                for (indices, submission), status in zip(self._requests, self._wait_for_results(timeout), strict=True)
                for seed in [submission.seed]
                for point, (program, counts) in enumerate(_list_points(status))
            ]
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


def _list_sweeps(
    circuits: list[QuantumCircuit], parameter_binds: Sequence[Mapping[Any, Sequence[float]]] | None, shots: int | None
) -> list[CircuitSweep]:
    """Convert Aer's `parameter_binds`: one mapping per circuit, from each parameter to its list of values."""
    if parameter_binds is not None and len(parameter_binds) != len(circuits):
        raise InvalidInputError(f"parameter_binds has {len(parameter_binds)} entries for {len(circuits)} circuits")
    sweeps = []
    for circuit, binds in zip(circuits, parameter_binds or [{}] * len(circuits), strict=True):
        if not isinstance(circuit, QuantumCircuit):
            raise InvalidInputError(f"run_input must hold QuantumCircuit objects, not {type(circuit).__name__}")
        values = np.transpose([*order_parameter_values(circuit, binds).values()]) if binds else np.empty((1, 0))
        sweeps.append(CircuitSweep(circuit, values, shots))
    return sweeps


def _build_submissions(sweep: CircuitSweep, executions: int = 1) -> list[Submission]:
    """Return batches if the circuit can be exported with its parameters, and otherwise one program for each point."""
    circuit, values = sweep.circuit, sweep.values
    if len(values) > 1 and values.size:
        with suppress(InvalidInputError):
            starts = range(0, len(values), MAX_POINTS)
            exports = (
                export_with_bindings(circuit, values[start : start + MAX_POINTS], executions) for start in starts
            )
            return [Submission(source, bindings=columns) for source, columns in exports]
    points = (dict(zip(circuit.parameters, row, strict=True)) for row in values.tolist())
    with convert_qiskit_errors(circuit):
        return [
            Submission(export_circuit(bind_parameters(circuit, point) if point else circuit, executions))
            for point in points
        ]


def _admits_batches(runner: Runner) -> bool:
    """Return whether a batch of `_CIRCUITS_PER_BATCH` programs fits the user's quota and the cluster's limit."""
    if not isinstance(runner, Client) or runner.get_current_user().max_active_programs is not None:
        return False
    return bool(runner.get_configuration().settings["max_running_programs"] >= _CIRCUITS_PER_BATCH)


def _join_requests(requests: list[_Request]) -> list[_Request]:
    """Return `requests` with each run of small single circuits that have equal shots as batches."""
    joined: list[_Request] = []
    for request in requests:
        submission = request.submission
        if submission.point_count or len(submission.source) > _MAX_JOINED_SOURCE_LENGTH:
            joined.append(request)
            continue
        batch = msgspec.structs.replace(submission, source="", sources=(submission.source,))
        indices, last = joined[-1] if joined else ([], submission)
        if last.sources and len(indices) < _CIRCUITS_PER_BATCH and last.shots == batch.shots:
            name = last.name if last.name == batch.name else None
            batch = msgspec.structs.replace(last, sources=(*last.sources, submission.source), name=name)
            joined[-1] = _Request(indices + request.sweep_indices, batch)
        else:
            joined.append(_Request(request.sweep_indices, batch))
    return joined


def _list_points(status: ProgramStatus | BatchStatus) -> list[tuple[ProgramStatus, dict[str, int]]]:
    """Return the program and the counts of each point."""
    if isinstance(status, ProgramStatus):
        return [(status, status.counts or {})]
    programs = [program for program in status.programs if program.points for _ in range(program.points.count)]
    return list(zip(programs, status.counts or [{}] * len(programs), strict=True))
