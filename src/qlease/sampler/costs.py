"""Estimate the CPU time and memory of each exact method, and choose one for each component.

The constants are measured on one core of a server CPU; `journal/sampling-cost-model.md` gives the errors.
"""

import dataclasses
import math
from dataclasses import dataclass
from typing import Literal

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.blocks import assign_blocks, choose_block_width
from qlease.sampler.mps import count_bond_doublings
from qlease.sampler.operations import CHANNEL, Integers, Operations
from qlease.sampler.sparse import MAX_AMPLITUDE_COUNT, run_trial
from qlease.sampler.steps import build_steps

Method = Literal["stabilizer", "state vector", "sparse state vector", "matrix-product state"]

MAX_STATE_BYTES = 1 << 30
# The error probability that is assumed for a remote gate, since its fidelity is unknown at submission.
_REMOTE_ERROR_PROBABILITY = 0.05
# The methods for wide circuits are considered only if state vectors cost more than this, over all components.
_ALTERNATIVE_THRESHOLD_S = 2.0
# The amplitude updates that the trial runs of one circuit may take in total.
_MAX_TRIAL_UPDATE_COUNT = 1_500_000
_WINDOW_COUNT = 4
_WINDOW_LENGTH = 64
_MAX_BATCH_BYTES = 1 << 25
_MAX_BATCH_SHOTS = 1 << 18
# Exponents are capped here, far past any budget, so that the estimates stay finite.
_MAX_EXPONENT = 200


@dataclass(frozen=True)
class CostModel:
    """The cost of one component by one method.

    Shots need separate simulations if they differ in one of `outcome_bits` random mid-circuit decisions or in their
    errors. A shot has an error with `error_probability`, and there are 2 ** `error_bits` error patterns.
    """

    method: Method
    setup_s: float
    simulation_s: float
    shot_s: float
    state_bytes: float
    outcome_bits: int = 0
    error_bits: int = 0
    error_probability: float = 0.0

    def estimate_cost_s(self, shots: int, batch_size: int) -> float:
        """Return the CPU time, or infinity if the states do not fit `MAX_STATE_BYTES`."""
        batch_shots = min(shots, batch_size)
        outcome_count = 2.0 ** min(self.outcome_bits, _MAX_EXPONENT)
        pattern_count = 2.0 ** min(self.error_bits, _MAX_EXPONENT)
        max_branch_count = min(batch_shots, outcome_count * pattern_count)
        branch_count = min(max_branch_count, outcome_count + batch_shots * self.error_probability)
        # The initial state, the running one, a temporary copy, and one for each level of the traversal.
        if self.state_bytes * (3 + math.log2(max_branch_count)) > MAX_STATE_BYTES:
            return math.inf
        return self.setup_s + math.ceil(shots / batch_size) * branch_count * self.simulation_s + shots * self.shot_s


def compute_batch_size(operations: Operations, remote_gate_count: int) -> int:
    """Return how many shots are sampled together, such that their errors and classical bits fit a fixed memory."""
    register_count = 2 * (operations.qubit_count + int(operations.is_collapse.sum()))
    shot_bytes = remote_gate_count + len(operations.channels) + operations.clbit_count + register_count // 8 + 1
    return max(64, min(_MAX_BATCH_SHOTS, _MAX_BATCH_BYTES // shot_bytes))


def list_cost_models(
    components: list[Operations], noisy_gate_count: int, shots: int, batch_size: int
) -> list[list[CostModel]]:
    """Return each component's candidate methods for up to `shots`. `noisy_gate_count` covers one execution."""
    total_row_count = sum(len(component) for component in components)
    candidates = []
    for component in components:
        errors = _summarize_errors(component, noisy_gate_count)
        if component.is_clifford.all():
            candidates.append([_model_stabilizer(component, errors)])
            continue
        models = [_model_state_vector(component, errors)]
        if models[0].estimate_cost_s(shots, batch_size) > _ALTERNATIVE_THRESHOLD_S / len(components):
            trial_limit = _MAX_TRIAL_UPDATE_COUNT * len(component) // total_row_count
            models += [_model_matrix_product(component, errors), _model_sparse(component, errors, trial_limit)]
        candidates.append(models)
    return candidates


@dataclass(frozen=True)
class _Errors:
    site_count: int
    pattern_bits: int
    mean_count: float


def _summarize_errors(component: Operations, noisy_gate_count: int) -> _Errors:
    gate_count = min(noisy_gate_count, int(component.is_two_qubit_gate.sum()))
    indices = component.source_indices[component.gates == CHANNEL].tolist()
    mean_channel_errors = sum(sum(component.channels[index].probabilities) for index in indices)
    mean_count = gate_count * _REMOTE_ERROR_PROBABILITY + mean_channel_errors
    return _Errors(gate_count + len(indices), 2 * gate_count + 4 * len(indices), mean_count)


def _model_stabilizer(component: Operations, errors: _Errors) -> CostModel:
    row_count, qubit_count = len(component), component.qubit_count
    collapse_count, conditional_count = int(component.is_collapse.sum()), int(component.is_conditional.sum())
    split_count = int((component.is_conditional & ~component.is_pauli).sum())
    # Each random outcome uses up one superposition. Stim transposes the tableau for a run of measurements with one.
    random_count = min(collapse_count, int(component.creates_superposition.sum()))
    run_count = min(random_count, int((component.is_collapse[1:] & (np.diff(component.gates) != 0)).sum()))
    tableau_s = row_count * qubit_count * 0.1e-9 + (random_count * 0.02e-9 + run_count * 0.5e-9) * qubit_count**2
    split_s = split_count * 6e-6 + min(split_count, collapse_count) * collapse_count * 5e-9
    return CostModel(
        "stabilizer",
        setup_s=5e-4 + row_count * 0.5e-6 + errors.site_count * 0.8e-6,
        simulation_s=2e-5 + row_count * 0.2e-6 + conditional_count * 3e-6 + collapse_count * 5e-7 + tableau_s + split_s,
        shot_s=(row_count * 0.1e-9 + errors.site_count * 1.2e-9 + errors.mean_count * 15e-9),
        state_bytes=qubit_count**2 / 2,
        outcome_bits=min(split_count, collapse_count),
    )


def _model_branching(
    method: Method, component: Operations, errors: _Errors, simulation_s: float, shot_s: float, state_bytes: float
) -> CostModel:
    """Add the costs of `branching.BranchingSampler` to those of its state."""
    collapse_count = _count_mid_circuit_collapses(component)
    control_s = (collapse_count + int(component.is_conditional.sum())) * 6e-6 + errors.mean_count * 4e-6
    return CostModel(
        method,
        setup_s=1e-3 + len(component) * 0.6e-6,
        simulation_s=simulation_s + control_s + 3e-5,
        shot_s=shot_s + 1e-6 + errors.site_count * 4e-9 + collapse_count * 1e-7,
        state_bytes=state_bytes,
        outcome_bits=collapse_count,
        error_bits=errors.pattern_bits,
        error_probability=-math.expm1(-errors.mean_count),
    )


def _count_mid_circuit_collapses(component: Operations) -> int:
    return int((component.is_collapse & ~component.is_terminal_measurement).sum())


def _model_state_vector(component: Operations, errors: _Errors) -> CostModel:
    amplitude_count = 2.0 ** min(component.qubit_count, _MAX_EXPONENT)
    if 16 * amplitude_count > MAX_STATE_BYTES:
        return CostModel("state vector", math.inf, 0, 0, 16 * amplitude_count)
    is_absorbed = (component.is_one_qubit_gate & ~component.is_conditional) | component.is_terminal_measurement
    rows = np.flatnonzero(~is_absorbed)
    width = choose_block_width(component.qubit_count, len(rows))
    block_count = _estimate_block_count(component, rows, width) + component.qubit_count / width
    # Past the size of the L2 cache, memory traffic adds to the arithmetic.
    amplitude_s = (2.2e-9 if amplitude_count <= 2**16 else 4e-9) + 2**width * 0.22e-9
    pass_count = block_count + 1.5 * errors.mean_count + 1
    simulation_s = pass_count * (2.5e-6 + amplitude_count * amplitude_s) + errors.mean_count * 8**width * 0.4e-9
    model = _model_branching("state vector", component, errors, simulation_s, 0, 16 * amplitude_count)
    block_s = len(rows) * (1.2e-6 + 4**width * 3e-9) + block_count * 3e-6 + errors.site_count * 4**width * 5e-9
    return dataclasses.replace(model, setup_s=model.setup_s + block_s)


def _estimate_block_count(component: Operations, rows: Integers, width: int) -> float:
    """Fuse a few evenly spaced windows of `rows`, and extrapolate."""
    if len(rows) <= _WINDOW_COUNT * _WINDOW_LENGTH:
        return len(assign_blocks(component.select_rows(rows), width)[1])
    starts = np.linspace(0, len(rows) - _WINDOW_LENGTH, _WINDOW_COUNT, dtype=np.intp)
    sampled_rows = rows[(starts[:, None] + np.arange(_WINDOW_LENGTH)).ravel()]
    return _estimate_block_count(component, sampled_rows, width) * len(rows) / len(sampled_rows)


def _model_matrix_product(component: Operations, errors: _Errors) -> CostModel:
    bonds = 2.0 ** np.minimum(np.concatenate([[0], count_bond_doublings(component), [0]]), _MAX_EXPONENT)
    sizes = 2 * bonds[:-1] * bonds[1:]
    gate_s = len(component) * 3e-6 + float(sizes[component.first_qubits].sum() * 3e-9 + np.log2(bonds).sum() * 5e-6)
    sweep_s = float((4e-5 + sizes * np.maximum(bonds[:-1], bonds[1:]) * 1e-9).sum())
    simulation_s = gate_s + sweep_s * (1.5 + _count_mid_circuit_collapses(component))
    shot_s = float((6e-8 + sizes * 0.3e-9 + bonds[1:] * 1e-8).sum())
    return _model_branching("matrix-product state", component, errors, simulation_s, shot_s, 16 * float(sizes.sum()))


def _model_sparse(component: Operations, errors: _Errors, trial_limit: int) -> CostModel:
    """Bound the amplitudes by the gates that can double them, which holds under errors, or else by a trial run."""
    amplitude_bytes, update_s = 150 + component.qubit_count / 7, 0.15e-6 + component.qubit_count * 0.05e-9
    step_s, shot_s = len(component) * 2.5e-6, component.qubit_count * 2e-9
    if not errors.site_count and len(component) <= trial_limit // 8:
        update_count = run_trial(build_steps(component), trial_limit)
        if update_count is not None:
            state_bytes = min(update_count, MAX_AMPLITUDE_COUNT) * amplitude_bytes
            simulation_s = step_s + update_count * update_s
            return CostModel("sparse state vector", simulation_s + step_s, simulation_s, shot_s + 1e-6, state_bytes)
    doublings = np.minimum(np.cumsum(component.creates_superposition), min(component.qubit_count, _MAX_EXPONENT))
    counts = 2.0**doublings
    state_bytes = float(counts[-1]) * amplitude_bytes if counts[-1] <= MAX_AMPLITUDE_COUNT else math.inf
    simulation_s = step_s + float(counts[component.gates != Gate.MEASURE].sum()) * update_s
    return _model_branching("sparse state vector", component, errors, simulation_s, shot_s, state_bytes)
