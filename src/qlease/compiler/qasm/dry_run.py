"""Counts the work of a long loop by running only its control flow, as Python bytecode.

`loops` proves from syntax that a loop exceeds a limit. One that leaves on an arbitrary test, such as `n * n == 2`, can
only be run. Here it is translated to a function that computes numbers and emits nothing, which is about
twenty times faster than the interpreter. The function's text has only generated identifiers and fixed operators.

The counts are lower bounds. A variable whose value is unknown is unbound, and the run ends when control depends on it.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Final, NamedTuple

from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.casts import cast_value, resize_angle, round_angle, round_float
from qlease.compiler.qasm.expressions import Expression, Reference, TypeSyntax, get_form
from qlease.compiler.qasm.functions import CONSTANTS, FUNCTIONS, OPERATOR_FUNCTIONS
from qlease.compiler.qasm.indexing import build_range, check_index, list_indices, select_elements
from qlease.compiler.qasm.numbers import COMPARISONS, FUNCTIONS_BY_SYMBOL
from qlease.compiler.qasm.operators import apply_binary, apply_unary
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.syntax import Statement
from qlease.compiler.qasm.values import FLOAT, INT, PLAIN_TYPES, Clbits, ScalarType, Sized, Value, Word, get_type
from qlease.compiler.qasm.work_bounds import Work, can_leave, list_written_names, walk_statements
from qlease.model.errors import InvalidInputError

# A longer loop is not translated.
_MAX_STEP_COUNT: Final = 50_000
# A larger value counts as unknown, so that every step stays short.
_MAX_MAGNITUDE: Final = 1 << 256
_PYTHON_OPERATORS: Final = {symbol: symbol for symbol in ("+", "-", *COMPARISONS)} | {"&&": "and", "||": "or"}
_EVALUATION_ERRORS: Final = (InvalidInputError, ArithmeticError, ValueError, TypeError)

Loop = syntax.ForLoop | syntax.WhileLoop


class _UnknownValueError(ValueError):
    """An expression has no translation."""


class _Term(NamedTuple):
    """`code` gives a plain number or an angle's bits. `sample` has its OpenQASM type, and a constant's value."""

    code: str
    sample: Value
    is_constant: bool = False


class _Local(NamedTuple):
    identifier: str
    type: ScalarType


class _Elements:
    """The array elements that a dry run has assigned, by the identity of their list, which several names may share."""

    def __init__(self) -> None:
        self._values: dict[tuple[int, int], Value] = {}

    def read_element(self, array: Any, *indices: int) -> Value:
        row, index = _locate_element(array, indices)
        value = self._values.get((id(row), index))
        return _unwrap_number(row[index]) if value is None else value

    def write_element(self, value: float, array: Any, *indices: int) -> None:
        if not abs(value) < _MAX_MAGNITUDE:
            raise OverflowError
        row, index = _locate_element(array, indices)
        self._values[id(row), index] = value


def _locate_element(array: Any, indices: Sequence[int]) -> tuple[list[Value], int]:
    for index in indices[:-1]:
        array = array[check_index(index, len(array))]
    return array, check_index(indices[-1], len(array))


def count_loop_work(
    loop: Loop,
    values: Sequence[Value],
    symbols: SymbolTable,
    read_bits: Callable[[Clbits], Value],
    bound_leaf: Callable[[Statement], Work],
    limit: Work,
) -> Work:
    """Return the work of the rest of `loop`, or of its start until that exceeds `limit`.

    `values` are those that remain of a `for` loop. `bound_leaf` gives the work of a statement without a block.
    """
    if _count_steps([loop]) > _MAX_STEP_COUNT:
        return Work()
    try:
        return Work(*_Translator(symbols, read_bits, bound_leaf, limit).build_function(loop, values)())
    except (SyntaxError, RecursionError, MemoryError):
        # Python's limits on nesting are lower than those of the source.
        return Work()


def _count_steps(body: list[Statement]) -> int:
    return sum(statement.step_count for statement in walk_statements(body))


def _unwrap_number(value: Value) -> Value:
    if isinstance(value, Sized):
        return value.value
    if type(value) not in PLAIN_TYPES:
        raise _UnknownValueError
    return value


def _build_term(code: str, result: Value) -> _Term:
    """Return the term that wraps `code` to the type of `result`."""
    _unwrap_number(result)
    name, width = scalar_type = get_type(result)
    if width and name == "float":
        code = f"round_float({code}, {width})"
    elif width:
        offset = 1 << width >> 1 if name == "int" else 0
        code = f"(({code}) + {offset} & {(1 << width) - 1}) - {offset}"
    return _Term(f"({code})", cast_value(scalar_type, 1))


class _ConstantScope:
    """Lets the interpreter evaluate an expression whose names `find_symbol` resolves to constants."""

    def __init__(self, find_symbol: Callable[[str], Value | Variable]) -> None:
        self._find_symbol = find_symbol

    def get_value(self, name: str, position: int) -> Value:
        if not (isinstance(symbol := self._find_symbol(name), Variable) and symbol.is_constant):
            raise _UnknownValueError
        return symbol.value

    def read_bits(self, clbits: Clbits) -> Value:
        raise _UnknownValueError

    def run_call(self, callee: Any, arguments: list[Value]) -> Value:
        raise _UnknownValueError


def _select_bits(positions: Sequence[int], number: int) -> int:
    if isinstance(positions, range) and positions.step == 1:
        return number >> positions.start & (1 << len(positions)) - 1
    return sum((number >> position & 1) << index for index, position in enumerate(positions))


def _format_unbinding(identifier: str | None) -> str:
    return f"{identifier} = 0; del {identifier}"


class _Translator:
    """`_scopes` maps each name to its local variable, or to None if its value is never known.

    `_callers` lists the subroutines that are being translated, each to a function in `_function_lines`.
    """

    def __init__(
        self,
        symbols: SymbolTable,
        read_bits: Callable[[Clbits], Value],
        bound_leaf: Callable[[Statement], Work],
        limit: Work,
    ) -> None:
        self._symbols = symbols
        self._read_bits = read_bits
        # The `bit` variables that the loop assigns, or None if it declares an alias, which can assign any.
        self._written_bits: dict[str, Clbits] | None = None
        self._bound_leaf = bound_leaf
        self._limit_test = " or ".join(f"{name} > {count}" for name, count in limit._asdict().items())
        self._arguments: dict[str, Any] = {}
        self._scopes: list[dict[str, _Local | None]] = [{}]
        self._lines: list[str] = []
        self._function_lines: list[str] = []
        self._callers: list[syntax.Subroutine] = []
        self._subroutine_step_count = 0
        self._elements: str | None = None
        self._constants = _ConstantScope(self._find_outer_symbol)

    def build_function(self, loop: Loop, values: Sequence[Value]) -> Callable[[], tuple[int, int, int]]:
        statements = list(walk_statements([loop]))
        if not any(isinstance(statement, syntax.Alias) for statement in statements):
            symbols = {name: self._symbols.get_symbol(name) for item in statements for name in list_written_names(item)}
            self._written_bits = {name: symbol for name, symbol in symbols.items() if isinstance(symbol, Clbits)}
        # A subroutine can change an array.
        self._elements = None if loop.has_calls else self._add_argument(_Elements())
        with self._open_block("try:"):
            if isinstance(loop, syntax.WhileLoop):
                self._add_statement(loop)
            elif isinstance(values, range):
                self._add_for_loop(loop, self._add_argument(values))
        self._add_line(f"except {self._add_argument((NameError, *_EVALUATION_ERRORS))}: pass")
        self._add_line("return operations, iterations, steps")
        arguments, namespace = self._arguments | Work()._asdict(), dict[str, Any](round_float=round_float)
        exec("\n".join([f"def count_work({', '.join(arguments)}):", *self._function_lines, *self._lines]), namespace)
        return lambda: namespace["count_work"](**arguments)

    def _add_argument(self, value: object) -> str:
        self._arguments[identifier := f"v{len(self._arguments)}"] = value
        return identifier

    def _add_line(self, line: str) -> None:
        self._lines.append(" " * len(self._scopes) + line)

    @contextlib.contextmanager
    def _open_block(self, header: str) -> Iterator[None]:
        self._add_line(header)
        self._scopes.append({})
        self._add_line("pass")
        yield
        self._scopes.pop()

    def _add_body(self, body: list[Statement]) -> None:
        work = Work()
        for statement in body:
            work = work.add(Work(steps=statement.step_count))
            if not statement.list_bodies():
                work = work.add(self._bound_leaf(statement))
            if statement is body[-1] or can_leave([statement], ("break", "continue")):
                self._add_line("; ".join(f"{name} += {count}" for name, count in work._asdict().items() if count))
                work = Work()
            self._add_statement(statement)

    def _add_statement(self, statement: Statement) -> None:
        """Each case translates its expressions before it opens a block, so an error leaves no partial one."""
        try:
            match statement:
                case syntax.Jump():
                    self._add_line("break" if statement.keyword == "break" else "continue")
                case syntax.Branch():
                    self._add_arms([(functools.partial(self._translate, test), body) for test, body in statement.arms])
                case syntax.Switch():
                    self._add_switch(statement)
                case syntax.Return() if self._callers and callable(statement.value):
                    return_type = self._evaluate_number_type(self._callers[-1].return_type)
                    self._add_line(f"return {self._convert_term(return_type, self._translate(statement.value)).code}")
                case syntax.BlockStatement():
                    with self._open_block("if True:"):
                        self._add_body(statement.body)
                case syntax.WhileLoop():
                    with self._open_block(f"while {self._translate(statement.condition).code}:"):
                        self._add_line(f"iterations += 1; steps += {statement.step_count}")
                        self._add_iteration(statement)
                case syntax.ForLoop():
                    self._add_line(f"values = {self._translate_range(statement.values)}; iterations += len(values)")
                    self._add_for_loop(statement, "values")
                case syntax.AssignmentStatement() if not statement.target.subscripts:
                    self._assign_term(self._find_local(statement.target.name), self._translate(statement.value))
                case syntax.AssignmentStatement():
                    self._assign_element(statement.target, self._translate(statement.value))
                # A `bit` can change under another name.
                case syntax.Declaration() if statement.type.name != "bit" and callable(statement.initializer):
                    term = self._translate(statement.initializer)
                    self._declare_local(statement.name, self._evaluate_type(statement.type), term)
                case _:
                    raise _UnknownValueError
        except _EVALUATION_ERRORS:
            if isinstance(statement, syntax.Declaration | syntax.Alias):
                self._scopes[-1][statement.name] = None
            else:
                self._skip_statements([statement])

    def _skip_statements(self, body: list[Statement]) -> None:
        """Unbind the variables that `body` may assign, or end the run if it may leave its block."""
        if can_leave(body, ("break", "continue")):
            self._add_line("raise NameError")
        for statement in walk_statements(body):
            for name in list_written_names(statement):
                if self._find_array(name):
                    self._add_line(_format_unbinding(self._elements))
                with contextlib.suppress(_UnknownValueError):
                    self._add_line(_format_unbinding(self._find_local(name).identifier))

    def _add_arms(self, arms: Sequence[tuple[Callable[[], _Term], list[Statement]]]) -> None:
        """Each arm has a function that translates its condition, and a body."""
        for index, (translate_condition, body) in enumerate(arms):
            keyword = "elif" if index else "if"
            try:
                code = translate_condition().code
            except _EVALUATION_ERRORS:
                with self._open_block(f"{keyword} True:"):
                    self._skip_statements([statement for _, skipped in arms[index:] for statement in skipped])
                return
            with self._open_block(f"{keyword} {code}:"):
                self._add_body(body)

    def _add_switch(self, switch: syntax.Switch) -> None:
        term = self._translate(switch.subject)
        subject = _Term(self._add_argument(None), term.sample)
        self._add_line(f"{subject.code} = {term.code}")

        def translate_labels(labels: list[Expression]) -> _Term:
            tests = (self._apply_operator("==", subject, self._translate(label)).code for label in labels)
            return _Term(" or ".join(tests) or "True", True)

        self._add_arms([(functools.partial(translate_labels, labels), body) for labels, body in switch.arms])

    def _translate_call(self, subroutine: syntax.Subroutine, arguments: list[Expression]) -> _Term:
        """Each call gets its own function, because the arguments that are known differ."""
        return_type = self._evaluate_number_type(subroutine.return_type)
        if self._subroutine_step_count <= _MAX_STEP_COUNT:
            self._subroutine_step_count += 1 + _count_steps(subroutine.body)
        if self._subroutine_step_count > _MAX_STEP_COUNT or any(caller is subroutine for caller in self._callers):
            raise _UnknownValueError
        codes: list[str] = []
        parameters: dict[str, _Local] = {}
        for parameter, argument in zip(subroutine.parameters, arguments, strict=True):
            with contextlib.suppress(*_EVALUATION_ERRORS):
                scalar_type = self._evaluate_number_type(parameter.type)
                codes.append(self._convert_term(scalar_type, self._translate(argument)).code)
                parameters[parameter.name] = _Local(self._add_argument(None), scalar_type)
        function, outer_state = self._add_argument(None), (self._scopes, self._lines)
        self._scopes, self._lines = [{}], []
        self._callers.append(subroutine)
        try:
            with self._open_block(f"def {function}({', '.join(local.identifier for local in parameters.values())}):"):
                self._add_line(f"nonlocal {', '.join(Work._fields)}")
                self._scopes[-1].update(dict.fromkeys(parameter.name for parameter in subroutine.parameters))
                for name, (identifier, scalar_type) in parameters.items():
                    self._declare_local(name, scalar_type, _Term(identifier, cast_value(scalar_type, 1)))
                self._add_body(subroutine.body)
                self._add_line("raise NameError")
            self._function_lines += self._lines
        finally:
            self._callers.pop()
            self._scopes, self._lines = outer_state
        return _build_term(f"{function}({', '.join(codes)})", cast_value(return_type, 1))

    def _find_outer_symbol(self, name: str) -> Value | Variable:
        """Return what was declared as `name` before the loop, unless a declaration of the translated code hides it."""
        if any(name in scope for scope in self._scopes[1:]):
            raise _UnknownValueError
        return self._symbols.scopes[0].get(name) if self._callers else self._symbols.get_symbol(name)

    def _evaluate_type(self, type_syntax: TypeSyntax) -> ScalarType:
        if type_syntax.dimensions:
            raise _UnknownValueError
        return type_syntax.evaluate_type(self._constants)

    def _evaluate_number_type(self, type_syntax: TypeSyntax | None) -> ScalarType:
        """Return the type of a subroutine's parameter or result, if that is a number whose width has no name."""
        if type_syntax is None or type_syntax.dimensions or type_syntax.name not in ("int", "uint", "float", "bool"):
            raise _UnknownValueError
        return type_syntax.evaluate_type(_ConstantScope(lambda _: None))

    def _translate_size(self, operand: Expression, *dimensions: Expression) -> _Term:
        """No assignment changes the size of an array."""
        match get_form(operand):
            case ("name", name) if isinstance(symbol := self._find_outer_symbol(name), Variable):
                if isinstance(symbol.value, list):
                    size = FUNCTIONS["sizeof"][1](symbol.value, *(item(self._constants) for item in dimensions))
                    return _Term(self._add_argument(_unwrap_number(size)), size, is_constant=True)
        raise _UnknownValueError

    def _find_array(self, name: str) -> Variable | None:
        """Return the array that `name` is, if it was declared before the loop and its elements can be followed."""
        symbol = self._symbols.get_symbol(name)
        is_visible = self._elements is not None and not any(name in scope for scope in self._scopes)
        return symbol if is_visible and isinstance(symbol, Variable) and isinstance(symbol.value, list) else None

    def _translate_element(self, reference: Reference) -> tuple[ScalarType, str]:
        """Return the type of an array's element, and the arguments that `_Elements` takes for it."""
        if (array := self._find_array(reference.name)) is None:
            raise _UnknownValueError
        indices, element = [index for subscript in reference.subscripts for index in subscript], array.value
        for _ in indices:
            if not isinstance(element, list) or not element:
                raise _UnknownValueError
            element = element[0]
        if isinstance(element, list):
            raise _UnknownValueError
        codes = (self._translate(index).code for index in indices)
        return array.type, ", ".join([self._add_argument(array.value), *codes])

    def _assign_element(self, target: Reference, term: _Term) -> None:
        scalar_type, arguments = self._translate_element(target)
        code = self._convert_term(scalar_type, term).code
        with self._open_block("try:"):
            self._add_line(f"{self._elements}.write_element({code}, {arguments})")
        self._add_line(
            f"except {self._add_argument((NameError, *_EVALUATION_ERRORS))}: {_format_unbinding(self._elements)}"
        )

    def _add_for_loop(self, loop: syntax.ForLoop, values: str) -> None:
        identifier = self._add_argument(None)
        with self._open_block(f"for {identifier} in {values}:"):
            self._scopes[-1][loop.name] = None if loop.type else _Local(identifier, INT)
            if loop.type:
                with contextlib.suppress(*_EVALUATION_ERRORS):
                    self._declare_local(loop.name, self._evaluate_type(loop.type), _Term(identifier, 1))
            self._add_iteration(loop)

    def _add_iteration(self, loop: Loop) -> None:
        self._add_line(f"if {self._limit_test}: raise OverflowError")
        self._add_body(loop.body)

    def _declare_local(self, name: str, scalar_type: ScalarType, term: _Term) -> None:
        self._assign_term(local := _Local(self._add_argument(None), scalar_type), term)
        self._scopes[-1][name] = local

    def _assign_term(self, local: _Local, term: _Term) -> None:
        name, code = local.identifier, self._convert_term(local.type, term).code
        with self._open_block("try:"):
            self._add_line(f"if not -{_MAX_MAGNITUDE} < ({name} := {code}) < {_MAX_MAGNITUDE}: del {name}")
        self._add_line(f"except NameError: {_format_unbinding(name)}")

    def _find_local(self, name: str) -> _Local:
        scope = next((scope for scope in reversed(self._scopes) if name in scope), self._scopes[0])
        symbol = self._symbols.scopes[0].get(name) if self._callers else self._symbols.get_symbol(name)
        if symbol is None and name in CONSTANTS:
            symbol = Variable(FLOAT, 0, CONSTANTS[name], is_constant=True)
        if name not in scope and isinstance(symbol, Variable) and (symbol.is_constant or not self._callers):
            scope[name] = _Local(self._add_argument(_unwrap_number(symbol.value)), symbol.type)
        if name not in scope and isinstance(symbol, Clbits) and not self._callers:
            scope[name] = self._create_bit_local(name, symbol)
        if (local := scope.get(name)) is None:
            raise _UnknownValueError
        return local

    def _create_bit_local(self, name: str, clbits: Clbits) -> _Local | None:
        """Return the local of a `bit` variable, unless it is measured or the loop can change it under another name."""
        if self._written_bits is None or isinstance(value := self._read_bits(clbits), Clbits | Word):
            return None
        indices = set(clbits.indices)
        if any(other != name and not indices.isdisjoint(bits.indices) for other, bits in self._written_bits.items()):
            return None
        return _Local(self._add_argument(_unwrap_number(value)), get_type(clbits))

    def _convert_term(self, target: ScalarType, term: _Term) -> _Term:
        if (source := get_type(term.sample)) == target != INT:
            return term
        code = term.code
        if source.name == target.name == "angle":
            code = f"{self._add_argument(resize_angle)}({code}, {source.width}, {target.width})"
        elif source.name == "angle" and target.name == "float":
            code = f"{math.tau!r} * ({code} / (1 << {source.width}))"
        elif target.name == "angle" and source.name != "bit":
            code = f"{self._add_argument(round_angle)}({code}, {target.width})"
        function = target.name if target.name in ("bool", "float") else "int"
        return _build_term(f"{function}({code})", cast_value(target, 1))

    def _translate_range(self, expression: Expression) -> str:
        match get_form(expression):
            case ("span", bounds) if all(bounds):
                start, *steps, stop = (self._translate(bound).code for bound in bounds)
                return f"{self._add_argument(build_range)}({start}, {steps[0] if steps else 1}, {stop})"
        raise _UnknownValueError

    def _translate(self, expression: Expression) -> _Term:
        match get_form(expression):
            case ("constant", value):
                return _Term(self._add_argument(_unwrap_number(value)), value, is_constant=True)
            case ("name", name):
                return self._translate_name(name)
            case ("selection", operand, [[index]]):
                return self._translate_bit(self._translate(operand), index)
            case ("element", Reference(name=name, subscripts=[[index]])) if not self._find_array(name):
                return self._translate_bit(self._translate_name(name), index)
            case ("element", reference):
                scalar_type, location = self._translate_element(reference)
                return _build_term(f"{self._elements}.read_element({location})", cast_value(scalar_type, 1))
            case ("subroutine", subroutine, arguments):
                return self._translate_call(subroutine, arguments)
            case ("cast", target, operand):
                return self._convert_term(self._evaluate_type(target), self._translate(operand))
            case ("unary", symbol, operand):
                term = self._translate(operand)
                result = apply_unary(symbol, term.sample)
                operator = "" if symbol == "+" else "not " if isinstance(result, bool) else symbol
                return _build_term(operator + term.code, result)
            case ("chain", first, others):
                term = self._translate(first)
                for symbol, _, operand in others:
                    term = self._apply_operator(symbol, term, self._translate(operand))
                return term
            case ("sizeof", arguments):
                return self._translate_size(*arguments)
            case ("call", name, arguments):
                return self._apply_function(name, list(map(self._translate, arguments)))
        raise _UnknownValueError

    def _apply_function(self, name: str, terms: list[_Term]) -> _Term:
        if name in OPERATOR_FUNCTIONS:
            return self._apply_operator(OPERATOR_FUNCTIONS[name], *terms)
        function, width = FUNCTIONS[name][1], get_type(terms[0].sample).width
        result, bits = function(*(term.sample for term in terms)), f"({terms[0].code} & (1 << {width}) - 1)"
        if name == "popcount":
            code = f"{bits if width else terms[0].code}.bit_count()"
        elif name in ("rotl", "rotr"):
            # The product is two adjacent copies of the bits.
            code = f"{bits} * ((1 << {width}) + 1) >> {'-' if name == 'rotl' else ''}{terms[1].code} % {width}"
        else:
            code = f"{self._add_argument(function)}({self._convert_term(FLOAT, terms[0]).code})"
        return _build_term(code, result)

    def _translate_name(self, name: str) -> _Term:
        local = self._find_local(name)
        return _Term(local.identifier, cast_value(local.type, 1))

    def _translate_bit(self, number: _Term, index: Expression) -> _Term:
        """Return one bit of the integer `number`, or a slice with constant bounds."""
        width = get_type(number.sample).width
        if width and get_form(index)[:1] == ("span",):
            positions = list_indices(span := index(self._constants), width)
            select_bits = self._add_argument(functools.partial(_select_bits, positions))
            return _build_term(f"{select_bits}({number.code})", select_elements(number.sample, [span]))
        result = select_elements(number.sample, [0])
        position = self._translate(index).code
        if width:
            position = f"{self._add_argument(check_index)}({position}, {width})"
        return _build_term(f"{number.code} >> {position} & 1 == 1", result)

    def _apply_operator(self, symbol: str, left: _Term, right: _Term) -> _Term:
        unsized = [term for term in (left, right) if not isinstance(term.sample, Sized)]
        # The type of these results depends on the operands' values.
        if len(unsized) == 1 and symbol in ("&", "|", "^") and not unsized[0].is_constant:
            raise _UnknownValueError
        if len(unsized) < 2 and symbol == "**" and not right.is_constant:
            raise _UnknownValueError
        result = apply_binary(symbol, left.sample, right.sample)
        if symbol not in ("&&", "||", "<<", ">>"):
            left, right = self._convert_operands(symbol, [left, right], get_type(result))
        if symbol not in _PYTHON_OPERATORS:
            code = f"{self._add_argument(FUNCTIONS_BY_SYMBOL.get(symbol))}({left.code}, {right.code})"
        else:
            code = f"{left.code} {_PYTHON_OPERATORS[symbol]} {right.code}"
        return _build_term(f"not not ({code})" if symbol in ("&&", "||") else code, result)

    def _convert_operands(self, symbol: str, terms: list[_Term], result_type: ScalarType) -> list[_Term]:
        """Convert `terms` to the float or angle type in which `apply_binary` computes, if it has one."""
        types = [get_type(term.sample) for term in terms]
        if result_type.name == "float":
            common = result_type
        elif angle_types := [item for item in types if item.name == "angle"]:
            if len(angle_types) == 1 and symbol not in ("+", "-", *COMPARISONS):
                return terms
            common = max(angle_types)
        elif float_types := [item for item in types if item.name == "float"]:
            common = FLOAT if FLOAT in float_types else max(float_types)
        else:
            return terms
        return [self._convert_term(common, term) for term in terms]
