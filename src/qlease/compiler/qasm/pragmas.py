"""Parses pragmas and annotations. Those that are not known to be without effect are implemented or refused."""

import functools
import math
import re
from collections.abc import Callable

import numpy as np

from qlease.compiler import limits
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.gates.factor import Matrix
from qlease.compiler.limits import check_limit
from qlease.compiler.noise_table import normalize_probabilities
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expression_parser import ExpressionParser
from qlease.compiler.qasm.expressions import Expression
from qlease.compiler.qasm.lexer import Lexer
from qlease.model.circuit import PAULI_ERRORS, PauliChannel
from qlease.model.errors import InvalidInputError

# Accounting, and hints to a compiler that cannot change the counts.
_WITHOUT_EFFECT = re.compile(
    r"(?:\#?pragma\s++(?:braket\s++verbatim|(?:ibm\.)?(?:user|max_execution_time))|@(?:reversible|noswap))(?![\w.])"
)
_BRAKET = re.compile(r"\#?pragma\s++braket\s++(unitary|noise|result)\b\s*+")
_KRAUS_TOLERANCE = 1e-9
_PAULI_MATRICES = {"I": [[1, 0], [0, 1]], "X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": [[1, 0], [0, -1]]}
# Name -> (errors, number of arguments). One argument is divided evenly among the errors.
_CHANNELS = {
    "bit_flip": (("X",), 1),
    "phase_flip": (("Z",), 1),
    "phase_damping": (("Z",), 1),
    "pauli_channel": (PAULI_ERRORS[1], 3),
    "depolarizing": (PAULI_ERRORS[1], 1),
    "two_qubit_depolarizing": (PAULI_ERRORS[2], 1),
    "two_qubit_dephasing": (("IZ", "ZI", "ZZ"), 1),
}


class PragmaParser:
    """A directive ends with its line."""

    def __init__(self, lexer: Lexer, expressions: ExpressionParser) -> None:
        self._lexer = lexer
        self._expressions = expressions
        self._line_end = 0

    def parse_directive(self) -> syntax.Statement:
        lexer = self._lexer
        source, position = lexer.source, lexer.position
        if lexer.text == "#" and not source.startswith("#pragma", position):
            raise lexer.build_error("a statement (comments start with '//')")
        self._line_end = end if (end := source.find("\n", position)) >= 0 else len(source)
        if _WITHOUT_EFFECT.match(source, position, self._line_end):
            lexer.seek(self._line_end)
            return syntax.Ignored([])
        match = _BRAKET.match(source, position, self._line_end)
        if not match:
            text = quote_text(source[position : min(self._line_end, position + 50)].strip())
            raise SourceError(f"the directive {text} is not supported, and it may change the result", position)
        lexer.seek(match.end())
        parsers: dict[str, Callable[[], syntax.Statement]] = {
            "unitary": self._parse_unitary,
            "noise": self._parse_noise,
            "result": self._parse_result,
        }
        try:
            statement = parsers[match[1]]()
        except InvalidInputError as error:
            raise SourceError(error.message, position, type(error)) from None
        if lexer.position < self._line_end:
            raise lexer.build_error("the end of the pragma")
        return statement

    def _parse_operands(self) -> list[Expression]:
        operands: list[Expression] = []
        while self._lexer.position < self._line_end and (not operands or self._lexer.accept(",")):
            operands.append(self._expressions.parse_operand())
        return operands

    def _read_arguments(self) -> str:
        """Consume parentheses that hold only numbers, and return the text between them."""
        lexer = self._lexer
        start, end = lexer.position + 1, lexer.source.find(")", lexer.position, self._line_end)
        if lexer.text != "(" or end < 0:
            raise lexer.build_error("arguments in parentheses")
        lexer.seek(end + 1)
        return lexer.source[start:end]

    def _parse_unitary(self) -> syntax.Statement:
        matrices = _parse_matrices(self._read_arguments())
        if len(matrices) != 1 or not np.allclose(
            matrices[0] @ matrices[0].conj().T, np.eye(len(matrices[0])), atol=1e-7
        ):
            raise InvalidInputError("the argument of the pragma 'unitary' must be one unitary matrix")
        return syntax.MatrixGate(matrices[0], self._parse_operands())

    def _parse_noise(self) -> syntax.Statement:
        name = self._lexer.expect_name()
        text = self._read_arguments()
        if name == "kraus":
            return syntax.NoiseCall(_convert_kraus(_parse_matrices(text)), self._parse_operands())
        if name not in _CHANNELS:
            raise InvalidInputError(f"the noise {quote_text(name)} is not supported; only Pauli channels are")
        errors, argument_count = _CHANNELS[name]
        if text.count(",") + 1 != argument_count:
            raise InvalidInputError(f"{name} takes {argument_count} argument(s), not {text.count(',') + 1}")
        probabilities = normalize_probabilities(name, [_parse_number(part).real for part in text.split(",")])
        if name == "phase_damping":
            probabilities = ((1 - math.sqrt(1 - probabilities[0])) / 2,)
        if argument_count == 1:
            probabilities = (probabilities[0] / len(errors),) * len(errors)
        return syntax.NoiseCall(PauliChannel(len(errors[0]), errors, probabilities), self._parse_operands())

    def _parse_result(self) -> syntax.Statement:
        lexer = self._lexer
        kind = lexer.expect_name()
        if kind == "probability":
            operands = [] if lexer.accept("all") else self._parse_operands()
            return syntax.ResultRequest([("z", operand) for operand in operands] or [("z", None)])
        if kind not in ("sample", "expectation", "variance"):
            raise InvalidInputError(f"the result type {quote_text(kind)} is not supported; a run returns counts")
        bases: list[tuple[str, Expression | None]] = []
        while not bases or (lexer.position < self._line_end and lexer.accept("@")):
            if lexer.text not in ("i", "x", "y", "z", "h"):
                raise lexer.build_error("one of the supported observables i, x, y, z and h")
            basis = lexer.advance()
            if lexer.accept("all"):
                bases.append((basis, None))
            else:
                lexer.expect("(")
                bases.append((basis, self._expressions.parse_operand()))
                lexer.expect(")")
        return syntax.ResultRequest(bases)


def _parse_number(text: str) -> complex:
    try:
        return complex(text.replace("im", "j").replace(" ", ""))
    except ValueError:
        raise InvalidInputError(f"expected a number in the pragma, found {quote_text(text)}") from None


def _parse_matrices(text: str) -> list[Matrix]:
    """Parse square matrices of one size, each written as a list of rows."""
    check_limit(text.count(","), 4**limits.MAX_MATRIX_QUBITS, "matrix entries in a pragma")
    text = re.sub(r"\s", "", text)
    matrices = [
        [list(map(_parse_number, row.split(","))) for row in matrix.split("],[")]
        for matrix in text.removeprefix("[[").removesuffix("]]").split("]],[[")
    ]
    size = len(matrices[0])
    if size < 2 or size & (size - 1) or any(list(map(len, rows)) != [size] * size for rows in matrices):
        raise InvalidInputError("a matrix in a pragma must be square, with a size of 2, 4, 8, ...")
    result = np.array(matrices, dtype=np.complex128)
    if not (np.abs(result) < 2).all():
        raise InvalidInputError("a matrix in a pragma has an entry of a magnitude above 1")
    return list(result)


def _convert_kraus(operators: list[Matrix]) -> PauliChannel:
    """Return the channel with these Kraus operators, if its process matrix is diagonal in the Pauli basis."""
    qubit_count = len(operators[0]).bit_length() - 1
    if qubit_count not in PAULI_ERRORS:
        raise InvalidInputError("the noise 'kraus' takes 1 or 2 qubits")
    labels = ("I" * qubit_count, *PAULI_ERRORS[qubit_count])
    paulis = np.array([functools.reduce(np.kron, [np.array(_PAULI_MATRICES[x]) for x in label]) for label in labels])
    coefficients = np.einsum("pij,kji->kp", paulis, np.array(operators)) / 2**qubit_count
    process = coefficients.conj().T @ coefficients
    probabilities = process.diagonal().real
    if np.abs(process - np.diag(probabilities)).max() > _KRAUS_TOLERANCE or abs(probabilities.sum() - 1) > 1e-6:
        raise InvalidInputError("these Kraus operators are not supported; only Pauli channels are")
    return PauliChannel(qubit_count, labels[1:], normalize_probabilities("kraus", probabilities[1:].tolist()))
