"""Estimates the number of operations to which the compiler lowers a Qiskit circuit of standard gates."""

import functools

from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import ControlFlowOp
from qiskit.circuit.library import get_standard_gate_name_mapping

from qlease.compiler.limits import MAX_LOOP_ITERATIONS
from qlease.compiler.source import parse_source


def estimate_operation_count(circuit: QuantumCircuit) -> int:
    """Count every branch, a `while_loop` once, and each gate as with generic angles."""
    operation_count = 0
    for instruction in circuit.data:
        if instruction.is_control_flow():
            iteration_count = count_iterations(instruction.operation)
            operation_count += iteration_count * sum(map(estimate_operation_count, instruction.operation.blocks))
        elif instruction.is_standard_gate() and len(instruction.qubits) > 1:
            operation_count += _count_gate_operations(instruction.name)
        elif instruction.name != "barrier":
            operation_count += len(instruction.qubits)
    return operation_count


def count_iterations(operation: ControlFlowOp) -> int:
    return len(operation.params[0][:MAX_LOOP_ITERATIONS]) if operation.name == "for_loop" else 1


@functools.cache
def _count_gate_operations(name: str) -> int:
    gate = get_standard_gate_name_mapping()[name]
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return parse_source(qasm3.dumps(circuit.assign_parameters(range(1, len(gate.params) + 1)))).operation_count
