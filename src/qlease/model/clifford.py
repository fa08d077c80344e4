"""How each one-qubit gate of a circuit acts on a Pauli frame, up to a phase."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Gate

# A Clifford gate is these steps, in this order: Z ^= X, an exchange of X and Z, and Z ^= X again.
FIRST_PHASE: Final = 1
EXCHANGE: Final = 2
SECOND_PHASE: Final = 4
ROOT_X: Final = FIRST_PHASE | EXCHANGE | SECOND_PHASE
# Any other gate commutes with the frame, up to a phase, once these components are absent.
NEEDS_X: Final = 8
NEEDS_Z: Final = 16

# An angle that is this close to a quarter turn counts as one. The infidelity is its square.
QUARTER_TURN_TOLERANCE: Final = 1e-9

_ACTIONS_BY_GATE: Final = {
    Gate.H: EXCHANGE,
    Gate.S: FIRST_PHASE,
    Gate.SDG: FIRST_PHASE,
    Gate.SX: ROOT_X,
    Gate.SXDG: ROOT_X,
    Gate.T: NEEDS_X,
    Gate.TDG: NEEDS_X,
}
# The action of an odd number of quarter turns, and that of any other angle.
_ROTATION_ACTIONS: Final = {
    Gate.RX: (ROOT_X, NEEDS_Z),
    Gate.RY: (EXCHANGE, NEEDS_X | NEEDS_Z),
    Gate.RZ: (FIRST_PHASE, NEEDS_X),
    Gate.P: (FIRST_PHASE, NEEDS_X),
}
_FIXED_ACTIONS: Final = np.array([_ACTIONS_BY_GATE.get(gate, 0) for gate in Gate], np.uint8)
_ODD_ACTIONS, _OTHER_ACTIONS = np.array([_ROTATION_ACTIONS.get(gate, (0, 0)) for gate in Gate], np.uint8).T
_PARAMETER_COUNTS: Final = np.array(PARAMETER_COUNTS)


def classify_gates(circuit: Circuit) -> NDArray[np.uint8]:
    """Return each operation's action. It is 0 for a Pauli, and for anything but a one-qubit gate."""
    gates = np.frombuffer(circuit.gates, np.uint8)
    actions: NDArray[np.uint8] = _FIXED_ACTIONS.take(gates)
    if not circuit.parameters:
        return actions
    counts = _PARAMETER_COUNTS.take(gates)
    starts = counts.cumsum() - counts
    turns = np.frombuffer(circuit.parameters, np.float64) / (np.pi / 2)
    # A huge angle is an integer number of turns only because of rounding.
    is_quarter = (np.abs(turns - turns.round()) <= QUARTER_TURN_TOLERANCE) & (np.abs(turns) < 1e6)
    is_odd = turns.round() % 2 == 1
    (rows,) = (counts == 1).nonzero()
    angles, rotations = starts[rows], gates[rows]
    actions[rows] = np.where(is_quarter[angles], _ODD_ACTIONS[rotations] * is_odd[angles], _OTHER_ACTIONS[rotations])
    if Gate.U not in circuit.gates:
        return actions
    # U(theta, phi, lambda) is RZ(lambda), then RY(theta), then RZ(phi).
    theta, phi, lambda_ = (starts[gates == Gate.U] + offset for offset in range(3))
    actions[gates == Gate.U] = np.where(
        is_quarter[theta] & is_quarter[phi] & is_quarter[lambda_],
        FIRST_PHASE * is_odd[lambda_] | EXCHANGE * is_odd[theta] | SECOND_PHASE * is_odd[phi],
        np.where(is_quarter[theta] & ~is_odd[theta], NEEDS_X, NEEDS_X | NEEDS_Z),
    )
    return actions
