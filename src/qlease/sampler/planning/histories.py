"""Measure by a trial run how many separate simulations the shots of a component need.

A *history* is a pattern of errors and mid-circuit outcomes, and the shots with one history share a simulation. The
static model gives every outcome two equally likely values, but most are deterministic, biased or skipped in a circuit
that retries or checks something. `journal/sampling-cost-model.md` compares the estimates with measurements.
"""

from typing import NamedTuple

import numpy as np

from qlease.sampler.backends.meter import SharedCount, WorkMeter
from qlease.sampler.backends.methods import ComponentSampler, Method, create_branching_sampler
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit


class HistoryTrial(NamedTuple):
    """The simulations of `shots`, and the conditional rows that they ran."""

    shots: int
    histories: SharedCount
    taken_rows: SharedCount

    def estimate_counts(self, shots: int, conditional_count: int) -> tuple[float, float]:
        """Return bounds on the expected histories and taken rows of `shots`.

        Each is concave in the shots, and its slope is the share that served one shot (the Good-Turing estimator).
        For what the trial missed, that share gets one more history, which takes all `conditional_count` rows.
        """
        growth = max(shots / self.shots - 1, 0)
        return (
            self.histories.count + growth * (self.histories.singleton_count + 1),
            self.taken_rows.count + growth * (self.taken_rows.singleton_count + conditional_count),
        )


def run_history_trial(circuit: NoisyCircuit, index: int, method: Method, shots: int, limit_s: float) -> HistoryTrial:
    """Sample component `index` with its errors. Raise `StateLimitError` if one simulation exceeds `limit_s`."""
    component, meter, generator = circuit.components[index], WorkMeter(limit_s), np.random.default_rng(0)
    sampler: ComponentSampler
    if method == "stabilizer":
        # Only the compiler processes that need this trial load Stim.
        from qlease.sampler.backends.stabilizer import StabilizerSampler

        sampler = StabilizerSampler(component, meter)
    else:
        sampler = create_branching_sampler(method, component, meter)
    executions = np.zeros(shots, dtype=np.intp)
    clbits = np.zeros((component.operations.clbit_count, shots), dtype=np.uint8)
    sampler.sample(circuit.draw_errors(executions, generator)[index], executions, clbits, generator)
    return HistoryTrial(shots, meter.histories, meter.taken_rows)
