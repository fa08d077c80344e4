"""Reference semantics of a lowered circuit, computed with Qiskit."""

from collections import Counter

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Operator, Pauli, Statevector

from qlease.model.circuit import GATE_NAMES, PARAMETER_COUNTS, view_int32

QASM2 = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
QASM3 = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
STANDARD_GATES = get_standard_gate_name_mapping()


def list_operations(circuit):
    """Return (name, qubits, angles) of each operation."""
    angles = iter(np.frombuffer(circuit.parameters).tolist())
    columns = zip(
        circuit.gates,
        view_int32(circuit.first_qubits).tolist(),
        view_int32(circuit.second_qubits).tolist(),
        strict=True,
    )
    operations = [
        (GATE_NAMES[gate], (a,) if b < 0 else (a, b), tuple(next(angles) for _ in range(PARAMETER_COUNTS[gate])))
        for gate, a, b in columns
    ]
    assert next(angles, None) is None
    return operations


def format_operations(circuit):
    return " ".join(name + ",".join(map(str, qubits)) for name, qubits, _ in list_operations(circuit))


def count_two_qubit_gates(circuit):
    return int((view_int32(circuit.second_qubits) >= 0).sum())


def convert_to_qiskit(circuit):
    converted = QuantumCircuit(circuit.qubit_count)
    for name, qubits, angles in list_operations(circuit):
        if name != "delay":
            getattr(converted, name)(*angles, *qubits)
    return converted


def assert_equivalent(circuit, expected):
    assert Operator(convert_to_qiskit(circuit)).equiv(Operator(expected), atol=1e-9)


def evaluate_condition(condition, bits):
    if condition.operator in ("equals", "less"):
        assert len(condition.clbits) == len(condition.value_bits)
        actual, value = [bits[clbit] for clbit in reversed(condition.clbits)], list(reversed(condition.value_bits))
        return actual == value if condition.operator == "equals" else actual < value
    truths = [evaluate_condition(operand, bits) for operand in condition.operands]
    if condition.operator == "not":
        return not truths[0]
    return {"and": all(truths), "or": any(truths), "xor": sum(truths) % 2 == 1}[condition.operator]


def list_noise_sites(circuit):
    """Return (position, channel, qubits, herald bit) of each site."""
    noise, qubits = circuit.noise, iter(view_int32(circuit.noise.qubits).tolist())
    columns = (view_int32(column).tolist() for column in (noise.positions, noise.channel_indices, noise.herald_clbits))
    return [
        (position, noise.channels[index], [next(qubits) for _ in range(noise.channels[index].qubit_count)], herald)
        for position, index, herald in zip(*columns, strict=True)
    ]


def compute_distribution(circuit):
    """Return the exact probability of each value of the visible bits, with bit 0 first in the key."""
    branches = [(Statevector.from_int(0, 2**circuit.qubit_count), (0,) * circuit.clbit_count)]
    clbits, condition_indices = view_int32(circuit.clbits), view_int32(circuit.condition_indices)
    sites, noise = list_noise_sites(circuit), circuit.noise
    flips = dict(zip(view_int32(noise.flipped_clbits), np.frombuffer(noise.flip_probabilities), strict=True))
    for index, operation in enumerate([*list_operations(circuit), None]):
        for position, *site in sites:
            if position == index:
                branches = [result for branch in branches for result in _apply_channel(*site, *branch)]
        if operation is None:
            break
        condition = circuit.conditions[condition_indices[index]] if condition_indices[index] >= 0 else None
        results = []
        for state, bits in branches:
            is_active = condition is None or evaluate_condition(condition, bits)
            if not is_active and condition.skipped_value:
                value = int(evaluate_condition(condition.skipped_value, bits))
                bits = (*bits[: clbits[index]], value, *bits[clbits[index] + 1 :])
            results += _apply_operation(*operation, clbits[index], state, bits) if is_active else [(state, bits)]
        if probability := flips.get(clbit := clbits[index]):
            results = [
                (state * weight**0.5, (*bits[:clbit], bits[clbit] ^ flip, *bits[clbit + 1 :]))
                for state, bits in results
                for flip, weight in enumerate((1 - probability, probability))
            ]
        branches = [(state, bits) for state, bits in results if np.linalg.norm(state.data) > 1e-7]
    visible_count = sum(size for _, size in circuit.registers)
    distribution = Counter()
    for state, bits in branches:
        computed = {clbit: int(evaluate_condition(condition, bits)) for clbit, condition in circuit.computed_bits}
        distribution["".join(str(computed.get(clbit, bits[clbit])) for clbit in range(visible_count))] += (
            np.linalg.norm(state.data) ** 2
        )
    return dict(distribution)


def _apply_operation(name, qubits, angles, clbit, state, bits):
    if name == "measure":
        projectors = enumerate((np.diag([1, 0]), np.diag([0, 1])))
        return [(state.evolve(p, qubits), (*bits[:clbit], bit, *bits[clbit + 1 :])) for bit, p in projectors]
    if name == "delay":
        return [(state, bits)]
    if name == "reset":
        return [(state.evolve(np.array(kraus), qubits), bits) for kraus in ([[1, 0], [0, 0]], [[0, 1], [0, 0]])]
    return [(state.evolve(STANDARD_GATES[name].base_class(*angles).to_matrix(), qubits), bits)]


def _apply_channel(channel, qubits, herald, state, bits):
    heralded = tuple(1 if clbit == herald else bit for clbit, bit in enumerate(bits))
    results = [(state * max(0, 1 - sum(channel.probabilities)) ** 0.5, bits)]
    for error, probability in zip(channel.errors, channel.probabilities, strict=True):
        results.append(((state.evolve(Pauli(error[::-1]), qubits) if qubits else state) * probability**0.5, heralded))
    return [result for result in results if np.linalg.norm(result[0].data) > 1e-7]
