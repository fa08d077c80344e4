"""Composes Qiskit circuits such that every block has the bits and registers of the outermost circuit.

A block can have its own bits, which correspond to its instruction's by index. `QuantumCircuit.compose` and the
OpenQASM 3 exporter look up a nested condition's bits and registers by name instead, and fail or find other ones.
"""

import functools
from collections import Counter
from collections.abc import Sequence
from typing import Any

from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.circuit import Clbit, Instruction, Qubit, Store
from qiskit.circuit.classical import expr, types

from qlease.client.qiskit.expressions import map_expressions
from qlease.model.errors import InvalidInputError

# For a circuit and each block down to the current one, the outermost circuit's bit for each of its own.
_Scopes = list[dict[Clbit, Clbit]]


def append_circuit(
    destination: QuantumCircuit, source: QuantumCircuit, qubits: Sequence[Qubit], clbits: Sequence[Clbit]
) -> None:
    """Append the variables, global phase and operations of `source` to `qubits` and `clbits` of `destination`."""
    _append_block(destination, source, qubits, clbits, [])


def _append_block(
    destination: QuantumCircuit,
    source: QuantumCircuit,
    qubits: Sequence[Qubit],
    clbits: Sequence[Clbit],
    outer_scopes: _Scopes,
) -> None:
    if not source.has_control_flow_op() and "store" not in source.count_ops():
        destination.compose(source, qubits, clbits, inplace=True, copy=False)
        return
    destination.compose(source.copy_empty_like(), qubits, clbits, inplace=True)
    qubit_map, clbit_map = dict(zip(source.qubits, qubits, strict=True)), dict(zip(source.clbits, clbits, strict=True))
    scopes = [*outer_scopes, clbit_map]
    for instruction in source.data:
        mapped = instruction.replace(
            qubits=[qubit_map[bit] for bit in instruction.qubits], clbits=[clbit_map[bit] for bit in instruction.clbits]
        )
        operation = instruction.operation
        if instruction.is_control_flow():
            registers = _list_registers(destination, mapped.clbits)
            blocks = [QuantumCircuit([*mapped.qubits, *mapped.clbits], *registers) for _ in operation.blocks]
            for block, source_block in zip(blocks, operation.blocks, strict=True):
                _append_block(block, source_block, mapped.qubits, mapped.clbits, scopes)
            operation = operation.replace_blocks(blocks)
        if instruction.is_control_flow() or instruction.name == "store":
            mapped = mapped.replace(operation=_resolve_expressions(destination, scopes, operation))
        destination.append(mapped, copy=False)


def _list_registers(circuit: QuantumCircuit, clbits: Sequence[Clbit]) -> list[ClassicalRegister]:
    """Return the registers of `circuit` that have only bits of `clbits`."""
    counts = Counter(register for clbit in clbits for register, _ in circuit.find_bit(clbit).registers)
    return [register for register, count in counts.items() if count == register.size]


def _resolve_expressions(destination: QuantumCircuit, scopes: _Scopes, operation: Instruction) -> Instruction:
    resolve_leaf = functools.partial(_resolve_leaf, destination, scopes)
    if isinstance(operation, Store) and not all(
        isinstance(resolve_leaf(variable), expr.Var) for variable in expr.iter_vars(operation.lvalue)
    ):
        raise InvalidInputError(
            f"the target of a store, {operation.lvalue!r:.200}, has a register whose bits are no register of the "
            "outermost circuit, in the order of its clbits; store into each bit instead"
        )
    return map_expressions(operation, resolve_leaf)


def _resolve_leaf(destination: QuantumCircuit, scopes: _Scopes, leaf: Any) -> Any:
    """Return a register whose bits form none of `destination` as an expression of those bits."""
    if isinstance(leaf, expr.Var) and not leaf.standalone:
        return expr.lift(_resolve_leaf(destination, scopes, leaf.var))
    if isinstance(leaf, Clbit):
        return _resolve_clbit(scopes, leaf)
    if not isinstance(leaf, ClassicalRegister) or not leaf.size:
        return leaf
    clbits = [_resolve_clbit(scopes, clbit) for clbit in leaf]
    register = next((register for register in _list_registers(destination, clbits) if list(register) == clbits), None)
    return _join_clbits(clbits, types.Uint(len(clbits))) if register is None else register


def _resolve_clbit(scopes: _Scopes, clbit: Clbit) -> Clbit:
    """`compose` leaves a block's bits as they were, but gives the block's conditions those of an outer scope."""
    candidates = {scope[clbit] for scope in scopes if clbit in scope}
    if len(candidates) > 1 or clbit not in scopes[-1]:
        candidates.intersection_update(scopes[-1].values())
    if len(candidates) != 1:
        raise InvalidInputError(
            f"a condition or store in a block uses {clbit!r}, which is ambiguous or undefined because the block was "
            "appended or composed onto other bits; build the block on the circuit itself, as in 'with circuit.if_test'"
        )
    return candidates.pop()


def _join_clbits(clbits: list[Clbit], word_type: types.Uint) -> expr.Expr:
    """Return the integer whose least significant bit is `clbits[0]`, as a tree of logarithmic depth."""
    if len(clbits) == 1:
        return expr.cast(clbits[0], word_type)
    middle = len(clbits) // 2
    low, high = _join_clbits(clbits[:middle], word_type), _join_clbits(clbits[middle:], word_type)
    return expr.bit_or(low, expr.shift_left(high, middle))
