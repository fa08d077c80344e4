"""Formulas for Werner states and for the noise of data qubits. They accept floats or NumPy arrays."""

import math
from collections.abc import Iterable
from typing import Any, TypeVar

from qlease.model.portable_math import compute_exp

Value = TypeVar("Value", float, Any)


def convert_to_werner(fidelity: Value) -> Value:
    return (4 * fidelity - 1) / 3


def compute_stored_fidelity(werner_parameter: Value, storage_ns: Value, coherence_ns: float) -> Value:
    """Return the fidelity of a pair after its halves were stored for `storage_ns` in total."""
    fidelity: Value = (1 + 3 * werner_parameter * compute_exp(-storage_ns / coherence_ns)) / 4
    return fidelity


def compute_pair_fidelity(initial_fidelities: Iterable[float], storage_ns: float, coherence_ns: float) -> float:
    """Return the fidelity of the pair that swapping makes from one pair on each hop."""
    werner_parameter = math.prod(convert_to_werner(fidelity) for fidelity in initial_fidelities)
    return float(compute_stored_fidelity(werner_parameter, storage_ns, coherence_ns))


def convert_gate_error(average_infidelity: Value, qubit_count: int) -> Value:
    """Return the probability that a depolarized gate on `qubit_count` qubits is followed by some Pauli error."""
    probability: Value = average_infidelity * (1 + 0.5**qubit_count)
    return probability
