"""Runs OpenQASM statements at compile time: unrolls loops, inlines subroutines and emits operations."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from fractions import Fraction
from typing import Any

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import quote_text
from qlease.compiler.limits import check_nesting
from qlease.compiler.qasm import syntax, words
from qlease.compiler.qasm.casts import cast_value
from qlease.compiler.qasm.expressions import Expression, Reference, evaluate_size
from qlease.compiler.qasm.gate_table import GateTable
from qlease.compiler.qasm.guards import Guard, GuardStack
from qlease.compiler.qasm.indexing import ArrayCopy, build_range
from qlease.compiler.qasm.loops import LoopChecker
from qlease.compiler.qasm.measured_loops import MeasuredLoops
from qlease.compiler.qasm.operators import apply_binary
from qlease.compiler.qasm.predicates import Truth, combine_truths
from qlease.compiler.qasm.quantum import QuantumEmitter
from qlease.compiler.qasm.symbols import Symbols, SymbolTable, Variable
from qlease.compiler.qasm.syntax import Statement
from qlease.compiler.qasm.timing import compute_finish_times
from qlease.compiler.qasm.values import (
    BOOL,
    INT,
    Clbits,
    Duration,
    Qubits,
    Sized,
    Span,
    Value,
    Word,
    build_type_error,
    get_type,
    measure_size,
    require_integer,
    require_minimum_seconds,
    require_qubits,
)
from qlease.compiler.qasm.variables import Variables
from qlease.compiler.qasm.work_bounds import count_values
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import TestbedSpec

# The statements that change nothing but the list of operations, which `durationof` can take back.
_TIMED_STATEMENTS = (
    syntax.Ignored,
    syntax.GateCall,
    syntax.Reset,
    syntax.Delay,
    syntax.BlockStatement,
    syntax.ForLoop,
    syntax.MeasureStatement,
)
# Expansion steps of calling a subroutine.
_CALL_STEPS = 40


class Interpreter:
    """The `Scope` of expressions. A handler returns "break", "continue" or "return" to leave its block, or None."""

    def __init__(
        self,
        builder: CircuitBuilder,
        gates: GateTable,
        bindings: Mapping[str, Sequence[float]],
        testbed: TestbedSpec,
        max_iterations: int | None = None,
    ) -> None:
        self.gates = gates
        self.symbols = SymbolTable(builder)
        # The offset of the statement that is running, for errors that carry no position.
        self.position = 0
        self._builder = builder
        self._testbed = testbed
        self._guards = GuardStack(builder)
        self.variables = Variables(builder, self.symbols, self._guards, bindings)
        self.quantum = QuantumEmitter(builder, self.gates, self)
        self._loops = LoopChecker(builder, self.symbols, self.gates.definitions, self)
        self.measured_loops = MeasuredLoops(builder, self.symbols, self._guards, self.variables, max_iterations)
        self._return_value: Value = None
        self._is_timing = False
        self._handlers: dict[type[Statement], Callable[[Any], str | None]] = {
            syntax.Ignored: self.quantum.check_operands,
            syntax.Include: lambda statement: self.gates.include_file(statement.file_name),
            syntax.GateCall: self.quantum.call_gate,
            syntax.GateDeclaration: lambda statement: self.gates.declare_gate(statement, self),
            syntax.MatrixGate: self.quantum.apply_matrix,
            syntax.NoiseCall: self.quantum.apply_noise,
            syntax.ResultRequest: self.quantum.request_result,
            syntax.MeasureStatement: self._run_measurement,
            syntax.Reset: self.quantum.reset_qubits,
            syntax.Delay: self.quantum.delay_qubits,
            syntax.Declaration: self._run_declaration,
            syntax.Alias: self._run_alias,
            syntax.AssignmentStatement: self._run_assignment,
            syntax.Subroutine: lambda _: None,
            syntax.SubroutineCall: self._run_subroutine_call,
            syntax.Return: self._run_return,
            syntax.BlockStatement: self._run_box,
            syntax.Branch: self._run_branch,
            syntax.Switch: self._run_switch,
            syntax.ForLoop: self._run_for_loop,
            syntax.WhileLoop: self._run_while_loop,
            syntax.Jump: lambda statement: self.measured_loops.apply_jump(statement.keyword),
        }

    def run_statement(self, statement: Statement) -> str | None:
        """Emit the operations of `statement`."""
        outer_position, self.position = self.position, statement.position
        self._builder.count_steps(statement.step_count)
        if self._is_timing and (statement.has_calls or not isinstance(statement, _TIMED_STATEMENTS)):
            raise InvalidInputError("the block of 'durationof' can contain only quantum operations and 'for' loops")
        jump = self._handlers[type(statement)](statement)
        self.position = outer_position
        return jump

    def get_value(self, name: str, position: int) -> Value:
        return self.symbols.get_value(name, position)

    def read_bits(self, clbits: Clbits) -> Value:
        return self.variables.bits.read_bits(clbits)

    def run_call(self, callee: syntax.Subroutine | list[Statement], arguments: list[Value]) -> Value:
        self._builder.count_steps(_CALL_STEPS)
        return self._measure_duration(callee) if isinstance(callee, list) else self._run_subroutine(callee, arguments)

    def _run_block(self, body: list[Statement], symbols: Symbols | None = None) -> str | None:
        self.symbols.scopes.append(symbols or {})
        jump = None
        for statement in body:
            if jump := self.run_statement(statement):
                break
        self.symbols.scopes.pop()
        return jump

    def _run_box(self, statement: syntax.BlockStatement) -> str | None:
        if statement.duration is None:
            return self._run_block(statement.body)
        seconds = require_minimum_seconds(statement.duration(self))
        starts = len(self._builder.rows), len(self._builder.parameters)
        outer_qubits, qubits = self.quantum.box_qubits, set[int]()
        self.quantum.box_qubits = qubits
        jump = self._run_block(statement.body)
        self.quantum.box_qubits = outer_qubits
        if outer_qubits is not None:
            outer_qubits.update(qubits)
        finish_times = compute_finish_times(self._builder, *starts, self._testbed)
        finish_times |= dict.fromkeys(sorted(qubits - finish_times.keys()), Fraction())
        for qubit, finish_time in finish_times.items():
            if finish_time < seconds:
                self.quantum.add_delay(seconds - finish_time, (qubit,))
        return jump

    def _measure_duration(self, body: list[Statement]) -> Duration:
        builder = self._builder
        row_start, parameter_start = len(builder.rows), len(builder.parameters)
        was_timing, self._is_timing = self._is_timing, True
        box_qubits, self.quantum.box_qubits = self.quantum.box_qubits, None
        self.variables.bits.can_store = False
        self._run_block(body)
        self.variables.bits.can_store = not was_timing
        self._is_timing, self.quantum.box_qubits = was_timing, box_qubits
        finish_times = compute_finish_times(builder, row_start, parameter_start, self._testbed)
        del builder.rows[row_start:], builder.parameters[parameter_start:]
        builder.release_capacity()
        return Duration(max(finish_times.values(), default=Fraction()))

    def _run_measurement(self, statement: syntax.MeasureStatement) -> None:
        target = statement.target
        if target is None or self._is_timing:
            self._evaluate_source(statement)
        elif isinstance(self.symbols.find_symbol(target.name, target.position), Variable):
            self._assign_value(target, self._evaluate_source(statement))
        else:
            self._measure_qubits(statement.qubits, target(self), statement)

    def _evaluate_source(self, source: Expression | syntax.MeasureStatement | None) -> Value:
        """Return the value of an expression, or the new scratch bits of a measurement."""
        if not isinstance(source, syntax.MeasureStatement):
            return None if source is None else source(self)
        qubits = require_qubits(source.qubits(self))
        clbits = Clbits(self._builder.add_scratch_bits(len(qubits.indices)), qubits.is_register)
        for qubit, clbit in zip(qubits.indices, clbits.indices, strict=True):
            self._builder.add(Gate.MEASURE, qubit, clbit)
        return clbits

    def _measure_qubits(self, operand: Expression, clbits: Value, statement: Statement) -> None:
        qubits = require_qubits(operand(self))
        if not isinstance(clbits, Clbits):
            raise build_type_error("a bit or a classical register as the target of the measurement", clbits)
        count = len(qubits.indices)
        if count != len(clbits.indices):
            raise InvalidInputError(f"cannot measure {count} qubit(s) into {len(clbits.indices)} bit(s)")
        for number, (qubit, clbit) in enumerate(zip(qubits.indices, clbits.indices, strict=True), 1):
            self.variables.bits.measure_qubit(qubit, clbit, statement if number == count else None)

    def _run_declaration(self, statement: syntax.Declaration) -> None:
        declared, name, initializer = statement.type, statement.name, statement.initializer
        if declared.name == "qubit":
            self.symbols.declare_qubits(name, declared.evaluate_width(self))
        elif statement.modifier == "input":
            self.variables.declare_input(name, declared.evaluate_type(self))
        elif declared.name != "bit" or statement.modifier or declared.dimensions:
            value = self._evaluate_source(initializer)
            if declared.name == "stretch" and value is None:
                value = Duration(Fraction(), has_stretch=True)
            shape = [evaluate_size(size, self) for size in declared.dimensions if size is not None]
            self.variables.declare_variable(name, declared.evaluate_type(self), shape, value, bool(statement.modifier))
        elif isinstance(initializer, syntax.MeasureStatement):
            clbits = self.variables.declare_bits(name, declared.evaluate_width(self))
            self._measure_qubits(initializer.qubits, clbits, statement)
        else:
            self.variables.declare_bits(name, declared.evaluate_width(self), self._evaluate_source(initializer))

    def _run_alias(self, statement: syntax.Alias) -> None:
        value = statement.value(self)
        if not isinstance(value, Qubits | Clbits):
            raise build_type_error("a register", value)
        self.symbols.declare(statement.name, value)

    def _run_assignment(self, statement: syntax.AssignmentStatement) -> None:
        value, subscripts = statement.evaluate_assignment(self)
        self.variables.assign(statement.target.name, statement.target.position, subscripts, value)

    def _assign_value(self, target: Reference, value: Value) -> None:
        subscripts = target.evaluate_subscripts(self) if target.subscripts else ()
        self.variables.assign(target.name, target.position, subscripts, value)

    def _run_subroutine_call(self, statement: syntax.SubroutineCall) -> None:
        if len(self.symbols.scopes) == 1:
            self._loops.check_statement(statement)
        statement.call(self)

    def _run_subroutine(self, subroutine: syntax.Subroutine, arguments: list[Value]) -> Value:
        symbols, name = self.symbols, quote_text(subroutine.name)
        if len(arguments) != len(subroutine.parameters):
            raise InvalidInputError(f"{name} takes {len(subroutine.parameters)} argument(s), not {len(arguments)}")
        symbols.call_depth += 1
        check_nesting(symbols.call_depth, "subroutine calls")
        outer_scopes, symbols.scopes = symbols.scopes, [symbols.scopes[0], {}]
        for parameter, argument in zip(subroutine.parameters, arguments, strict=True):
            self._bind_parameter(parameter, argument)
        value = self._return_value if self._run_block(subroutine.body) == "return" else None
        if subroutine.return_type is not None:
            if value is None:
                raise InvalidInputError(f"{name} ends without returning a value")
            value = cast_value(subroutine.return_type.evaluate_type(self), value)
        symbols.scopes = outer_scopes
        symbols.call_depth -= 1
        return value

    def _bind_parameter(self, parameter: syntax.Parameter, argument: Value) -> None:
        declared, name, is_mutable = parameter
        if declared.name == "qubit":
            indices, size = require_qubits(argument).indices, declared.evaluate_width(self)
            if len(indices) != (1 if size is None else size):
                raise InvalidInputError(f"the parameter {quote_text(name)} cannot take {len(indices)} qubit(s)")
            self.symbols.declare(name, Qubits(indices, size is not None))
        elif declared.dimensions:
            if is_mutable and isinstance(argument, ArrayCopy):
                raise InvalidInputError(f"a slice as the mutable array {quote_text(name)} is not supported")
            shape = [None if size is None else evaluate_size(size, self) for size in declared.dimensions]
            self.variables.declare_array_reference(name, declared.evaluate_type(self), shape, argument, is_mutable)
        elif argument is None:
            raise build_type_error(f"a value for {quote_text(name)}", argument)
        elif declared.name == "bit":
            self.variables.declare_bits(name, declared.evaluate_width(self), argument)
        else:
            self.variables.declare_variable(name, declared.evaluate_type(self), (), argument)

    def _run_return(self, statement: syntax.Return) -> str:
        self._return_value = self._evaluate_source(statement.value)
        return "return"

    def _run_branch(self, statement: syntax.Branch) -> str | None:
        truths = (self._convert_condition(condition(self)) for condition, _ in statement.arms)
        return self._run_arms(truths, statement.list_bodies())

    def _run_switch(self, statement: syntax.Switch) -> str | None:
        subject = statement.subject(self)

        def match_label(label: Expression) -> Truth:
            self._builder.count_steps(10 * measure_size(subject))
            return words.convert_to_truth(apply_binary("==", subject, require_integer(label(self))))

        truths = (combine_truths("or", map(match_label, labels)) if labels else True for labels, _ in statement.arms)
        return self._run_arms(truths, statement.list_bodies())

    def _convert_condition(self, value: Value) -> Truth:
        if isinstance(value, bool):
            return value
        self._builder.count_steps(measure_size(value))
        return words.convert_to_truth(value)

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
                if jump == "return":
                    raise InvalidInputError("'return' under a condition on measured bits is not supported")
                # The loop's mask now excludes the shots that jumped.
                jump = None
            if is_last:
                break
            self._guards.negate_innermost()
        if len(self._guards) > depth:
            self._guards.truncate(depth)
        return jump

    def _run_for_loop(self, statement: syntax.ForLoop) -> str | None:
        scalar_type = None if statement.type is None else statement.type.evaluate_type(self)
        if len(self.symbols.scopes) == 1:
            self._loops.check_statement(statement)
        values = self._list_loop_values(statement.values(self))
        if len(self.symbols.scopes) > 1 and len(values) > limits.UNCHECKED_ITERATIONS:
            self._loops.check_repetitions(statement, len(values))
        loops, watcher, jump = self.measured_loops, self._loops.watch_long_loop(statement, values), None
        state = loops.enter_loop(statement, len(values))
        for value in values:
            if not state.is_measured:
                next(watcher)
            elif not loops.check_bound(state):
                break
            value_type = scalar_type or (INT if type(value) is int else get_type(value))
            variable = Variable(value_type, len(self._guards), cast_value(value_type, value))
            state.iteration_count += 1
            jump = self._run_block(statement.body, {statement.name: variable})
            if jump in ("break", "return"):
                break
            loops.finish_iteration(state)
        return loops.exit_loop(jump)

    def _list_loop_values(self, values: Value) -> Sequence[Value]:
        if isinstance(values, Clbits | Word | Sized) and get_type(values).name == "bit":
            values = [words.build_word(BOOL, (bit,)) for bit in words.list_bits(values)]
        self._builder.count_iterations(count_values(values))
        if isinstance(values, Span) and values.start is not None and values.stop is not None:
            return build_range(values.start, values.step, values.stop)
        if not isinstance(values, list):
            raise build_type_error("a range with both bounds, a set, an array or bits", values)
        return list(map(self.variables.capture_value, values))

    def _run_while_loop(self, statement: syntax.WhileLoop) -> str | None:
        watcher, long_watcher = self._loops.watch_while_loop(statement), self._loops.watch_long_loop(statement)
        loops, jump = self.measured_loops, None
        state = loops.enter_loop(statement)
        while True:
            if not state.is_measured:
                next(long_watcher)
            self._builder.count_iterations(1)
            self._builder.count_steps(statement.step_count)
            truth = self._convert_condition(statement.condition(self))
            if not isinstance(truth, bool):
                loops.apply_condition(state, truth)
            if truth is False or (state.is_measured and not loops.check_bound(state)):
                break
            if not state.is_measured:
                next(watcher)
            state.iteration_count += 1
            jump = self._run_block(statement.body)
            if jump in ("break", "return"):
                break
            loops.finish_iteration(state)
        return loops.exit_loop(jump)
