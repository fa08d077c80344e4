"""A Qiskit backend that runs circuits on a qlease cluster or on the virtual clock."""

import copy
import os
import threading
from collections.abc import Sequence
from functools import partial
from typing import Any, Self

import msgspec
from qiskit import QuantumCircuit
from qiskit.providers import BackendV2, Options
from qiskit.transpiler import Target
from qiskit.transpiler.preset_passmanagers.plugin import list_stage_plugins

from qlease.client.client import Client
from qlease.client.handles import Runner
from qlease.client.http import protocol
from qlease.client.interference import Interference, predict_interference
from qlease.client.qiskit.job import QleaseJob, SubmittedRequests
from qlease.client.qiskit.matrices import MATRIX_WRAPPER_TYPES
from qlease.client.qiskit.result import ResultFormat
from qlease.client.qiskit.source import build_target
from qlease.client.qiskit.sweeps import (
    CIRCUITS_PER_BATCH,
    CircuitSweep,
    SweepRequest,
    admits_batches,
    build_submissions,
    join_requests,
    list_sweeps,
)
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import build_submission, get_executions
from qlease.compiler.limits import MAX_QUBITS
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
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

    def run(self, run_input: QuantumCircuit | Sequence[QuantumCircuit], **options: Any) -> QleaseJob:
        """Submit each circuit, with its `parameter_binds` as one batch, and return once all are accepted.

        Circuits that would change each other's noise run in sequence, so all but the last may have completed by then.
        A refusal for overload is retried for up to `admission_timeout_s`. If a circuit is refused, the others are
        cancelled and its error is raised. Experiment `i` is sampled with the seed `seed_simulator + i`.
        """
        check_keys(options, self.options, "run options")
        options = {**self.options, **options}
        circuits = [run_input] if isinstance(run_input, QuantumCircuit) else list(run_input)
        return self.run_sweeps(list_sweeps(circuits, options["parameter_binds"], options["shots"]), **options)

    def run_sweeps(
        self,
        sweeps: Sequence[CircuitSweep],
        group: SubmissionGroup | None = None,
        is_sequential: bool = False,
        **options: Any,
    ) -> QleaseJob:
        """Like `run`, for circuits with their parameter values and shots. Another thread may abort `group`.

        A primitive passes `group`, and exposes no program. Its single circuits are therefore submitted in batches.
        With `is_sequential`, each submission waits until the previous one has completed.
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
            for submission in build_submissions(sweep, get_executions(fields)):
                point_count = submission.point_count or 1
                requests.append(SweepRequest([index] * point_count, build_submission(submission, seed=seed, **fields)))
                seed = None if seed is None else int(seed) + point_count
        client, is_primitive, group = self.get_client(), group is not None, group or SubmissionGroup()

        def submit(requests: list[SweepRequest], is_sequential: bool) -> SubmittedRequests:
            submit_all = group.submit_in_sequence if is_sequential else group.submit_all
            try:
                handles = submit_all(client, [item.submission for item in requests], options["admission_timeout_s"])
            except BaseException as error:
                for failure in group.abort():
                    error.add_note(failure)
                raise
            return SubmittedRequests(requests, handles)

        formats = [ResultFormat(sweep.circuit, sweep.shots, options["memory"]) for sweep in sweeps]
        submissions = [item.submission for item in requests]
        interference = Interference.ALWAYS if is_sequential else predict_interference(client, submissions)
        if interference is Interference.ALWAYS:
            return QleaseJob(self, submit(requests, True), formats, group)
        is_joined = is_primitive and len(requests) > CIRCUITS_PER_BATCH and admits_batches(client)
        submitted = submit(join_requests(requests) if is_joined else requests, False)
        repeat = partial(submit, requests, True) if interference is Interference.IF_PAIRS_ARE_STORED else None
        return QleaseJob(self, submitted, formats, group, repeat)
