"""Qiskit's sampler and estimator primitives. Each pub is compiled once, and its parameter values run as one batch."""

import copy
import functools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.primitives import (
    BackendEstimatorV2,
    BackendSamplerV2,
    BitArray,
    DataBin,
    PrimitiveJob,
    PrimitiveResult,
    PubResult,
    SamplerPubResult,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobStatus
from qiskit.quantum_info import PauliList, SparseObservable, SparsePauliOp

from qlease.client.handles import join_sampling_notes
from qlease.client.qiskit.backend import RUN_OPTIONS, CircuitSweep, QleaseBackend, SweepCounts
from qlease.client.qiskit.observables import coerce_estimator_pub
from qlease.client.qiskit.result import list_key_clbits
from qlease.client.submission_group import SubmissionGroup
from qlease.model.errors import InvalidInputError, LimitExceededError, UnavailableError
from qlease.model.schema import check_keys

_RESULT_METADATA = {"version": 2}
# Each projector doubles the Paulis of its term.
_MAX_PROJECTOR_COUNT = 12


class _CancellableJob(PrimitiveJob):  # type: ignore[misc]
    """Starts `function(pubs, options, group)` in a thread, on copies, because the caller may change the originals.

    `cancel` stops its submissions and cancels its programs.
    """

    def __init__(self, function: Any, pubs: list[Any], options: dict[str, Any]) -> None:
        self._group, self._is_cancelled = SubmissionGroup(), False
        super().__init__(function, *copy.deepcopy((pubs, options)), self._group)
        self._submit()

    def __getstate__(self) -> dict[str, Any]:
        """A pickled job has its result, and needs no connection."""
        return {**super().__getstate__(), "_group": None, "_function": None, "_args": ()}

    def cancel(self) -> bool:
        if self._future is None or self._future.done():
            return False
        self._is_cancelled = True
        if failures := self._group.abort():
            raise UnavailableError(failures[0])
        return self._future.exception() is not None

    def status(self) -> JobStatus:
        # The base class reports an error until its thread has started.
        if self._future is not None and not self._future.done():
            return JobStatus.RUNNING
        status = super().status()
        return JobStatus.CANCELLED if self._is_cancelled and status == JobStatus.ERROR else status


class SamplerV2(BackendSamplerV2):  # type: ignore[misc]
    """The sampler primitive on a `QleaseBackend`, by default a new one.

    It takes the constructor arguments of Aer's sampler (`default_shots`, `seed`) and of IBM Runtime's (`mode`).
    `run_options` are options of `QleaseBackend.run`, such as `ideal` or `processor_count`.
    """

    def __init__(
        self,
        mode: QleaseBackend | None = None,
        *,
        backend: QleaseBackend | None = None,
        default_shots: int = 1024,
        seed: int | None = None,
        options: Mapping[str, Any] | None = None,
        **run_options: Any,
    ) -> None:
        backend = _resolve_backend(mode or backend)
        check_keys(run_options, RUN_OPTIONS, "SamplerV2 options")
        merged = _merge_options(backend, seed, options, default_shots=default_shots, run_options={})
        merged["run_options"] = {**(merged["run_options"] or {}), **run_options}
        super().__init__(backend=backend, options=merged)

    def run(self, pubs: Iterable[Any], *, shots: int | None = None) -> PrimitiveJob:
        shots = self.options.default_shots if shots is None else shots
        coerced = [SamplerPub.coerce(pub, shots) for pub in pubs]
        options = {**self.backend.options, **(self.options.run_options or {})}
        return _CancellableJob(self._sample_pubs, coerced, options | {"seed_simulator": self.options.seed_simulator})

    def _sample_pubs(self, pubs: list[SamplerPub], options: dict[str, Any], group: SubmissionGroup) -> PrimitiveResult:
        sweeps = [CircuitSweep(pub.circuit, _list_parameter_rows(pub), pub.shots) for pub in pubs]
        generator = np.random.default_rng(options["seed_simulator"])
        job = self.backend.run_sweeps(sweeps, group, **options)
        results = [
            SamplerPubResult(
                DataBin(**_build_bit_arrays(pub, sweep.counts, generator), shape=pub.shape),
                metadata={
                    "shots": pub.shots,
                    "circuit_metadata": pub.circuit.metadata,
                    "sampling_note": join_sampling_notes(sweep.programs),
                },
            )
            for pub, sweep in zip(pubs, job.collect_counts(), strict=True)
        ]
        return PrimitiveResult(results, metadata=dict(_RESULT_METADATA))


class EstimatorV2(BackendEstimatorV2):  # type: ignore[misc]
    """The estimator primitive on a `QleaseBackend`. Its arguments are like those of `SamplerV2`.

    Each group of qubit-wise commuting Paulis is measured with `1 / precision**2` shots at each point that needs it.
    """

    def __init__(
        self,
        mode: QleaseBackend | None = None,
        *,
        backend: QleaseBackend | None = None,
        default_precision: float = 1 / 64,
        seed: int | None = None,
        options: Mapping[str, Any] | None = None,
        **run_options: Any,
    ) -> None:
        backend = _resolve_backend(mode or backend)
        check_keys(run_options, RUN_OPTIONS, "EstimatorV2 options")
        merged = _merge_options(backend, seed, options, default_precision=default_precision, abelian_grouping=True)
        super().__init__(backend=backend, options=merged)
        self._run_options = run_options

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> PrimitiveJob:
        precision = self.options.default_precision if precision is None else precision
        coerced = [coerce_estimator_pub(pub, precision) for pub in pubs]
        if any(pub.precision <= 0 for pub in coerced):
            raise InvalidInputError("precision must be positive, because expectation values come from shots")
        options = {**self.backend.options, **self._run_options, "seed_simulator": self.options.seed_simulator}
        return _CancellableJob(functools.partial(self._estimate_pubs, self.options.abelian_grouping), coerced, options)

    def _estimate_pubs(
        self, is_grouped: bool, pubs: list[EstimatorPub], options: dict[str, Any], group: SubmissionGroup
    ) -> PrimitiveResult:
        plans = [_EstimationPlan(pub, is_grouped) for pub in pubs]
        sweeps = [sweep for plan in plans for sweep in plan.sweeps]
        job = self.backend.run_sweeps(sweeps, group, **options)
        counts = iter(job.collect_counts())
        results = [plan.build_result([next(counts) for _ in plan.sweeps]) for plan in plans]
        return PrimitiveResult(results, metadata=dict(_RESULT_METADATA))


class _EstimationPlan:
    """One sweep for each measurement basis of a pub. A row is an index into the pub's flattened parameter values."""

    def __init__(self, pub: EstimatorPub, is_grouped: bool) -> None:
        self._pub = pub
        self._shots = math.ceil(1 / pub.precision**2)
        values = _list_parameter_rows(pub)
        row_indices = np.arange(len(values)).reshape(pub.parameter_values.shape)
        rows, observables = np.broadcast_arrays(row_indices, np.asarray(pub.observables))
        expanded = map(_expand_projectors, observables.flat)
        self._cells: list[tuple[int, dict[str, float]]] = list(zip(rows.ravel().tolist(), expanded, strict=True))
        rows_by_label: dict[str, set[int]] = {}
        for row, observable in self._cells:
            for label in observable:
                if label.strip("I"):
                    rows_by_label.setdefault(label, set()).add(row)
        groups = [[label] for label in rows_by_label]
        if is_grouped and groups:
            groups = [group.to_labels() for group in PauliList(list(rows_by_label)).group_commuting(qubit_wise=True)]
        self._groups = [(labels, sorted(set().union(*map(rows_by_label.__getitem__, labels)))) for labels in groups]
        self.sweeps = [
            CircuitSweep(_append_measurements(pub.circuit, labels), values[rows], self._shots)
            for labels, rows in self._groups
        ]

    def build_result(self, sweep_counts: Sequence[SweepCounts]) -> PubResult:
        means: dict[tuple[str, int], float] = {}
        for (labels, rows), (point_counts, _) in zip(self._groups, sweep_counts, strict=True):
            width = len(labels[0])
            digits, weights, points = _tabulate_digits(point_counts)
            for label in labels:
                parities = digits[:, :width][:, [pauli != "I" for pauli in label]].sum(axis=1) % 2
                values = np.bincount(points, np.where(parities, -weights, weights), len(rows)) / self._shots
                means |= {(label, row): value for row, value in zip(rows, values.tolist(), strict=True)}
        values, errors = np.zeros((2, len(self._cells)))
        for index, (row, observable) in enumerate(self._cells):
            for label, coefficient in observable.items():
                mean = means[label, row] if label.strip("I") else 1.0
                values[index] += coefficient * mean
                errors[index] += abs(coefficient) * math.sqrt(max(0.0, 1 - mean**2) / self._shots)
        pub = self._pub
        return PubResult(
            DataBin(evs=values.reshape(pub.shape), stds=errors.reshape(pub.shape), shape=pub.shape),
            metadata={
                "target_precision": pub.precision,
                "shots": self._shots,
                "sampling_note": join_sampling_notes(program for sweep in sweep_counts for program in sweep.programs),
                "circuit_metadata": pub.circuit.metadata,
            },
        )


def _resolve_backend(backend: object) -> QleaseBackend:
    backend = backend or QleaseBackend()
    if not isinstance(backend, QleaseBackend):
        raise InvalidInputError(f"a primitive's backend must be a QleaseBackend, not {type(backend).__name__}")
    return backend


def _merge_options(
    backend: QleaseBackend, seed: int | None, options: Mapping[str, Any] | None, **defaults: Any
) -> dict[str, Any]:
    defaults["seed_simulator"] = backend.options.seed_simulator if seed is None else seed
    check_keys(options or {}, defaults, "options")
    return {**defaults, **(options or {})}


def _list_parameter_rows(pub: SamplerPub | EstimatorPub) -> NDArray[np.float64]:
    values = np.asarray(pub.parameter_values.as_array(pub.circuit.parameters), dtype=np.float64)
    return values.reshape(pub.parameter_values.size, pub.circuit.num_parameters)


def _expand_projectors(observable: dict[str, float]) -> dict[str, float]:
    """Return an observable whose labels may have the projectors `01+-rl` as a sum of Paulis."""
    projector_counts = [sum(letter not in "IXYZ" for letter in label) for label in observable]
    if not any(projector_counts):
        return observable
    if max(projector_counts) > _MAX_PROJECTOR_COUNT:
        raise LimitExceededError(
            f"an observable's term has projectors on {max(projector_counts)} qubits, over {_MAX_PROJECTOR_COUNT}"
        )
    paulis = SparsePauliOp.from_sparse_observable(SparseObservable.from_list(list(observable.items())))
    return {label: coefficient.real for label, coefficient in paulis.simplify(0, 0).to_list()}


def _append_measurements(circuit: QuantumCircuit, labels: list[str]) -> QuantumCircuit:
    """Return a copy that measures `labels` into a last register, so that a key starts with one digit per Pauli."""
    measured = circuit.copy()
    measured.add_register(register := ClassicalRegister(circuit.num_qubits, "qlease_paulis"))
    for qubit, paulis in enumerate(reversed(list(zip(*labels, strict=True)))):
        if "Y" in paulis:
            measured.sdg(qubit)
        if "X" in paulis or "Y" in paulis:
            measured.h(qubit)
        if set(paulis) != {"I"}:
            measured.measure(qubit, register[qubit])
    return measured


def _tabulate_digits(
    point_counts: Sequence[dict[str, int]],
) -> tuple[NDArray[np.uint8], NDArray[np.int64], NDArray[np.int64]]:
    """Return the digits, the count and the point of every outcome of every point."""
    weights = np.array([count for counts in point_counts for count in counts.values()], dtype=np.int64)
    text = "".join(key for counts in point_counts for key in counts).replace(" ", "")
    digits = np.frombuffer(text.encode(), dtype=np.uint8).reshape(len(weights), -1) - np.uint8(ord("0"))
    return digits, weights, np.repeat(np.arange(len(point_counts)), list(map(len, point_counts)))


def _build_bit_arrays(
    pub: SamplerPub, point_counts: list[dict[str, int]], generator: np.random.Generator
) -> dict[str, BitArray]:
    """Return each register's shots, in a random order. A circuit without measurements has only zeros."""
    circuit = pub.circuit
    bits = np.zeros((1, circuit.num_clbits), dtype=np.uint8)
    outcomes = np.zeros((len(point_counts), pub.shots), dtype=np.int32)
    if any(point_counts):
        digits, weights, _ = _tabulate_digits(point_counts)
        bits = np.zeros((len(digits), circuit.num_clbits), dtype=np.uint8)
        bits[:, list_key_clbits(circuit)] = digits
        outcomes = np.repeat(np.arange(len(digits), dtype=np.int32), weights).reshape(outcomes.shape)
        generator.permuted(outcomes, axis=1, out=outcomes)
    arrays = {}
    for register in circuit.cregs:
        columns = [circuit.find_bit(bit).index for bit in register]
        packed = np.packbits(bits[:, columns], axis=1, bitorder="little")[:, ::-1]
        shape = (*pub.shape, pub.shots, packed.shape[1])
        arrays[register.name] = BitArray(packed[outcomes].reshape(shape), register.size)
    return arrays
