"""Parses OpenQASM expressions into closures that evaluate them."""

from collections.abc import Callable
from typing import Any, Protocol

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder, check_limit, check_nesting
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm import operators
from qlease.compiler.qasm.lexer import Lexer
from qlease.compiler.qasm.values import (
    Span,
    Value,
    cast_value,
    measure_size,
    require_integer,
    require_number,
    select_elements,
)
from qlease.model.errors import InvalidInputError

REAL_TYPES = frozenset({"float", "angle"})
CLASSICAL_TYPES = REAL_TYPES | {"bit", "bool", "int", "uint"}
# Expansion steps per element of an operand that is not a plain number.
_ELEMENT_STEPS = 10


class Scope(Protocol):
    """Resolves the identifiers of an expression."""

    def get_value(self, name: str, position: int) -> Value: ...


Expression = Callable[[Scope], Value]


def evaluate_width(width: Expression | None, scope: Scope) -> int | None:
    """Return the size of a register or the width of a type, if there is one."""
    if width is None:
        return None
    value = require_integer(width(scope))
    if value < 0:
        raise InvalidInputError("a size must not be negative")
    return value


class ExpressionParser:
    """A precedence-climbing parser. `names` collects (identifier, position) until its user clears it."""

    def __init__(self, lexer: Lexer, version: int, builder: CircuitBuilder) -> None:
        self.names: list[tuple[str, int]] = []
        self._lexer = lexer
        self._version = version
        self._builder = builder
        self._integer_operators = operators.VERSION_2_OPERATORS if version == 2 else operators.BINARY_OPERATORS
        self._real_operators = self._integer_operators | ({} if version == 2 else {"/": (10, operators.divide_exactly)})
        self._operators = self._integer_operators
        self._depth = 0

    def parse_expression(self, is_real: bool = False) -> Expression:
        """Parse a whole expression. `is_real` says that it is an angle or another floating-point value."""
        outer_operators = self._operators
        self._operators = self._real_operators if is_real else self._integer_operators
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

    def parse_operand(self) -> Expression:
        """Parse an identifier or a physical qubit, with its indices."""
        lexer = self._lexer
        if lexer.kind not in ("name", "physical"):
            raise lexer.build_error("an operand")
        position = lexer.position
        return self.parse_reference(lexer.advance(), position)

    def parse_reference(self, name: str, position: int) -> Expression:
        """Parse the indices that follow the identifier `name`."""
        self.names.append((name, position))
        indices = []
        while self._lexer.accept("["):
            indices.append(self.parse_index())
            self._lexer.expect("]")
        if not indices:
            return lambda scope: scope.get_value(name, position)

        def evaluate_reference(scope: Scope) -> Value:
            value = scope.get_value(name, position)
            for index in indices:
                selector = index(scope)
                try:
                    value = select_elements(value, selector)
                except InvalidInputError as error:
                    raise SourceError(f"{quote_text(name)}: {error}", position) from None
                if not isinstance(selector, int):
                    self._builder.count_steps(measure_size(value))
            return value

        return evaluate_reference

    def parse_index(self) -> Expression:
        """Parse an integer, a set or a range."""
        lexer = self._lexer
        if self._version == 2 and lexer.text == "-":
            raise lexer.build_error("an index of 0 or more")
        bounds: list[Expression | None] = []
        while not bounds or (len(bounds) < 3 and lexer.accept(":")):
            bounds.append(None if lexer.text in (":", "]") else self.parse_expression())
        if len(bounds) == 1:
            if bounds[0] is None:
                raise lexer.build_error("an index")
            return bounds[0]

        def evaluate_span(scope: Scope) -> Value:
            start, *middle, stop = (None if bound is None else require_integer(bound(scope)) for bound in bounds)
            return Span(start, 1 if not middle or middle[0] is None else middle[0], stop)

        return evaluate_span

    def parse_alias(self) -> Expression:
        """Parse operands that are joined by `++`."""
        first = self.parse_operand()
        others = []
        while self._lexer.accept("++"):
            others.append(self.parse_operand())

        def evaluate_alias(scope: Scope) -> Value:
            value = first(scope)
            for operand in others:
                value = self._count_elements(operators.concatenate_registers(value, operand(scope)))
            return value

        return evaluate_alias

    def build_operation(self, symbol: str, left: Expression, right: Expression) -> Expression:
        """Return the expression `left symbol right`."""
        return self._build_chain(left, [(symbol, self._integer_operators[symbol][1], right)])

    def _count_elements(self, value: Value) -> Value:
        self._builder.count_steps(_ELEMENT_STEPS * measure_size(value))
        return value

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
            symbol = self._lexer.advance()
            precedence, function = entry
            is_power = precedence > operators.UNARY_PRECEDENCE
            right = self._parse_nested(precedence - 1) if is_power else self._parse_binary(precedence)
            terms.append((symbol, function, right))
        return self._build_chain(first, terms) if terms else first

    def _build_chain(
        self, first: Expression, terms: list[tuple[str, Callable[[Any, Any], Value], Expression]]
    ) -> Expression:
        def evaluate_chain(scope: Scope) -> Value:
            left = first(scope)
            for symbol, function, operand in terms:
                if isinstance(left, int) and symbol in ("&&", "||") and bool(left) == (symbol == "||"):
                    left = bool(left)
                    continue
                right = operand(scope)
                if isinstance(left, int | float) and isinstance(right, int | float):
                    left = function(left, right)
                else:
                    left = operators.apply_to_measured(symbol, self._count_elements(left), self._count_elements(right))
            return left

        return evaluate_chain

    def _parse_unary(self) -> Expression:
        if self._lexer.text not in ("-", "+", "!", "~"):
            return self._parse_primary()
        symbol = self._lexer.advance()
        operand = self._parse_nested(operators.UNARY_PRECEDENCE)
        if symbol in "+-":
            return lambda scope: operators.apply_unary(symbol, operand(scope))
        return lambda scope: operators.apply_unary(symbol, self._count_elements(operand(scope)))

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
        if lexer.kind in ("number", "string") or (self._version == 3 and lexer.text in ("true", "false")):
            value = self._parse_literal()
            return lambda _: value
        if lexer.kind != "name":
            raise lexer.build_error("an expression")
        name = lexer.advance()
        if self._version == 3 and name in CLASSICAL_TYPES:
            return self._parse_cast(name)
        if lexer.accept("("):
            return self._parse_call(name, position)
        return self.parse_reference(name, position)

    def _parse_literal(self) -> int | float:
        lexer = self._lexer
        text = lexer.text
        check_limit(len(text), limits.MAX_INTEGER_BITS, "characters in a number")
        value: int | float
        try:
            if lexer.kind == "name":
                value = text == "true"
            elif lexer.kind == "string":
                value = int(text[1:-1], 2)
            elif text[1:2] in ("x", "X", "b", "B", "o"):
                value = int(text, 0)
            else:
                value = int(text) if text.replace("_", "").isdecimal() else float(text)
        except ValueError:
            raise lexer.build_error("a number or a string of bits") from None
        if isinstance(value, int):
            check_limit(value.bit_length(), limits.MAX_INTEGER_BITS, "bits in an integer")
        lexer.advance()
        return value

    def _parse_cast(self, type_name: str) -> Expression:
        width = self.parse_designator()
        self._lexer.expect("(")
        operand = self.parse_expression(is_real=type_name in REAL_TYPES)
        self._lexer.expect(")")
        return lambda scope: cast_value(type_name, evaluate_width(width, scope), self._count_elements(operand(scope)))

    def _parse_call(self, name: str, position: int) -> Expression:
        arguments = self._lexer.parse_list(lambda: self._parse_nested(0), ")")
        if name == "sizeof" and len(arguments) == 1:
            return lambda scope: measure_size(arguments[0](scope))
        if name not in operators.FUNCTIONS:
            raise SourceError(f"the function {quote_text(name)} is not defined", position)
        argument_count, function = operators.FUNCTIONS[name]
        if len(arguments) != argument_count:
            raise SourceError(f"{name} takes {argument_count} argument(s), not {len(arguments)}", position)
        return lambda scope: function(*(require_number(argument(scope)) for argument in arguments))
