"""Synthesizes `blocks`, as `isometries` defines them, and compares the result with them.

Qiskit's syntheses have the fewest gates, but they round a matrix to a nearby special case, and are unstable for nearly
degenerate input.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Sequence

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Qubit
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Clifford, Operator
from qiskit.synthesis import TwoQubitWeylDecomposition, qs_decomposition

from qlease.compiler.gates.factor import Matrix
from qlease.compiler.gates.isometries import count_index_bits, decompose_isometry, decompose_minimal_rotation
from qlease.model.errors import InvalidInputError

# Over the 1,000,000 operations of the largest program, this is less than the standard error of 10,000,000 shots.
_TOLERANCE_PER_GATE = 1e-11
# Qiskit's constructors accept a relative deviation of 1e-5.
_MAX_INPUT_DEVIATION = 1e-4
# Per column. Qiskit's rounding errors are smaller, and its sign errors larger.
_MAX_APPROXIMATION_ERROR = 1e-3
_PROBE_COUNT = 2


def synthesize_unitary(matrix: Matrix) -> QuantumCircuit:
    return synthesize_blocks(matrix[None], lambda: _decompose_with_qiskit(_find_nearest_isometry(matrix)))


def _decompose_with_qiskit(matrix: Matrix) -> QuantumCircuit:
    """Keep a Clifford circuit, whose gates `transpile` merges into two-qubit matrices, in Clifford gates."""
    scaled_probabilities = 4 * abs(matrix) ** 2
    if len(matrix) == 4 and np.allclose(scaled_probabilities, scaled_probabilities.round()):
        with contextlib.suppress(QiskitError):
            circuit = Clifford.from_matrix(matrix).to_circuit()
            circuit.global_phase += np.angle(np.vdot(Operator(circuit).data, matrix))
            return circuit
    return qs_decomposition(matrix)


def synthesize_blocks(
    blocks: Matrix,
    build_preferred: Callable[[], QuantumCircuit],
    up_to_diagonal: bool = False,
    has_specified_input: bool = False,
) -> QuantumCircuit:
    """Return standard gates for `blocks`: those of `build_preferred()` if they are exact.

    What `blocks` leave unspecified, further columns or a diagonal, stays as in `build_preferred()`, so that the result
    cancels with that circuit's inverse. With `has_specified_input`, the further columns have no effect.
    """
    isometry = _find_nearest_isometry(blocks)
    builders: list[Callable[[], QuantumCircuit]] = [build_preferred, functools.partial(decompose_isometry, isometry)]
    if blocks.shape == (1, 4, 4):
        builders.insert(1, functools.partial(_decompose_two_qubit_unitary, isometry[0]))
    elif up_to_diagonal:
        builders.insert(1, lambda: _decompose_with_diagonal(isometry, _flatten_circuit(build_preferred())))
    elif blocks.shape[2] < blocks.shape[1] and not has_specified_input:
        builders.insert(1, lambda: _correct_columns(isometry[0], _flatten_circuit(build_preferred())))
    for build_circuit in builders:
        if (circuit := build_if_exact(blocks, build_circuit, up_to_diagonal)) is not None:
            return circuit
    raise InvalidInputError(
        f"no synthesis of a gate with {blocks.shape[1]} x {blocks.shape[2]} matrix entries has an error below "
        f"{_TOLERANCE_PER_GATE} per operation; write it in standard gates"
    )


def _correct_columns(columns: Matrix, circuit: QuantumCircuit) -> QuantumCircuit:
    """Return `circuit` after the rotation that makes `columns` the first columns of the product."""
    if not is_approximation(circuit, columns[None], up_to_diagonal=False):
        # No exact circuit cancels with the inverse of `circuit`, so the shorter one suffices.
        return decompose_isometry(columns[None])
    correction = decompose_minimal_rotation(_apply_circuit(circuit.inverse(), columns.copy()))
    return circuit.compose(correction, range(correction.num_qubits), front=True)


def _decompose_with_diagonal(blocks: Matrix, circuit: QuantumCircuit) -> QuantumCircuit:
    """Return gates for the square `blocks`, followed by the diagonal by which `circuit` differs from them."""
    identities = np.tile(np.eye(blocks.shape[1], dtype=complex), (len(blocks), 1))
    overlaps = (_apply_circuit(circuit, identities).reshape(blocks.shape) * blocks.conj()).sum(axis=2, keepdims=True)
    return decompose_isometry(np.exp(1j * np.angle(overlaps)) * blocks)


def build_if_exact(
    blocks: Matrix, build_circuit: Callable[[], QuantumCircuit], up_to_diagonal: bool = False
) -> QuantumCircuit | None:
    """Return `build_circuit()` in standard gates, or None if it raises or differs from `blocks`."""
    if (circuit := build_standard_gates(build_circuit)) is None:
        return None
    isometry = _find_nearest_isometry(blocks)
    # A rounded input defines the gate only up to its rounding error.
    tolerance = _TOLERANCE_PER_GATE * max(1, len(circuit)) + 4 * np.linalg.norm(blocks - isometry)
    return circuit if estimate_error(circuit, isometry, up_to_diagonal) <= tolerance else None


def build_standard_gates(build_circuit: Callable[[], QuantumCircuit]) -> QuantumCircuit | None:
    """Return `build_circuit()` in standard gates, or None if it raises."""
    try:
        return _flatten_circuit(build_circuit())
    except BaseException as error:
        # A panic in Qiskit's Rust code is not an `Exception`, and its class cannot be imported.
        if isinstance(error, MemoryError) or not (
            isinstance(error, Exception) or type(error).__name__ == "PanicException"
        ):
            raise
        return None


def are_circuits_equivalent(first: QuantumCircuit, second: QuantumCircuit) -> bool:
    """Compare the images of a vector of random phases under two unitary circuits of equal width."""
    probe = np.exp(2j * np.pi * np.random.default_rng(0).random((2**first.num_qubits, 1)))
    first, second = _flatten_circuit(first), _flatten_circuit(second)
    difference = _apply_circuit(first, probe.copy()) - _apply_circuit(second, probe)
    return bool(abs(difference).max() <= _TOLERANCE_PER_GATE * max(1, len(first)))


def _find_nearest_isometry(blocks: Matrix) -> Matrix:
    if not np.isfinite(blocks).all():
        raise InvalidInputError("the matrix of a gate has an entry that is not finite")
    left, singular_values, right = np.linalg.svd(blocks, full_matrices=False)
    if (deviation := abs(singular_values - 1).max()) > _MAX_INPUT_DEVIATION:
        raise InvalidInputError(
            f"the matrix of a gate is not unitary: a singular value differs from 1 by {deviation:.3g}"
        )
    # The product's rounding errors would fill the zeros of a structured matrix, which then needs more gates.
    return np.asarray(blocks if deviation < 1e-14 else left @ right, dtype=complex)


def _flatten_circuit(nested: QuantumCircuit) -> QuantumCircuit:
    circuit = QuantumCircuit(nested.num_qubits)
    _append_standard_gates(circuit, nested, circuit.qubits)
    return circuit


def _append_standard_gates(destination: QuantumCircuit, source: QuantumCircuit, qubits: Sequence[Qubit]) -> None:
    destination.global_phase += source.global_phase
    qubit_map = dict(zip(source.qubits, qubits, strict=True))
    for instruction in source.data:
        operands = [qubit_map[qubit] for qubit in instruction.qubits]
        if instruction.is_standard_gate():
            destination._append(instruction.replace(qubits=operands))
        else:
            _append_standard_gates(destination, instruction.operation.definition, operands)


def is_approximation(circuit: QuantumCircuit, blocks: Matrix, up_to_diagonal: bool) -> bool:
    """Return whether the standard gates of `circuit` are near `blocks`, up to a global phase."""
    error = estimate_error(circuit, blocks, up_to_diagonal, up_to_phase=True)
    return error <= _MAX_APPROXIMATION_ERROR * math.sqrt(blocks.shape[0] * blocks.shape[2])


def estimate_error(circuit: QuantumCircuit, blocks: Matrix, up_to_diagonal: bool, up_to_phase: bool = False) -> float:
    """Estimate the Frobenius norm of the difference from vectors of random phases, which is cheaper than the matrix."""
    block_count, row_count, column_count = blocks.shape
    probe_count = min(_PROBE_COUNT, block_count * column_count)
    probes = np.exp(2j * np.pi * np.random.default_rng(0).random((block_count, column_count, probe_count)))
    states = np.zeros((block_count, row_count, probe_count), dtype=complex)
    states[:, :column_count] = probes
    actual, expected = _apply_circuit(circuit, states.reshape(-1, probe_count)).ravel(), (blocks @ probes).ravel()
    if up_to_phase:
        actual *= np.exp(1j * np.angle(np.vdot(actual, expected)))
    difference = abs(actual) - abs(expected) if up_to_diagonal else actual - expected
    return float(np.linalg.norm(difference)) / math.sqrt(probe_count)


def _apply_circuit(circuit: QuantumCircuit, states: Matrix) -> Matrix:
    """Return the image of each column of `states`, which is overwritten. Further qubits of `circuit` must be idle."""
    axis_qubits = circuit.qubits[: count_index_bits(len(states))][::-1]
    tensor = states.reshape(*[2] * len(axis_qubits), -1)

    @functools.cache
    def get_view(qubits: tuple[Qubit, ...]) -> Matrix:
        return np.moveaxis(tensor, [axis_qubits.index(qubit) for qubit in reversed(qubits)], range(len(qubits)))

    for instruction in circuit.data:
        view = get_view(instruction.qubits)
        if instruction.name == "cx":
            view[:, 1] = view[::-1, 1]
        else:
            matrix = instruction.matrix
            view[...] = (matrix @ view.reshape(len(matrix), -1)).reshape(view.shape)
    return np.asarray(tensor.reshape(states.shape) * np.exp(1j * circuit.global_phase))


def _decompose_two_qubit_unitary(matrix: Matrix) -> QuantumCircuit:
    """Return at most 3 `cx` for the interaction exp(i (a XX + b YY + c ZZ)), with unrounded a, b and c."""
    factors = TwoQubitWeylDecomposition(matrix, fidelity=None)
    circuit = QuantumCircuit(2, global_phase=factors.global_phase)
    circuit.unitary(factors.K2r, 0)
    circuit.unitary(factors.K2l, 1)
    if abs(factors.c) < _TOLERANCE_PER_GATE:
        circuit.sx([0, 1])
        circuit.cx(0, 1)
        circuit.rx(-2 * factors.a, 0)
        circuit.rz(-2 * factors.b, 1)
        circuit.cx(0, 1)
        circuit.sxdg([0, 1])
    else:
        circuit.global_phase += math.pi / 4
        circuit.rz(-math.pi / 2, 1)
        circuit.cx(1, 0)
        circuit.rz(math.pi / 2 - 2 * factors.c, 0)
        circuit.ry(2 * factors.a - math.pi / 2, 1)
        circuit.cx(0, 1)
        circuit.ry(math.pi / 2 - 2 * factors.b, 1)
        circuit.cx(1, 0)
        circuit.rz(math.pi / 2, 0)
    circuit.unitary(factors.K1r, 0)
    circuit.unitary(factors.K1l, 1)
    return circuit
