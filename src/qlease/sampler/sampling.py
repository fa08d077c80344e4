"""Compute a finished program's counts from its circuit and the record of its run."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple, cast

import numpy as np

from qlease.model.errors import LimitExceededError
from qlease.model.results import SamplingJob
from qlease.sampler.backends.ensemble import (
    EnsembleSampler,
    SinglePointSampler,
    is_ensemble_suitable,
    is_faster_than_branching,
)
from qlease.sampler.backends.fallback import FallbackSampler, estimate_retained_bytes, list_methods
from qlease.sampler.backends.meter import MAX_CPU_TIME_S, MAX_STATE_BYTES, WorkMeter
from qlease.sampler.backends.methods import ComponentSampler, Method
from qlease.sampler.backends.stabilizer import StabilizerSampler, StimSampler
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.circuit.exhaustion import ExhaustionCounter
from qlease.sampler.circuit.noisy_circuit import Component, NoisyCircuit
from qlease.sampler.circuit.operations import Bits, Integers
from qlease.sampler.circuit.trace_bits import FidelityMean
from qlease.sampler.counting import KeyCounter, decode_keys, format_keys
from qlease.sampler.noise.channels import Errors
from qlease.sampler.noise.run_noise import InjectedErrors
from qlease.sampler.planning.costs import TRIAL_LIMITS_S
from qlease.sampler.planning.plan import EXPLICIT_BUDGET_S, PAULI_TARGET_LIMIT, CostEstimator
from qlease.sampler.points import compute_point_seed, iterate_point_jobs

_MAX_LIMITED_BATCH_SHOTS = 128


def sample_counts(
    job: SamplingJob,
    method: Method | None = None,
    injected_errors: InjectedErrors | None = None,
    fidelity: FidelityMean | None = None,
    exhaustion: ExhaustionCounter | None = None,
    point: int = 0,
) -> dict[str, int]:
    """Return the counts, keyed as Qiskit's `get_counts()` does. `method` overrides the choice of the cheapest one."""
    counter = KeyCounter(job.circuit.registers)
    for clbits in iterate_batches(job, method, injected_errors, fidelity, exhaustion, point):
        counter.add_batch(clbits)
    return counter.get_counts()


def iterate_batches(
    job: SamplingJob,
    method: Method | None = None,
    injected_errors: InjectedErrors | None = None,
    fidelity: FidelityMean | None = None,
    exhaustion: ExhaustionCounter | None = None,
    point: int = 0,
) -> Iterator[Bits]:
    """Yield `clbits[clbit, shot]` for batches of the shots, without added bits. Add them to the accumulators.

    `job` is the program's `point`.
    Errors can make a compressed state far more costly than in the trial run. With `job.limit_s`, such a job takes its
    shots in small batches and in random order, and starts none after that limit. No batch is dropped, because that
    would omit the costly outcomes: if one cannot be simulated, this raises `LimitExceededError`.
    """
    if job.shots == 0:
        return
    circuit = NoisyCircuit(job, injected_errors)
    if circuit.has_damping and job.circuit.observables.pauli_targets:
        raise LimitExceededError(PAULI_TARGET_LIMIT)
    methods = [method] * len(circuit.components) if method else _choose_methods(job, circuit)
    generator, meter = _create_generator(job.seed), WorkMeter()
    limit_s = job.limit_s if circuit.mean_error_count and not TRIAL_LIMITS_S.keys().isdisjoint(methods) else None
    retained_bytes = itertools.accumulate(map(estimate_retained_bytes, methods, circuit.components))
    samplers = [
        SinglePointSampler(part)
        if method is None and planned == "state vector" and is_faster_than_branching(part)
        else _create_sampler([method] if method else list_methods(planned, part), part, meter, size <= MAX_STATE_BYTES)
        for planned, part, size in zip(methods, circuit.components, retained_bytes, strict=True)
    ]
    order = np.arange(job.shots) if limit_s is None else generator.permutation(job.shots)
    fidelity = fidelity or FidelityMean()
    fidelity.start_job(job, circuit.trace_clbits)
    start = 0
    while start < job.shots and (limit_s is None or meter.spent_s < limit_s):
        size = circuit.batch_size
        if limit_s is not None:
            shots_within_budget = math.ceil(start * (limit_s / meter.spent_s - 1)) if meter.spent_s else size
            size = max(1, min(size, start + 8, _MAX_LIMITED_BATCH_SHOTS, shots_within_budget))
        executions, start = order[start : start + size] * job.executions // job.shots, start + size
        clbits = np.zeros((circuit.operations.clbit_count, len(executions)), dtype=np.uint8)
        for sampler, errors in zip(samplers, circuit.draw_errors(executions, generator), strict=True):
            sampler.sample(errors, executions, clbits, generator)
        if circuit.noise.data_qubits:
            circuit.noise.data_qubits.apply_terminal_noise(clbits, executions, generator)
        _compute_bits(job, clbits, exhaustion, range(point, point + 1))
        fidelity.add_batch(clbits, executions)
        yield clbits[: job.circuit.copies.first_clbit if job.circuit.copies else job.circuit.clbit_count]


def sample_points(
    job: SamplingJob, fidelity: FidelityMean | None = None, exhaustion: ExhaustionCounter | None = None
) -> list[dict[str, int]]:
    """Return the counts of each point. The point with index i in its batch has the seed `job.seed + i`."""
    points = job.circuit.points
    assert points is not None
    if not points.angle_indices or not is_ensemble_suitable(circuit := NoisyCircuit(job)):
        return [
            sample_counts(point_job, fidelity=fidelity, exhaustion=exhaustion, point=point)
            for point, point_job in enumerate(iterate_point_jobs(job))
        ]
    samplers = [EnsembleSampler(job.circuit, component) for component in circuit.components]
    generators = [_create_generator(compute_point_seed(job, point)) for point in range(points.count)]
    counts = [Counter[bytes]() for _ in generators]
    executions_per_point = job.executions // points.count
    # Each point draws from its own generator, in sizes that do not depend on the other points.
    for start in range(0, job.shots, circuit.batch_size):
        executions = np.arange(start, min(start + circuit.batch_size, job.shots)) * executions_per_point // job.shots
        group_size = circuit.batch_size // len(executions)
        for first in range(0, points.count, group_size):
            group = range(first, min(first + group_size, points.count))
            draws = [_PointDraw(point, point * executions_per_point + executions, generators[point]) for point in group]
            clbits = _sample_ensemble(circuit, samplers, draws)
            _compute_bits(job, clbits, exhaustion, group)
            keys = iter(format_keys(clbits, job.circuit.registers))
            for point in group:
                counts[point].update(itertools.islice(keys, len(executions)))
    return list(map(decode_keys, counts))


class _PointDraw(NamedTuple):
    """One shot of each of `executions`, which belong to `point`."""

    point: int
    executions: Integers
    generator: np.random.Generator


def _sample_ensemble(circuit: NoisyCircuit, samplers: list[EnsembleSampler], draws: list[_PointDraw]) -> Bits:
    """Return `clbits[clbit, shot]` for the shots of all `draws`, which have equally many."""
    size = len(draws[0].executions)
    shot_points = np.repeat([draw.point for draw in draws], size)
    numbers = np.concatenate([draw.generator.random((size, len(samplers))) for draw in draws])
    errors_by_point = [circuit.draw_errors(draw.executions, draw.generator) for draw in draws]
    clbits = np.zeros((circuit.operations.clbit_count, len(shot_points)), dtype=np.uint8)
    for sampler, column, *errors in zip(samplers, numbers.T, *errors_by_point, strict=True):
        shots = np.concatenate([item.shots + index * size for index, item in enumerate(errors)])
        sampler.sample(shot_points, Errors(np.concatenate([item.indices for item in errors]), shots), column, clbits)
    if data_qubits := circuit.noise.data_qubits:
        for draw, point_clbits in zip(draws, np.hsplit(clbits, len(draws)), strict=True):
            data_qubits.apply_terminal_noise(point_clbits, draw.executions, draw.generator)
    return clbits


def _create_generator(seed: int | None) -> np.random.Generator:
    return np.random.default_rng(None if seed is None else seed % 2**64)


def _compute_bits(job: SamplingJob, clbits: Bits, exhaustion: ExhaustionCounter | None, points: range) -> None:
    """Evaluate the circuit's `exhaustion`, then apply its `computed_bits`."""
    if exhaustion is not None:
        exhaustion.add_batch(job.circuit, clbits, points)
    values = [evaluate_condition(condition, cast(list[int], clbits)) for _, condition in job.circuit.computed_bits]
    for (clbit, _), value in zip(job.circuit.computed_bits, values, strict=True):
        clbits[clbit] = value


def _choose_methods(job: SamplingJob, circuit: NoisyCircuit) -> list[Method]:
    """Return each component's method. The planned ones do not apply to an earlier version's job, or to other noise."""
    planned = cast(tuple[Method, ...], job.methods)
    components = [component for component in circuit.components if not component.is_clifford]
    if len(planned) != len(components) or any(
        method == "stabilizer" and not component.is_tableau_suitable
        for method, component in zip(planned, components, strict=True)
    ):
        estimator = CostEstimator(job.circuit, circuit, job.shots)
        if estimator.estimate_cost_s(job.shots) > MAX_CPU_TIME_S:
            max_shots = estimator.find_max_shots(job.shots, EXPLICIT_BUDGET_S)
            raise LimitExceededError(estimator.explain_limit(max_shots, job.shots, EXPLICIT_BUDGET_S))
        planned = estimator.choose_methods(job.shots)
    methods = iter(planned)
    return ["stabilizer" if component.is_clifford else next(methods) for component in circuit.components]


def _create_sampler(
    methods: list[Method], component: Component, meter: WorkMeter, is_retained: bool
) -> ComponentSampler:
    if methods != ["stabilizer"]:
        return FallbackSampler(methods, component, meter, is_retained)
    if not component.is_tableau_suitable:
        raise ValueError("method 'stabilizer' needs a Clifford circuit, and T2 <= T1 for exact relaxation")
    if len(component.error_rows) or component.operations.is_conditional.any() or component.observed_paulis.any():
        return StabilizerSampler(component, meter)
    return StimSampler(component.operations)
