"""Decide at submission how many shots a program gets and what they cost. This module imports no simulator library."""

import bisect
import math

import msgspec
import numpy as np

from qlease.model.circuit import Circuit
from qlease.model.errors import ProgramRefusedError
from qlease.sampler.components import split_components
from qlease.sampler.costs import MAX_STATE_BYTES, CostModel, compute_batch_size, list_cost_models
from qlease.sampler.operations import load_operations

DEFAULT_SHOTS = 1024
EXPLICIT_BUDGET_S = 60.0
MAX_COUNTS_BYTES = 8 << 20

# With `shots` omitted, a program gets the base budget: four sampler cores then keep up with 20 programs per second.
# Each qubit of a non-Clifford component past the narrow width doubles the budget, as it doubles the cost of a shot.
_BASE_BUDGET_S = 0.2
_MAX_DEFAULT_BUDGET_S = 30.0
_NARROW_QUBIT_COUNT = 10
# Programs shorter than this are interactive runs, which are too infrequent to load the samplers.
_SHORT_OPERATION_COUNT = 2000
_SHORT_BUDGET_S = 1.5


class SamplingPlan(msgspec.Struct, frozen=True):
    """`cost_s` estimates CPU seconds. `note` says why `shots` is below the default or the request."""

    shots: int
    cost_s: float
    note: str | None


class CostEstimator:
    """The methods and the cost of sampling one circuit, for any number of shots up to `max_shots`.

    The plan and the sampler both use it, so the sampler has every method on which the plan relied.
    """

    def __init__(
        self, circuit: Circuit, executions: int, max_shots: int, ideal: bool, remote_operation_count: int
    ) -> None:
        self.noisy_gate_count = 0 if ideal else math.ceil(remote_operation_count / executions)
        self.operations = load_operations(circuit)
        self.components = split_components(self.operations)
        self.width = max((part.qubit_count for part in self.components if not part.is_clifford.all()), default=0)
        self._batch_size = compute_batch_size(self.operations, self.noisy_gate_count)
        self._candidates = list_cost_models(self.components, self.noisy_gate_count, max_shots, self._batch_size)
        self._record_s = remote_operation_count * 3e-7 if self.noisy_gate_count else 0.0
        self._key_bytes = sum(size + 1 for _, size in circuit.registers) + 8
        self._max_key_count = 2 ** min(64, int(np.count_nonzero(self.operations.clbits >= 0)))

    def choose_models(self, shots: int) -> list[CostModel]:
        """Return the cheapest method for each component."""
        return [
            min(models, key=lambda model: model.estimate_cost_s(shots, self._batch_size)) for models in self._candidates
        ]

    def estimate_cost_s(self, shots: int) -> float:
        """Return the CPU time, or infinity if the states of some component do not fit in memory."""
        overhead_s = self._record_s + shots * (1e-7 + self._key_bytes * 4e-9)
        return overhead_s + sum(model.estimate_cost_s(shots, self._batch_size) for model in self.choose_models(shots))

    def compute_counts_bytes(self, shots: int) -> int:
        return int(min(shots, self._max_key_count) * self._key_bytes)

    def find_max_shots(self, limit: int, budget_s: float) -> int:
        """Return the most shots, up to `limit`, that fit `budget_s` and `MAX_COUNTS_BYTES`."""

        def is_too_many(shots: int) -> bool:
            return self.estimate_cost_s(shots) > budget_s or self.compute_counts_bytes(shots) > MAX_COUNTS_BYTES

        return bisect.bisect_left(range(1, limit + 1), True, key=is_too_many) if is_too_many(limit) else limit

    def explain_excess(self, shots: int, budget_s: float) -> str:
        """Return which limit `shots` exceeds, with the numbers."""
        cost_s = self.estimate_cost_s(shots)
        subject = "1 shot needs" if shots == 1 else f"{shots:,} shots need"
        if cost_s <= budget_s:
            size_mib = self.compute_counts_bytes(shots) / 2**20
            return f"{subject} up to {size_mib:,.1f} MiB of counts, and the limit is {MAX_COUNTS_BYTES >> 20} MiB"
        kind = f"{self.width} connected qubits with non-Clifford gates" if self.width else "this Clifford circuit"
        if math.isinf(cost_s):
            return f"for {kind}, no exact method is certain to fit the {MAX_STATE_BYTES >> 30} GiB limit on states"
        return f"for {kind}, {subject} about {cost_s:.3g} s of CPU time, and the budget is {budget_s:.3g} s"


def plan_sampling(
    circuit: Circuit, executions: int, shots: int | None, ideal: bool, remote_operation_count: int
) -> SamplingPlan:
    """Return the plan for `shots`, or for as many as the default budget allows if it is None.

    `remote_operation_count` covers all `executions`. Raise `ProgramRefusedError` if explicit `shots` do not fit.
    """
    if shots == 0:
        return SamplingPlan(0, 0.0, "timing only: shots is 0")
    if not any(size for _, size in circuit.registers):
        return SamplingPlan(0, 0.0, "timing only: the circuit has no classical bits")
    estimator = CostEstimator(circuit, executions, shots or DEFAULT_SHOTS, ideal, remote_operation_count)
    advice = "; `ideal` sampling may need less" if estimator.noisy_gate_count and estimator.width else ""
    if shots is None:
        return _plan_default_shots(estimator, circuit.operation_count, advice)
    max_shots = estimator.find_max_shots(shots, EXPLICIT_BUDGET_S)
    if max_shots < shots:
        alternative = f"request at most {max_shots:,} shots" if max_shots else "omit `shots` to run without counts"
        raise ProgramRefusedError(
            f"too large to sample: {estimator.explain_excess(shots, EXPLICIT_BUDGET_S)}; {alternative}{advice}"
        )
    return SamplingPlan(shots, estimator.estimate_cost_s(shots), None)


def _plan_default_shots(estimator: CostEstimator, operation_count: int, advice: str) -> SamplingPlan:
    single_shot_s = estimator.estimate_cost_s(1)
    budget_s = max(
        _BASE_BUDGET_S * 2 ** min(16, max(0, estimator.width - _NARROW_QUBIT_COUNT)),
        _SHORT_BUDGET_S if operation_count < _SHORT_OPERATION_COUNT else 0,
        # If the first shot costs most of the budget, further shots that share its simulation are still included.
        2 * single_shot_s,
    )
    budget_s = min(budget_s, _MAX_DEFAULT_BUDGET_S)
    shots = estimator.find_max_shots(DEFAULT_SHOTS, budget_s)
    if shots == 0:
        return SamplingPlan(0, 0.0, f"too large to sample: {estimator.explain_excess(1, budget_s)}{advice}")
    note = None
    if shots < DEFAULT_SHOTS:
        reason = estimator.explain_excess(DEFAULT_SHOTS, budget_s)
        note = f"shots reduced to {shots:,}: {reason}; explicit `shots` get {EXPLICIT_BUDGET_S:.0f} s{advice}"
    return SamplingPlan(shots, estimator.estimate_cost_s(shots), note)
