"""Sample a non-Clifford component by its planned method, and by another one where that reaches a limit.

A trial run sees few shots, so a rare error, outcome or binding can make a state far more costly than planned. Such a
batch of shots is repeated with the same errors and random numbers. New ones would make the costly outcomes too rare.
"""

import math

import numpy as np

from qlease.sampler.backends.blocks import MAX_BLOCK_MATRIX_BYTES
from qlease.sampler.backends.branching import BranchingSampler
from qlease.sampler.backends.meter import StateLimitError, WorkLimitError, WorkMeter
from qlease.sampler.backends.methods import Method, create_branching_sampler
from qlease.sampler.circuit.noisy_circuit import Component
from qlease.sampler.circuit.operations import Bits, Integers
from qlease.sampler.noise.channels import Errors
from qlease.sampler.planning.costs import TRIAL_LIMITS_S, model_state_vector

# Every method gets this much modelled time for one simulation, before any gets the next limit.
_SIMULATION_LIMITS_S = (4.0, 16.0, 64.0, 256.0)
# A block has at most 5 qubits, so its matrix has at most this size.
_MAX_MATRIX_BYTES = 8 * 4**5


def list_methods(planned_method: Method, component: Component) -> list[Method]:
    """Return `planned_method`, and then those that may replace it."""
    # Methods apply damping errors in different orders, so one could not repeat the outcomes of another.
    if planned_method not in TRIAL_LIMITS_S or component.is_damping.any():
        return [planned_method]
    candidates: list[Method] = [planned_method, *TRIAL_LIMITS_S, "state vector"]
    return list(dict.fromkeys(candidates))


class FallbackSampler:
    """Implements `ComponentSampler`. Unless `is_retained`, it holds no state or matrix between batches."""

    def __init__(self, methods: list[Method], component: Component, meter: WorkMeter, is_retained: bool) -> None:
        self._component, self._meter, self._is_retained = component, meter, is_retained
        self._planned_method, self._methods = methods[0], methods[:]
        self._limits_s = list(_SIMULATION_LIMITS_S)
        self._sampler: BranchingSampler | None = None

    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        """Raise `StateLimitError` if no method can simulate these shots."""
        seed = generator.integers(2**63)
        while True:
            self._meter.limit_s = self._limits_s[0]
            for method in self._methods[:]:
                try:
                    self._run_method(method, errors, executions, clbits, np.random.default_rng(seed))
                    return
                except StateLimitError as error:
                    self._sampler = None
                    self._methods.remove(method)
                    if isinstance(error, WorkLimitError) and len(self._limits_s) > 1:
                        self._methods.append(method)
                    if not self._methods:
                        raise
            del self._limits_s[0]

    def _run_method(
        self, method: Method, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator
    ) -> None:
        if method == "state vector" != self._planned_method:
            self._check_state_vector(len(executions))
        sampler = self._sampler or create_branching_sampler(method, self._component, self._meter)
        self._sampler = sampler if self._is_retained else None
        sampler.sample(errors, executions, clbits, generator)

    def _check_state_vector(self, shots: int) -> None:
        """Raise what the meter would, because a state vector reports neither its work nor its size."""
        model = model_state_vector(self._component, float(self._component.error_rates.sum()))
        if math.isinf(model.estimate_cost_s(shots, shots)):
            self._meter.record_size(math.inf)
        if model.simulation_s > self._meter.limit_s:
            raise WorkLimitError(f"one simulation needs more than {self._meter.limit_s:.3g} s")


def estimate_retained_bytes(method: Method, component: Component) -> int:
    """Return a bound on the memory that a sampler holds between batches, beyond what is small for each operation."""
    if method != "state vector":
        return 0
    operations = component.operations
    return (16 << operations.qubit_count) + min(len(operations) * _MAX_MATRIX_BYTES, MAX_BLOCK_MATRIX_BYTES)
