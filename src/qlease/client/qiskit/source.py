"""Exports a Qiskit circuit as OpenQASM 3."""

import contextlib
import itertools
import re
import warnings
from collections.abc import Callable, Iterator
from typing import Any

from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import (
    Barrier,
    BoxOp,
    BreakLoopOp,
    CircuitInstruction,
    ContinueLoopOp,
    Delay,
    ForLoopOp,
    IfElseOp,
    Instruction,
    Measure,
    Reset,
    Store,
    SwitchCaseOp,
    WhileLoopOp,
)
from qiskit.circuit.classical import expr, types
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.exceptions import QiskitError
from qiskit.transpiler import PassManager, Target, TranspilerError, generate_preset_pass_manager

from qlease.client.qiskit.ambiguity import check_ambiguity
from qlease.client.qiskit.blocks import append_circuit
from qlease.client.qiskit.expansions import ExpansionTracker
from qlease.client.qiskit.expressions import map_expressions
from qlease.client.qiskit.matrices import MATRIX_OPERATION_TYPES
from qlease.client.qiskit.parameters import bind_loop_parameters
from qlease.client.qiskit.printer import format_circuit
from qlease.client.qiskit.scopes import rename_local_variables
from qlease.client.qiskit.sizes import estimate_operation_count
from qlease.client.qiskit.transpile_input import CheckedTarget
from qlease.client.qiskit.vendor_instructions import VENDOR_INSTRUCTION_TYPES, NoiseChannel
from qlease.client.qiskit_definitions import inline_definitions
from qlease.compiler.limits import MAX_LOOP_ITERATIONS, MAX_OPERATIONS
from qlease.model.errors import InvalidInputError
from qlease.model.program import MAX_TOTAL_OPERATIONS

_JUMP_TYPES = (BreakLoopOp, ContinueLoopOp)
_NON_GATE_TYPES = (Measure, Reset, Barrier, Delay, Store, NoiseChannel, *_JUMP_TYPES)
_CONTROL_FLOW_TYPES = {
    "if_else": IfElseOp,
    "for_loop": ForLoopOp,
    "while_loop": WhileLoopOp,
    "switch_case": SwitchCaseOp,
    "box": BoxOp,
}
# The exporter keeps these names. The first two are literals, and the others have a number from a process-wide counter.
_UNUSABLE_NAME = re.compile(r"\b(true|false|c[0-9]+|_loop_i_[0-9]+)\b")


@contextlib.contextmanager
def convert_qiskit_errors(circuit: QuantumCircuit) -> Iterator[None]:
    """Raise `InvalidInputError` for an error of Qiskit while `circuit` is prepared or exported."""
    try:
        yield
    except QiskitError as error:
        raise InvalidInputError(f"cannot export circuit {circuit.name!r} as OpenQASM 3: {error.message}") from error


def export_circuit(circuit: QuantumCircuit, executions: int = 1) -> str:
    """Return OpenQASM 3 with the qubits in the order of `circuit.qubits`. No gate is optimized away."""
    if circuit.parameters:
        names = ", ".join(parameter.name for parameter in circuit.parameters)
        raise InvalidInputError(f"the circuit has unbound parameters ({names[:200]}); call assign_parameters first")
    return export_parameterized(circuit, executions)[0]


def export_parameterized(circuit: QuantumCircuit, executions: int = 1) -> tuple[str, dict[str, str]]:
    """Return OpenQASM 3 with an `input` for each parameter that has an effect, and its name by the parameter's."""
    with convert_qiskit_errors(circuit):
        circuit = _normalize_registers(circuit)
        if _has_instruction(circuit, lambda item: _needs_synthesis(item) or _is_variable_delay(item)):
            circuit = _synthesize_gates(circuit, executions)
            if _has_instruction(circuit, _is_variable_delay):
                raise InvalidInputError(
                    f"a delay of circuit {circuit.name!r} depends on a parameter, but the points of a batch have equal "
                    "timing; submit each point with assign_parameters"
                )
        source = format_circuit(_make_types_explicit(circuit))
    # A loop's `Parameter` is a real number in Qiskit, so dividing it must not truncate.
    source = re.sub(r"^( *for) int ", r"\1 float ", source, flags=re.MULTILINE)
    source = _replace_unusable_names(source, {item.name for item in circuit.parameters})
    # The exporter declares the parameters first, in their order, and renames those that are no free identifiers.
    declarations = re.finditer(r"^input \S+ (\S+);$", source, re.MULTILINE)
    return source, {item.name: match[1] for item, match in zip(circuit.parameters, declarations, strict=False)}


def order_registers(circuit: QuantumCircuit) -> QuantumCircuit:
    """Return a circuit whose export has Qiskit's counts keys: the bits by index, in groups of the registers' sizes."""
    register_bits = [bit for register in circuit.cregs for bit in register]
    if not circuit.cregs or register_bits == circuit.clbits:
        return circuit
    if not len(set(register_bits)) == len(register_bits) == circuit.num_clbits:
        raise InvalidInputError(
            f"circuit {circuit.name!r} has a classical bit in no register or in several, so Qiskit's counts keys do "
            "not hold each bit once; put every bit in exactly one register"
        )
    ordered, clbits = QuantumCircuit(circuit.qubits, circuit.clbits, name=circuit.name), iter(circuit.clbits)
    for register in circuit.cregs:
        ordered.add_register(ClassicalRegister(name=register.name, bits=list(itertools.islice(clbits, register.size))))
    with convert_qiskit_errors(circuit):
        append_circuit(ordered, circuit, ordered.qubits, ordered.clbits)
    return ordered


def build_target(**other_types: type) -> Target:
    """Return a target without a qubit count or coupling map, so that `transpile` neither pads nor routes."""
    target = CheckedTarget(num_qubits=None)
    for name, instruction in get_standard_gate_name_mapping().items():
        if name != "global_phase":
            target.add_instruction(instruction, name=name)
    for name, operation_type in (
        _CONTROL_FLOW_TYPES | MATRIX_OPERATION_TYPES | VENDOR_INSTRUCTION_TYPES | other_types
    ).items():
        target.add_instruction(operation_type, name=name)
    return target


def _synthesize_gates(circuit: QuantumCircuit, executions: int) -> QuantumCircuit:
    """Return `circuit` in standard gates."""
    circuit, tracker = bind_loop_parameters(circuit), ExpansionTracker()
    synthesized = _synthesize_inlined(inline_definitions(circuit, is_initially_zero=True, tracker=tracker), executions)
    check_ambiguity(circuit, tracker, synthesized, lambda inlined: _synthesize_inlined(inlined, executions))
    return synthesized


def _synthesize_inlined(inlined: QuantumCircuit, executions: int) -> QuantumCircuit:
    # The transpiler does not order a jump relative to the stores of variables.
    if _has_instruction(inlined, lambda item: isinstance(item.operation, _JUMP_TYPES)):
        if _has_instruction(inlined, _needs_synthesis):
            raise InvalidInputError(
                f"circuit {inlined.name!r} has break_loop or continue_loop, and an operation that needs synthesis, "
                "such as mcx; replace one of them"
            )
        return inlined
    target = build_target()
    pass_manager = generate_preset_pass_manager(optimization_level=0, target=target, qubits_initially_zero=False)
    # This stage converts delays to one unit, which fails without the testbed's `dt`.
    pass_manager.scheduling = None
    # The synthesis of a library gate can contain matrices.
    on_operands = inline_definitions(pass_manager.run(_synthesize_on_operands(inlined, pass_manager.translation)))
    if _is_within_limits(on_operands, executions):
        return on_operands
    with_ancillas = inline_definitions(pass_manager.run(inlined))
    if not _is_within_limits(with_ancillas, executions):
        return on_operands
    warnings.warn(
        f"gates such as mcx of circuit {inlined.name!r} use other qubits as ancillas, in any part of the partition, "
        f"because it would otherwise exceed the limit on operations with executions={executions}",
        stacklevel=2,
    )
    return with_ancillas


def _is_within_limits(circuit: QuantumCircuit, executions: int) -> bool:
    operation_count = estimate_operation_count(circuit)
    return operation_count <= MAX_OPERATIONS and operation_count * executions <= MAX_TOTAL_OPERATIONS


def _synthesize_on_operands(circuit: QuantumCircuit, synthesis: PassManager) -> QuantumCircuit:
    """Run `synthesis` on each operation separately. In `circuit`, it would use any other qubit as an ancilla."""
    result = circuit.copy_empty_like()
    for instruction in circuit.data:
        if instruction.is_control_flow():
            blocks = [_synthesize_on_operands(block, synthesis) for block in instruction.operation.blocks]
            instruction = instruction.replace(operation=instruction.operation.replace_blocks(blocks))
        elif _needs_synthesis(instruction):
            isolated = QuantumCircuit([*instruction.qubits, *instruction.clbits])
            isolated.append(instruction, copy=False)
            # An operation such as `WeightedSumGate` has no synthesis without ancillas.
            with contextlib.suppress(TranspilerError):
                append_circuit(result, synthesis.run(isolated), instruction.qubits, instruction.clbits)
                continue
        result.append(instruction, copy=False)
    return result


def _replace_unusable_names(source: str, parameter_names: set[str]) -> str:
    """Number them by first appearance. `_add_casts` has replaced every Boolean literal."""
    prefix = "name_"
    while prefix in source:
        prefix += "_"
    kept_names = parameter_names - {"true", "false"}
    numbers: dict[str, int] = {}
    return _UNUSABLE_NAME.sub(
        lambda match: match[0] if match[0] in kept_names else f"{prefix}{numbers.setdefault(match[0], len(numbers))}",
        source,
    )


def _normalize_registers(circuit: QuantumCircuit) -> QuantumCircuit:
    """Return a copy with one quantum register and no layout, because the exporter would reorder or drop qubits."""
    taken_names = {register.name for register in circuit.cregs}
    name = next(name for index in range(len(taken_names) + 1) if (name := f"q{index or ''}") not in taken_names)
    normalized = QuantumCircuit(QuantumRegister(circuit.num_qubits, name), circuit.clbits, name=circuit.name)
    # Without any register, Qiskit reports all classical bits as one string.
    for register in circuit.cregs or ([ClassicalRegister(name="c", bits=circuit.clbits)] if circuit.clbits else []):
        normalized.add_register(register)
    append_circuit(normalized, circuit, normalized.qubits, normalized.clbits)
    return normalized


def _make_types_explicit(circuit: QuantumCircuit) -> QuantumCircuit:
    """Return `circuit` with unique local names, and a cast on every integer literal, whose width the exporter drops."""
    if not circuit.count_ops().keys() & {"store", "delay", *_CONTROL_FLOW_TYPES}:
        return circuit
    result = circuit.copy_empty_like()
    for instruction in circuit.data:
        if instruction.is_control_flow() or instruction.name in ("store", "delay"):
            instruction = instruction.replace(operation=_add_casts_to_operation(instruction.operation))
        result.append(instruction, copy=False)
    return result


def _add_casts_to_operation(operation: Instruction) -> Instruction:
    if not isinstance(operation, Store | Delay):
        operation = rename_local_variables(operation.replace_blocks(list(map(_make_types_explicit, operation.blocks))))
    if isinstance(operation, BoxOp) and operation.duration is not None and operation.num_qubits:
        # The exporter omits the idle qubits of a box.
        body = operation.body.copy()
        body.barrier()
        operation = operation.replace_blocks([body])
    if isinstance(operation, ForLoopOp):
        values, parameter, body = operation.params
        # Qiskit before 2.6.3 exports a descending range with a wrong end. The server refuses a longer one either way.
        if isinstance(values, range) and values.step < 0 and not values[MAX_LOOP_ITERATIONS:]:
            return ForLoopOp(tuple(values) or range(0), parameter, body)
    return map_expressions(operation, _add_casts)


def _add_casts(node: Any) -> Any:
    match node:
        case expr.Value() if node.type.kind is types.Uint:
            return expr.Cast(node, node.type)
        case expr.Value() if node.type.kind is types.Bool:
            return expr.Cast(expr.Value(int(node.value), types.Uint(1)), node.type)
        case expr.Value() if node.type.kind is types.Float:
            return expr.Value(float(node.value), node.type)
    return node


def _has_instruction(circuit: QuantumCircuit, predicate: Callable[[CircuitInstruction], bool]) -> bool:
    return any(
        any(_has_instruction(block, predicate) for block in instruction.operation.blocks)
        if instruction.is_control_flow()
        else predicate(instruction)
        for instruction in circuit.data
    )


def _needs_synthesis(instruction: CircuitInstruction) -> bool:
    """Return whether `instruction` is outside the standard library, as a unitary or `initialize` is."""
    return not instruction.is_standard_gate() and not isinstance(instruction.operation, _NON_GATE_TYPES)


def _is_variable_delay(instruction: CircuitInstruction) -> bool:
    return bool(instruction.name == "delay" and instruction.is_parameterized())
