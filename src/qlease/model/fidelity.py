"""Werner-state formulas."""

import math
from collections.abc import Iterable


def compute_pair_fidelity(initial_fidelities: Iterable[float], storage_ns: float, coherence_ns: float) -> float:
    """Return the fidelity of a swapped pair whose halves were stored for `storage_ns` in total."""
    werner_parameter = math.prod((4 * fidelity - 1) / 3 for fidelity in initial_fidelities)
    return (1 + 3 * werner_parameter * math.exp(-storage_ns / coherence_ns)) / 4
