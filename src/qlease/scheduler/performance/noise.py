"""The errors that links and processors add beyond the best ones, in the unit that placement and routing price: hops.

One hop is the error of the best link. Errors add along a route, so a detour is priced below a poor link exactly when it
gives a better pair. On a uniform testbed every excess is 0.
"""

import numpy as np
from numpy.typing import NDArray

from qlease.model.fidelity import convert_to_werner
from qlease.model.program import Demand
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND

# A hop also costs pairs and time, so no smaller gain is worth one. This is the error of a link with a fidelity of 0.99.
MIN_HOP_ERROR = 0.0134
_MIN_WERNER_PARAMETER = 1e-6


class PlacementNoise:
    """`link_excess` is indexed by link."""

    def __init__(self, testbed: Testbed) -> None:
        werner_parameters = convert_to_werner(np.array([link.initial_fidelity for link in testbed.links]))
        errors = -np.log(np.maximum(werner_parameters, _MIN_WERNER_PARAMETER))
        least_error = float(errors.min()) if len(errors) else 0.0
        self._hop_error = max(least_error, MIN_HOP_ERROR)
        self.link_excess: NDArray[np.float64] = (errors - least_error) / self._hop_error
        noises = [processor.noise for processor in testbed.processors]
        self.has_uneven_processors = len(set(noises)) > 1
        self._gate_errors = np.array(
            [(noise.one_qubit_gate_error + noise.two_qubit_gate_error) / 2 for noise in noises]
        )
        self._readout_errors = np.array([noise.readout_error for noise in noises])
        self._idle_rates = SECOND * np.array(
            [noise.relaxation_rate / 4 + noise.decoherence_rate / 2 for noise in noises]
        )

    def compute_part_excess(
        self, demand: Demand, duration_s: float, processors: NDArray[np.intp]
    ) -> NDArray[np.float64]:
        """Return the excess per remote operation of each part on each of `processors`. All qubits get equal gates."""
        qubit_counts = np.array(demand.qubit_counts)
        remote_counts = np.zeros(len(qubit_counts))
        for first, second, count in demand.edges:
            remote_counts[[first, second]] += count
        gate_counts = demand.operation_count * qubit_counts / max(qubit_counts.sum(), 1)
        errors = np.outer(gate_counts, self._gate_errors[processors])
        errors += np.outer(qubit_counts + remote_counts, self._readout_errors[processors])
        errors += np.outer(qubit_counts * duration_s, self._idle_rates[processors])
        excess: NDArray[np.float64] = errors - errors.min(axis=1, keepdims=True)
        return excess / (self._hop_error * max(demand.remote_operation_count, 1))
