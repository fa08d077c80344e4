"""A state stored as its nonzero amplitudes, for wide circuits that stay near a basis state, such as arithmetic."""

import copy
import math
from typing import Self

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.backends.branching import draw_indices
from qlease.sampler.backends.meter import StateLimitError, WorkMeter
from qlease.sampler.backends.steps import Steps
from qlease.sampler.circuit.operations import Bits, Integers

# The modelled CPU time of a step, apart from its amplitudes.
STEP_S = 1.2e-6
# An amplitude below this is the rounding error of a cancellation. If such amplitudes add up to more than
# `_MAX_DROPPED_NORM`, they were no rounding errors, and the simulation fails instead of approximating.
_ZERO_AMPLITUDE = 1e-13
_MAX_DROPPED_NORM = 1e-9


def estimate_amplitude_cost(qubit_count: int) -> tuple[float, float]:
    """Return the modelled CPU time of one amplitude in one step, and its bytes."""
    return 0.15e-6 + qubit_count * 0.05e-9, 150 + qubit_count / 8


class SparseState:
    """Implements `branching.State`. `amplitudes` is keyed by basis state, and is replaced instead of modified."""

    def __init__(self, steps: Steps, meter: WorkMeter) -> None:
        operations = steps.operations
        columns = (operations.gates, operations.first_qubits, operations.second_qubits, steps.matrices.reshape(-1, 4))
        self._steps = list(zip(*(column.tolist() for column in columns), strict=True))
        self._byte_count = (operations.qubit_count + 7) // 8
        self._dropped_norm = 0.0
        self._meter = meter
        self._amplitude_s, self._amplitude_bytes = estimate_amplitude_cost(operations.qubit_count)
        self.amplitudes: dict[int, complex] = {0: 1}

    def copy(self) -> Self:
        return copy.copy(self)

    def apply_steps(self, start: int, stop: int) -> None:
        for step, (gate, first_qubit, second_qubit, matrix) in enumerate(self._steps[start:stop], start):
            items = self.amplitudes.items()
            self._meter.add_work(STEP_S + len(items) * self._amplitude_s, step / len(self._steps))
            if gate < Gate.CX:
                self._apply_matrix(1 << first_qubit, *matrix)
            elif gate == Gate.CX:
                control, target = 1 << first_qubit, 1 << second_qubit
                self.amplitudes = {key ^ target if key & control else key: value for key, value in items}
            elif gate == Gate.CZ:
                both = 1 << first_qubit | 1 << second_qubit
                self.amplitudes = {key: -value if key & both == both else value for key, value in items}

    def _apply_matrix(self, mask: int, m00: complex, m01: complex, m10: complex, m11: complex) -> None:
        old = self.amplitudes
        if not m01 and not m10:
            self.amplitudes = {key: value * (m11 if key & mask else m00) for key, value in old.items()}
            return
        new: dict[int, complex] = {}
        dropped_probability = 0.0
        for key in dict.fromkeys([key & ~mask for key in old]):
            zero, one = old.get(key, 0), old.get(key | mask, 0)
            for new_key, value in ((key, m00 * zero + m01 * one), (key | mask, m10 * zero + m11 * one)):
                if abs(value) > _ZERO_AMPLITUDE:
                    new[new_key] = value
                else:
                    dropped_probability += abs(value) ** 2
        self._dropped_norm += math.sqrt(dropped_probability)
        if self._dropped_norm > _MAX_DROPPED_NORM:
            raise StateLimitError("the state has too many small amplitudes to be stored exactly")
        self._meter.record_size(len(new) * self._amplitude_bytes)
        self.amplitudes = new

    def apply_x(self, qubit: int) -> None:
        self.amplitudes = {key ^ 1 << qubit: value for key, value in self.amplitudes.items()}

    def apply_z(self, qubit: int) -> None:
        self._apply_matrix(1 << qubit, 1, 0, 0, -1)

    def compute_probabilities(self, qubit: int) -> tuple[float, float]:
        probabilities = [0.0, 0.0]
        for key, value in self.amplitudes.items():
            probabilities[key >> qubit & 1] += abs(value) ** 2
        return probabilities[0], probabilities[1]

    def project(self, qubit: int, outcome: int, probability: float) -> None:
        scale = probability**-0.5
        self.amplitudes = {key: value * scale for key, value in self.amplitudes.items() if key >> qubit & 1 == outcome}

    def scale_amplitudes(self, qubit: int, zero_factor: float, one_factor: float) -> None:
        self._apply_matrix(1 << qubit, zero_factor, 0, 0, one_factor)

    def sample_qubits(self, qubits: Integers, shot_count: int, generator: np.random.Generator) -> Bits:
        keys = list(self.amplitudes)
        indices = draw_indices(np.array(list(self.amplitudes.values())), shot_count, generator)
        data = b"".join(keys[index].to_bytes(self._byte_count, "little") for index in indices.tolist())
        packed = np.frombuffer(data, dtype=np.uint8).reshape(shot_count, -1)
        return np.unpackbits(packed, axis=1, bitorder="little").T[qubits]
