"""Estimate the CPU time and memory of each exact method for each component.

The costs of a tableau and of a state vector follow from the circuit. Those of a matrix-product state and of a sparse
vector depend on the state, so a bounded trial run measures them, or else a static bound limits them.
The constants are measured on one core of a server CPU; `journal/sampling-cost-model.md` gives the errors.
"""

import dataclasses
import math
from dataclasses import dataclass

import numpy as np

from qlease.sampler.backends.blocks import assign_blocks, choose_block_width
from qlease.sampler.backends.chain import estimate_update_s
from qlease.sampler.backends.meter import MAX_STATE_BYTES, StateLimitError, WorkMeter
from qlease.sampler.backends.methods import Method, create_branching_sampler
from qlease.sampler.backends.mps import PRODUCT_BLOCK_S, count_bond_doublings
from qlease.sampler.backends.sparse import STEP_S, estimate_amplitude_cost
from qlease.sampler.circuit.noisy_circuit import Component, NoisyCircuit
from qlease.sampler.circuit.operations import Integers, Operations
from qlease.sampler.noise.channels import Errors
from qlease.sampler.planning.histories import HistoryTrial, run_history_trial

# The modelled time of one simulation of the whole circuit, beyond which each trial method aborts.
# A circuit with errors needs a simulation for most shots, so its limits are a share of these.
TRIAL_LIMITS_S: dict[Method, float] = {
    "matrix-product state": 1.5,
    "sparse state vector": 0.5,
    "linear matrix-product state": 1.5,
}
_NOISY_TRIAL_SHARE = 0.25
# A trial needs a chance to be this much faster than the best method so far, and to save this much time in total.
_MIN_TRIAL_SPEEDUP = 3
_MIN_TRIAL_GAIN_S = 0.03
# If no trial finishes and a state vector costs more than this, the static bounds of those methods are computed.
_MIN_BOUNDED_COST_S = 2.0
# With errors or random outcomes, a trial repeats for this many shots or until it has taken this long.
_MAX_TRIAL_SHOTS = 6
_REPEATED_TRIAL_S = 0.1
# A trial counts the histories of a component that is estimated to cost more than this.
_MIN_HISTORY_TRIAL_COST_S = 1.0
# Each such trial may take this share of the estimate so far, up to a limit, and has a multiple of the last one's shots.
_HISTORY_TRIAL_SHARE = 0.05
_MAX_HISTORY_TRIAL_S = 2.5
_MIN_HISTORY_TRIAL_SHOTS = 8
_HISTORY_TRIAL_GROWTH = 4
# If more of a trial's shots than this share no simulation, a larger trial is unlikely to lower the estimate.
_MAX_SINGLETON_SHARE = 0.75
_WINDOW_COUNT = 4
_WINDOW_LENGTH = 64
# Exponents are capped here, far past any budget, so that the estimates stay finite.
_MAX_EXPONENT = 200
# With resets, each shot can have its own tableau. These limit the shots that are simulated together.
_MAX_RESET_BATCH_SHOTS = 1024
_MAX_RESET_BATCH_BYTES = 1 << 25


@dataclass(frozen=True)
class CostModel:
    """The cost of one component by one method.

    Shots need separate simulations if they differ in one of `outcome_bits` random mid-circuit decisions or in their
    errors. A shot has an error with `error_probability`, and there are 2 ** `error_bits` error patterns.
    A `trial` can lower that static estimate. `simulation_s` includes `taken_row_s` for each of `conditional_count`
    rows, which a shot saves if it skips the row or shares it with others.
    """

    method: Method
    setup_s: float
    simulation_s: float
    shot_s: float
    state_bytes: float
    outcome_bits: int = 0
    error_bits: int = 0
    error_probability: float = 0.0
    conditional_count: int = 0
    taken_row_s: float = 0.0
    trial: HistoryTrial | None = None

    def estimate_cost_s(self, shots: int, batch_size: int) -> float:
        """Return the CPU time, or infinity if the states do not fit `MAX_STATE_BYTES`."""
        batch_shots = min(shots, batch_size)
        outcome_count = 2.0 ** min(self.outcome_bits, _MAX_EXPONENT)
        pattern_count = 2.0 ** min(self.error_bits, _MAX_EXPONENT)
        max_branch_count = min(batch_shots, outcome_count * pattern_count)
        branch_count = min(max_branch_count, outcome_count + batch_shots * self.error_probability)
        # The initial state, the running one, a temporary copy, and one for each level of the traversal.
        level_count = min(math.log2(max_branch_count), math.log2(2 * branch_count))
        if self.state_bytes * (3 + level_count) > MAX_STATE_BYTES:
            return math.inf
        batch_s = branch_count * self.simulation_s
        if self.trial is not None:
            history_count, taken_count = self.trial.estimate_counts(batch_shots, self.conditional_count)
            skipping_s = self.simulation_s - self.conditional_count * self.taken_row_s
            batch_s = min(batch_s, history_count * skipping_s + taken_count * self.taken_row_s)
        return self.setup_s + math.ceil(shots / batch_size) * batch_s + shots * self.shot_s


def list_cost_models(circuit: NoisyCircuit, shots: int) -> list[list[CostModel]]:
    """Return each component's candidate methods for up to `shots`."""
    trial_errors: list[Errors] = []
    row_count = sum(len(component.operations) for component in circuit.components if not component.is_clifford)
    candidates = []
    for index, component in enumerate(circuit.components):
        hit_count = min(circuit.noise.mean_hit_count, float(component.error_rates.sum()))
        if component.is_clifford:
            candidates.append([_measure_histories(circuit, index, _model_stabilizer(component), shots, 1)])
            continue
        models, share = [model_state_vector(component, hit_count)], len(component.operations) / row_count
        if component.is_tableau_suitable:
            models.append(_model_stabilizer_with_resets(component))
        for method, limit_s in TRIAL_LIMITS_S.items():
            best = min(models, key=lambda model: model.estimate_cost_s(shots, circuit.batch_size))
            best_s = best.estimate_cost_s(shots, circuit.batch_size)
            limit_s *= share * (_NOISY_TRIAL_SHARE if hit_count else 1)
            limit_s = min(limit_s, best.simulation_s / _MIN_TRIAL_SPEEDUP if best_s < math.inf else math.inf)
            if best_s > _MIN_TRIAL_GAIN_S * share and _estimate_least_time_s(method, component.operations) < limit_s:
                executions = np.zeros(_MAX_TRIAL_SHOTS, dtype=np.intp)
                trial_errors = trial_errors or circuit.draw_errors(executions, np.random.default_rng(0))
                models += _run_trial(method, component, hit_count, trial_errors[index], limit_s)
        if len(models) == 1 and models[0].estimate_cost_s(shots, circuit.batch_size) > _MIN_BOUNDED_COST_S * share:
            models += [_bound_matrix_product(component, hit_count), _bound_sparse(component, hit_count)]
        best = min(models, key=lambda model: model.estimate_cost_s(shots, circuit.batch_size))
        models[models.index(best)] = _measure_histories(circuit, index, best, shots, share)
        candidates.append(models)
    return candidates


def _measure_histories(circuit: NoisyCircuit, index: int, model: CostModel, shots: int, share: float) -> CostModel:
    """Return `model` with the largest trial of component `index` that pays. It gets `share` of the time for trials."""
    # Damping splits the shots of different executions, of which a forecast has only one.
    if not model.outcome_bits or circuit.components[index].is_damping.any():
        return model
    batch_size, trial_shots = circuit.batch_size, _MIN_HISTORY_TRIAL_SHOTS
    while trial_shots < min(shots, batch_size):
        cost_s = model.estimate_cost_s(shots, batch_size)
        limit_s = min(_HISTORY_TRIAL_SHARE * cost_s, _MAX_HISTORY_TRIAL_S * share)
        is_costly = _MIN_HISTORY_TRIAL_COST_S * share < cost_s < math.inf
        if not is_costly or model.estimate_cost_s(trial_shots, batch_size) > limit_s:
            break
        try:
            trial = run_history_trial(circuit, index, model.method, trial_shots, limit_s)
        except StateLimitError:
            break
        model, trial_shots = dataclasses.replace(model, trial=trial), trial_shots * _HISTORY_TRIAL_GROWTH
        if trial.histories.singleton_count > max(_MAX_SINGLETON_SHARE * trial.shots, _MIN_HISTORY_TRIAL_SHOTS):
            break
    return model


def _model_stabilizer(component: Component) -> CostModel:
    operations, site_count = component.operations, len(component.error_rows)
    row_count, qubit_count = len(operations), operations.qubit_count
    collapse_count, conditional_count = int(operations.is_collapse.sum()), int(operations.is_conditional.sum())
    tableau_s, split_s = _estimate_tableau_s(operations, 0), _estimate_splits_s(operations)
    step_s = (row_count + site_count) * 0.2e-6 + conditional_count * 3e-6 + collapse_count * 5e-7
    return CostModel(
        "stabilizer",
        setup_s=5e-4 + row_count * 0.5e-6 + site_count * 0.3e-6,
        simulation_s=2e-5 + step_s + tableau_s + split_s + _estimate_conditions_s(operations),
        shot_s=row_count * 0.05e-9 + site_count * 0.2e-9,
        state_bytes=qubit_count**2 / 2,
        outcome_bits=min(_count_splits(operations), collapse_count),
    )


def _count_splits(operations: Operations) -> int:
    return int((operations.is_conditional & ~operations.is_pauli).sum())


def _estimate_splits_s(operations: Operations) -> float:
    """Return the time to stop one reference run at each conditional operation that is no Pauli gate."""
    split_count, collapse_count = _count_splits(operations), int(operations.is_collapse.sum())
    return split_count * 6e-6 + min(split_count, collapse_count) * collapse_count * 5e-9


def _estimate_tableau_s(operations: Operations, reset_count: float) -> float:
    """Return Stim's time for one reference run with `reset_count` inserted resets."""
    row_count, qubit_count = len(operations), operations.qubit_count
    # Each random outcome uses up one superposition. Stim transposes the tableau for a run of measurements with one.
    random_count = min(int(operations.is_collapse.sum()) + reset_count, int(operations.creates_superposition.sum()))
    run_count = int((operations.is_collapse[1:] & (np.diff(operations.gates) != 0)).sum()) + reset_count
    # A transposition is up to ten times slower for a tableau that exceeds the caches.
    transposition_s = 0.5e-9 * min(max(qubit_count / 2000, 1), 10)
    collapses_s = (random_count * 0.02e-9 + min(random_count, run_count) * transposition_s) * qubit_count**2
    return row_count * qubit_count * 0.1e-9 + collapses_s


def count_reset_batch_shots(qubit_count: int) -> int:
    """Return how many shots the stabilizer method simulates together if each can need its own tableau."""
    return max(1, min(_MAX_RESET_BATCH_SHOTS, 2 * _MAX_RESET_BATCH_BYTES // qubit_count**2))


def _model_stabilizer_with_resets(component: Component) -> CostModel:
    """Model a reference run for each shot with a reset. Its frames are separate only if conditions split the shots."""
    operations, reset_count = component.operations, _count_dampings(component)
    model, batch_shots = _model_stabilizer(component), count_reset_batch_shots(operations.qubit_count)
    reference_s = 2e-5 + len(operations) * 0.2e-6 + reset_count * 2e-6 + _estimate_tableau_s(operations, reset_count)
    branch_count = min(batch_shots, 2.0 ** min(model.outcome_bits, _MAX_EXPONENT))
    # The frame updates of a branch visit each reset three times.
    frames_s = 1e-4 + model.simulation_s + int(component.is_damping.sum()) * 0.5e-6
    reference_s += _estimate_splits_s(operations)
    shot_s = model.shot_s + frames_s * branch_count / batch_shots - math.expm1(-reset_count) * reference_s
    return dataclasses.replace(model, shot_s=shot_s, outcome_bits=0)


def _model_branching(
    method: Method, component: Component, hit_count: float, simulation_s: float, shot_s: float, state_bytes: float
) -> CostModel:
    """Add the costs of `branching.BranchingSampler` to those of its state. A shot has `hit_count` errors."""
    operations = component.operations
    collapse_count = _count_mid_circuit_collapses(operations)
    conditional_count = int(operations.is_conditional.sum())
    control_s = (collapse_count + conditional_count) * 6e-6 + hit_count * 8e-6
    control_s += _count_dampings(component) * 2e-5 + _estimate_conditions_s(operations)
    return CostModel(
        method,
        setup_s=1e-3 + len(operations) * 1.2e-6,
        simulation_s=simulation_s + control_s + 3e-5,
        shot_s=shot_s + 1e-6 + (collapse_count + hit_count * component.is_damping.any()) * 2e-7,
        state_bytes=state_bytes,
        outcome_bits=collapse_count,
        error_bits=len(component.error_rows),
        error_probability=-math.expm1(-max(hit_count - _count_shared_dampings(component), 0)),
        conditional_count=conditional_count,
        taken_row_s=4e-6,
    )


def _estimate_conditions_s(operations: Operations) -> float:
    """Return the time to evaluate the condition of each row once."""
    counts = np.bincount(operations.condition_indices[operations.is_conditional])
    return 1e-7 * sum(int(counts[index]) * operations.conditions[index].count_terms() for index in counts.nonzero()[0])


def _count_dampings(component: Component) -> float:
    """Return the damping errors of an average shot."""
    return float(component.error_rates[component.is_damping].sum())


def _count_shared_dampings(component: Component) -> float:
    """Return how much `_count_dampings` overstates the splits. If most shots draw an error, the others split off."""
    rates = component.error_rates[component.is_damping]
    split_rates = 1 - rates + rates * component.damping_strengths.mean(axis=1)
    return float(np.maximum(rates - split_rates, 0).sum())


def _count_mid_circuit_collapses(operations: Operations) -> int:
    return int((operations.is_collapse & ~operations.is_terminal_measurement).sum())


def model_state_vector(component: Component, hit_count: float) -> CostModel:
    """Return the cost of a state vector, if a shot has `hit_count` errors."""
    operations = component.operations
    amplitude_count = 2.0 ** min(operations.qubit_count, _MAX_EXPONENT)
    if 8 * amplitude_count > MAX_STATE_BYTES:
        return CostModel("state vector", math.inf, math.inf, 0, 8 * amplitude_count)
    is_absorbed = operations.is_one_qubit_gate & ~operations.is_conditional & ~component.can_err
    rows = np.flatnonzero(~is_absorbed & ~operations.is_terminal_measurement)
    width = choose_block_width(operations.qubit_count, len(rows))
    block_count = _estimate_block_count(operations, rows, width) + operations.qubit_count / width
    # Past the size of the L2 cache, memory traffic adds to the arithmetic.
    amplitude_s = (1.4e-9 if amplitude_count <= 2**17 else 2.4e-9) + 2**width * 0.1e-9
    event_count = min(float(component.error_rates.sum()), float(component.can_err.sum()))
    pass_count = block_count + event_count + 2 * _count_dampings(component) + 2
    simulation_s = pass_count * (2.5e-6 + amplitude_count * amplitude_s) + event_count * 8**width * 0.2e-9
    model = _model_branching("state vector", component, hit_count, simulation_s, 0, 8 * amplitude_count)
    block_s = len(rows) * (0.6e-6 + 4**width * 3e-9) + block_count * 3e-6 + component.can_err.sum() * 4**width * 3e-9
    # Each conditional row is a block.
    taken_row_s = model.taken_row_s + simulation_s / max(pass_count, model.conditional_count)
    return dataclasses.replace(model, setup_s=model.setup_s + float(block_s), taken_row_s=taken_row_s)


def _estimate_block_count(operations: Operations, rows: Integers, width: int) -> float:
    """Fuse a few evenly spaced windows of `rows`, and extrapolate."""
    if len(rows) <= _WINDOW_COUNT * _WINDOW_LENGTH:
        return len(assign_blocks(operations.select_rows(rows), width)[1])
    starts = np.linspace(0, len(rows) - _WINDOW_LENGTH, _WINDOW_COUNT, dtype=np.intp)
    sampled_rows = rows[(starts[:, None] + np.arange(_WINDOW_LENGTH)).ravel()]
    return _estimate_block_count(operations, sampled_rows, width) * len(rows) / len(sampled_rows)


def _estimate_least_time_s(method: Method, operations: Operations) -> float:
    """Return the time of one simulation that stays in a basis state."""
    if method == "sparse state vector":
        return len(operations) * STEP_S
    block_s = PRODUCT_BLOCK_S if method == "matrix-product state" else estimate_update_s(1, 1)
    return int(operations.is_two_qubit_gate.sum()) * block_s / 2


def _run_trial(
    method: Method, component: Component, hit_count: float, errors: Errors, limit_s: float
) -> list[CostModel]:
    """Simulate a few shots with their `errors`. Return the measured model, or none if they exceed `limit_s`."""
    meter, generator = WorkMeter(limit_s), np.random.default_rng(0)
    sampler = create_branching_sampler(method, component, meter)
    for shot in range(_MAX_TRIAL_SHOTS):
        indices = errors.indices[errors.shots == shot]
        clbits = np.zeros((component.operations.clbit_count, 1), dtype=np.uint8)
        try:
            sampler.sample(Errors(indices, np.zeros_like(indices, np.intp)), np.zeros(1, np.intp), clbits, generator)
        except StateLimitError:
            return []
        is_random = bool(hit_count or sampler.random_outcome_count)
        if not is_random or meter.spent_s > min(_REPEATED_TRIAL_S, limit_s / 3):
            break
    shot_s = component.operations.qubit_count * 3e-8 + (method != "sparse state vector") * meter.peak_bytes * 3e-11
    model = _model_branching(method, component, hit_count, meter.spent_s / (shot + 1), shot_s, meter.peak_bytes)
    return [model if sampler.random_outcome_count else dataclasses.replace(model, outcome_bits=0)]


def _bound_matrix_product(component: Component, hit_count: float) -> CostModel:
    """Model a shallow circuit that is too slow for a trial, by the gates across each cut."""
    operations = component.operations
    bonds = 2.0 ** np.minimum(np.concatenate([[0], count_bond_doublings(operations), [0]]), _MAX_EXPONENT)
    sweep_s = np.cumsum([0, *map(estimate_update_s, bonds[:-2], bonds[2:])])
    gates = operations.is_two_qubit_gate
    gate_s = np.abs(sweep_s[operations.first_qubits[gates]] - sweep_s[operations.second_qubits[gates]]).sum()
    # The bonds reach their bounds only with the last gates.
    simulation_s = float(
        gate_s / 4 + sweep_s[-1] * (_count_mid_circuit_collapses(operations) + _count_dampings(component))
    )
    state_bytes = float(32 * (bonds[:-1] * bonds[1:]).sum())
    shot_s = operations.qubit_count * 3e-8 + state_bytes * 3e-11
    return _model_branching("linear matrix-product state", component, hit_count, simulation_s, shot_s, state_bytes)


def _bound_sparse(component: Component, hit_count: float) -> CostModel:
    """Model a circuit that is too slow for a trial, by the gates that can double its amplitudes, under any errors."""
    operations = component.operations
    amplitude_s, amplitude_bytes = estimate_amplitude_cost(operations.qubit_count)
    counts = 2.0 ** np.minimum(np.cumsum(operations.creates_superposition), min(operations.qubit_count, _MAX_EXPONENT))
    simulation_s = len(operations) * STEP_S + float(counts[~operations.is_terminal_measurement].sum()) * amplitude_s
    shot_s, state_bytes = operations.qubit_count * 3e-8, float(counts[-1]) * amplitude_bytes
    return _model_branching("sparse state vector", component, hit_count, simulation_s, shot_s, state_bytes)
