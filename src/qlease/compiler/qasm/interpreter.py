"""Runs OpenQASM statements at compile time: unrolls loops, resolves operands and emits operations."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expressions import evaluate_width
from qlease.compiler.qasm.gate_table import GateTable, check_distinct
from qlease.compiler.qasm.guards import Guard, GuardStack
from qlease.compiler.qasm.operators import apply_to_measured
from qlease.compiler.qasm.predicates import Truth, combine_truths
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.syntax import Statement
from qlease.compiler.qasm.values import (
    Clbits,
    Qubits,
    Span,
    Value,
    build_range,
    build_type_error,
    cast_value,
    convert_to_truth,
    measure_size,
    require_integer,
    require_qubits,
)
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError


class Interpreter:
    """A statement's handler returns `"break"` or `"continue"` to leave its block, and otherwise None."""

    def __init__(self, builder: CircuitBuilder) -> None:
        self.gates = GateTable(builder)
        self.symbols = SymbolTable(builder)
        # The offset of the statement that is running, for errors that carry no position.
        self.position = 0
        self._builder = builder
        self._guards = GuardStack(builder)
        self._handlers: dict[type[Statement], Callable[[Any], str | None]] = {
            syntax.Ignored: self._check_operands,
            syntax.GateCall: self._call_gate,
            syntax.GateDeclaration: lambda statement: self.gates.declare_gate(statement, self.symbols),
            syntax.Measurement: self._run_measurement,
            syntax.Reset: self._run_reset,
            syntax.Declaration: self._run_declaration,
            syntax.Assignment: self._run_assignment,
            syntax.Block: lambda statement: self._run_block(statement.body),
            syntax.Branch: self._run_branch,
            syntax.Switch: self._run_switch,
            syntax.ForLoop: self._run_for_loop,
            syntax.WhileLoop: self._run_while_loop,
            syntax.Jump: lambda statement: statement.keyword,
        }

    def run_statement(self, statement: Statement) -> str | None:
        """Emit the operations of `statement`."""
        outer_position, self.position = self.position, statement.position
        self._builder.count_steps(statement.step_count)
        jump = self._handlers[type(statement)](statement)
        self.position = outer_position
        return jump

    def _run_block(self, body: list[Statement], symbols: dict[str, Value | Variable] | None = None) -> str | None:
        self.symbols.scopes.append(symbols or {})
        jump = None
        for statement in body:
            if jump := self.run_statement(statement):
                break
        self.symbols.scopes.pop()
        return jump

    def _check_operands(self, statement: syntax.Ignored) -> None:
        for operand in statement.operands:
            require_qubits(operand(self.symbols))

    def _call_gate(self, call: syntax.GateCall) -> None:
        template = self.gates.lower_call(call, self.symbols)
        operands = [require_qubits(operand(self.symbols)) for operand in call.operands]
        sizes = {len(operand.indices) for operand in operands if operand.is_register}
        if len(sizes) > 1:
            raise InvalidInputError(f"the registers of a gate call must have equal sizes, not {sorted(sizes)[:4]}")
        count = sizes.pop() if sizes else 1
        self._builder.reserve(count * len(template.operations))
        self._builder.count_steps(4 * count * len(operands))
        for index in range(count):
            qubits = [operand.indices[index if operand.is_register else 0] for operand in operands]
            check_distinct(qubits)
            self._builder.add_template(template, qubits)

    def _run_measurement(self, statement: syntax.Measurement) -> None:
        qubits = require_qubits(statement.qubits(self.symbols))
        if statement.clbits is None:
            clbits: Value = Clbits(self._builder.add_scratch_bits(len(qubits.indices)), True)
        else:
            clbits = statement.clbits(self.symbols)
        self._measure_qubits(qubits, clbits, statement)

    def _measure_qubits(self, qubits: Qubits, clbits: Value, statement: Statement) -> None:
        if not isinstance(clbits, Clbits):
            raise build_type_error("a bit or a classical register as the target of the measurement", clbits)
        count = len(qubits.indices)
        if count != len(clbits.indices):
            raise InvalidInputError(f"cannot measure {count} qubit(s) into {len(clbits.indices)} bit(s)")
        for number, (qubit, clbit) in enumerate(zip(qubits.indices, clbits.indices, strict=True), 1):
            self._guards.add_measurement(qubit, clbit, statement if number == count else None)

    def _run_reset(self, statement: syntax.Reset) -> None:
        for operand in statement.operands:
            for qubit in require_qubits(operand(self.symbols)).indices:
                self._builder.add(Gate.RESET, qubit)

    def _run_declaration(self, statement: syntax.Declaration) -> None:
        size = evaluate_width(statement.size, self.symbols)
        initializer = statement.initializer
        value = initializer(self.symbols) if callable(initializer) else None
        if statement.type_name == "qubit":
            self.symbols.declare_qubits(statement.name, size)
        elif statement.type_name == "bit" and not statement.is_constant:
            self._declare_clbits(statement, size, value)
        elif value is not None and statement.type_name in ("let", "array"):
            if not isinstance(value, list if statement.type_name == "array" else Qubits | Clbits):
                raise build_type_error("an array" if statement.type_name == "array" else "a register", value)
            self.symbols.declare(statement.name, value)
        else:
            variable = Variable(statement.type_name, size, len(self._guards), statement.is_constant)
            self.symbols.declare(statement.name, variable)
            if value is not None:
                self.symbols.assign(statement.name, statement.position, value, len(self._guards))

    def _declare_clbits(self, statement: syntax.Declaration, size: int | None, value: Value | None) -> None:
        if value not in (None, 0):
            raise InvalidInputError(
                "bits start at 0 and only a measurement can change them; use 'const' for a constant"
            )
        count = 1 if size is None else size
        is_visible = len(self.symbols.scopes) == 1 and count > 0
        indices = (
            self._builder.add_register(statement.name, count) if is_visible else self._builder.add_scratch_bits(count)
        )
        clbits = Clbits(indices, size is not None)
        if isinstance(statement.initializer, syntax.Measurement):
            self._measure_qubits(require_qubits(statement.initializer.qubits(self.symbols)), clbits, statement)
        self.symbols.declare(statement.name, clbits)

    def _run_assignment(self, statement: syntax.Assignment) -> None:
        self.symbols.assign(statement.name, statement.position, statement.value(self.symbols), len(self._guards))

    def _run_branch(self, statement: syntax.Branch) -> str | None:
        truths = (self._convert_condition(condition(self.symbols)) for condition, _ in statement.arms)
        return self._run_arms(truths, [body for _, body in statement.arms])

    def _run_switch(self, statement: syntax.Switch) -> str | None:
        subject = statement.subject(self.symbols)

        def match_label(label: Value) -> Truth:
            if isinstance(subject, int):
                return subject == require_integer(label)
            self._builder.count_steps(10 * measure_size(subject))
            return convert_to_truth(apply_to_measured("==", subject, require_integer(label)))

        truths = (
            combine_truths("or", [match_label(label(self.symbols)) for label in labels]) if labels else True
            for labels, _ in statement.cases
        )
        return self._run_arms(truths, [body for _, body in statement.cases])

    def _convert_condition(self, value: Value) -> Truth:
        self._builder.count_steps(measure_size(value))
        return convert_to_truth(value)

    def _run_arms(self, truths: Iterable[Truth], bodies: list[list[Statement]]) -> str | None:
        """Run the first body whose truth holds: at compile time if that is known, and otherwise under guards."""
        depth = len(self._guards)
        jump = None
        for truth, body in zip(truths, bodies, strict=True):
            if truth is False:
                continue
            is_last = truth is True or body is bodies[-1]
            if truth is not True:
                self._guards.push(Guard(truth, body[-1] if is_last and body else None))
            jump = self._run_block(body)
            if jump and len(self._guards) > depth:
                raise InvalidInputError(f"{jump!r} under a condition on measured bits is not supported")
            if is_last:
                break
            self._guards.negate_innermost()
        if len(self._guards) > depth:
            self._guards.truncate(depth)
        return jump

    def _run_for_loop(self, statement: syntax.ForLoop) -> None:
        for value in self._list_loop_values(statement.values(self.symbols)):
            if statement.type_name == "float":
                value = cast_value("float", None, value)
            if self._run_block(statement.body, {statement.name: value}) == "break":
                break

    def _list_loop_values(self, values: Value) -> Sequence[Value]:
        if isinstance(values, Span) and values.start is not None and values.stop is not None:
            integers = build_range(values.start, values.step, values.stop)
            self._builder.count_iterations(max(0, (values.stop - values.start) // values.step + 1))
            return integers
        if not isinstance(values, list):
            raise build_type_error("a range with both bounds, a set or an array", values)
        self._builder.count_iterations(len(values))
        return values

    def _run_while_loop(self, statement: syntax.WhileLoop) -> None:
        while True:
            self._builder.count_iterations(1)
            self._builder.count_steps(statement.step_count)
            truth = self._convert_condition(statement.condition(self.symbols))
            if not isinstance(truth, bool):
                raise InvalidInputError("'while' on measured bits is not supported; use a 'for' loop around an 'if'")
            if not truth or self._run_block(statement.body) == "break":
                return
