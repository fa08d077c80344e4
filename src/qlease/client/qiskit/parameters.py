"""Binds the parameters of Qiskit circuits that have control flow.

Within a block, `assign_parameters` changes a gate outside the standard library in the original circuit too, so every
later binding would keep the first values. `UnrollForLoops` relies on it, and fails on other bodies.
"""

from collections.abc import Mapping

from qiskit import QuantumCircuit
from qiskit.circuit import ForLoopOp, Parameter


def bind_parameters(circuit: QuantumCircuit, values: Mapping[Parameter, float | Parameter]) -> QuantumCircuit:
    """Return a copy with those of `values` that `circuit` uses. `circuit` stays unchanged."""
    # `has_control_flow_op` also counts `break_loop` and `continue_loop`, which have no block.
    if not circuit.has_control_flow_op() or not any(instruction.is_control_flow() for instruction in circuit.data):
        return circuit.assign_parameters(values, strict=False)
    outside_blocks = circuit.copy_empty_like()
    for instruction in circuit.data:
        if not instruction.is_control_flow():
            outside_blocks.append(instruction, copy=False)
    outside_blocks = bind_parameters(outside_blocks, values)
    result, bound_instructions = outside_blocks.copy_empty_like(), iter(outside_blocks.data)
    for instruction in circuit.data:
        if instruction.is_control_flow():
            loop_parameter = instruction.operation.params[1] if instruction.name == "for_loop" else None
            free_values = {parameter: value for parameter, value in values.items() if parameter != loop_parameter}
            blocks = [bind_parameters(block, free_values) for block in instruction.operation.blocks]
            result.append(instruction.replace(operation=instruction.operation.replace_blocks(blocks)), copy=False)
        else:
            result.append(next(bound_instructions), copy=False)
    return result


def bind_loop_parameters(circuit: QuantumCircuit) -> QuantumCircuit:
    """Replace each loop that uses its `Parameter` by a loop of one iteration for each value, which keeps the scopes."""
    result = circuit.copy_empty_like()
    for instruction in circuit.data:
        if not instruction.is_control_flow():
            result.append(instruction, copy=False)
            continue
        operations = [instruction.operation]
        if instruction.name == "for_loop":
            values, parameter, body = instruction.operation.params
            if isinstance(parameter, Parameter) and parameter in body.parameters and not _has_break(body):
                operations = [ForLoopOp(range(1), None, bind_parameters(body, {parameter: value})) for value in values]
        for operation in operations:
            blocks = list(map(bind_loop_parameters, operation.blocks))
            result.append(instruction.replace(operation=operation.replace_blocks(blocks)), copy=False)
    return result


def _has_break(circuit: QuantumCircuit) -> bool:
    return any(
        instruction.name == "break_loop"
        or (instruction.is_control_flow() and any(map(_has_break, instruction.operation.blocks)))
        for instruction in circuit.data
    )
