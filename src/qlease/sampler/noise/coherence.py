"""Find the waits whose dephasing can change a measured bit.

Elsewhere a shorter T2 gives the same counts, so relaxation is a reset in some of the shots, which a tableau simulates.
"""

import numpy as np

from qlease.model.circuit import Gate
from qlease.sampler.circuit.operations import Flags, Operations


def find_phase_sensitive_operands(operations: Operations) -> Flags:
    """Return, by row and side, whether a Z error before that operand can reach a gate that creates a superposition.

    Any other stays a product of Z errors until measurements or resets absorb it. Up to a sign, that product commutes
    with Pauli errors and with the Kraus operators of damping.
    """
    is_absorbing = operations.is_collapse & ~operations.is_conditional
    columns = (
        operations.first_qubits,
        operations.second_qubits,
        operations.gates == Gate.CX,
        operations.creates_superposition,
        is_absorbing,
    )
    # The extra last element serves the absent second qubit, whose index is -1.
    is_sensitive, operands = [False] * (operations.qubit_count + 1), list[bool]()
    for first, second, is_cx, is_mixed, is_absorbed in zip(*(column[::-1].tolist() for column in columns), strict=True):
        if is_mixed or is_absorbed:
            is_sensitive[first] = is_mixed
        elif is_cx:
            is_sensitive[second] |= is_sensitive[first]
        operands += (is_sensitive[first], is_sensitive[second])
    return np.array(operands, dtype=bool).reshape(-1, 2)[::-1]
