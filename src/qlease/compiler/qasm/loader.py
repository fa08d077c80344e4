"""Turns OpenQASM 2 or 3 text into a `Circuit`."""

import re
from collections.abc import Mapping, Sequence
from fractions import Fraction

import msgspec

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, locate_error, quote_text
from qlease.compiler.qasm.bit_store import convert_truth
from qlease.compiler.qasm.fast_path import FastPath
from qlease.compiler.qasm.gate_table import GateTable, get_predefined_gates
from qlease.compiler.qasm.interpreter import Interpreter
from qlease.compiler.qasm.lexer import Lexer, blank_comments
from qlease.compiler.qasm.parser import StatementParser
from qlease.compiler.qasm.syntax import GateDeclaration, Include
from qlease.compiler.swept import extract_points
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.testbed import TestbedSpec

# Expansion steps of leaving the fast path for one statement.
_TOP_LEVEL_STEPS = 40


def parse_qasm(
    source: str,
    bindings: Mapping[str, Sequence[float]] | None = None,
    testbed: TestbedSpec | None = None,
    use_fast_path: bool = True,
    max_iterations: int | None = None,
) -> Circuit:
    """Return the lowered form of `source`, whose lines end with LF. `use_fast_path` changes only the speed."""
    builder, testbed = CircuitBuilder(), testbed or TestbedSpec()
    dt_s = Fraction(repr(testbed.dt_ns)) / 10**9
    interpreter = None
    try:
        lexer = Lexer(blank_comments(source, builder), builder)
        version = _parse_version(lexer)
        lexer.literal_names = ("true", "false") if version == 3 else ()
        gates = GateTable(builder, get_predefined_gates(lexer.source, version, float(dt_s)))
        interpreter = Interpreter(builder, gates, bindings or {}, testbed, max_iterations)
        _run_program(lexer, version, interpreter, builder, dt_s, use_fast_path)
        if max_iterations is not None:
            builder.exhaustion = convert_truth(interpreter.measured_loops.exhausted)
        return _finish_circuit(interpreter, builder)
    except (SourceError, InvalidInputError) as error:
        failure: Exception = error
    except (ArithmeticError, ValueError) as error:
        failure = InvalidInputError(f"invalid arithmetic: {error}")
    except RecursionError:
        failure = LimitExceededError("blocks, gate definitions and expressions together are nested too deeply")
    raise locate_error(failure, source, interpreter.position if interpreter else 0)


def _run_program(
    lexer: Lexer, version: int, interpreter: Interpreter, builder: CircuitBuilder, dt_s: Fraction, use_fast_path: bool
) -> None:
    parser = StatementParser(lexer, version, builder, dt_s)
    fast_path = FastPath(lexer.source, version, interpreter, builder)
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
        if isinstance(statement, GateDeclaration | Include):
            fast_path.forget_gates()


def _finish_circuit(interpreter: Interpreter, builder: CircuitBuilder) -> Circuit:
    variables = interpreter.variables
    if variables.bindings:
        raise InvalidInputError(f"the circuit declares no input {quote_text(next(iter(variables.bindings)))}")
    interpreter.quantum.measure_results()
    builder.computed_bits = variables.bits.compute_final_bits()
    points = extract_points(builder.parameters, variables.sweep) if variables.sweep.point_count else None
    return msgspec.structs.replace(builder.build(), points=points)


def _parse_version(lexer: Lexer) -> int:
    if not lexer.accept("OPENQASM"):
        is_version_3 = re.search(r"stdgates\.inc|\b(qubit|bit)\b(?<!reg qubit)(?<!reg bit)|\$\d", lexer.source)
        return 3 if is_version_3 else 2
    if not re.fullmatch(r"[23](\.\d+)?", lexer.text):
        raise lexer.build_error("OpenQASM version 2 or 3")
    version = int(lexer.advance()[0])
    lexer.expect(";")
    return version
