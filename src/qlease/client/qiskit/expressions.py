"""Rewrites the classical expressions of Qiskit's operations."""

from collections.abc import Callable
from typing import Any

from qiskit.circuit import BoxOp, Delay, IfElseOp, Instruction, Store, SwitchCaseOp, WhileLoopOp
from qiskit.circuit.classical import expr


def map_expressions(operation: Instruction, map_leaf: Callable[[Any], Any]) -> Instruction:
    """Return `operation` with `map_leaf` applied to each variable, literal, bit and register outside its blocks.

    Casts become explicit. A literal index and the value of a condition `(target, value)` stay as they are.
    """

    def map_node(node: Any) -> Any:
        match node:
            case expr.Cast():
                return expr.Cast(map_node(node.operand), node.type)
            case expr.Unary():
                return expr.Unary(node.op, map_node(node.operand), node.type)
            case expr.Binary():
                return expr.Binary(node.op, map_node(node.left), map_node(node.right), node.type)
            case expr.Index():
                index = node.index if isinstance(node.index, expr.Value) else map_node(node.index)
                return expr.Index(map_node(node.target), index, node.type)
            case (target, value):
                target = map_leaf(target)
                return expr.equal(target, value) if isinstance(target, expr.Expr) else (target, value)
        return map_leaf(node)

    if isinstance(operation, Store):
        return Store(map_node(operation.lvalue), map_node(operation.rvalue))
    if isinstance(operation, SwitchCaseOp):
        return SwitchCaseOp(map_node(operation.target), operation.cases_specifier())
    if isinstance(operation, IfElseOp | WhileLoopOp):
        return type(operation)(map_node(operation.condition), *operation.blocks)
    if isinstance(operation, Delay) and operation.unit == "expr":
        return Delay(map_node(operation.duration))
    if isinstance(operation, BoxOp) and operation.unit == "expr":
        return BoxOp(operation.body, map_node(operation.duration), annotations=operation.annotations)
    return operation
