"""Qiskit's sampler and estimator primitives. Each pub is compiled once, and its parameter values run as one batch."""

import copy
import functools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from qiskit.primitives import (
    BackendEstimatorV2,
    BackendSamplerV2,
    BitArray,
    DataBin,
    PrimitiveJob,
    PrimitiveResult,
    SamplerPubResult,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobStatus

from qlease.client.handles import count_exhausted_shots, join_sampling_notes
from qlease.client.qiskit.backend import RUN_OPTIONS, QleaseBackend
from qlease.client.qiskit.estimation import Estimation
from qlease.client.qiskit.observables import coerce_estimator_pub
from qlease.client.qiskit.result import list_key_clbits, tabulate_digits
from qlease.client.qiskit.rounds import Round, RoundRunner, count_point_executions
from qlease.client.qiskit.sweeps import CircuitSweep, SweepCounts
from qlease.client.submission_group import SubmissionGroup
from qlease.model.errors import InvalidInputError, UnavailableError
from qlease.model.schema import check_keys

_RESULT_METADATA = {"version": 2}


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

    def result(self) -> PrimitiveResult:
        """Ctrl-C cancels the job, whose thread would otherwise keep submitting, and delay the interpreter's exit."""
        try:
            return super().result()
        except KeyboardInterrupt as interrupt:
            try:
                self.cancel()
            except UnavailableError as error:
                interrupt.add_note(error.message)
            raise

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
        runner = RoundRunner(self.backend, options, group)
        if runner.has_rounds and runner.executions is None:
            pub_rounds = [
                [runner.run_round(sweep, size) for size in runner.divide_shots(pub.shots)]
                for pub, sweep in zip(pubs, sweeps, strict=True)
            ]
        else:
            pub_rounds = [[counts] for counts in runner.run_together(sweeps)]
        results = [_build_sampler_result(pub, rounds, generator) for pub, rounds in zip(pubs, pub_rounds, strict=True)]
        return PrimitiveResult(results, metadata=dict(_RESULT_METADATA))


class EstimatorV2(BackendEstimatorV2):  # type: ignore[misc]
    """The estimator primitive on a `QleaseBackend`. Its arguments are like those of `SamplerV2`.

    Each group of qubit-wise commuting Paulis is measured with `1 / precision**2` shots at each point that needs it.
    `stds` includes the covariance within a group and the scatter between rounds, which can also add shots.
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
        runner = RoundRunner(self.backend, options, group)
        estimations = [Estimation(pub, _list_parameter_rows(pub), is_grouped, runner.has_exact_gates) for pub in pubs]
        if runner.has_rounds:
            for estimation in estimations:
                _estimate_in_rounds(estimation, runner)
        else:
            counts = iter(runner.run_together([sweep for estimation in estimations for sweep in estimation.sweeps]))
            for estimation in estimations:
                estimation.add_round(estimation.shots, [next(counts) for _ in estimation.sweeps])
        results = [estimation.build_result() for estimation in estimations]
        return PrimitiveResult(results, metadata=dict(_RESULT_METADATA))


def _estimate_in_rounds(estimation: Estimation, runner: RoundRunner) -> None:
    """Run the rounds of `estimation.shots`. With `executions` omitted, add more until the precision is met."""

    def run_round(size: Round) -> None:
        estimation.add_round(size.shots, [runner.run_round(sweep, size) for sweep in estimation.sweeps])

    sizes = runner.divide_shots(estimation.shots)
    for size in sizes:
        run_round(size)
    while runner.executions is None and not estimation.is_precise():
        run_round(sizes[-1])


def _build_sampler_result(
    pub: SamplerPub, rounds: Sequence[SweepCounts], generator: np.random.Generator
) -> SamplerPubResult:
    point_counts = rounds[0].counts
    if len(rounds) > 1:
        points = zip(*(item.counts for item in rounds), strict=True)
        point_counts = [sum(map(Counter, counts), Counter[str]()) for counts in points]
    programs = [program for item in rounds for program in item.programs]
    return SamplerPubResult(
        DataBin(**_build_bit_arrays(pub, point_counts, generator), shape=pub.shape),
        metadata={
            "shots": pub.shots,
            "executions": count_point_executions(rounds),
            "rounds": len(rounds),
            "circuit_metadata": pub.circuit.metadata,
            "sampling_note": join_sampling_notes(programs),
            "exhausted_shot_count": count_exhausted_shots(programs),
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


def _build_bit_arrays(
    pub: SamplerPub, point_counts: list[dict[str, int]], generator: np.random.Generator
) -> dict[str, BitArray]:
    """Return each register's shots, in a random order. A circuit without measurements has only zeros."""
    circuit = pub.circuit
    bits = np.zeros((1, circuit.num_clbits), dtype=np.uint8)
    outcomes = np.zeros((len(point_counts), pub.shots), dtype=np.int32)
    if any(point_counts):
        digits, weights, _ = tabulate_digits(point_counts)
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
