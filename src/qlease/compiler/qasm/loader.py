"""Turns OpenQASM 2 or 3 text into a `Circuit`."""

import re

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, locate_error
from qlease.compiler.qasm.fast_path import FastPath
from qlease.compiler.qasm.interpreter import Interpreter
from qlease.compiler.qasm.lexer import Lexer, blank_comments
from qlease.compiler.qasm.parser import StatementParser
from qlease.compiler.qasm.syntax import GateDeclaration
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError, LimitExceededError

# Expansion steps of leaving the fast path for one statement.
_TOP_LEVEL_STEPS = 40


def parse_qasm(source: str, use_fast_path: bool = True) -> Circuit:
    """Return the lowered form of `source`, whose lines end with LF. `use_fast_path` changes only the speed."""
    builder = CircuitBuilder()
    interpreter = Interpreter(builder)
    try:
        _run_program(blank_comments(source, builder), interpreter, builder, use_fast_path)
        return builder.build()
    except (SourceError, InvalidInputError) as error:
        failure: Exception = error
    except (ArithmeticError, ValueError) as error:
        failure = InvalidInputError(f"invalid arithmetic: {error}")
    except RecursionError:
        failure = LimitExceededError("blocks, gate definitions and expressions together are nested too deeply")
    raise locate_error(failure, source, interpreter.position)


def _run_program(source: str, interpreter: Interpreter, builder: CircuitBuilder, use_fast_path: bool) -> None:
    lexer = Lexer(source, builder)
    version = _parse_version(lexer)
    parser = StatementParser(lexer, version, builder)
    fast_path = FastPath(source, version, interpreter, builder)
    while True:
        interpreter.position = lexer.position
        if use_fast_path and lexer.text != "if" and (position := fast_path.consume(lexer.position)) > lexer.position:
            lexer.seek(position)
            interpreter.position = lexer.position
        if lexer.kind == "end":
            return
        builder.count_steps(_TOP_LEVEL_STEPS)
        statement = parser.parse_statement()
        interpreter.run_statement(statement)
        if isinstance(statement, GateDeclaration):
            fast_path.forget_gates()


def _parse_version(lexer: Lexer) -> int:
    if not lexer.accept("OPENQASM"):
        is_version_3 = re.search(r"stdgates\.inc|\b(qubit|bit)\b(?<!reg qubit)(?<!reg bit)|\$\d", lexer.source)
        return 3 if is_version_3 else 2
    if not re.fullmatch(r"[23](\.\d+)?", lexer.text):
        raise lexer.build_error("OpenQASM version 2 or 3")
    version = int(lexer.advance()[0])
    lexer.expect(";")
    return version
