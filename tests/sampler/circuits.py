"""Builders of circuits and jobs, and the Qiskit Aer oracle."""

import math
from random import Random
from typing import NamedTuple

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit.classical import expr
from qiskit_aer import AerSimulator
from qiskit_aer.noise import pauli_error

from qlease.cli.main import main
from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Condition, Gate, tabulate_noise, view_int32
from qlease.model.results import SamplingJob
from qlease.model.testbed import TestbedSpec
from qlease.sampler.planning.plan import plan_sampling
from tests.compiler.reference import QASM3

BRANCHING_METHODS = ("state vector", "sparse state vector", "matrix-product state", "linear matrix-product state")
METHODS = ("stabilizer", *BRANCHING_METHODS)
RELAXING_SPEC = TestbedSpec(processor_count=2, links=((0, 1),), t1_ms=100)


class Operation(NamedTuple):
    gate: Gate
    first: int
    second: int = -1
    clbit: int = -1
    angles: tuple[float, ...] = ()
    condition: Condition | None = None


def build_wide_source(ending=""):
    """Return a Clifford circuit that is too entangled for any method with exact relaxation."""
    generator = Random(1)
    layer = "h q;" + "".join("cz q[{}], q[{}];".format(*generator.sample(range(60), 2)) for _ in range(120))
    return f"{QASM3}qubit[60] q; bit[60] c; {layer * 4} c = measure q; {ending}"


def run_command(*arguments):
    with pytest.raises(SystemExit) as exit_info:
        main(list(map(str, arguments)))
    return exit_info.value.code


def count_rows(arrays):
    rows, counts = np.unique(np.hstack(arrays), axis=0, return_counts=True)
    return dict(zip(map(bytes, rows), counts.tolist(), strict=True))


def measure_qubits(count):
    return [Operation(Gate.MEASURE, qubit, clbit=qubit) for qubit in range(count)]


def build_circuit(operations, registers=None, channels=(), scratch_bit_count=0):
    operations = [Operation(*operation) for operation in operations]
    conditions = list(dict.fromkeys(operation.condition for operation in operations if operation.condition))
    if registers is None:
        registers = (("c", 1 + max(operation.clbit for operation in operations)),)

    def pack_column(values):
        return np.array(list(values), dtype=np.int32).tobytes()

    return Circuit(
        qubit_count=1 + max(max(operation.first, operation.second) for operation in operations),
        clbit_count=sum(size for _, size in registers) + scratch_bit_count,
        registers=tuple(registers),
        gates=bytes(operation.gate for operation in operations),
        first_qubits=pack_column(operation.first for operation in operations),
        second_qubits=pack_column(operation.second for operation in operations),
        clbits=pack_column(operation.clbit for operation in operations),
        condition_indices=pack_column(conditions.index(op.condition) if op.condition else -1 for op in operations),
        parameters=np.array([angle for op in operations for angle in op.angles], dtype=np.float64).tobytes(),
        conditions=tuple(conditions),
        noise=tabulate_noise(channels),
    )


def build_job(circuit, shots, records=(), executions=1, ideal=False, seed=1):
    """`records` lists (execution, operation, residual, fidelity)."""
    records = sorted(records)
    numbers = [execution * circuit.operation_count + operation for execution, operation, _, _ in records]
    columns = (
        np.array(numbers, dtype=np.int32).tobytes(),
        bytes(record[2] for record in records),
        np.array([record[3] for record in records], dtype=np.float64).tobytes(),
    )
    return SamplingJob("00", circuit, executions, shots, ideal, seed, *columns)


def build_forecast(circuit, ideal, remote_operation_count):
    """Return a job in which that many evenly spaced two-qubit gates are remote."""
    gates = np.flatnonzero(view_int32(circuit.second_qubits) >= 0)
    remote = gates[np.linspace(0, len(gates) - 1, min(remote_operation_count, len(gates)), dtype=int)]
    return build_job(circuit, 0, [(0, operation, 0, 0.98) for operation in remote], ideal=ideal)


def plan_circuit(circuit, shots, ideal, remote_operation_count):
    return plan_sampling(build_forecast(circuit, ideal, remote_operation_count), 1, shots)


def create_random_gate(random, qubit_count, is_clifford, pair_share=0.35):
    first, second = random.sample(range(qubit_count), 2)
    if random.random() < pair_share:
        return Operation(random.choice([Gate.CX, Gate.CZ]), first, second)
    gate = random.choice([gate for gate in Gate if gate < Gate.CX and not (is_clifford and gate in (Gate.T, Gate.TDG))])
    angles = [
        random.randint(-4, 4) * math.pi / 2 if is_clifford or random.random() < 0.3 else random.uniform(-7, 7)
        for _ in range(PARAMETER_COUNTS[gate])
    ]
    return Operation(gate, first, angles=tuple(angles))


def invert_gate(operation):
    inverses = {Gate.S: Gate.SDG, Gate.T: Gate.TDG, Gate.SX: Gate.SXDG}
    inverses |= {inverse: gate for gate, inverse in inverses.items()}
    angles = tuple(-angle for angle in (*operation.angles[:1], *operation.angles[:0:-1]))
    return operation._replace(gate=inverses.get(operation.gate, operation.gate), angles=angles)


def create_mirror_operations(random, qubit_count, gate_count, is_clifford):
    """Return operations and the only key that their ideal run gives."""
    gates = [create_random_gate(random, qubit_count, is_clifford) for _ in range(gate_count // 2)]
    bits = [random.randrange(2) for _ in range(qubit_count)]
    preparation = [Operation(Gate.X, qubit) for qubit in range(qubit_count) if bits[qubit]]
    operations = [*preparation, *gates, *map(invert_gate, reversed(gates)), *measure_qubits(qubit_count)]
    return operations, "".join(map(str, reversed(bits)))


def _convert_condition(condition, clbits):
    if condition.operands:
        operands = [_convert_condition(operand, clbits) for operand in condition.operands]
        combine = {"not": expr.logic_not, "and": expr.logic_and, "or": expr.logic_or, "xor": expr.bit_xor}
        return combine[condition.operator](*operands)
    value = sum(bit << index for index, bit in enumerate(condition.value_bits))
    result = expr.lift(False)
    for match in [value] if condition.operator == "equals" else range(value):
        term = expr.lift(True)
        for index, clbit in enumerate(condition.clbits):
            bit = expr.lift(clbits[clbit])
            term = expr.logic_and(term, bit if match >> index & 1 else expr.logic_not(bit))
        result = expr.logic_or(result, term)
    return result


def _append_operation(circuit, operation, record):
    qubits = [qubit for qubit in (operation.first, operation.second) if qubit >= 0]
    clbits = [operation.clbit] if operation.clbit >= 0 else []
    getattr(circuit, operation.gate.name.lower())(*operation.angles, *qubits, *clbits)
    if record:
        residual, fidelity = record
        second = "X" if operation.gate == Gate.CX else "Z"
        labels = ["II", "IZ", second + "I", second + "Z"]
        terms = [(label, fidelity if index == residual else (1 - fidelity) / 3) for index, label in enumerate(labels)]
        circuit.append(pauli_error(terms), qubits)


def run_aer(operations, registers, shots, records=(), channels=()):
    """Return Aer's counts for one execution."""
    qubit_count = 1 + max(max(operation.first, operation.second) for operation in operations)
    circuit = QuantumCircuit(QuantumRegister(qubit_count), *(ClassicalRegister(size, name) for name, size in registers))
    records_by_operation = {operation: (residual, fidelity) for _, operation, residual, fidelity in records}
    for index, operation in enumerate(operations):
        for channel in (channel for channel in channels if channel.position == index):
            labels = ["I", "X", "Y", "Z"] if len(channel.qubits) == 1 else [b + a for a in "IXYZ" for b in "IXYZ"]
            probabilities = [1 - sum(channel.probabilities), *channel.probabilities]
            circuit.append(pauli_error(list(zip(labels, probabilities, strict=True))), channel.qubits)
        if operation.condition:
            with circuit.if_test(_convert_condition(operation.condition, circuit.clbits)):
                _append_operation(circuit, operation, records_by_operation.get(index))
        else:
            _append_operation(circuit, operation, records_by_operation.get(index))
    simulator = AerSimulator(method="statevector", max_parallel_threads=1)
    return simulator.run(circuit, shots=shots, seed_simulator=1).result().get_counts()


def assert_same_distribution(counts, other_counts):
    """Require each key's two frequencies to agree within five standard errors."""
    total, other_total = sum(counts.values()), sum(other_counts.values())
    for key in counts.keys() | other_counts.keys():
        count, other_count = counts.get(key, 0), other_counts.get(key, 0)
        pooled = (count + other_count) / (total + other_total)
        standard_error = math.sqrt(pooled * (1 - pooled) * (1 / total + 1 / other_total))
        assert abs(count / total - other_count / other_total) <= 5 * standard_error, (key, count, other_count)


def assert_probabilities(counts, expected):
    """Require the keys of `expected` and no others, each within five standard errors of its probability."""
    total = sum(counts.values())
    assert counts.keys() == expected.keys()
    for key, probability in expected.items():
        assert abs(counts[key] - total * probability) <= 5 * math.sqrt(total * probability * (1 - probability)), key


def decompose_toffoli(first, second, target):
    return [
        *[(Gate.H, target), (Gate.CX, second, target), (Gate.TDG, target), (Gate.CX, first, target), (Gate.T, target)],
        *[(Gate.CX, second, target), (Gate.TDG, target), (Gate.CX, first, target), (Gate.T, second), (Gate.T, target)],
        *[(Gate.H, target), (Gate.CX, first, second), (Gate.T, first), (Gate.TDG, second), (Gate.CX, first, second)],
    ]


def build_incrementer(bit_count, value):
    """Return a circuit that adds 1 to `value`; qubit `bit_count + i` is the carry into bit i."""
    operations = [(Gate.X, bit) for bit in range(bit_count) if value >> bit & 1] + [(Gate.X, bit_count)]
    for bit in range(bit_count):
        operations += [*decompose_toffoli(bit, bit_count + bit, bit_count + bit + 1), (Gate.CX, bit_count + bit, bit)]
    return build_circuit(operations + measure_qubits(bit_count))


def build_retry_source(bound, qubit_count=3, is_clifford=False):
    """Return a circuit that repeats a trial until `m` is 0, at most `bound` times. Only q[2] is remote from q[0].

    The non-Clifford trial is exercise 4.41 of Nielsen and Chuang, which succeeds with probability 5/8. The Clifford one
    succeeds with 1/2. The qubits from q[3] on only widen the state.
    """
    body = "cx q[0], q[2]; cx q[0], q[2]; h q[0]; s q[0]; cz q[0], q[2]; cz q[0], q[2];"
    body = body if is_clifford else "ccx q[0], q[1], q[2]; s q[2]; ccx q[0], q[1], q[2]; z q[2];"
    trial = f"reset q[0:1]; h q[0:1]; {body} h q[0:1]; m = measure q[0:1];"
    layers = "".join(f"ry(0.{i}) q[{i}]; cz q[{i}], q[{j}];" for i in range(3, qubit_count) for j in range(2, i))
    return (
        f"{QASM3}qubit[{qubit_count}] q; bit[2] m; bit c; {layers} h q[2]; {trial}"
        f"for int i in [2:{bound}] if (m != 0) {{ {trial} }} c = measure q[2];"
    )
