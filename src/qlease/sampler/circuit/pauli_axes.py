"""Signed Pauli axes, and how gates map them. The rewriting pass and `copies` both describe a copy by its axis.

An axis is `2 * pauli + is_negative`. The qubits that hold one source qubit are in the state a|00..0> + b|11..1>, with
the basis change `BASIS_CHANGES[axis]` applied to each, which maps +Z to that qubit's axis.
"""

import itertools

from qlease.model.circuit import Gate
from qlease.sampler.circuit.operations import Operations

X_AXIS, Y_AXIS, Z_AXIS = 0, 2, 4
# The image of an axis that a gate does not map to a Pauli operator.
NO_AXIS = 6
AXES = range(NO_AXIS)

AxisMap = tuple[int, ...]

PAULI_GATES = (int(Gate.X), int(Gate.Y), int(Gate.Z))
# The axes with which a gate commutes, on its first and on its second qubit.
GATE_AXES = {int(Gate.CX): (Z_AXIS, X_AXIS), int(Gate.CZ): (Z_AXIS, Z_AXIS)}

_POSITIVE_CHANGES = ((Gate.H,), (Gate.H, Gate.S), ())
BASIS_CHANGES = tuple((Gate.X,) * (axis & 1) + _POSITIVE_CHANGES[axis >> 1] for axis in AXES)


def _build_conversion(source: int, target: int) -> tuple[int, ...]:
    undone, applied = BASIS_CHANGES[source], BASIS_CHANGES[target]
    while undone and undone[:1] == applied[:1]:
        undone, applied = undone[1:], applied[1:]
    return tuple(map(int, (*(Gate.SDG if gate == Gate.S else gate for gate in reversed(undone)), *applied)))


# The gates that change a qubit's axis from the first index to the second, without a phase on the source qubit.
CONVERSIONS = tuple(tuple(_build_conversion(source, target) for target in AXES) for source in AXES)


def _rotate_axis(axis: int, cycle: tuple[int, ...], quarter_turns: int) -> int:
    if axis not in cycle:
        return axis
    return NO_AXIS if quarter_turns < 0 else cycle[(cycle.index(axis) + quarter_turns) % 4]


def _build_axis_map(theta: int, phi: int, lam: int) -> AxisMap:
    around_y, around_z = (Z_AXIS, X_AXIS, Z_AXIS + 1, X_AXIS + 1), (X_AXIS, Y_AXIS, X_AXIS + 1, Y_AXIS + 1)
    return tuple(
        _rotate_axis(_rotate_axis(_rotate_axis(axis, around_z, lam), around_y, theta), around_z, phi)
        for axis in (*AXES, NO_AXIS)
    )


_AXIS_MAPS = [_build_axis_map(*turns) for turns in itertools.product(range(-1, 4), repeat=3)]


def list_axis_maps(operations: Operations) -> list[AxisMap]:
    """Return the image of each axis under each row. A row that is no one-qubit gate has the identity."""
    theta, phi, lam = operations.quarter_turns + 1
    return list(map(_AXIS_MAPS.__getitem__, (25 * theta + 5 * phi + lam).tolist()))


def _conjugate_product(gate: int, first: int, second: int) -> tuple[int, int, int]:
    """Conjugate in the binary symplectic representation."""
    bits = {NO_AXIS: (0, 0), X_AXIS: (1, 0), Y_AXIS: (1, 1), Z_AXIS: (0, 1)}
    (first_x, first_z), (second_x, second_z) = bits[first], bits[second]
    if gate == Gate.CX:
        sign = first_x & second_z & (second_x ^ first_z ^ 1)
        images = (first_x, first_z ^ second_z), (second_x ^ first_x, second_z)
    else:
        sign = first_x & second_x & (first_z ^ second_z)
        images = (first_x, first_z ^ second_x), (second_x, second_z ^ first_x)
    axes = {value: axis for axis, value in bits.items()}
    return axes[images[0]], axes[images[1]], sign


# Maps (gate, a product of two positive axes) to the conjugated product and its sign. `NO_AXIS` is the identity here.
TWO_QUBIT_MAPS = {
    key: _conjugate_product(*key) for key in itertools.product(GATE_AXES, *[(X_AXIS, Y_AXIS, Z_AXIS, NO_AXIS)] * 2)
}
