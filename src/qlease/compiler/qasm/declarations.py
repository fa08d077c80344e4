"""Parses OpenQASM's types and the declarations of registers, variables, gates and subroutines."""

from collections.abc import Callable, Container

from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expression_parser import ExpressionParser
from qlease.compiler.qasm.expressions import CLASSICAL_TYPES, REAL_TYPES, Expression, TypeSyntax
from qlease.compiler.qasm.functions import FUNCTIONS
from qlease.compiler.qasm.lexer import Lexer
from qlease.compiler.qasm.syntax import Statement

_MAX_DIMENSIONS = 7


class DeclarationParser:
    """`real_variables` names the variables last declared as floats or angles. `subroutine` is the one being parsed."""

    def __init__(self, lexer: Lexer, expressions: ExpressionParser, parse_body: Callable[[], list[Statement]]) -> None:
        self.real_variables: set[str] = set()
        self.subroutine: syntax.Subroutine | None = None
        self._lexer = lexer
        self._expressions = expressions
        self._parse_body = parse_body

    def parse_gate(self, keywords: Container[str]) -> Statement:
        """Parse a `gate` or `opaque` statement, whose name must not be in `keywords`."""
        lexer = self._lexer
        is_opaque = lexer.advance() == "opaque"
        if lexer.text in keywords:
            raise lexer.build_error("a gate name that is not a keyword")
        name = lexer.expect_name()
        parameter_names = lexer.parse_list(lexer.expect_name, ")") if lexer.accept("(") else []
        qubit_names = [lexer.expect_name()] if lexer.text != "{" else []
        while lexer.accept(","):
            qubit_names.append(lexer.expect_name())
        if is_opaque:
            lexer.expect(";")
        body = None if is_opaque else self.parse_braces()
        return syntax.GateDeclaration(name, parameter_names, qubit_names, body, self._expressions.names)

    def parse_braces(self) -> list[Statement]:
        if self._lexer.text != "{":
            raise self._lexer.build_error("'{'")
        return self._parse_body()

    def parse_register(self) -> Statement:
        declaration = syntax.Declaration(*self._parse_typed_name())
        self._lexer.expect(";")
        return declaration

    def parse_variable(self) -> Statement:
        lexer = self._lexer
        modifier = lexer.advance() if lexer.text in ("const", "input", "output") else ""
        if modifier and lexer.text not in (*CLASSICAL_TYPES, "array"):
            raise lexer.build_error("a classical type")
        if modifier == "input" and lexer.text in ("array", "duration", "stretch"):
            raise lexer.build_error("a numeric type for the input")
        type_syntax, name = self._parse_typed_name()
        if None in type_syntax.dimensions:
            raise lexer.build_error("an array with a size in each dimension")
        initializer = None
        if modifier == "const" or (lexer.text == "=" and type_syntax.name != "qubit" and modifier != "input"):
            lexer.expect("=")
            initializer = self.parse_value(type_syntax, can_measure=modifier != "const")
        lexer.expect(";")
        return syntax.Declaration(type_syntax, name, initializer, "" if modifier == "output" else modifier)

    def parse_value(self, type_syntax: TypeSyntax, can_measure: bool = True) -> Expression | syntax.MeasureStatement:
        """Parse an expression of the type `type_syntax`, or a measurement."""
        if can_measure and self._lexer.accept("measure"):
            return syntax.MeasureStatement(self._expressions.parse_operand(), None)
        return self._expressions.parse_expression(is_real=type_syntax.name in REAL_TYPES)

    def parse_alias(self) -> Statement:
        self._lexer.advance()
        name = self._lexer.expect_name()
        self._lexer.expect("=")
        value = self._expressions.parse_alias()
        self._lexer.expect(";")
        return syntax.Alias(name, value)

    def parse_subroutine(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        position, name = lexer.position, lexer.expect_name()
        if name in self._expressions.subroutines or name in FUNCTIONS:
            raise SourceError(f"the function {quote_text(name)} is already defined", position)
        outer_real_variables = self.real_variables.copy()
        lexer.expect("(")
        parameters = lexer.parse_list(self._parse_parameter, ")")
        return_type = self.parse_scalar_type() if lexer.accept("->") else None
        subroutine = self.subroutine = syntax.Subroutine(name, parameters, return_type, [])
        self._expressions.subroutines[name] = subroutine
        subroutine.body = self.parse_braces()
        self.subroutine, self.real_variables = None, outer_real_variables
        return subroutine

    def parse_scalar_type(self) -> TypeSyntax:
        if self._lexer.text not in CLASSICAL_TYPES:
            raise self._lexer.build_error("one of the supported types " + ", ".join(sorted(CLASSICAL_TYPES)))
        return TypeSyntax(self._lexer.advance(), self._expressions.parse_designator())

    def _parse_parameter(self) -> syntax.Parameter:
        is_mutable = self._lexer.text in ("readonly", "const", "mutable") and self._lexer.advance() == "mutable"
        return syntax.Parameter(*self._parse_typed_name(), is_mutable)

    def _parse_typed_name(self) -> tuple[TypeSyntax, str]:
        lexer = self._lexer
        if lexer.text in ("qreg", "creg"):
            type_name, name = "qubit" if lexer.advance() == "qreg" else "bit", lexer.expect_name()
            return TypeSyntax(type_name, self._expressions.parse_designator()), name
        if lexer.accept("qubit"):
            type_syntax = TypeSyntax("qubit", self._expressions.parse_designator())
        else:
            type_syntax = self._parse_array_type() if lexer.accept("array") else self.parse_scalar_type()
        name = lexer.expect_name()
        (self.real_variables.add if type_syntax.name in REAL_TYPES else self.real_variables.discard)(name)
        return type_syntax, name

    def _parse_array_type(self) -> TypeSyntax:
        lexer = self._lexer
        lexer.expect("[")
        element_type = self.parse_scalar_type()
        lexer.expect(",")
        dimensions: list[Expression | None]
        if lexer.accept("#"):
            lexer.expect("dim")
            lexer.expect("=")
            dimensions = [None] * int(lexer.advance()) if len(lexer.text) == 1 and lexer.text in "1234567" else []
            lexer.expect("]")
        else:
            dimensions = [*lexer.parse_list(self._expressions.parse_expression, "]")]
        if not 0 < len(dimensions) <= _MAX_DIMENSIONS:
            raise SourceError(f"an array must have 1 to {_MAX_DIMENSIONS} dimensions", lexer.position)
        return element_type._replace(dimensions=tuple(dimensions))
