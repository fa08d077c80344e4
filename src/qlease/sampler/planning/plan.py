"""Decide at submission how many shots a program gets, by which methods, and what they cost.

This module imports no simulator library, because every compiler process loads it.
"""

import bisect
import dataclasses
import math
import operator

import msgspec
import numpy as np

from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.model.errors import ProgramRefusedError
from qlease.model.results import SamplingJob
from qlease.sampler.backends.ensemble import estimate_point_s, is_ensemble_suitable
from qlease.sampler.backends.meter import MAX_STATE_BYTES
from qlease.sampler.backends.methods import Method
from qlease.sampler.circuit.components import label_qubits
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit
from qlease.sampler.circuit.operations import load_operations
from qlease.sampler.planning.costs import CostModel, list_cost_models

DEFAULT_SHOTS = 1024
EXPLICIT_BUDGET_S = 60.0
MAX_COUNTS_BYTES = 8 << 20
MAX_PARITY_BYTES = 256 << 20
# The operations and noise sites of a circuit that is exported for Stim.
MAX_EXPORTED_SIZE = 250_000
APPROXIMATION_NOTE = (
    "approximate counts: relaxation (T1) between gates is replaced by its Pauli twirl, which decays to a mixed state "
    "instead of 0, because the exact channel is too costly for this circuit and number of shots"
)
TWIRLING_ADVICE = '`relaxation="twirled"` allows an approximation of relaxation (T1) that may need less'
PAULI_TARGET_LIMIT = "a Pauli target of an observable has a value only under Pauli noise, which relaxation (T1) is not"

# With `shots` omitted, the budget is the time for this many shots, within the range below.
_USEFUL_SHOTS = 256
_MIN_DEFAULT_BUDGET_S = 5.0
_MAX_DEFAULT_BUDGET_S = 30.0
# A single shot shows no distribution, so it gets only the least budget.
_MIN_LONG_BUDGET_SHOTS = 2
# If twirling is allowed, exact relaxation is not planned for a component, which takes trial runs, unless the budget has
# this much for each operation of a shot, counting at most `DEFAULT_SHOTS`.
_MIN_EXACT_OPERATION_S = 1e-7
# The time to format and to store one distinct key of the counts.
_KEY_S = 5e-7


class SamplingPlan(msgspec.Struct, frozen=True):
    """`cost_s` estimates CPU seconds. `note` says why `shots` is below the default, or the counts are approximate.

    `methods` has the method of each non-Clifford component, so that the sampler repeats no trial run.
    With `shots` omitted, the sampler may return fewer after `limit_s`.
    Unless `is_relaxation_exact`, and else on `twirled_qubits`, relaxation between gates is twirled.
    """

    shots: int
    cost_s: float
    note: str | None
    methods: tuple[Method, ...] = ()
    limit_s: float | None = None
    is_relaxation_exact: bool = False
    twirled_qubits: tuple[int, ...] = ()


def compute_counts_bytes(circuit: Circuit, shots: int) -> int:
    """Return the size of the counts if as many keys occur as can."""
    key_size = sum(size + 1 for _, size in circuit.registers)
    return min(shots, _count_possible_keys(circuit)) * (key_size + 8)


def _count_possible_keys(circuit: Circuit) -> int:
    heralds = view_int32(circuit.noise.herald_clbits)
    random_bit_count = circuit.gates.count(Gate.MEASURE) + int(np.count_nonzero(heralds >= 0))
    return 1 << min(64, random_bit_count, sum(size for _, size in circuit.registers))


def compute_parity_bytes(circuit: Circuit, shots: int) -> int:
    """Return the size of the packed detectors and observables."""
    return shots * ((circuit.detectors.count + 7) // 8 + (circuit.observables.count + 7) // 8)


def compute_output_bytes(circuit: Circuit, shots: int) -> int:
    """Return the most that the counts and the detection events take."""
    return min(compute_counts_bytes(circuit, shots), MAX_COUNTS_BYTES) + compute_parity_bytes(circuit, shots)


class CostEstimator:
    """The methods and the cost of sampling `circuit`, for any number of shots up to `max_shots`."""

    def __init__(self, circuit: Circuit, noisy_circuit: NoisyCircuit, max_shots: int, executions: int = 1) -> None:
        self._circuit, self._noisy_circuit = circuit, noisy_circuit
        self._is_ensemble = bool(circuit.points and circuit.points.angle_indices) and is_ensemble_suitable(
            noisy_circuit
        )
        self._candidates = [] if self._is_ensemble else list_cost_models(noisy_circuit, max_shots)
        for component, models in zip(noisy_circuit.components, self._candidates, strict=False):
            if component.is_damping.any():
                # Shots of different executions share no state past a damping error, unless it is a tableau.
                models[:] = [
                    dataclasses.replace(model, outcome_bits=model.outcome_bits + (executions - 1).bit_length())
                    if model.method != "stabilizer"
                    else model
                    for model in models
                ]
        self.is_twirled = noisy_circuit.noise.is_twirled
        has_qubit_noise = noisy_circuit.noise.data_qubits is not None
        self._setup_s = circuit.operation_count * executions * (2e-6 if has_qubit_noise else 2e-7)
        self._setup_s += circuit.noise.site_count * 4e-7 + circuit.count_condition_terms() * 1.5e-6
        self._batch_s = 3e-6 * sum(condition.count_terms() for _, condition in circuit.computed_bits)
        if compute_parity_bytes(circuit, 1):
            self._setup_s += (
                min(circuit.operation_count * (1 + 5 * has_qubit_noise) + circuit.noise.site_count, MAX_EXPORTED_SIZE)
                * 6e-6
            )
        self._max_key_count = min(_count_possible_keys(circuit), MAX_COUNTS_BYTES // compute_counts_bytes(circuit, 1))
        bit_count = circuit.clbit_count + (len(circuit.detectors.clbits) + len(circuit.observables.clbits)) // 4
        self._shot_s = 1e-7 + bit_count * (2e-8 if has_qubit_noise else 2e-9) + noisy_circuit.mean_error_count * 1e-7

    def choose_models(self, shots: int) -> list[CostModel]:
        """Return the cheapest method for each component."""
        return [min(models, key=lambda model: self._estimate_model_s(model, shots)) for models in self._candidates]

    def choose_methods(self, shots: int) -> tuple[Method, ...]:
        """Return the cheapest method for each non-Clifford component."""
        choices = zip(self._noisy_circuit.components, self.choose_models(shots), strict=False)
        return tuple(model.method for component, model in choices if not component.is_clifford)

    def find_costly_operations(self, shots: int, budget_s: float) -> list[int]:
        """Return the operations of the components with damping errors, except the cheapest that fit `budget_s`."""
        costs = [
            (self._estimate_model_s(model, shots), component.operations.source_indices)
            for component, model in zip(self._noisy_circuit.components, self.choose_models(shots), strict=False)
            if component.is_damping.any()
        ]
        operations = []
        for cost_s, indices in sorted(costs, key=operator.itemgetter(0)):
            budget_s -= cost_s
            if budget_s < 0:
                operations += indices[indices >= 0].tolist()
        return operations

    def estimate_cost_s(self, shots: int) -> float:
        """Return the CPU time, or infinity if the states of some component do not fit in memory."""
        models_s = sum(self._estimate_model_s(model, shots) for model in self.choose_models(shots))
        if self._is_ensemble:
            models_s = estimate_point_s(self._noisy_circuit, shots) + shots * self._shot_s
        batches_s = math.ceil(shots / self._noisy_circuit.batch_size) * self._batch_s
        keys_s = min(shots, self._max_key_count) * _KEY_S
        return float(self._setup_s + batches_s + keys_s + shots * self._shot_s + models_s)

    def find_max_shots(self, limit: int, budget_s: float) -> int:
        """Return the most shots, up to `limit`, that fit `budget_s` and the limits on memory and output."""

        def is_too_many(shots: int) -> bool:
            return self.estimate_cost_s(shots) > budget_s or self._explain_output_excess(shots) is not None

        return bisect.bisect_left(range(1, limit + 1), True, key=is_too_many) if is_too_many(limit) else limit

    def explain_limit(self, max_shots: int, requested_shots: int, budget_s: float) -> str:
        """Return the limit that one shot more than `max_shots` exceeds, with the numbers for `requested_shots`."""
        shots = max_shots + 1
        if self.estimate_cost_s(shots) <= budget_s:
            return self._explain_output_excess(requested_shots) or ""
        costs_s = [self._estimate_model_s(model, shots) for model in self.choose_models(shots)]
        index = int(np.argmax(costs_s)) if costs_s else None
        if index is None or 2 * costs_s[index] < self.estimate_cost_s(shots):
            kind = "this circuit"
        else:
            component = self._noisy_circuit.components[index]
            gates = "Clifford gates" if component.operations.is_clifford.all() else "non-Clifford gates"
            gates += " and exact relaxation" if component.is_damping.any() else ""
            kind = f"{component.operations.qubit_count:,} connected qubits with {gates}"
            if math.isinf(costs_s[index]):
                return f"for {kind}, {self._explain_memory_excess(index, shots)}"
        if max_shots and math.isfinite(self.estimate_cost_s(requested_shots)):
            shots = requested_shots
        cost = f"about {self.estimate_cost_s(shots):.3g} s of CPU time"
        return f"for {kind}, {_format_subject(shots)} {cost}, and the budget is {budget_s:.3g} s"

    def _estimate_model_s(self, model: CostModel, shots: int) -> float:
        return model.estimate_cost_s(shots, self._noisy_circuit.batch_size)

    def _explain_memory_excess(self, index: int, shots: int) -> str:
        first = self._candidates[index][0]
        reason = f"{_format_subject(shots)} more than {MAX_STATE_BYTES >> 30} GiB by the {first.method} method"
        if first.method == "stabilizer":
            return reason
        return f"{reason}, and the state is too entangled for a trial run as a matrix-product state or a sparse vector"

    def _explain_output_excess(self, shots: int) -> str | None:
        size, name, limit = compute_parity_bytes(self._circuit, shots), "detectors and observables", MAX_PARITY_BYTES
        if not size:
            size, name, limit = compute_counts_bytes(self._circuit, shots), "counts", MAX_COUNTS_BYTES
        if size <= limit:
            return None
        return f"{_format_subject(shots)} up to {size / 2**20:,.1f} MiB of {name}, and the limit is {limit >> 20} MiB"


def plan_sampling(forecast: SamplingJob, executions: int, shots: int | None) -> SamplingPlan:
    """Return the plan for `shots`, or for as many as the default budget allows if it is None.

    `forecast` comes from `forecast_job`. Unless its `is_relaxation_exact`, the shots are chosen for twirled relaxation,
    and the components that fit the budget are then made exact.
    Raise `ProgramRefusedError` if explicit `shots` do not fit.
    """
    circuit = forecast.circuit
    if shots == 0:
        return SamplingPlan(0, 0.0, "timing only: shots is 0")
    if not any(size for _, size in circuit.registers) and not circuit.observables.pauli_targets:
        return SamplingPlan(0, 0.0, "timing only: the circuit has no classical bits")
    requested_shots, noisy_circuit = shots or DEFAULT_SHOTS, NoisyCircuit(forecast)
    if noisy_circuit.has_damping and circuit.observables.pauli_targets:
        raise ProgramRefusedError(f'{PAULI_TARGET_LIMIT}; use `relaxation="twirled"`, `ideal`, or only `rec` targets')
    estimator = CostEstimator(circuit, noisy_circuit, requested_shots, executions)
    budget_s = _choose_default_budget_s(estimator, noisy_circuit.has_damping) if shots is None else EXPLICIT_BUDGET_S
    max_shots = estimator.find_max_shots(requested_shots, budget_s)
    note = None
    if max_shots < requested_shots:
        reason, advice = estimator.explain_limit(max_shots, requested_shots, budget_s), ""
        if estimator.estimate_cost_s(max_shots + 1) > budget_s:
            if shots is None and estimator.estimate_cost_s(max_shots + 1) <= EXPLICIT_BUDGET_S:
                advice += f"; explicit `shots` get {EXPLICIT_BUDGET_S:.0f} s"
            if not forecast.ideal and any(
                len(part.error_rows) and not part.is_clifford for part in noisy_circuit.components
            ):
                advice += "; `ideal` sampling may need less"
            if noisy_circuit.has_damping:
                advice += f"; {TWIRLING_ADVICE}"
        if shots is not None:
            alternative = f"request at most {max_shots:,} shots" if max_shots else "omit `shots` to run without counts"
            raise ProgramRefusedError(f"too large to sample: {reason}; {alternative}{advice}")
        if not max_shots:
            return SamplingPlan(0, 0.0, f"too large to sample: {reason}{advice}")
        note = f"shots reduced to {max_shots:,}: {reason}{advice}"
    elif not circuit.registers:
        note = "detectors and observables only: the circuit has no measurement"
    elif compute_counts_bytes(circuit, max_shots) > MAX_COUNTS_BYTES:
        note = f"detectors and observables only: the counts could exceed {MAX_COUNTS_BYTES >> 20} MiB"
    is_exact, twirled_qubits = True, forecast.twirled_qubits
    if noisy_circuit.noise.is_twirled:
        exact_budget_s = max(budget_s, _MAX_DEFAULT_BUDGET_S)
        twirled_cost_s = estimator.estimate_cost_s(max_shots)
        exact_plan = _plan_exact_relaxation(forecast, executions, max_shots, exact_budget_s, twirled_cost_s)
        (estimator, twirled_qubits), is_exact = exact_plan or (estimator, ()), exact_plan is not None
        if not is_exact or estimator.is_twirled:
            note = join_notes(note, APPROXIMATION_NOTE)
    cost_s, methods = estimator.estimate_cost_s(max_shots), estimator.choose_methods(max_shots)
    limit_s = 2 * max(budget_s, cost_s) if shots is None else None
    return SamplingPlan(max_shots, cost_s, note, methods, limit_s, is_exact, twirled_qubits)


def join_notes(*notes: str | None) -> str:
    """Return one `sampling_note` with each of `notes` that is not None."""
    return "; ".join(filter(None, notes))


def _choose_default_budget_s(estimator: CostEstimator, has_damping: bool) -> float:
    """Return the budget for omitted `shots`. Exact relaxation between gates gets the maximum."""
    # The margin includes further shots that share the simulations of these.
    useful_s = math.inf if has_damping else 1.1 * estimator.estimate_cost_s(_USEFUL_SHOTS)
    budget_s = min(max(useful_s, _MIN_DEFAULT_BUDGET_S), _MAX_DEFAULT_BUDGET_S)
    return budget_s if estimator.estimate_cost_s(_MIN_LONG_BUDGET_SHOTS) <= budget_s else _MIN_DEFAULT_BUDGET_S


def _plan_exact_relaxation(
    forecast: SamplingJob, executions: int, shots: int, budget_s: float, twirled_cost_s: float
) -> tuple[CostEstimator, tuple[int, ...]] | None:
    """Return the estimator for exact relaxation in as many components as fit `budget_s`, and the others' qubits.

    Return None if no component fits. `twirled_cost_s` is the cost of `shots` with every component twirled.
    """
    circuit = forecast.circuit
    if circuit.observables.pauli_targets:
        return None
    # All points together then fit one program, so exact relaxation never causes the refusal of a batch.
    budget_s = min(budget_s, EXPLICIT_BUDGET_S / (circuit.points.count if circuit.points else 1))
    labels = label_qubits(load_operations(circuit))
    operation_labels = labels[view_int32(circuit.first_qubits)]
    max_size = budget_s / (min(shots, DEFAULT_SHOTS) * _MIN_EXACT_OPERATION_S)
    is_twirled = np.bincount(operation_labels, minlength=labels.max() + 1) > max_size
    # The first attempt finds the costly components, and the second omits them.
    for _ in range(2):
        if is_twirled[operation_labels].all():
            break
        qubits = tuple(np.flatnonzero(is_twirled[labels]).tolist())
        job = msgspec.structs.replace(forecast, is_relaxation_exact=True, twirled_qubits=qubits)
        estimator = CostEstimator(circuit, NoisyCircuit(job), shots, executions)
        if estimator.estimate_cost_s(shots) <= budget_s:
            return estimator, qubits
        if not (operations := estimator.find_costly_operations(shots, budget_s - twirled_cost_s)):
            break
        is_twirled[operation_labels[operations]] = True
    return None


def _format_subject(shots: int) -> str:
    return "1 shot needs" if shots == 1 else f"{shots:,} shots need"
