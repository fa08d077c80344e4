"""Lowers runs of simple top-level statements with string methods, over 10 times faster than the general parser.

A simple statement is a gate call, measurement or reset whose operands are single qubits or bits and whose angles are
numbers or multiples of pi. This module reports no syntax error: it stops, and the general parser takes the statement.
"""

import math
import re
from collections.abc import Callable

from qlease.compiler.builder import FIRST_SHIFT, SECOND_SHIFT, CircuitBuilder, pack_row, unpack_row
from qlease.compiler.qasm.interpreter import Interpreter
from qlease.compiler.qasm.lexer import NUMBER_PATTERN
from qlease.compiler.qasm.values import Clbits, Qubits
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError

_OPERAND = re.compile(r"\s*+([$\w]++)\s*+(?:\[\s*+(\d{1,9})\s*+\])?\s*+")
_MULTIPLE_OF_PI = re.compile(
    rf"\s*+(-?)\s*+(?:({NUMBER_PATTERN})\s*+\*\s*+)?(?:pi|π)\s*+(?:([*/])\s*+(-?{NUMBER_PATTERN})\s*+)?"
)
_ASSIGNED_MEASUREMENT = re.compile(r"([^=]++)=\s*+measure\s(.*)", re.DOTALL)
# The window grows while statements are simple, so a stop wastes little of the work of splitting.
_MIN_WINDOW = 512
_MAX_WINDOW = 2**18


class _NotSimpleError(Exception):
    """The statement needs the general parser."""


class _OperandCache(dict[str, int]):
    """Maps the text of an operand to the index of its qubit or bit."""

    def __init__(
        self, get_symbol: Callable[[str], object], operand_type: type[Qubits | Clbits], is_plain: Callable[[int], bool]
    ) -> None:
        self._is_plain = is_plain
        self._get_symbol = get_symbol
        self._operand_type = operand_type

    def __missing__(self, text: str) -> int:
        match = _OPERAND.fullmatch(text)
        symbol = match and self._get_symbol(match[1])
        if not match or not isinstance(symbol, self._operand_type) or symbol.is_register != bool(match[2]):
            raise _NotSimpleError
        index = int(match[2] or 0)
        if index >= len(symbol.indices) or not self._is_plain(symbol.indices[index]):
            raise _NotSimpleError
        self[text] = symbol.indices[index]
        return symbol.indices[index]


class FastPath:
    """Remembers the row of each distinct statement, without its angles, within one source."""

    def __init__(self, source: str, version: int, interpreter: Interpreter, builder: CircuitBuilder) -> None:
        self._source = source
        self._version = version
        self._gates = interpreter.gates
        self._builder = builder
        self._qubits = _OperandCache(interpreter.symbols.scopes[0].get, Qubits, lambda _: True)
        self._bits = interpreter.variables.bits
        self._bits_version = 0
        self._clbits = _OperandCache(interpreter.symbols.scopes[0].get, Clbits, self._bits.is_plain)
        self._rows: dict[str, int] = {}
        # The operation codes of the gates without angles that were called so far, on one qubit and on two.
        self._primitives: tuple[dict[str, int], dict[str, int]] = ({}, {})
        # (text before the angles, text after them) -> (row, number of angles)
        self._rotations: dict[tuple[str, str], tuple[int, int]] = {}

    def forget_gates(self) -> None:
        """Drop what was remembered, because a gate name may have a new meaning."""
        for cache in (self._rows, self._rotations, *self._primitives):
            cache.clear()

    def consume(self, position: int) -> int:
        """Lower the simple statements from offset `position` on, and return the offset of the first other one."""
        if self._bits_version != self._bits.version:
            self._bits_version = self._bits.version
            self._rows.clear()
            self._clbits.clear()
        window = _MIN_WINDOW
        while True:
            texts = self._source[position : position + window].split(";")[:-1]
            count = self._lower_statements(texts)
            self._builder.reserve(0)
            position += sum(map(len, texts[:count])) + count
            if count < len(texts) or not texts:
                return position
            window = min(4 * window, _MAX_WINDOW)

    def _lower_statements(self, texts: list[str]) -> int:
        """Return how many leading statements of `texts` were lowered."""
        rows, qubits, (one_qubit_gates, two_qubit_gates) = self._rows, self._qubits, self._primitives
        get_row, get_rotation = rows.get, self._rotations.get
        append_row, parameters = self._builder.rows.append, self._builder.parameters
        index = 0
        try:
            for index, text in enumerate(texts):  # noqa: B007
                row = get_row(text)
                if row is not None:
                    append_row(row)
                    continue
                head, _, operands = text.lstrip().partition(" ")
                if head in two_qubit_gates:
                    first_text, _, second_text = operands.partition(",")
                    if (first := qubits[first_text]) == (second := qubits[second_text]):
                        raise _NotSimpleError
                    rows[text] = row = two_qubit_gates[head] | first << FIRST_SHIFT | second << SECOND_SHIFT
                    append_row(row)
                elif head in one_qubit_gates:
                    first = qubits[operands]
                    rows[text] = row = one_qubit_gates[head] | first << FIRST_SHIFT | first << SECOND_SHIFT
                    append_row(row)
                elif "(" not in text:
                    self._lower_plain_statement(text)
                else:
                    head, _, tail = text.partition("(")
                    angle_text, _, operands = tail.rpartition(")")
                    angles = _parse_angles(angle_text)
                    rotation = get_rotation((head, operands))
                    if rotation is not None and rotation[1] == len(angles):
                        append_row(rotation[0])
                        parameters += angles
                    elif (row := self._lower_call(head.strip(), angles, operands)) is not None:
                        self._rotations[head, operands] = (row, len(angles))
        except (_NotSimpleError, InvalidInputError):
            return index
        return len(texts)

    def _lower_plain_statement(self, text: str) -> None:
        words = text.split(None, 1)
        if len(words) != 2:
            raise _NotSimpleError
        name, operands = words
        if name in self._gates.definitions:
            if (row := self._lower_call(name, (), operands)) is not None:
                self._rows[text] = row
                self._primitives["," in operands][name] = unpack_row(row)[0]
            return
        if name == "reset":
            row = pack_row(Gate.RESET, self._qubits[operands])
        elif name == "measure":
            qubit, _, clbit = operands.partition("->")
            row = pack_row(Gate.MEASURE, self._qubits[qubit], self._clbits[clbit])
        elif name == "barrier":
            self._builder.count_bounded_steps(8 * len([self._qubits[operand] for operand in operands.split(",")]))
            return
        elif self._version == 3 and (match := _ASSIGNED_MEASUREMENT.fullmatch(text)):
            row = pack_row(Gate.MEASURE, self._qubits[match[2]], self._clbits[match[1]])
        else:
            raise _NotSimpleError
        self._rows[text] = row
        self._builder.rows.append(row)

    def _lower_call(self, name: str, angles: tuple[float, ...], operands: str) -> int | None:
        """Append a gate call. Return its row if it is one operation with exactly the given `angles`."""
        gate = self._gates.definitions.get(name)
        if gate is None or len(angles) != gate.parameter_count:
            raise _NotSimpleError
        qubits = list(map(self._qubits.__getitem__, operands.split(",")))
        if not len(qubits) == len(set(qubits)) == gate.qubit_count:
            raise _NotSimpleError
        if gate.primitive is None:
            self._builder.count_bounded_steps(10)
            self._builder.add_template(self._gates.lower_gate(gate, angles), qubits)
            return None
        row = pack_row(gate.primitive, qubits[0], qubits[-1])
        self._builder.rows.append(row)
        self._builder.parameters += angles
        return row


def _parse_angles(text: str) -> tuple[float, ...]:
    try:
        if "pi" in text or "π" in text:
            angles = tuple(map(_parse_angle, text.split(",")))
        else:
            angles = tuple(map(float, text.split(","))) if "," in text else (float(text),)
    except (ValueError, ZeroDivisionError):
        raise _NotSimpleError from None
    if not math.isfinite(sum(angles)):
        raise _NotSimpleError
    return angles


def _parse_angle(text: str) -> float:
    match = _MULTIPLE_OF_PI.fullmatch(text)
    if match is None:
        return float(text)
    sign, factor, symbol, operand = match.groups()
    angle = float(factor) * math.pi if factor else math.pi
    if symbol:
        angle = angle * float(operand) if symbol == "*" else angle / float(operand)
    return -angle if sign else angle
