"""Exports a Cirq circuit with Cirq's exporter, and returns its counts as a `cirq.Result`.

That exporter has no symbols, drops waits, conditions only the first statement of a gate, and compares a key with a
number in reverse bit order. Such operations get their own text.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import cirq
import numpy as np
import sympy

from qlease.client.libraries.conversion import expand_counts, name_inputs
from qlease.model.errors import InvalidInputError

# The gates to which Cirq decomposes those with symbols. Each equals its OpenQASM gate up to a global phase.
_ROTATION_NAMES = {cirq.XPowGate: "rx", cirq.YPowGate: "ry", cirq.ZPowGate: "rz", cirq.CZPowGate: "cp"}
_DIGIT_COUNT = 17


class _Statement(cirq.Operation):  # type: ignore[misc]
    """An operation whose text `format_text` returns, given the exporter's `cirq.QasmArgs`."""

    def __init__(self, operation: cirq.Operation, format_text: Callable[[Any], str]) -> None:
        self._operation, self._format_text = operation, format_text

    @property
    def qubits(self) -> Any:
        return self._operation.qubits

    def with_qubits(self, *new_qubits: cirq.Qid) -> "_Statement":
        raise NotImplementedError("an exported statement has fixed qubits")

    def _qasm_(self, args: cirq.QasmArgs) -> str:
        return self._format_text(args)


def export_circuit(circuit: cirq.AbstractCircuit) -> tuple[str, dict[str, str]]:
    """Return OpenQASM 3 with the qubits in sorted order, and the name of each symbol's input."""
    qubits, operations = tuple(sorted(circuit.all_qubits())), _list_operations(circuit)
    if qudits := [qubit for qubit in qubits if qubit.dimension != 2]:
        raise InvalidInputError(f"the Cirq circuit has the qudit {qudits[0]}; only qubits are supported")
    input_names = name_inputs(cirq.parameter_names(circuit))
    try:
        declarations, body = _Exporter(qubits, _count_key_bits(operations), input_names).format_operations(operations)
    except (ValueError, TypeError) as error:
        raise InvalidInputError(f"cannot export the Cirq circuit: {error}") from error
    return declarations + "".join(f"input float[64] {name};\n" for name in input_names.values()) + body, input_names


def convert_counts(circuit: cirq.AbstractCircuit, counts: Mapping[str, int], seed: int | None) -> cirq.Result:
    bit_counts, bits = _count_key_bits(_list_operations(circuit)), expand_counts(counts, seed)
    if bits.shape[1] != sum(bit_counts.values()):
        raise InvalidInputError(f"the counts have {bits.shape[1]} bits, but the circuit measures {bit_counts}")
    columns = np.split(bits, np.cumsum(list(bit_counts.values()))[:-1], axis=1)
    return cirq.ResultDict(measurements=dict(zip(bit_counts, columns, strict=True)))


def _list_operations(circuit: cirq.AbstractCircuit) -> list[cirq.Operation]:
    return list(cirq.unroll_circuit_op(circuit, deep=True, tags_to_check=None).all_operations())


def _count_key_bits(operations: list[cirq.Operation]) -> dict[str, int]:
    """Return the size of each measurement key, in the order in which the exporter declares their registers."""
    bit_counts: dict[str, int] = {}
    for operation in filter(cirq.is_measurement, operations):
        if not isinstance(operation.gate, cirq.MeasurementGate):
            raise InvalidInputError(f"cannot export {operation}; only `cirq.measure` is supported")
        if (key := operation.gate.key) in bit_counts:
            raise InvalidInputError(f"the measurement key {key!r} is used twice; give each measurement its own")
        bit_counts[key] = len(operation.qubits)
    return bit_counts


class _Exporter:
    def __init__(self, qubits: tuple[cirq.Qid, ...], bit_counts: dict[str, int], input_names: dict[str, str]) -> None:
        self._qubits = qubits
        self._bit_counts = bit_counts
        self._symbols = {sympy.Symbol(name): sympy.Symbol(input_name) for name, input_name in input_names.items()}

    def format_operations(self, operations: list[cirq.Operation]) -> tuple[str, str]:
        """Return the text up to the declaration of the qubits, and the rest."""
        replaced = [item for operation in operations for item in self._replace_operation(operation.untagged)]
        text = str(cirq.QasmOutput(replaced, self._qubits, precision=_DIGIT_COUNT, version="3.0"))
        header, declaration, body = text.partition(f"\nqubit[{len(self._qubits)}] q;\n")
        return header + declaration, body

    def _replace_operation(self, operation: cirq.Operation) -> Iterator[cirq.Operation]:
        if isinstance(operation, cirq.ClassicallyControlledOperation):
            _, body = self.format_operations(_list_operations(cirq.Circuit(operation.without_classical_controls())))
            conditions = sorted(operation.classical_controls, key=str)

            def format_branch(args: cirq.QasmArgs) -> str:
                return f"if ({' && '.join(self._format_condition(item, args) for item in conditions)}) {{\n{body}}}\n"

            yield _Statement(operation, format_branch)
        elif isinstance(operation.gate, cirq.WaitGate):
            yield self._build_statement(operation, "delay[({}) * 1ns]", operation.gate.duration.total_nanos())
        elif not cirq.is_parameterized(operation):
            yield operation
        elif names := [name for kind, name in _ROTATION_NAMES.items() if isinstance(operation.gate, kind)]:
            yield self._build_statement(operation, names[0] + "({})", operation.gate.exponent * sympy.pi)
        elif isinstance(getattr(operation.gate, "sub_gate", None), cirq.GlobalPhaseGate):
            # Cirq decomposes a controlled rotation into gates without a global phase, and this.
            (values,) = operation.gate.control_values.expand()
            logarithm = sympy.expand_log(sympy.log(operation.gate.sub_gate.coefficient), force=True)
            modifiers = "".join("ctrl @ " if value else "negctrl @ " for value in values)
            yield self._build_statement(operation, modifiers + "gphase({})", sympy.expand(logarithm / sympy.I))
        elif operation.qubits:
            if (parts := cirq.decompose_once(operation, None)) is None:
                raise ValueError(f"{operation} has symbols and no decomposition; use `cirq.resolve_parameters`")
            for part in parts:
                yield from self._replace_operation(part.untagged)

    def _build_statement(self, operation: cirq.Operation, template: str, value: Any) -> _Statement:
        # Floats replace SymPy's fractions, which OpenQASM would divide as integers.
        text = template.format(sympy.sympify(value).xreplace(self._symbols).evalf(_DIGIT_COUNT))
        return _Statement(
            operation, lambda args: f"{text} {', '.join(map(args.qubit_id_map.get, operation.qubits))};\n"
        )

    def _format_condition(self, condition: cirq.Condition, args: cirq.QasmArgs) -> str:
        if unknown_keys := [key for key in map(str, condition.keys) if key not in self._bit_counts]:
            raise ValueError(f"a condition reads the key {unknown_keys[0]!r}, which is not measured")
        if isinstance(condition, cirq.KeyCondition):
            return f"{args.meas_key_id_map[str(condition.key)]} != 0"
        match getattr(condition, "expr", None):
            case sympy.Equality(lhs=sympy.Symbol(name=key), rhs=sympy.Integer(p=value)) if value >= 0:
                bits = f"{value:0{self._bit_counts[key]}b}"
                is_possible = len(bits) == self._bit_counts[key]
                return f"{args.meas_key_id_map[key]} == {int(bits[::-1], 2)}" if is_possible else "false"
        raise ValueError(f"the condition {condition} is neither a key nor `sympy.Eq(key, integer)`")
