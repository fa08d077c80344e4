"""Parses the statements of OpenQASM 2 and 3."""

import functools
import re
from collections.abc import Callable
from fractions import Fraction

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.limits import check_nesting
from qlease.compiler.qasm import numbers, syntax
from qlease.compiler.qasm.declarations import DeclarationParser
from qlease.compiler.qasm.expression_parser import ExpressionParser
from qlease.compiler.qasm.expressions import CLASSICAL_TYPES, REAL_TYPES, Expression, Reference, build_constant
from qlease.compiler.qasm.gate_table import INCLUDED_GATES
from qlease.compiler.qasm.lexer import Lexer
from qlease.compiler.qasm.pragmas import PragmaParser
from qlease.compiler.qasm.syntax import Statement

_MODIFIERS = ("ctrl", "negctrl", "inv", "pow")
_COMPOUND_ASSIGNMENTS = ("+=", "-=", "*=", "/=", "%=", "**=", "&=", "|=", "^=", "<<=", ">>=")
_GLOBAL_KEYWORDS = ("include", "gate", "opaque", "qreg", "qubit", "def", "input")
_UNSUPPORTED = {
    **dict.fromkeys(("extern", "complex", "end"), "remove it"),
    **dict.fromkeys(("defcal", "defcalgrammar", "cal"), "pulse-level calibrations cannot be simulated"),
}
# The texts `i < bound)`, and `i += step;` or `i = i + step;`, where bound and step have only arithmetic operators.
_ARITHMETIC = r"(?:[\w\s.+\-*/%~]|\([\w\s.+\-*/%~]{0,200}+\)){1,200}+"
_COUNTER_CONDITION = re.compile(rf"(\w++)\s*+([<>]=?|[!=]=)({_ARITHMETIC})\)")
_COUNTER_UPDATE = re.compile(rf"(\w++)\s*+(?:[+-]=|=\s*+\1\s*+[+-])({_ARITHMETIC});")
# Expansion steps of running a statement, besides one for each of its tokens.
_STATEMENT_STEPS = 8


class StatementParser:
    """A recursive-descent parser that returns one top-level statement at a time."""

    def __init__(self, lexer: Lexer, version: int, builder: CircuitBuilder, dt_s: Fraction) -> None:
        self._lexer = lexer
        self._version = version
        self._expressions = ExpressionParser(lexer, version, builder, self._parse_timed_block, dt_s)
        self._declarations = declarations = DeclarationParser(lexer, self._expressions, self._parse_body)
        self._depth = 0
        self._loop_depth = 0
        self._nested_token_count = 0
        self._parsers: dict[str, Callable[[], Statement]] = {
            "include": self._parse_include,
            **dict.fromkeys(("gate", "opaque"), lambda: declarations.parse_gate(self._parsers)),
            **dict.fromkeys(("qreg", "creg"), declarations.parse_register),
            "measure": self._parse_measurement,
            "reset": lambda: syntax.Reset(self._parse_keyword_operands()),
            "barrier": lambda: syntax.Ignored(self._parse_keyword_operands(), is_barrier=True),
            "if": self._parse_branch,
        }
        if version == 3:
            self._parsers |= {
                **dict.fromkeys((*CLASSICAL_TYPES, "qubit", "array"), declarations.parse_variable),
                **dict.fromkeys(("const", "input", "output"), declarations.parse_variable),
                **dict.fromkeys(("pragma", "#", "@"), PragmaParser(lexer, self._expressions).parse_directive),
                **dict.fromkeys(("break", "continue"), self._parse_jump),
                **dict.fromkeys(("box", "{"), self._parse_box),
                **dict.fromkeys(_MODIFIERS, self._parse_modified_call),
                **dict.fromkeys(_UNSUPPORTED, self._refuse_keyword),
                "def": declarations.parse_subroutine,
                "return": self._parse_return,
                "delay": self._parse_delay,
                "let": declarations.parse_alias,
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
        call_count = self._expressions.call_count
        statement = self._parsers.get(lexer.text, self._parse_call_or_assignment)()
        statement.has_calls = self._expressions.call_count > call_count
        if self._depth and isinstance(statement, syntax.ResultRequest):
            raise SourceError("a result type is allowed only at the top level", position)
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

    def _parse_timed_block(self) -> list[Statement]:
        return self._declarations.parse_braces()

    def _parse_parenthesized(self, operators: numbers.OperatorTable = numbers.INTEGER_OPERATORS) -> Expression:
        self._lexer.expect("(")
        expression = self._expressions.parse_with_operators(operators)
        self._lexer.expect(")")
        return expression

    def _list_names(self, start: int) -> set[str]:
        """Return the identifiers that expressions have read, from entry `start` of their list on."""
        return {name for name, _ in self._expressions.names[start:]}

    def _parse_operands(self) -> list[Expression]:
        return self._lexer.parse_list(self._expressions.parse_operand, ";")

    def _parse_keyword_operands(self) -> list[Expression]:
        if self._lexer.advance() == "reset" and self._lexer.text == ";":
            raise self._lexer.build_error("an operand")
        return self._parse_operands()

    def _refuse_keyword(self) -> Statement:
        keyword = self._lexer.text
        raise SourceError(f"{keyword!r} is not supported; {_UNSUPPORTED[keyword]}", self._lexer.position)

    def _parse_include(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        if lexer.kind != "string":
            raise lexer.build_error("a file name in quotes")
        if lexer.text[1:-1] not in INCLUDED_GATES:
            raise SourceError(
                f"cannot include {quote_text(lexer.text[1:-1])}: only {', '.join(INCLUDED_GATES)} are available; "
                "copy other definitions into the source",
                lexer.position,
            )
        file_name = lexer.advance()[1:-1]
        lexer.expect(";")
        return syntax.Include(file_name)

    def _parse_delay(self) -> Statement:
        self._lexer.advance()
        duration = self._expressions.parse_designator()
        if duration is None:
            raise self._lexer.build_error("'['")
        return syntax.Delay(duration, self._parse_operands())

    def _parse_box(self) -> Statement:
        duration = self._expressions.parse_designator() if self._lexer.accept("box") else None
        return syntax.BlockStatement(self._parse_body(), duration)

    def _parse_return(self) -> Statement:
        subroutine = self._declarations.subroutine
        if subroutine is None:
            raise SourceError("'return' is allowed only in a subroutine", self._lexer.position)
        self._lexer.advance()
        value = None if subroutine.return_type is None else self._declarations.parse_value(subroutine.return_type)
        self._lexer.expect(";")
        return syntax.Return(value)

    def _parse_measurement(self, clbits: Reference | None = None) -> Statement:
        lexer = self._lexer
        lexer.advance()
        qubits = self._expressions.parse_operand()
        if clbits is None and (self._version == 2 or lexer.text != ";"):
            lexer.expect("->")
            clbits = self._expressions.parse_operand()
        lexer.expect(";")
        return syntax.MeasureStatement(qubits, clbits)

    def _parse_call_or_assignment(self) -> Statement:
        lexer = self._lexer
        if lexer.accept(";"):
            return syntax.Ignored([])
        if lexer.kind != "name":
            raise lexer.build_error("a statement")
        position = lexer.position
        name = lexer.advance()
        subroutine = self._expressions.subroutines.get(name)
        if isinstance(subroutine, syntax.Subroutine) and lexer.accept("("):
            call = self._expressions.parse_call(name, position)
            lexer.expect(";")
            return syntax.SubroutineCall(subroutine, call)
        if lexer.text not in ("[", "=", *_COMPOUND_ASSIGNMENTS):
            return self._parse_call(name, [])
        target = self._expressions.parse_reference(name, position)
        if lexer.text not in ("=", *_COMPOUND_ASSIGNMENTS):
            raise lexer.build_error("'='")
        symbol = lexer.advance()[:-1]
        if lexer.text == "measure" and not symbol:
            return self._parse_measurement(target)
        is_real, name_start = name in self._declarations.real_variables, len(self._expressions.names)
        call_count = self._expressions.call_count
        value = self._expressions.parse_assigned_value(target, is_real)
        lexer.expect(";")
        update = _COUNTER_UPDATE.match(lexer.source, position)
        is_step = update and self._expressions.call_count == call_count and name not in re.findall(r"\w+", update[2])
        value, evaluate = self._expressions.build_assignment(symbol, target, value, is_real)
        step_names = self._list_names(name_start) - {name} if is_step else None
        return syntax.AssignmentStatement(target, value, step_names, evaluate)

    def _parse_modified_call(self) -> Statement:
        lexer = self._lexer
        modifiers: list[tuple[str, Expression | None]] = []
        while lexer.text in _MODIFIERS:
            keyword = lexer.advance()
            has_argument = keyword == "pow" or (keyword != "inv" and lexer.text == "(")
            operators = numbers.EXPONENT_OPERATORS if keyword == "pow" else numbers.INTEGER_OPERATORS
            modifiers.append((keyword, self._parse_parenthesized(operators) if has_argument else None))
            lexer.expect("@")
        return self._parse_call(lexer.expect_name(), modifiers)

    def _parse_call(self, name: str, modifiers: list[tuple[str, Expression | None]]) -> Statement:
        parse_angle = functools.partial(self._expressions.parse_expression, is_real=True)
        arguments = self._lexer.parse_list(parse_angle, ")") if self._lexer.accept("(") else []
        return syntax.GateCall(name, modifiers, arguments, self._parse_operands())

    def _parse_branch(self) -> Statement:
        lexer = self._lexer
        arms: list[tuple[Expression, list[Statement]]] = []
        names, name_start = set[str](), len(self._expressions.names)
        counter = None
        while lexer.accept("if"):
            lexer.expect("(")
            if self._loop_depth and not arms:
                counter = self._peek_comparison()
            condition = self._expressions.parse_expression()
            lexer.expect(")")
            names = names if arms else self._list_names(name_start)
            arms.append((condition, self._parse_body()))
            if self._version == 2 or not lexer.accept("else"):
                return syntax.Branch(arms, names, counter)
        return syntax.Branch([*arms, (build_constant(True), self._parse_body())], names, counter)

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
        type_syntax = self._declarations.parse_scalar_type() if lexer.text in CLASSICAL_TYPES else None
        name = lexer.expect_name()
        lexer.expect("in")
        name_start, call_count = len(self._expressions.names), self._expressions.call_count
        if lexer.accept("["):
            values = self._expressions.parse_index()
            lexer.expect("]")
        else:
            values = self._expressions.parse_expression(type_syntax is not None and type_syntax.name in REAL_TYPES)
        names, has_calls = self._list_names(name_start), self._expressions.call_count > call_count
        return syntax.ForLoop(type_syntax, name, values, names, has_calls, self._parse_loop_body())

    def _parse_while_loop(self) -> Statement:
        lexer = self._lexer
        lexer.advance()
        lexer.expect("(")
        name_start, call_count = len(self._expressions.names), self._expressions.call_count
        counter = self._peek_comparison()
        condition = self._expressions.parse_expression()
        lexer.expect(")")
        names, has_calls = self._list_names(name_start), self._expressions.call_count > call_count
        return syntax.WhileLoop(condition, names, has_calls, counter, self._parse_loop_body())

    def _peek_comparison(self) -> syntax.Comparison | None:
        """Return the condition that is next, without consuming it, if it compares an identifier with a bound."""
        lexer, start = self._lexer, self._lexer.position
        match = _COUNTER_CONDITION.match(lexer.source, start)
        if not match or match[1] in re.findall(r"\w+", match[3]) or "++" in match[3]:
            return None
        lexer.seek(match.start(3))
        name_start = len(self._expressions.names)
        bound = self._expressions.parse_expression()
        lexer.seek(start)
        return syntax.Comparison(match[1], match[2], bound, self._list_names(name_start))

    def _parse_jump(self) -> Statement:
        if not self._loop_depth:
            raise SourceError(f"{self._lexer.text!r} is allowed only in a loop", self._lexer.position)
        keyword = self._lexer.advance()
        self._lexer.expect(";")
        return syntax.Jump(keyword)
