"""Gives the variables of Qiskit blocks unique names.

The OpenQASM 3 exporter lets a local name shadow a register, a parameter or a variable that the block also uses.
"""

import uuid

from qiskit.circuit import ControlFlowOp, ForLoopOp, Parameter
from qiskit.circuit.classical import expr

from qlease.client.qiskit.parameters import bind_parameters


def rename_local_variables(operation: ControlFlowOp) -> ControlFlowOp:
    """Rename the loop variable and the variables that the blocks of `operation` declare, but not its nested blocks."""
    blocks, variables = [], {}
    for block in operation.blocks:
        renamed = block
        if local_variables := [*block.iter_input_vars(), *block.iter_declared_vars()]:
            variables = {variable: expr.Var.new(_create_name(), variable.type) for variable in local_variables}
            renamed = block.copy_empty_like(vars_mode="drop")
            renamed.compose(block, var_remap=variables, inplace=True, copy=False)
        blocks.append(renamed)
    if not isinstance(operation, ForLoopOp):
        return operation.replace_blocks(blocks)
    (values, parameter, _), (body,) = operation.params, blocks
    if isinstance(parameter, expr.Var):
        return ForLoopOp(values, variables[parameter], body)
    new_parameter = Parameter(_create_name())
    if parameter is not None:
        body = bind_parameters(body, {parameter: new_parameter})
    return ForLoopOp(values, new_parameter, body)


def _create_name() -> str:
    """Return a name like those of Qiskit's loop parameters, which the export numbers by first appearance."""
    return f"_loop_i_{uuid.uuid4().int}"
