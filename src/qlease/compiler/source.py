"""Parses OpenQASM 2 with Qiskit's loader and converts the result."""

from typing import Any

from qlease.compiler.builder import CircuitBuilder
from qlease.model.circuit import GATE_NAMES, Circuit, Condition, Gate
from qlease.model.errors import InvalidInputError

_GATES = {name: code for code, name in enumerate(GATE_NAMES)} | {"u3": int(Gate.U), "u1": int(Gate.P)}


def parse_source(source: str) -> Circuit:
    """Return the lowered form of `source`."""
    from qiskit import qasm2

    try:
        loaded = qasm2.loads(source, include_path=(), custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
    except qasm2.QASM2ParseError as error:
        raise InvalidInputError(error.message) from None
    builder = CircuitBuilder()
    qubits = builder.add_qubits(loaded.num_qubits)
    for register in loaded.cregs:
        builder.add_register(register.name, register.size)
    _convert(builder, loaded, list(qubits), list(range(loaded.num_clbits)))
    return builder.build()


def _convert(builder: CircuitBuilder, loaded: Any, qubits: list[int], clbits: list[int]) -> None:
    indices = dict(zip([*loaded.qubits, *loaded.clbits], qubits + clbits, strict=True))
    for item in loaded.data:
        operands = [indices[bit] for bit in item.qubits]
        bits = [indices[bit] for bit in item.clbits]
        if item.name in _GATES:
            first, second, *_ = (*operands, *bits, 0)
            builder.add(_GATES[item.name], first, second, tuple(item.params))
        elif item.name == "if_else":
            register, value = item.operation.condition
            value_bits = tuple(value >> index & 1 for index in range(register.size))
            builder.set_condition(Condition("equals", tuple(indices[bit] for bit in register), value_bits))
            _convert(builder, item.operation.blocks[0], operands, bits)
            builder.set_condition(None)
        elif item.name != "barrier":
            _convert(builder, item.operation.definition, operands, bits)
