"""Exports a pytket circuit, and returns its counts as a `BackendResult`.

pytket's own exporter lacks inputs and some gates, and its rewriting of conditions can change their meaning.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from pytket import Bit, Circuit, OpType, Qubit
from pytket.backends.backendresult import BackendResult
from pytket.circuit import Conditional, Op
from pytket.utils.outcomearray import OutcomeArray

from qlease.client.libraries.conversion import convert_library_errors, expand_counts
from qlease.client.libraries.gate_check import GateChecker, format_call, format_header
from qlease.client.libraries.pytket_classical import ClassicalFormatter
from qlease.client.libraries.pytket_gates import GateFormatter
from qlease.model.errors import InvalidInputError

# pytket stores the value of each condition in a bit of this register.
_SCRATCH_REGISTER_NAME = "tk_SCRATCH_BIT"
# The boxes that their circuit defines.
_SUBCIRCUIT_TYPES = (OpType.CircBox, OpType.CustomGate, OpType.ConjugationBox)


def list_symbol_names(circuit: Circuit) -> set[str]:
    with convert_library_errors("the pytket circuit"):
        return set(map(str, circuit.free_symbols()))


def export_circuit(circuit: Circuit, columns: Mapping[str, Sequence[float]]) -> str:
    """Return OpenQASM 3 with the qubits in the order of `circuit.qubits`. `columns` has the values of each symbol."""
    _check_registers(circuit)
    checker, classical = GateChecker(columns), ClassicalFormatter(circuit.c_registers)
    units = {qubit: index for index, qubit in enumerate(circuit.qubits)} | classical.references
    body = _Exporter(checker, classical).format_commands(circuit, units)
    declarations = classical.format_declarations({bit.reg_name for bit in _list_counted_bits(circuit)})
    return format_header(circuit.n_qubits, checker.input_names.values()) + declarations + body


def convert_counts(circuit: Circuit, counts: Mapping[str, int], seed: int | None) -> BackendResult:
    shots, bits = expand_counts(counts, seed), _list_counted_bits(circuit)
    if shots.shape[1] != len(bits):
        raise InvalidInputError(f"the counts have {shots.shape[1]} bits, but the circuit has {len(bits)}")
    return BackendResult(c_bits=bits, shots=OutcomeArray.from_readouts(shots))


def _check_registers(circuit: Circuit) -> None:
    if units := [unit for unit in (*circuit.qubits, *circuit.bits) if len(unit.index) != 1]:
        raise InvalidInputError(f"cannot export the pytket circuit: {units[0]} must have one index")
    if names := {bit.reg_name for bit in circuit.bits} - {register.name for register in circuit.c_registers}:
        raise InvalidInputError(f"cannot export the pytket circuit: the bit register {min(names)!r} has a gap")


def _list_counted_bits(circuit: Circuit) -> list[Bit]:
    """Return all bits but the scratch bits that only hold a comparison for the gate that follows."""
    bits = circuit.bits
    if any(bit.reg_name == _SCRATCH_REGISTER_NAME for bit in bits) and not any(
        command.op.type != OpType.RangePredicate and any(bit.reg_name == _SCRATCH_REGISTER_NAME for bit in command.bits)
        for command in circuit.get_commands()
    ):
        return [bit for bit in bits if bit.reg_name != _SCRATCH_REGISTER_NAME]
    return list(bits)


class _Exporter:
    """An operand is the index of a qubit, or the text that refers to a bit."""

    def __init__(self, checker: GateChecker, classical: ClassicalFormatter) -> None:
        self._classical = classical
        self._gates = GateFormatter(checker, self._format_block)

    def format_commands(self, circuit: Circuit, units: dict[Qubit | Bit, Any]) -> str:
        """`units` has the operand of each unit. The implicit swaps of a box exchange its entries, without a gate."""
        texts = []
        for command in circuit.get_commands():
            arguments = [argument for argument in command.args if argument in units]
            operands = [units[argument] for argument in arguments]
            with convert_library_errors(command):
                if command.op.type in _SUBCIRCUIT_TYPES:
                    text, operands = self._format_subcircuit(command.op.get_circuit(), operands)
                    units.update(zip(arguments, operands, strict=True))
                else:
                    text = self._format_operation(command.op, operands)
            texts.append(text)
        return "".join(texts)

    def _format_subcircuit(self, circuit: Circuit, operands: list[Any]) -> tuple[str, list[Any]]:
        """Return the text, and the operand that holds each output of `circuit`."""
        units = dict(zip((*circuit.qubits, *circuit.bits), operands, strict=True))
        text, outputs = self.format_commands(circuit, units), circuit.implicit_qubit_permutation()
        return text, list((units | {outputs[qubit]: units[qubit] for qubit in outputs}).values())

    def _format_block(self, circuit: Circuit, operands: list[Any]) -> str:
        """Return text that leaves each output of `circuit` in its own operand."""
        text, outputs = self._format_subcircuit(circuit, operands)
        for index, operand in enumerate(operands):
            if outputs[index] != operand:
                text += format_call("swap", (), (operand, outputs[index]))
                outputs[outputs.index(operand)] = outputs[index]
                outputs[index] = operand
        return text

    def _format_operation(self, operation: Op, operands: list[Any]) -> str:
        if isinstance(operation, Conditional):
            tests = (
                f"{bit} == {operation.value >> index & 1}" for index, bit in enumerate(operands[: operation.width])
            )
            body = self._format_operation(operation.op, operands[operation.width :])
            return f"if ({' && '.join(tests) or 'true'}) {{\n{body}}}\n"
        if operation.type in (OpType.Barrier, OpType.Phase):
            return ""
        if operation.type == OpType.Measure:
            return f"{operands[1]} = measure q[{operands[0]}];\n"
        if operation.type == OpType.Reset:
            return format_call("reset", (), operands)
        if operation.type in _SUBCIRCUIT_TYPES:
            return self._format_block(operation.get_circuit(), operands)
        if operands and isinstance(operands[0], int):
            return self._gates.format_gate(operation, operands)
        return self._classical.format_operation(operation, operands)
