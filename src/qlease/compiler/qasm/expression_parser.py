"""Parses OpenQASM expressions into closures that evaluate them."""

from collections.abc import Callable, Sequence
from fractions import Fraction
from typing import Any

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.limits import check_limit, check_nesting
from qlease.compiler.qasm import numbers
from qlease.compiler.qasm.casts import cast_value
from qlease.compiler.qasm.expressions import (
    CLASSICAL_TYPES,
    REAL_TYPES,
    Assignment,
    Expression,
    Reference,
    Scope,
    TypeSyntax,
    attach_form,
    build_constant,
)
from qlease.compiler.qasm.functions import FUNCTIONS
from qlease.compiler.qasm.indexing import concatenate_values, select_elements
from qlease.compiler.qasm.lexer import Lexer
from qlease.compiler.qasm.numbers import OperatorTable
from qlease.compiler.qasm.operators import apply_binary, apply_unary
from qlease.compiler.qasm.values import (
    PLAIN_TYPES,
    Clbits,
    Duration,
    ScalarType,
    Sized,
    Span,
    Value,
    get_type,
    measure_size,
    require_integer,
)
from qlease.model.errors import InvalidInputError

_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "\u00b5s": 10**6, "\u03bcs": 10**6, "ns": 10**9}
# Expansion steps per element of an operand that is not a plain number.
_ELEMENT_STEPS = 10


class ExpressionParser:
    """A precedence-climbing parser. `names` collects (identifier, position) until its user clears it.

    `subroutines` maps names to what `Scope.run_call` takes, and `parse_block` parses the block of a `durationof`.
    """

    def __init__(
        self, lexer: Lexer, version: int, builder: CircuitBuilder, parse_block: Callable[[], object], dt_s: Fraction
    ) -> None:
        self.names: list[tuple[str, int]] = []
        self.subroutines: dict[str, object] = {}
        self.call_count = 0
        self._lexer = lexer
        self._version = version
        self._builder = builder
        self._parse_block = parse_block
        self._units_per_second: dict[str, int | Fraction] = {**_UNITS_PER_SECOND, "dt": 1 / dt_s}
        self._operators = numbers.INTEGER_OPERATORS
        self._depth = 0
        self._convert_operand: Callable[[Value], Value] | None = None

    def parse_expression(self, is_real: bool = False) -> Expression:
        """Parse a whole expression. `is_real` says that it is an angle or another floating-point value."""
        if self._version == 2 and is_real:
            return self.parse_with_operators(numbers.VERSION_2_OPERATORS)
        return self.parse_with_operators(numbers.ANGLE_OPERATORS if is_real else numbers.INTEGER_OPERATORS)

    def parse_assigned_value(self, target: Reference, is_real: bool) -> Expression:
        """Parse the right side of an assignment. In OpenQASM 2 that is pytket's extension, with its own types."""
        if self._version == 2:
            self._convert_operand = _convert_to_bit if target.subscripts else _convert_to_machine_word
        expression = self.parse_expression(is_real)
        self._convert_operand = None
        return expression

    def parse_with_operators(self, operators: OperatorTable) -> Expression:
        outer_operators, self._operators = self._operators, operators
        expression = self._parse_nested(0)
        self._operators = outer_operators
        return expression

    def parse_designator(self) -> Expression | None:
        """Parse `[size]` if it is next."""
        if not self._lexer.accept("["):
            return None
        size = self.parse_expression()
        self._lexer.expect("]")
        return size

    def parse_operand(self) -> Reference:
        """Parse an identifier or a physical qubit, with its indices."""
        lexer = self._lexer
        if lexer.kind not in ("name", "physical"):
            raise lexer.build_error("an operand")
        position = lexer.position
        return self.parse_reference(lexer.advance(), position)

    def parse_reference(self, name: str, position: int) -> Reference:
        """Parse the indices that follow the identifier `name`."""
        self.names.append((name, position))
        return Reference(name, position, self._parse_subscripts(), self._builder)

    def _parse_subscripts(self) -> list[list[Expression]]:
        subscripts = []
        while self._lexer.accept("["):
            subscripts.append([self.parse_index()])
            while self._lexer.accept(","):
                subscripts[-1].append(self.parse_index())
            self._lexer.expect("]")
        return subscripts

    def _parse_selection(self, operand: Expression) -> Expression:
        """Parse the indices that follow `operand`, which is no identifier."""
        if self._version == 2 or not (subscripts := self._parse_subscripts()):
            return operand

        def evaluate_selection(scope: Scope) -> Value:
            value = operand(scope)
            for indices in subscripts:
                value = select_elements(self._count_elements(value), [index(scope) for index in indices])
            if value is None:
                raise InvalidInputError("the selected element has no value")
            return value

        return attach_form(evaluate_selection, "selection", operand, subscripts)

    def parse_index(self) -> Expression:
        """Parse an integer, a set or a range."""
        lexer = self._lexer
        if self._version == 2 and lexer.text == "-":
            raise lexer.build_error("an index of 0 or more")
        bounds: list[Expression | None] = []
        while not bounds or (len(bounds) < 3 and lexer.accept(":")):
            bounds.append(None if lexer.text in (":", "]", ",") else self.parse_expression())
        if len(bounds) == 1:
            if bounds[0] is None:
                raise lexer.build_error("an index")
            return bounds[0]

        def evaluate_span(scope: Scope) -> Value:
            start, *middle, stop = (None if bound is None else require_integer(bound(scope)) for bound in bounds)
            return Span(start, 1 if not middle or middle[0] is None else middle[0], stop)

        return attach_form(evaluate_span, "span", bounds)

    def parse_alias(self) -> Expression:
        """Parse operands that are joined by `++`."""
        first = self.parse_operand()
        others = []
        while self._lexer.accept("++"):
            others.append(self.parse_operand())

        def evaluate_alias(scope: Scope) -> Value:
            value = first(scope)
            for operand in others:
                value = self._count_elements(concatenate_values(value, operand(scope)))
            return value

        return evaluate_alias

    def parse_call(self, name: str, position: int) -> Expression:
        """Parse the arguments of a function or subroutine, after the opening parenthesis."""
        if name == "durationof":
            self.call_count += 1
            block = self._parse_block()
            self._lexer.expect(")")
            return lambda scope: scope.run_call(block, [])
        if name in self.subroutines:
            self.call_count += 1
            subroutine: Any = self.subroutines[name]
            are_real = (parameter.type.name in REAL_TYPES for parameter in subroutine.parameters)
            arguments = self._lexer.parse_list(lambda: self.parse_expression(next(are_real, False)), ")")

            def run_subroutine(scope: Scope) -> Value:
                return scope.run_call(subroutine, [argument(scope) for argument in arguments])

            return attach_form(run_subroutine, "subroutine", subroutine, arguments)
        arguments = self._lexer.parse_list(lambda: self._parse_nested(0), ")")
        if name not in FUNCTIONS:
            raise SourceError(f"the function {quote_text(name)} is not defined", position)
        argument_counts, function = FUNCTIONS[name]
        if len(arguments) not in argument_counts:
            raise SourceError(f"{name} takes {argument_counts[0]} argument(s), not {len(arguments)}", position)
        if name == "sizeof":
            return attach_form(lambda scope: function(*(item(scope) for item in arguments)), "sizeof", arguments)

        def evaluate_call(scope: Scope) -> Value:
            return self._count_elements(function(*(self._count_elements(item(scope)) for item in arguments)))

        return attach_form(evaluate_call, "call", name, arguments)

    def build_assignment(
        self, symbol: str, target: Reference, operand: Expression, is_real: bool
    ) -> tuple[Expression, Assignment]:
        """Return the value that `target symbol= operand` assigns, and the assignment. `symbol` may be empty."""
        value = self._build_update(symbol, target, operand, is_real) if symbol else operand
        if not (symbol and target.subscripts):
            return value, lambda scope: (value(scope), target.evaluate_subscripts(scope) if target.subscripts else ())

        def evaluate_element_update(scope: Scope) -> tuple[Value, Sequence[Sequence[Value]]]:
            # A subscript can call a subroutine, so the read and the write share one evaluation.
            right, subscripts = build_constant(operand(scope)), target.evaluate_subscripts(scope)
            constants = [list(map(build_constant, indices)) for indices in subscripts]
            element = Reference(target.name, target.position, constants, self._builder)
            return self._build_update(symbol, element, right, is_real)(scope), subscripts

        return value, evaluate_element_update

    def _build_update(self, symbol: str, target: Reference, operand: Expression, is_real: bool) -> Expression:
        symbol = (numbers.ANGLE_OPERATORS if is_real else numbers.INTEGER_OPERATORS)[symbol][1]
        read_target = _read_reference(target)

        def evaluate_update(scope: Scope) -> Value:
            right, left = operand(scope), read_target(scope)
            if type(right) is int and symbol in ("+", "-", "*") and not isinstance(left, int | float | Duration):
                left_type = get_type(left)
                # The result is wrapped to the target, so the constant can have its type.
                right = cast_value(left_type, right) if left_type.name in ("int", "uint") else right
            return self._apply_operator(symbol, left, right)

        return attach_form(evaluate_update, "chain", read_target, [(symbol, None, operand)])

    def _count_elements(self, value: Value) -> Value:
        if type(value) not in PLAIN_TYPES:
            self._builder.count_steps(_ELEMENT_STEPS * measure_size(value))
        return value

    def _apply_operator(self, symbol: str, left: Value, right: Value) -> Value:
        return self._count_elements(apply_binary(symbol, self._count_elements(left), self._count_elements(right)))

    def _parse_nested(self, minimum_precedence: int) -> Expression:
        check_nesting(self._depth, "expressions")
        self._depth += 1
        expression = self._parse_binary(minimum_precedence)
        self._depth -= 1
        return expression

    def _parse_binary(self, minimum_precedence: int) -> Expression:
        first = self._parse_unary()
        terms = []
        while (entry := self._operators.get(self._lexer.text)) and entry[0] > minimum_precedence:
            self._lexer.advance()
            precedence, symbol = entry
            call_count, position = self.call_count, self._lexer.position
            right = self._parse_nested(precedence - 1) if symbol == "**" else self._parse_binary(precedence)
            if symbol in ("&&", "||") and self.call_count > call_count:
                raise SourceError(f"a subroutine call after {symbol!r} is not supported; use a nested 'if'", position)
            terms.append((symbol, numbers.FUNCTIONS_BY_SYMBOL.get(symbol), right))
        return self._build_chain(first, terms) if terms else first

    def _build_chain(
        self, first: Expression, terms: Sequence[tuple[str, Callable[[Any, Any], Value] | None, Expression]]
    ) -> Expression:
        def evaluate_chain(scope: Scope) -> Value:
            left = first(scope)
            for symbol, function, operand in terms:
                if isinstance(left, int) and symbol in ("&&", "||") and bool(left) == (symbol == "||"):
                    left = bool(left)
                    continue
                right = operand(scope)
                if function and type(left) in PLAIN_TYPES and type(right) in PLAIN_TYPES:
                    left = function(left, right)
                else:
                    left = self._apply_operator(symbol, left, right)
            return left

        return attach_form(evaluate_chain, "chain", first, terms)

    def _parse_unary(self) -> Expression:
        if self._lexer.text not in ("-", "+", "!", "~"):
            return self._parse_selection(self._parse_primary())
        symbol = self._lexer.advance()
        operand = self._parse_nested(numbers.UNARY_PRECEDENCE)
        return attach_form(
            lambda scope: apply_unary(symbol, self._count_elements(operand(scope))), "unary", symbol, operand
        )

    def _parse_primary(self) -> Expression:
        lexer = self._lexer
        position = lexer.position
        if lexer.accept("("):
            inner = self._parse_nested(0)
            lexer.expect(")")
            return inner
        if lexer.accept("{"):
            elements = lexer.parse_list(lambda: self._parse_nested(0), "}")
            return lambda scope: [element(scope) for element in elements]
        if lexer.kind in ("number", "string") or lexer.text in lexer.literal_names:
            value = self._parse_literal()
            value = self._convert_operand(value) if self._convert_operand else value
            return build_constant(value)
        if lexer.kind not in ("name", "physical"):
            raise lexer.build_error("an expression")
        name = lexer.advance()
        if self._version == 3 and name in CLASSICAL_TYPES:
            return self._parse_cast(name)
        if lexer.accept("("):
            return self.parse_call(name, position)
        expression = _read_reference(self.parse_reference(name, position))
        if convert_operand := self._convert_operand:
            return lambda scope: convert_operand(expression(scope))
        return expression

    def _parse_literal(self) -> Value:
        lexer = self._lexer
        text = lexer.text
        check_limit(len(text), limits.MAX_INTEGER_BITS, "characters in a number")
        value: int | float | Sized
        try:
            if lexer.kind == "name":
                value = text == "true"
            elif lexer.kind == "string":
                digits = text[1:-1].replace("_", "")
                value = Sized(ScalarType("bit", len(digits)), int("0b" + digits if digits.isdigit() else "", 0))
            elif text[1:2] in ("x", "X", "b", "B", "o"):
                value = int(text, 0)
            else:
                value = int(text) if text.replace("_", "").isdecimal() else float(text)
        except ValueError:
            raise lexer.build_error("a number or a string of bits") from None
        if isinstance(value, int):
            check_limit(value.bit_length(), limits.MAX_INTEGER_BITS, "bits in an integer")
        lexer.advance()
        if lexer.text not in self._units_per_second or type(value) not in (int, float):
            return value
        return Duration(Fraction(repr(value)) / self._units_per_second[lexer.advance()])

    def _parse_cast(self, type_name: str) -> Expression:
        target = TypeSyntax(type_name, self.parse_designator())
        self._lexer.expect("(")
        operand = self.parse_expression(is_real=type_name in REAL_TYPES)
        self._lexer.expect(")")

        def evaluate_cast(scope: Scope) -> Value:
            return self._count_elements(cast_value(target.evaluate_type(scope), self._count_elements(operand(scope))))

        return attach_form(evaluate_cast, "cast", target, operand)


def _convert_to_bit(value: Value) -> Value:
    return bool(value) if type(value) is int and value in (0, 1) else value


def _convert_to_machine_word(value: Value) -> Value:
    return cast_value(ScalarType("uint", max(64, get_type(value).width or 0)), value)


def _read_reference(reference: Reference) -> Expression:
    name, position, is_indexed = reference.name, reference.position, bool(reference.subscripts)

    def read_value(scope: Scope) -> Value:
        value = reference(scope) if is_indexed else scope.get_value(name, position)
        if value is None:
            raise SourceError(f"this element of {quote_text(name)} has no value", position)
        return scope.read_bits(value) if type(value) is Clbits else value

    return attach_form(read_value, "element", reference) if is_indexed else attach_form(read_value, "name", name)
