"""Exact relaxation against Aer's density matrix, for each method that has it."""

import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from qlease.model.circuit import Condition, Gate, NoiseChannel, tabulate_noise
from qlease.model.testbed import ProcessorOverride, TestbedSpec
from qlease.sampler.sampling import sample_counts
from tests.sampler.circuits import (
    BRANCHING_METHODS,
    METHODS,
    Operation,
    assert_probabilities,
    assert_same_distribution,
    measure_qubits,
)
from tests.sampler.test_qubit_noise import (
    NOISY_SPEC,
    build_scheduled_job,
    compute_density_matrix_probabilities,
    create_scheduled_circuit,
)


@pytest.mark.parametrize("method", [None, *BRANCHING_METHODS])
@pytest.mark.parametrize(("seed", "t2_ms"), [(0, 20), (1, 40), (2, 60), (3, 80)])
def test_counts_match_exact_relaxation(seed, t2_ms, method):
    spec = replace(NOISY_SPEC, t1_ms=40, t2_ms=t2_ms)
    operations, times_ms = create_scheduled_circuit(seed, is_clifford=seed % 2)
    schedules, shots = [times_ms, 2 * times_ms], 3000
    exact, twirled = (
        np.mean([compute_density_matrix_probabilities(operations, row, spec, is_twirled) for row in schedules], axis=0)
        for is_twirled in (False, True)
    )
    job = replace(build_scheduled_job(operations, schedules, spec, shots), is_relaxation_exact=True)
    counts = sample_counts(job, method)
    observed = np.array([counts.get(f"{key:04b}", 0) for key in range(16)])
    assert (np.abs(observed - shots * exact) <= 4.5 * np.sqrt(shots * exact) + 1).all()
    assert (np.abs(observed - shots * twirled) > 4.5 * np.sqrt(shots * twirled) + 1).any()


RESETTING_SPEC = replace(
    NOISY_SPEC, t1_ms=40, t2_ms=40, processor_overrides=(ProcessorOverride(1, t1_ms=25, t2_ms=20, readout_error=0.03),)
)


@pytest.mark.parametrize("seed", range(6))
def test_the_stabilizer_method_has_exact_relaxation_if_t2_is_at_most_t1(seed):
    operations, times_ms = create_scheduled_circuit(seed, is_clifford=True)
    schedules, shots = [times_ms / 2, times_ms], 10_000
    exact, twirled = (
        np.mean([compute_density_matrix_probabilities(operations, row, RESETTING_SPEC, flag) for row in schedules], 0)
        for flag in (False, True)
    )
    job = replace(build_scheduled_job(operations, schedules, RESETTING_SPEC, shots), is_relaxation_exact=True)
    counts = sample_counts(job, "stabilizer")
    assert_probabilities(counts, {f"{key:04b}": probability for key, probability in enumerate(exact)})
    observed = np.array([counts.get(f"{key:04b}", 0) for key in range(16)])
    assert (np.abs(observed - shots * twirled) > 4.5 * np.sqrt(shots * twirled) + 1).any()


@pytest.mark.parametrize("seed", range(6))
def test_resets_of_a_tableau_match_a_state_vector_with_feed_forward(seed):
    random, operations = Random(seed), []
    for _ in range(40):
        gate = random.choice([Gate.H, Gate.X, Gate.S, Gate.SX, Gate.CX, Gate.CX, Gate.CZ, Gate.MEASURE, Gate.RESET])
        first, second = random.sample(range(3), 2)
        condition = Condition("equals", (random.randrange(4),), (1,)) if random.random() < 0.2 else None
        second, clbit = (
            second if gate in (Gate.CX, Gate.CZ) else -1,
            random.randrange(4) if gate == Gate.MEASURE else -1,
        )
        operations.append(Operation(gate, first, second, clbit, condition=condition))
    operations += [Operation(Gate.MEASURE, qubit, clbit=qubit + 1) for qubit in range(3)]
    job = build_scheduled_job(operations, [2 * np.arange(len(operations))], RESETTING_SPEC, 3000)
    job = replace(job, is_relaxation_exact=True)
    assert_same_distribution(sample_counts(job, "stabilizer"), sample_counts(job, "state vector"))


@pytest.mark.parametrize("seed", range(4))
def test_the_stabilizer_method_is_exact_at_any_t2_if_no_phase_is_observed(seed):
    random, spec = Random(seed), replace(NOISY_SPEC, t1_ms=40, t2_ms=80)
    operations = [Operation(gate, qubit) for qubit, gate in enumerate([Gate.H, Gate.X, Gate.SX, Gate.X])]
    for gate in random.choices([Gate.X, Gate.Y, Gate.S, Gate.CX, Gate.CX, Gate.CZ], k=16):
        operations.append(Operation(gate, *random.sample(range(4), 1 + (gate in (Gate.CX, Gate.CZ)))))
    operations += measure_qubits(4)
    times_ms = 2 * np.arange(len(operations))
    exact = compute_density_matrix_probabilities(operations, times_ms, spec, is_twirled=False)
    job = replace(build_scheduled_job(operations, [times_ms], spec, 10_000), is_relaxation_exact=True)
    assert_probabilities(sample_counts(job, "stabilizer"), {f"{key:04b}": value for key, value in enumerate(exact)})


@pytest.mark.parametrize(
    "gate", [Operation(Gate.ID, 3), Operation(Gate.RESET, 3, condition=Condition("equals", (0,), (1,)))]
)
def test_t2_is_kept_if_the_phase_of_a_target_is_observed_on_its_control(gate):
    operations = [(Gate.H, 2), (Gate.CX, 2, 3), gate, (Gate.CX, 2, 3), (Gate.H, 2)]
    operations.append((Gate.MEASURE, 2, -1, 0))
    job = build_scheduled_job(operations, [[0, 0, 10, 10, 10, 10]], TestbedSpec(t1_ms=10), 20_000)
    counts = sample_counts(replace(job, is_relaxation_exact=True))
    assert_probabilities(counts, {"0": (1 + math.exp(-1)) / 2, "1": (1 - math.exp(-1)) / 2})


def test_a_planned_tableau_is_replaced_if_the_placed_processor_has_a_longer_t2():
    operations = [(Gate.H, 0), (Gate.H, 0), *measure_qubits(1)]
    job = build_scheduled_job(operations, [[0, 10, 10]], TestbedSpec(t1_ms=10), 20_000)
    counts = sample_counts(replace(job, is_relaxation_exact=True, methods=("stabilizer",)))
    assert_probabilities(counts, {"0": (1 + math.exp(-0.5)) / 2, "1": (1 - math.exp(-0.5)) / 2})


@pytest.mark.parametrize("method", METHODS)
def test_decay_before_a_mid_circuit_measurement_changes_the_bit_and_the_qubit(method):
    flip = Operation(Gate.X, 1, condition=Condition("equals", (0,), (1,)))
    operations = [(Gate.X, 0), *measure_qubits(1), flip, (Gate.MEASURE, 1, -1, 1), (Gate.MEASURE, 0, -1, 2)]
    job = build_scheduled_job(operations, [[0, 20, 20, 20, 30]], TestbedSpec(t1_ms=10), 20_000)
    first, second = math.exp(-2), math.exp(-1)
    expected = {"000": 1 - first, "011": first * (1 - second), "111": first * second}
    assert_probabilities(sample_counts(job, method), expected)


def test_noiseless_operations_of_a_stored_program_get_no_errors():
    job = build_scheduled_job([(Gate.X, 0), *measure_qubits(1)], [[0, 0]], TestbedSpec(one_qubit_gate_error=0.2), 100)
    circuit = replace(job.circuit, noiseless_operations=np.int32([0]).tobytes())
    job = replace(job, circuit=circuit)
    assert sample_counts(job) == {"1": 100}


def test_declared_noise_after_a_delay_follows_its_relaxation():
    operations = [(Gate.X, 0), Operation(Gate.DELAY, 0, angles=(0.02,)), *measure_qubits(1)]
    job = build_scheduled_job(operations, [[0, 20, 20]], TestbedSpec(t1_ms=10), 20_000)
    circuit = replace(job.circuit, noise=tabulate_noise([NoiseChannel(2, (0,), (0.2, 0, 0))]))
    probability = 0.8 * math.exp(-2) + 0.2 * -math.expm1(-2)
    counts = sample_counts(replace(job, circuit=circuit, is_relaxation_exact=True))
    assert_probabilities(counts, {"1": probability, "0": 1 - probability})
