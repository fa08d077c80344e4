"""Compares the OpenQASM 3 text of one operation with its library's own matrix.

A library's decompositions and exporter are other code than its simulator, and some of them give another gate. Texts
name their operands `q[index]`, by the index in the whole circuit.
"""

import random
import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cache

import numpy as np
from qiskit.synthesis import OneQubitEulerDecomposer

from qlease.client.libraries.conversion import name_inputs
from qlease.compiler import limits
from qlease.compiler.gates.factor import Factor, Matrix, build_matrix
from qlease.compiler.qasm.loader import parse_qasm
from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Gate
from qlease.model.errors import InvalidInputError

Point = dict[str, float]
# Returns the image of a state under an operation with the values of a point, or None if the library has no matrix.
# A state has one axis for each operand.
ApplyOperation = Callable[[Point, Matrix], Matrix | None]

# A wider operation is decomposed, and its parts are compared.
MAX_CHECKED_QUBITS = 10
# The distance between normalized states. The libraries accept matrices and angles in single precision.
_TOLERANCE = 1e-6
_MAX_NORM_DEVIATION = 1e-4
_RANDOM_POINT_COUNT = 4
_OPERAND = re.compile(r"\bq\[(\d+)\]")
_INPUT = re.compile(r"\binput_\d+\b")


def format_header(qubit_count: int, input_names: Iterable[str] = ()) -> str:
    inputs = "".join(f"input float[64] {name};\n" for name in input_names)
    return f'OPENQASM 3.0;\ninclude "stdgates.inc";\n{inputs}' + (f"qubit[{qubit_count}] q;\n" if qubit_count else "")


def format_call(name: str, arguments: Iterable[str], indices: Iterable[int]) -> str:
    argument_list, operand_list = ", ".join(arguments), ", ".join(f"q[{index}]" for index in indices)
    return f"{name}({argument_list}) {operand_list};\n" if argument_list else f"{name} {operand_list};\n"


def format_matrix(matrix: Matrix, indices: Sequence[int]) -> str:
    """Return a statement for the compiler's checked synthesis. The first operand is the most significant bit."""
    matrix = np.asarray(matrix, dtype=complex)
    if not np.allclose(matrix @ matrix.conj().T, np.eye(len(matrix)), atol=_MAX_NORM_DEVIATION):
        raise InvalidInputError("its matrix is not unitary")
    if len(indices) > limits.MAX_MATRIX_QUBITS:
        if text := _format_controlled_matrix(matrix, indices):
            return text
        raise InvalidInputError(
            f"it has no decomposition that equals its matrix, and more than {limits.MAX_MATRIX_QUBITS} qubits"
        )
    left, _, right = np.linalg.svd(matrix)
    # The nearest unitary would fill the zeros of an exact matrix with rounding errors, which need more gates.
    unitary = matrix if np.allclose(left @ right, matrix, rtol=0, atol=1e-12) else left @ right
    rows = (", ".join(f"{entry.real!r}{entry.imag:+}im" for entry in row) for row in unitary.tolist())
    return format_call("#pragma braket unitary", [f"[[{'], ['.join(rows)}]]"], indices).replace(";", "")


def _format_controlled_matrix(matrix: Matrix, indices: Sequence[int]) -> str | None:
    """Return the text of a one-qubit gate under the control of all other operands, or None for any other `matrix`."""
    rows = np.flatnonzero((abs(matrix - np.eye(len(matrix))) > 1e-12).any(axis=1)).tolist() or [0]
    if len(rows) > 2 or (target_mask := rows[0] ^ rows[-1] or 1).bit_count() != 1:
        return None
    pair = [rows[0] & ~target_mask, rows[0] | target_mask]
    theta, phi, lam, phase = OneQubitEulerDecomposer("ZYZ").angles_and_phase(matrix[np.ix_(pair, pair)])
    masks = {index: 1 << shift for shift, index in enumerate(reversed(indices))}
    *controls, target = sorted(masks, key=lambda index: masks[index] == target_mask)
    prefix = "".join("ctrl @ " if pair[0] & masks[index] else "negctrl @ " for index in controls)
    calls = [("rz", lam, [target]), ("ry", theta, [target]), ("rz", phi, [target]), ("gphase", phase, [])]
    return "".join(format_call(prefix + name, [repr(angle)], controls + targets) for name, angle, targets in calls)


def format_state(state: Matrix, indices: Sequence[int]) -> str:
    """Return a statement that prepares `state` from state 0."""
    return format_matrix(np.linalg.qr(np.reshape(state, (-1, 1)), mode="complete")[0], indices)


def list_operands(text: str) -> set[int]:
    """Return the indices of the qubits that `text` acts on."""
    return set(map(int, _OPERAND.findall(text)))


class GateChecker:
    """`columns` has the values of each symbol of the circuit, by the symbol's name."""

    def __init__(self, columns: Mapping[str, Sequence[float]]) -> None:
        self.input_names = name_inputs(columns)
        self._symbol_names = {input_name: name for name, input_name in self.input_names.items()}
        self._columns = columns

    def is_exact(
        self,
        text: str,
        indices: Sequence[int],
        apply_operation: ApplyOperation,
        symbol_names: Collection[str] = (),
        zero_count: int = 0,
        default: bool = True,
    ) -> bool:
        """Return whether `text` is the operation on the qubits `indices`, up to a global phase.

        The last `zero_count` of those qubits start in state 0. Return `default` if it is too wide or has no matrix.
        """
        if len(indices) > MAX_CHECKED_QUBITS:
            return default
        probe = _build_probe(len(indices), zero_count)
        images = {}
        for row in self._select_rows(symbol_names):
            point = {name: self._columns[name][row] for name in symbol_names}
            if (image := apply_operation(point, probe.copy())) is None:
                return default
            images[row] = image
        circuit = self.lower_text(text, indices)
        return all(_are_parallel(_apply_circuit(circuit, row, probe), image) for row, image in images.items())

    def lower_text(self, text: str, indices: Sequence[int]) -> Circuit:
        """Return `text` on the qubits 0, 1, ..., or raise `InvalidInputError` with the user's names of the symbols."""
        local_indices = {str(index): local_index for local_index, index in enumerate(indices)}
        body = _OPERAND.sub(lambda match: f"q[{local_indices.get(match[1], len(indices))}]", text)
        bindings = {name: self._columns[self._symbol_names[name]] for name in sorted(set(_INPUT.findall(text)))}
        try:
            return parse_qasm(format_header(len(indices), bindings) + body, bindings)
        except InvalidInputError as error:
            cause = error.message.partition(": ")[2]
            raise type(error)(_INPUT.sub(lambda match: self._symbol_names[match[0]], cause)) from None

    def _select_rows(self, symbol_names: Collection[str]) -> set[int]:
        """Return random points, and the extremes of each symbol, at which a decomposition may take another branch."""
        columns = [self._columns[name] for name in symbol_names]
        if not columns:
            return {0}
        rows = random.Random(0).sample(range(len(columns[0])), min(len(columns[0]), _RANDOM_POINT_COUNT))
        return {*rows, *(column.index(select(column)) for column in columns for select in (min, max))}


@cache
def _build_probe(qubit_count: int, zero_count: int) -> Matrix:
    """Return a vector of random phases. Two different gates almost never have the same image of it."""
    probe = np.zeros((2 ** (qubit_count - zero_count), 2**zero_count), dtype=complex)
    probe[:, 0] = np.exp(2j * np.pi * np.random.default_rng(0).random(len(probe))) / np.sqrt(len(probe))
    return probe.reshape((2,) * qubit_count)


def _are_parallel(actual: Matrix, expected: Matrix) -> bool:
    overlap = np.vdot(actual, expected)
    distance = np.linalg.norm(np.ravel(expected) - overlap * actual.ravel())
    return bool(distance <= _TOLERANCE and abs(abs(overlap) - 1) <= _MAX_NORM_DEVIATION)


def _apply_circuit(circuit: Circuit, row: int, probe: Matrix) -> Matrix:
    """Return the image of `probe` at point `row`, or the zero vector if `circuit` is not unitary."""
    parameters, state = np.frombuffer(circuit.parameters).copy(), probe.copy()
    if points := circuit.points:
        angles = np.frombuffer(points.angles).reshape(points.count, -1)
        parameters[np.frombuffer(points.angle_indices, np.int32)] = angles[row]
    remaining = iter(parameters.tolist())
    firsts, seconds = (np.frombuffer(item, np.int32).tolist() for item in (circuit.first_qubits, circuit.second_qubits))
    for gate, first, second in zip(circuit.gates, firsts, seconds, strict=True):
        factor = Factor(gate, first, (), tuple(next(remaining) for _ in range(PARAMETER_COUNTS[gate])))
        if gate in (Gate.MEASURE, Gate.RESET):
            return 0 * state
        if gate in (Gate.CX, Gate.CZ):
            controlled = np.moveaxis(state, (first, second), (0, 1))[1]
            if gate == Gate.CX:
                controlled[...] = controlled[::-1].copy()
            else:
                controlled[1] *= -1
        elif gate != Gate.DELAY:
            state = (build_matrix(factor) @ state.reshape(2**first, 2, -1)).reshape(probe.shape)
    return state
