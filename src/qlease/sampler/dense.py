"""The full state vector, on Qulacs."""

import copy
from typing import Self

import numpy as np
import qulacs

from qlease.model.circuit import Gate
from qlease.sampler.branching import draw_indices
from qlease.sampler.operations import Bits, Integers
from qlease.sampler.steps import Steps, find_previous_rows


class _Gates:
    """The Qulacs gates of a component. Those of steps `start` to `stop` are `offsets[start]` to `offsets[stop]`."""

    def __init__(self, steps: Steps) -> None:
        operations = steps.operations
        is_gate = operations.gates < Gate.MEASURE
        # An unconditional two-qubit gate absorbs the unconditional one-qubit gates just before it.
        pair_steps = np.flatnonzero(operations.is_two_qubit_gate)
        previous_steps = find_previous_rows(operations)[:, pair_steps]
        is_absorbable = np.append(operations.is_one_qubit_gate & ~operations.is_conditional, False)
        previous_steps[~is_absorbable[previous_steps] | operations.is_conditional[pair_steps]] = -1
        is_gate[previous_steps[previous_steps >= 0]] = False
        first, second = np.concatenate([steps.matrices, [np.eye(2)]])[previous_steps]
        products = (second[:, :, None, :, None] * first[:, None, :, None, :]).reshape(-1, 4, 4)
        is_cx = operations.gates[pair_steps] == Gate.CX
        products[is_cx] = products[is_cx][:, [0, 3, 2, 1]]
        products[~is_cx, 3] *= -1
        pair_matrices = iter(products)
        self.updates = []
        columns = (np.arange(len(operations)), operations.first_qubits, operations.second_qubits)
        for step, first_qubit, second_qubit in zip(*(column[is_gate].tolist() for column in columns), strict=True):
            if second_qubit < 0:
                gate = qulacs.gate.DenseMatrix(first_qubit, steps.matrices[step])
            else:
                gate = qulacs.gate.DenseMatrix([first_qubit, second_qubit], next(pair_matrices))
            self.updates.append(gate.update_quantum_state)
        self.offsets = np.append(0, np.cumsum(is_gate)).tolist()
        qubits = range(operations.qubit_count)
        self.x_gates, self.z_gates = [qulacs.gate.X(q) for q in qubits], [qulacs.gate.Z(q) for q in qubits]
        self.projectors = [(qulacs.gate.P0(qubit), qulacs.gate.P1(qubit)) for qubit in qubits]


class DenseState:
    """Implements `branching.State`."""

    def __init__(self, steps: Steps) -> None:
        self._gates = _Gates(steps)
        self._vector = qulacs.QuantumState(steps.operations.qubit_count)

    def copy(self) -> Self:
        duplicate = copy.copy(self)
        duplicate._vector = self._vector.copy()
        return duplicate

    def apply_steps(self, start: int, stop: int) -> None:
        gates, vector = self._gates, self._vector
        for update in gates.updates[gates.offsets[start] : gates.offsets[stop]]:
            update(vector)

    def apply_x(self, qubit: int) -> None:
        self._gates.x_gates[qubit].update_quantum_state(self._vector)

    def apply_z(self, qubit: int) -> None:
        self._gates.z_gates[qubit].update_quantum_state(self._vector)

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        zero_probability = self._vector.get_zero_probability(qubit)
        return zero_probability, max(0.0, self._vector.get_squared_norm() - zero_probability)

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        self._gates.projectors[qubit][outcome].update_quantum_state(self._vector)
        self._vector.normalize(probability)

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        indices = draw_indices(self._vector.get_vector(), shot_count, generator)
        return (indices >> qubits[:, None] & 1).astype(np.uint8)
