"""Every method against Qiskit Aer, on seeded random circuits."""

from random import Random
from unittest import mock

import pytest

from qlease.model.circuit import Condition, Gate, NoiseChannel
from qlease.sampler.backends import blocks
from qlease.sampler.sampling import sample_counts
from tests.sampler.circuits import (
    BRANCHING_METHODS,
    METHODS,
    Operation,
    assert_same_distribution,
    build_circuit,
    build_job,
    create_mirror_operations,
    create_random_gate,
    invert_gate,
    measure_qubits,
    run_aer,
)

QUBIT_COUNT = 4
REGISTERS = (("a", 1), ("b", 3))
SHOTS = 2000


def create_condition(random, depth=0):
    operator = random.choice(["equals", "equals", "less"] + ([] if depth else ["not", "and", "or", "xor"]))
    if operator in ("equals", "less"):
        clbits = tuple(random.sample(range(QUBIT_COUNT), random.randint(1, 2)))
        return Condition(operator, clbits, tuple(random.randrange(2) for _ in clbits))
    return Condition(operator, operands=tuple(create_condition(random, 1) for _ in range(1 + (operator != "not"))))


def create_dynamic_operations(random, is_clifford):
    operations = [Operation(Gate.H, 0), Operation(Gate.MEASURE, 0, clbit=0)]
    for _ in range(30):
        qubit, draw = random.randrange(QUBIT_COUNT), random.random()
        if draw < 0.1:
            operation = Operation(Gate.MEASURE, qubit, clbit=random.randrange(QUBIT_COUNT))
        elif draw < 0.14:
            operation = Operation(Gate.RESET, qubit)
        else:
            operation = create_random_gate(random, QUBIT_COUNT, is_clifford)
        operations.append(operation._replace(condition=create_condition(random) if random.random() < 0.2 else None))
    return operations + measure_qubits(QUBIT_COUNT)[1:]


def create_channel(random, operation_count):
    qubits = tuple(random.sample(range(QUBIT_COUNT), random.randint(1, 2)))
    probabilities = [0.0] * (4 ** len(qubits) - 1)
    for probability in (0.1, random.choice([0.2, 0.8])):
        probabilities[random.randrange(len(probabilities))] += probability
    return NoiseChannel(random.randrange(operation_count), qubits, tuple(probabilities))


def check_methods(operations, is_clifford, records=(), channels=()):
    expected = run_aer(operations, REGISTERS, SHOTS, records, channels)
    job = build_job(build_circuit(operations, REGISTERS, channels), SHOTS, records)
    for method in METHODS if is_clifford else BRANCHING_METHODS:
        assert_same_distribution(sample_counts(job, method), expected)
    # Blocks narrower than the circuit are reordered and transposed.
    for width in (2, 3):
        with mock.patch.object(blocks, "choose_block_width", lambda count, _, width=width: min(count, width)):
            assert_same_distribution(sample_counts(job, "state vector"), expected)


@pytest.mark.parametrize("is_clifford", [True, False])
@pytest.mark.parametrize("seed", range(8))
def test_unitary_circuits_match(seed, is_clifford):
    random = Random(seed)
    gates = [create_random_gate(random, QUBIT_COUNT, is_clifford) for _ in range(10 + 6 * seed)]
    check_methods(gates + measure_qubits(QUBIT_COUNT), is_clifford)


@pytest.mark.parametrize("is_clifford", [True, False])
@pytest.mark.parametrize("seed", range(10))
def test_dynamic_circuits_match(seed, is_clifford):
    check_methods(create_dynamic_operations(Random(seed), is_clifford), is_clifford)


@pytest.mark.parametrize("is_clifford", [True, False])
@pytest.mark.parametrize("is_dynamic", [True, False])
@pytest.mark.parametrize("seed", range(5))
def test_noisy_circuits_match(seed, is_dynamic, is_clifford):
    random = Random(100 + seed)
    if is_dynamic:
        operations = create_dynamic_operations(random, is_clifford)
    else:
        operations, _ = create_mirror_operations(random, QUBIT_COUNT, 30, is_clifford)
    remote = [index for index, operation in enumerate(operations) if operation.second >= 0][::3]
    records = [(0, index, random.choice([0, 0, 1, 2, 3]), random.uniform(0.75, 1)) for index in remote]
    channels = sorted((create_channel(random, len(operations)) for _ in range(2)), key=lambda c: c.position)
    check_methods(operations, is_clifford, records, channels)


@pytest.mark.parametrize(("qubit_count", "is_clifford"), [(2, False), (6, False), (9, False), (14, False), (70, True)])
def test_deep_mirror_circuits_return_their_input(qubit_count, is_clifford):
    operations, expected = create_mirror_operations(Random(qubit_count), qubit_count, 3000, is_clifford)
    assert sample_counts(build_job(build_circuit(operations), 100, ideal=True)) == {expected: 100}


@pytest.mark.parametrize("seed", range(30))
def test_chains_that_merge_split_and_swap_match_the_state_vector(seed):
    """Sparse gates keep some qubits unentangled. The inverse follows, so the few keys depend on every amplitude."""
    random, qubit_count, gates = Random(seed), 9, []
    for _ in range(10 + 2 * seed):
        gate = create_random_gate(random, qubit_count, is_clifford=False, pair_share=0.5)
        gates.append(gate)
        if gate.gate == Gate.CX and random.random() < 0.4:
            gates += [gate._replace(first=gate.second, second=gate.first), gate]
    collapse = [Operation(Gate.MEASURE, random.randrange(qubit_count), clbit=qubit_count + index) for index in (0, 1)]
    operations = [*gates, *collapse, *map(invert_gate, reversed(gates)), *measure_qubits(qubit_count)]
    remote = [index for index, operation in enumerate(operations) if operation.second >= 0][::7]
    records = [(0, index, random.choice([0, 0, 0, 1, 2, 3]), 1.0) for index in remote]
    job = build_job(build_circuit(operations), 50_000, records)
    expected = sample_counts(job, "state vector")
    for method in ("matrix-product state", "linear matrix-product state"):
        assert_same_distribution(sample_counts(job, method), expected)
