"""Exports the measurements, conditions and subcircuits of a Cirq circuit, and returns its counts as a `cirq.Result`.

Cirq's exporter conditions only the first statement of a gate, and compares a key with a number in reverse bit order.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import cirq
import numpy as np
import sympy

from qlease.client.libraries.cirq_gates import GateFormatter, list_operation_symbols
from qlease.client.libraries.conversion import convert_library_errors, expand_counts
from qlease.client.libraries.expressions import format_expression
from qlease.client.libraries.gate_check import GateChecker, format_header
from qlease.compiler import limits
from qlease.model.errors import InvalidInputError

_DIGIT_COUNT = 17


def list_symbol_names(circuit: cirq.AbstractCircuit) -> set[str]:
    return {name for operation in _list_operations(circuit) for name in list_operation_symbols(operation)}


def export_circuit(circuit: cirq.AbstractCircuit, columns: Mapping[str, Sequence[float]]) -> str:
    """Return OpenQASM 3 with the qubits in sorted order. `columns` has the values of each symbol."""
    qubits, operations = tuple(sorted(circuit.all_qubits())), _list_operations(circuit)
    if qudits := [qubit for qubit in qubits if qubit.dimension != 2]:
        raise InvalidInputError(f"the Cirq circuit has the qudit {qudits[0]}; only qubits are supported")
    bit_counts, checker = _count_key_bits(operations), GateChecker(columns)
    operands = {qubit: f"q[{index}]" for index, qubit in enumerate(qubits)}
    register_names = {key: f"c{index}" for index, key in enumerate(bit_counts)}
    qasm_args = _QasmArgs(_DIGIT_COUNT, "3.0", operands, register_names)
    registers = "".join(f"bit[{count}] {register_names[key]};\n" for key, count in bit_counts.items())
    body = "".join(map(_Exporter(qubits, qasm_args, checker).format_operation, operations))
    return format_header(len(qubits), checker.input_names.values()) + registers + body


def convert_counts(circuit: cirq.AbstractCircuit, counts: Mapping[str, int], seed: int | None) -> cirq.Result:
    bit_counts, bits = _count_key_bits(_list_operations(circuit)), expand_counts(counts, seed)
    if bits.shape[1] != sum(bit_counts.values()):
        raise InvalidInputError(f"the counts have {bits.shape[1]} bits, but the circuit measures {bit_counts}")
    columns = np.split(bits, np.cumsum(list(bit_counts.values()))[:-1], axis=1)
    return cirq.ResultDict(measurements=dict(zip(bit_counts, columns, strict=True)))


def _list_operations(circuit: cirq.AbstractCircuit) -> list[cirq.Operation]:
    limits.check_limit(_count_operations(circuit), limits.MAX_OPERATIONS, "operations in the Cirq circuit")
    with convert_library_errors("a CircuitOperation"):
        return list(cirq.unroll_circuit_op(circuit, deep=True, tags_to_check=None).all_operations())


def _count_operations(circuit: cirq.AbstractCircuit) -> int:
    """Return the number of operations after unrolling, which must not depend on a measurement or a symbol."""
    count = 0
    for operation in circuit.all_operations():
        if not isinstance(loop := operation.without_classical_controls().untagged, cirq.CircuitOperation):
            count += 1
        elif loop.repeat_until is not None:
            raise InvalidInputError(
                f"cannot export the CircuitOperation with repeat_until={loop.repeat_until}; write the loop in "
                "OpenQASM 3 or with Qiskit's while_loop, and pass max_iterations"
            )
        elif cirq.is_parameterized(loop.repetitions):
            raise InvalidInputError(
                f"cannot export the CircuitOperation with repetitions={loop.repetitions}; submit a list of circuits "
                "from `cirq.resolve_parameters`"
            )
        else:
            count += abs(loop.repetitions) * max(1, _count_operations(loop.circuit))
    return count


def _count_key_bits(operations: list[cirq.Operation]) -> dict[str, int]:
    """Return the size of each measurement key, in the order of their registers."""
    bit_counts: dict[str, int] = {}
    for operation in filter(cirq.is_measurement, operations):
        if not isinstance(operation.gate, cirq.MeasurementGate):
            raise InvalidInputError(f"cannot export {operation}; only `cirq.measure` is supported")
        if operation.gate.confusion_map:
            raise InvalidInputError(f"cannot export {operation}; a confusion_map is not supported")
        if (key := operation.gate.key) in bit_counts:
            raise InvalidInputError(f"the measurement key {key!r} is used twice; give each measurement its own")
        bit_counts[key] = len(operation.qubits)
    return bit_counts


class _QasmArgs(cirq.QasmArgs):  # type: ignore[misc]
    def format_field(self, value: Any, spec: str) -> str:
        """Cirq raises for a number of NumPy, and writes `nan`."""
        if spec == "half_turns":
            return f"pi * {format_expression(value, {})}"
        return str(super().format_field(value, spec))


class _Exporter:
    def __init__(self, qubits: Sequence[cirq.Qid], qasm_args: cirq.QasmArgs, checker: GateChecker) -> None:
        self._qasm_args = qasm_args
        self._gates = GateFormatter(qubits, qasm_args, checker, self.format_operation)
        self._measured_bit_counts: dict[str, int] = {}

    def format_operation(self, operation: cirq.Operation) -> str:
        operation = operation.untagged
        if isinstance(operation, cirq.CircuitOperation):
            return "".join(map(self.format_operation, _list_operations(cirq.Circuit(operation))))
        with convert_library_errors(operation):
            if isinstance(operation, cirq.ClassicallyControlledOperation):
                condition = " && ".join(sorted(map(self._format_condition, operation.classical_controls)))
                body = self.format_operation(operation.without_classical_controls())
                return f"if ({condition or 'true'}) {{\n{body}}}\n"
            if isinstance(operation.gate, cirq.MeasurementGate):
                self._measured_bit_counts[operation.gate.key] = len(operation.qubits)
                return str(cirq.qasm(operation, args=self._qasm_args))
            return self._gates.format_gate(operation)

    def _format_condition(self, condition: cirq.Condition) -> str:
        registers, bit_counts = self._qasm_args.meas_key_id_map, self._measured_bit_counts
        if unknown_keys := [key for key in map(str, condition.keys) if key not in bit_counts]:
            raise InvalidInputError(f"a condition reads the key {unknown_keys[0]!r}, which is not measured before it")
        if isinstance(condition, cirq.KeyCondition):
            if condition.index not in (0, -1):
                raise InvalidInputError(f"the key of the condition {condition} is measured only once")
            return f"{registers[str(condition.key)]} != 0"
        match getattr(condition, "expr", None):
            case sympy.Equality(lhs=sympy.Symbol(name=key), rhs=sympy.Integer(p=value)) if value >= 0:
                bits = f"{value:0{bit_counts[key]}b}"
                return f"{registers[key]} == {int(bits[::-1], 2)}" if len(bits) == bit_counts[key] else "false"
        raise InvalidInputError(f"the condition {condition} is neither a key nor `sympy.Eq(key, integer)`")
