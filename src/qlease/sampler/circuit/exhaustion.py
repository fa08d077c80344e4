"""The `exhausted_shot_count` of a program with `max_iterations`."""

from collections import Counter
from typing import cast

import numpy as np

from qlease.model.circuit import Circuit
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.circuit.operations import Bits


class ExhaustionCounter:
    """Counts the shots in which the bound stopped a loop. `point_counts` has those of each point that has a bound."""

    def __init__(self) -> None:
        self.point_counts: Counter[int] = Counter()

    @property
    def shot_count(self) -> int | None:
        return self.point_counts.total() if self.point_counts else None

    def add_batch(self, circuit: Circuit, clbits: Bits, points: range) -> None:
        """Add the shots of `clbits[clbit, shot]`, to which the circuit's `computed_bits` have not been applied.

        Each of `points` in turn has an equal share of the shots.
        """
        if circuit.exhaustion is not None:
            is_exhausted = evaluate_condition(circuit.exhaustion, cast(list[int], clbits))
            counts = np.count_nonzero(np.broadcast_to(is_exhausted, clbits.shape[1]).reshape(len(points), -1), axis=1)
            self.point_counts.update(dict(zip(points, counts.tolist(), strict=True)))
