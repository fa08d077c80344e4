"""Count keys, seeds, independent components and wide circuits."""

import itertools
import math
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from qlease.model.circuit import Condition, Gate
from qlease.model.errors import QleaseError
from qlease.sampler.backends import meter
from qlease.sampler.circuit import components
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit
from qlease.sampler.outputs import sample_outputs
from qlease.sampler.planning.plan import CostEstimator
from qlease.sampler.sampling import sample_counts
from qlease.sampler.service.job_source import SamplingOutputs
from tests.sampler.circuits import (
    METHODS,
    Operation,
    assert_probabilities,
    build_circuit,
    build_forecast,
    build_incrementer,
    build_job,
    create_mirror_operations,
    invert_gate,
    measure_qubits,
    plan_circuit,
)


def list_methods(circuit, ideal=True, remote_operation_count=0):
    estimator = CostEstimator(circuit, NoisyCircuit(build_forecast(circuit, ideal, remote_operation_count)), 1024)
    return [model.method for model in estimator.choose_models(1024)]


def count_marginal(counts, clbits):
    marginal = {}
    for key, count in counts.items():
        bits = "".join(key[-1 - clbit] for clbit in clbits)
        marginal[bits] = marginal.get(bits, 0) + count
    return marginal


@pytest.mark.parametrize("method", METHODS)
def test_keys_list_registers_last_first_without_scratch_bits(method):
    measurements = [Operation(Gate.MEASURE, 0, clbit=clbit) for clbit in (0, 3, 5)]
    circuit = build_circuit([(Gate.X, 0), *measurements], (("a", 3), ("b", 2)), scratch_bit_count=1)
    assert sample_counts(build_job(circuit, 7), method) == {"01 001": 7}


@pytest.mark.parametrize("gates", [[(Gate.X, 0)], [(Gate.X, 0), (Gate.T, 0), (Gate.T, 1)]])
def test_last_measurement_into_a_bit_is_kept(gates):
    circuit = build_circuit([*gates, (Gate.MEASURE, 0, -1, 0), (Gate.MEASURE, 1, -1, 0), (Gate.X, 1)])
    assert sample_counts(build_job(circuit, 5)) == {"0": 5}


def test_unwritten_bits_are_zero_and_zero_shots_give_no_counts():
    circuit = build_circuit([(Gate.T, 0)], (("c", 2),))
    assert sample_counts(build_job(circuit, 3)) == {"00": 3}
    assert sample_counts(build_job(circuit, 0)) == {}


@pytest.mark.parametrize("method", METHODS)
def test_seed_reproduces_the_counts(method):
    circuit = build_circuit([(Gate.H, 0), (Gate.H, 2), (Gate.CX, 0, 1), *measure_qubits(3), (Gate.RESET, 0)])
    first, repeated, other = (
        sample_counts(build_job(circuit, 1000, [(0, 2, 0, 0.8)], seed=seed), method) for seed in (5, 5, 6)
    )
    assert first == repeated != other


@pytest.mark.parametrize(
    ("gate", "angles", "method"),
    [
        (Gate.RX, (-3 * math.pi / 2,), "stabilizer"),
        (Gate.U, (0, 0.3, math.pi - 0.3), "stabilizer"),
        (Gate.U, (math.pi, 0.3, 0.3), "stabilizer"),
        (Gate.RZ, (math.pi / 2 + 1e-9,), "state vector"),
        (Gate.RY, (1e300,), "state vector"),
    ],
)
def test_only_exact_clifford_angles_use_the_stabilizer_method(gate, angles, method):
    assert list_methods(build_circuit([Operation(gate, 0, angles=angles), *measure_qubits(1)])) == [method]


@pytest.mark.parametrize("max_component_count", [1024, 7])
def test_independent_components_are_sampled_independently(monkeypatch, max_component_count):
    monkeypatch.setattr(components, "MAX_COMPONENT_COUNT", max_component_count)
    operations = []
    for qubit in range(40):
        operations += [Operation(Gate.RY, qubit, angles=(math.pi / 3,)), (Gate.CX, qubit, qubit + 40)]
    circuit = build_circuit([*operations, (Gate.X, 80), *measure_qubits(81)])
    assert len(list_methods(circuit)) == 1 + min(40, max_component_count)
    marginal = count_marginal(sample_counts(build_job(circuit, 4000)), (0, 40, 39, 79, 80))
    assert_probabilities(marginal, {"00001": 9 / 16, "11001": 3 / 16, "00111": 3 / 16, "11111": 1 / 16})


def test_condition_joins_components():
    flip = Operation(Gate.X, 1, condition=Condition("equals", (0,), (1,)))
    circuit = build_circuit([(Gate.H, 0), (Gate.T, 0), (Gate.MEASURE, 0, -1, 0), flip, (Gate.MEASURE, 1, -1, 1)])
    assert_probabilities(sample_counts(build_job(circuit, 2000)), {"00": 0.5, "11": 0.5})


@pytest.mark.parametrize("method", [None, "sparse state vector", "matrix-product state"])
def test_wide_arithmetic_is_exact(method):
    value = 0x5A5A_FFFF_FFFF
    circuit = build_incrementer(48, value)
    assert sample_counts(build_job(circuit, 1024, ideal=True), method) == {f"{value + 1:048b}": 1024}


def test_sparse_state_fails_instead_of_truncating(monkeypatch):
    monkeypatch.setattr(meter, "MAX_STATE_BYTES", 4 * 8 * 160)
    circuit = build_circuit([(Gate.H, qubit) for qubit in range(4)] + measure_qubits(4))
    with pytest.raises(QleaseError, match="the exact states need more than"):
        sample_counts(build_job(circuit, 10), "sparse state vector")


def test_wide_shallow_chain_is_exact_on_the_matrix_product_state_with_noise():
    qubit_count, probability, fidelity = 80, 0.1, 0.7
    angle = 2 * math.asin(math.sqrt(probability))
    operations = [Operation(Gate.RY, qubit, angles=(angle,)) for qubit in range(qubit_count)]
    operations += [(Gate.CX, qubit, qubit + 1) for qubit in range(qubit_count - 1)]
    circuit = build_circuit(operations + measure_qubits(qubit_count))
    assert list_methods(circuit, False, 1) == ["matrix-product state"]
    counts = sample_counts(build_job(circuit, 8000, [(0, qubit_count + 2, 0, fidelity)]))
    # Qubit 5 holds the parity of six rotated qubits and of the X error on qubit 3.
    odd_probability = (1 - (1 - 2 * probability) ** 6 * (4 * fidelity - 1) / 3) / 2
    assert_probabilities(count_marginal(counts, (5,)), {"0": 1 - odd_probability, "1": odd_probability})
    equal, different = (1 - probability) / 2, probability / 2
    expected = {"00": equal, "11": equal, "01": different, "10": different}
    assert_probabilities(count_marginal(counts, (78, 79)), expected)


def test_basis_state_controls_add_no_bond_dimension():
    """The Fourier transform of |0...0>, then H on each qubit. Z errors on its controls are global phases."""
    qubit_count, operations = 36, []
    for target in range(qubit_count):
        operations.append(Operation(Gate.H, target))
        for control in range(target + 1, qubit_count):
            for sign in (-1, 1):
                angle = sign * math.pi / 2 ** (control - target + 1)
                operations += [Operation(Gate.CX, control, target), Operation(Gate.P, target, angles=(angle,))]
    remote = [index for index, operation in enumerate(operations) if operation.gate == Gate.CX][::10]
    hadamards = [(Gate.H, qubit) for qubit in range(qubit_count)]
    circuit = build_circuit(operations + hadamards + measure_qubits(qubit_count))
    assert plan_circuit(circuit, 100, False, len(remote)).shots == 100
    assert sample_counts(build_job(circuit, 100, [(0, index, 1, 1.0) for index in remote])) == {"0" * qubit_count: 100}


def test_wide_fourier_transform_with_swaps_and_its_inverse_return_the_input():
    qubit_count, gates = 40, []
    for target in reversed(range(qubit_count)):
        gates.append(Operation(Gate.H, target))
        for control in range(max(0, target - 8), target):
            angle = math.pi / 2 ** (target - control + 1)
            gates += [Operation(Gate.CX, control, target), Operation(Gate.P, target, angles=(-angle,))]
            gates += [Operation(Gate.CX, control, target), Operation(Gate.P, target, angles=(angle,))]
    for low, high in ((qubit, qubit_count - 1 - qubit) for qubit in range(qubit_count // 2)):
        gates += [Operation(Gate.CX, *qubits) for qubits in ((low, high), (high, low), (low, high))]
    ghz = [(Gate.H, 0), *[(Gate.CX, 0, qubit) for qubit in range(1, qubit_count)]]
    circuit = build_circuit([*ghz, *gates, *map(invert_gate, reversed(gates)), *measure_qubits(qubit_count)])
    assert_probabilities(sample_counts(build_job(circuit, 500)), {"0" * qubit_count: 0.5, "1" * qubit_count: 0.5})


@pytest.mark.parametrize("method", METHODS)
def test_computed_bits_read_the_bits_before_any_is_overwritten(method):
    first, second = (Condition("equals", (clbit,), (1,)) for clbit in (0, 1))
    computed_bits = ((0, second), (1, first), (2, Condition("and")), (3, Condition("xor", operands=(first, second))))
    circuit = build_circuit([(Gate.X, 0), *measure_qubits(2)], (("c", 4),))
    assert sample_counts(build_job(replace(circuit, computed_bits=computed_bits), 5), method) == {"1110": 5}


def test_job_that_no_method_fits_is_an_error():
    operations, _ = create_mirror_operations(Random(1), 40, 2000, is_clifford=False)
    with pytest.raises(QleaseError, match="40 connected qubits"):
        sample_counts(build_job(build_circuit(operations), 1))


def test_default_shots_end_early_with_a_note_if_errors_cost_more_than_planned():
    forecast = build_forecast(build_incrementer(48, 7), False, 100)
    job = replace(forecast, shots=1024, methods=("matrix-product state",), limit_s=0.1)
    outputs = msgspec.msgpack.decode(sample_outputs(job), type=SamplingOutputs)
    shots, note = outputs.reduction
    assert 0 < sum(outputs.counts.values()) == shots < 1024
    assert note.startswith(f"shots reduced to {shots}: errors entangled")


def test_all_to_all_cascade_gets_counts_in_the_declared_order():
    """A CX from each qubit to all later ones leaves in each qubit the parity of itself and its predecessor."""
    qubit_count, probability = 30, 0.2
    operations = [Operation(Gate.RY, qubit, angles=(2 * math.asin(probability**0.5),)) for qubit in range(qubit_count)]
    operations += [(Gate.CX, *qubits) for qubits in itertools.combinations(range(qubit_count), 2)]
    counts = sample_counts(build_job(build_circuit(operations + measure_qubits(qubit_count)), 4000))
    odd_probability = 2 * probability * (1 - probability)
    assert_probabilities(count_marginal(counts, (20,)), {"0": 1 - odd_probability, "1": odd_probability})
