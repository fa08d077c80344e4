"""Parses the statements of OpenQASM 2 and 3."""

import functools
from collections.abc import Callable

from qlease.compiler.builder import CircuitBuilder, check_nesting
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expressions import CLASSICAL_TYPES, REAL_TYPES, Expression, ExpressionParser
from qlease.compiler.qasm.lexer import Lexer
from qlease.compiler.qasm.syntax import Statement

_INCLUDES = ("qelib1.inc", "stdgates.inc")
_MODIFIERS = ("ctrl", "negctrl", "inv", "pow")
_COMPOUND_ASSIGNMENTS = ("+=", "-=", "*=", "/=", "%=", "**=", "&=", "|=", "^=", "<<=", ">>=")
_GLOBAL_KEYWORDS = ("include", "gate", "opaque", "qreg", "qubit")
_UNSUPPORTED = {
    "input": "bind every parameter before submitting",
    "def": "use a gate definition, or inline the subroutine",
    **dict.fromkeys(("return", "extern", "complex", "end"), "remove it"),
    **dict.fromkeys(("defcal", "defcalgrammar", "cal"), "pulse-level calibrations cannot be simulated"),
}
# Expansion steps of running a statement, besides one for each of its tokens.
_STATEMENT_STEPS = 8


class StatementParser:
    """A recursive-descent parser that returns one top-level statement at a time."""

    def __init__(self, lexer: Lexer, version: int, builder: CircuitBuilder) -> None:
        self._lexer = lexer
        self._version = version
        self._expressions = ExpressionParser(lexer, version, builder)
        self._depth = 0
        self._loop_depth = 0
        self._nested_token_count = 0
        self._real_variables: set[str] = set()
        self._parsers: dict[str, Callable[[], Statement]] = {
            "include": self._parse_include,
            "gate": self._parse_gate_declaration,
            "opaque": self._parse_gate_declaration,
            "qreg": self._parse_register,
            "creg": self._parse_register,
            "measure": self._parse_measurement,
            "reset": lambda: syntax.Reset(self._parse_keyword_operands()),
            "barrier": lambda: syntax.Ignored(self._parse_keyword_operands()),
            "if": self._parse_branch,
        }
        if version == 3:
            self._parsers |= {
                **dict.fromkeys((*CLASSICAL_TYPES, "qubit", "const", "output"), self._parse_declaration),
                **dict.fromkeys(("pragma", "#", "@"), self._parse_directive),
                **dict.fromkeys(("break", "continue"), self._parse_jump),
                **dict.fromkeys(("duration", "stretch", "delay"), self._parse_timing),
                **dict.fromkeys(("box", "{"), self._parse_box),
                **dict.fromkeys(_MODIFIERS, self._parse_modified_call),
                **dict.fromkeys(_UNSUPPORTED, self._refuse_keyword),
                "array": self._parse_array,
                "let": self._parse_alias,
                "for": self._parse_for_loop,
                "while": self._parse_while_loop,
                "switch": self._parse_switch,
            }

    def parse_statement(self) -> Statement:
        """Parse the next statement."""
        lexer = self._lexer
        position = lexer.position
        own_token_start = lexer.token_count - self._nested_token_count
        if not self._depth:
            self._expressions.names = []
        elif lexer.text in _GLOBAL_KEYWORDS and lexer.text in self._parsers:
            raise SourceError(f"{lexer.text!r} is allowed only at the top level", position)
        statement = self._parsers.get(lexer.text, self._parse_call_or_assignment)()
        token_count = lexer.token_count - self._nested_token_count - own_token_start
        self._nested_token_count += token_count
        statement.position, statement.step_count = position, token_count + _STATEMENT_STEPS
        return statement

    def _parse_body(self) -> list[Statement]:
        """Parse one statement, or a list of them in braces."""
        lexer = self._lexer
        self._depth += 1
        check_nesting(self._depth, "blocks")
        body = []
        if lexer.accept("{"):
            while not lexer.accept("}"):
                if lexer.kind == "end":
                    raise lexer.build_error("'}'")
                body.append(self.parse_statement())
        else:
            body.append(self.parse_statement())
        self._depth -= 1
        return body

    def _parse_loop_body(self) -> list[Statement]:
        self._loop_depth += 1
        body = self._parse_body()
        self._loop_depth -= 1
        return body

    def _parse_parenthesized(self, is_real: bool = False) -> Expression:
        self._lexer.expect("(")
        expression = self._expressions.parse_expression(is_real)
        self._lexer.expect(")")
        return expression

    def _parse_operands(self) -> list[Expression]:
        return self._lexer.parse_list(self._expressions.parse_operand, ";")

    def _parse_keyword_operands(self) -> list[Expression]:
        if self._lexer.advance() == "reset" and self._lexer.text == ";":
            raise self._lexer.build_error("an operand")
        return self._parse_operands()

    def _refuse_keyword(self) -> Statement:
        keyword = self._lexer.text
        raise SourceError(f"{keyword!r} is not supported; {_UNSUPPORTED[keyword]}", self._lexer.position)

    def _parse_directive(self) -> Statement:
        if self._lexer.text == "#" and not self._lexer.source.startswith("#pragma", self._lexer.position):
            raise self._lexer.build_error("a statement (comments start with '//')")
        self._lexer.skip_line()
        return syntax.Ignored([])

    def _parse_include(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        if lexer.kind != "string":
            raise lexer.build_error("a file name in quotes")
        if lexer.text[1:-1] not in _INCLUDES:
            raise SourceError(
                f"cannot include {quote_text(lexer.text[1:-1])}: only {' and '.join(_INCLUDES)} are available; "
                "copy other definitions into the source",
                lexer.position,
            )
        lexer.advance()
        lexer.expect(";")
        return syntax.Ignored([])

    def _parse_timing(self) -> Statement:
        if self._lexer.advance() != "delay":
            self._lexer.skip_until(";")
            return syntax.Ignored([])
        self._lexer.expect("[")
        self._lexer.skip_until("]")
        return syntax.Ignored(self._parse_operands())

    def _parse_box(self) -> Statement:
        if self._lexer.accept("box") and self._lexer.accept("["):
            self._lexer.skip_until("]")
        return syntax.Block(self._parse_body())

    def _parse_gate_declaration(self) -> Statement:
        lexer = self._lexer
        is_opaque = lexer.advance() == "opaque"
        if lexer.text in self._parsers:
            raise lexer.build_error("a gate name that is not a keyword")
        name = lexer.expect_name()
        parameter_names = lexer.parse_list(lexer.expect_name, ")") if lexer.accept("(") else []
        qubit_names = [lexer.expect_name()]
        while lexer.accept(","):
            qubit_names.append(lexer.expect_name())
        if is_opaque:
            lexer.expect(";")
        elif lexer.text != "{":
            raise lexer.build_error("'{'")
        body = None if is_opaque else self._parse_body()
        return syntax.GateDeclaration(name, parameter_names, qubit_names, body, self._expressions.names)

    def _parse_register(self) -> Statement:
        type_name = "qubit" if self._lexer.advance() == "qreg" else "bit"
        name = self._lexer.expect_name()
        size = self._expressions.parse_designator()
        self._lexer.expect(";")
        return syntax.Declaration(type_name, size, name, None)

    def _parse_declaration(self) -> Statement:
        lexer = self._lexer
        lexer.accept("output")
        is_constant = lexer.accept("const")
        if lexer.text in ("duration", "stretch", "array"):
            return self._parsers[lexer.text]()
        if lexer.text not in CLASSICAL_TYPES and (lexer.text != "qubit" or is_constant or self._depth):
            raise lexer.build_error("a classical type")
        type_name = lexer.advance()
        size = self._expressions.parse_designator()
        name = lexer.expect_name()
        (self._real_variables.add if type_name in REAL_TYPES else self._real_variables.discard)(name)
        initializer: Expression | syntax.Measurement | None = None
        if is_constant or (lexer.text == "=" and type_name != "qubit"):
            lexer.expect("=")
            if type_name == "bit" and not is_constant and lexer.accept("measure"):
                initializer = syntax.Measurement(self._expressions.parse_operand(), None)
            else:
                initializer = self._expressions.parse_expression(is_real=type_name in REAL_TYPES)
        lexer.expect(";")
        return syntax.Declaration(type_name, size, name, initializer, is_constant)

    def _parse_array(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        lexer.expect("[")
        is_real = lexer.expect_name() in REAL_TYPES
        self._expressions.parse_designator()
        lexer.skip_until("]")
        name = lexer.expect_name()
        lexer.expect("=")
        elements = self._expressions.parse_expression(is_real)
        lexer.expect(";")
        return syntax.Declaration("array", None, name, elements, is_constant=True)

    def _parse_alias(self) -> Statement:
        self._lexer.advance()
        name = self._lexer.expect_name()
        self._lexer.expect("=")
        value = self._expressions.parse_alias()
        self._lexer.expect(";")
        return syntax.Declaration("let", None, name, value)

    def _parse_measurement(self, clbits: Expression | None = None) -> Statement:
        lexer = self._lexer
        lexer.advance()
        qubits = self._expressions.parse_operand()
        if clbits is None and (self._version == 2 or lexer.text != ";"):
            lexer.expect("->")
            clbits = self._expressions.parse_operand()
        lexer.expect(";")
        return syntax.Measurement(qubits, clbits)

    def _parse_call_or_assignment(self) -> Statement:
        lexer = self._lexer
        if lexer.accept(";"):
            return syntax.Ignored([])
        if lexer.kind != "name":
            raise lexer.build_error("a statement")
        position = lexer.position
        name = lexer.advance()
        if lexer.text not in ("[", "=", *_COMPOUND_ASSIGNMENTS):
            return self._parse_call(name, [])
        if self._version == 2:
            raise SourceError(f"this use of {quote_text(name)} is not OpenQASM 2; declare 'OPENQASM 3;'", position)
        is_indexed = lexer.text == "["
        target = self._expressions.parse_reference(name, position)
        if lexer.text not in ("=", *_COMPOUND_ASSIGNMENTS):
            raise lexer.build_error("'='")
        symbol = lexer.advance()[:-1]
        if lexer.text == "measure" and not symbol:
            return self._parse_measurement(target)
        if is_indexed:
            raise SourceError("only a measurement can be assigned to an element of a register or an array", position)
        value = self._expressions.parse_expression(is_real=name in self._real_variables)
        lexer.expect(";")
        return syntax.Assignment(name, self._expressions.build_operation(symbol, target, value) if symbol else value)

    def _parse_modified_call(self) -> Statement:
        lexer = self._lexer
        modifiers: list[tuple[str, Expression | None]] = []
        while lexer.text in _MODIFIERS:
            keyword = lexer.advance()
            has_argument = keyword == "pow" or (keyword != "inv" and lexer.text == "(")
            modifiers.append((keyword, self._parse_parenthesized(keyword == "pow") if has_argument else None))
            lexer.expect("@")
        return self._parse_call(lexer.expect_name(), modifiers)

    def _parse_call(self, name: str, modifiers: list[tuple[str, Expression | None]]) -> Statement:
        parse_angle = functools.partial(self._expressions.parse_expression, is_real=True)
        arguments = self._lexer.parse_list(parse_angle, ")") if self._lexer.accept("(") else []
        return syntax.GateCall(name, modifiers, arguments, self._parse_operands())

    def _parse_branch(self) -> Statement:
        lexer = self._lexer
        arms = []
        while lexer.accept("if"):
            arms.append((self._parse_parenthesized(), self._parse_body()))
            if self._version == 2 or not lexer.accept("else"):
                return syntax.Branch(arms)
        return syntax.Branch([*arms, (lambda _: True, self._parse_body())])

    def _parse_switch(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        subject = self._parse_parenthesized()
        lexer.expect("{")
        cases = []
        while lexer.accept("case"):
            labels = [self._expressions.parse_expression()]
            while lexer.accept(","):
                labels.append(self._expressions.parse_expression())
            cases.append((labels, self._parse_body()))
        if lexer.accept("default"):
            cases.append(([], self._parse_body()))
        lexer.expect("}")
        return syntax.Switch(subject, cases)

    def _parse_for_loop(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        type_name = lexer.advance() if lexer.text in CLASSICAL_TYPES else None
        self._expressions.parse_designator()
        name = lexer.expect_name()
        lexer.expect("in")
        if lexer.accept("["):
            values = self._expressions.parse_index()
            lexer.expect("]")
        else:
            values = self._expressions.parse_expression(is_real=type_name in REAL_TYPES)
        return syntax.ForLoop(type_name, name, values, self._parse_loop_body())

    def _parse_while_loop(self) -> Statement:
        self._lexer.advance()
        return syntax.WhileLoop(self._parse_parenthesized(), self._parse_loop_body())

    def _parse_jump(self) -> Statement:
        if not self._loop_depth:
            raise SourceError(f"{self._lexer.text!r} is allowed only in a loop", self._lexer.position)
        keyword = self._lexer.advance()
        self._lexer.expect(";")
        return syntax.Jump(keyword)
