"""The exact methods, and the sampler of each."""

from typing import Literal, Protocol

import numpy as np

from qlease.sampler.backends.blocks import build_blocks, build_pair_blocks
from qlease.sampler.backends.branching import BranchingSampler
from qlease.sampler.backends.dense import DenseState
from qlease.sampler.backends.meter import WorkMeter
from qlease.sampler.backends.mps import LinearState, MatrixProductState
from qlease.sampler.backends.sparse import SparseState
from qlease.sampler.backends.steps import build_steps, fuse_one_qubit_gates
from qlease.sampler.circuit.noisy_circuit import Component
from qlease.sampler.circuit.operations import Bits, Integers
from qlease.sampler.noise.channels import Errors

Method = Literal[
    "stabilizer", "state vector", "sparse state vector", "matrix-product state", "linear matrix-product state"
]


class ComponentSampler(Protocol):
    def sample(self, errors: Errors, executions: Integers, clbits: Bits, generator: np.random.Generator) -> None:
        """Set the component's bits in `clbits[clbit, shot]`, for one shot of each of `executions`."""


def create_branching_sampler(method: Method, component: Component, meter: WorkMeter) -> BranchingSampler:
    """Return the sampler of any method but `stabilizer`."""
    steps, qubit_count = build_steps(component), component.operations.qubit_count
    if method == "sparse state vector":
        # Fusion would postpone the gates that end a superposition, and so multiply the amplitudes.
        return BranchingSampler(steps, component, SparseState(steps, meter), meter)
    if method != "state vector":
        state_type = MatrixProductState if method == "matrix-product state" else LinearState
        steps, blocks = build_pair_blocks(fuse_one_qubit_gates(steps))
        return BranchingSampler(steps, component, state_type(blocks, qubit_count, meter), meter)
    steps, blocks = build_blocks(fuse_one_qubit_gates(steps))
    return BranchingSampler(steps, component, DenseState(blocks, qubit_count), meter)
