"""The `exhausted_shot_count` of a program with `max_iterations`."""

from typing import cast

import numpy as np

from qlease.model.circuit import Circuit
from qlease.sampler.circuit.conditions import evaluate_condition
from qlease.sampler.circuit.operations import Bits


class ExhaustionCounter:
    """`shot_count` counts the shots in which the bound stopped a loop. It is None until a batch has a bound."""

    def __init__(self) -> None:
        self.shot_count: int | None = None

    def add_batch(self, circuit: Circuit, clbits: Bits) -> None:
        """Add the shots of `clbits[clbit, shot]`, to which the circuit's `computed_bits` have not been applied."""
        if circuit.exhaustion is not None:
            is_exhausted = evaluate_condition(circuit.exhaustion, cast(list[int], clbits))
            count = int(np.count_nonzero(np.broadcast_to(is_exhausted, clbits.shape[1])))
            self.shot_count = (self.shot_count or 0) + count
