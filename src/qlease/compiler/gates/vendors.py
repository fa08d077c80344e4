"""The gates that Amazon Braket predefines, and those of Quantinuum's hqslib1.inc, with the vendors' global phases."""

import math

from qlease.compiler.gates.factor import GLOBAL_PHASE, Factor, invert_factor
from qlease.compiler.gates.library import STANDARD_GATES, Angles, GateDefinition
from qlease.model.circuit import Gate

_QUARTER_TURN = math.pi / 2


def _expand_gate(name: str, *angles: float) -> list[Factor]:
    return STANDARD_GATES[name].expand(angles)


def _change_basis(changes: list[Factor], core: list[Factor]) -> list[Factor]:
    """Return `core` after `changes` and before their inverse."""
    marked = [factor._replace(is_basis_change=True) for factor in changes]
    return [*marked, *core, *map(invert_factor, reversed(marked))]


def _turn_axes(axis_angles: Angles, core: list[Factor]) -> list[Factor]:
    """Return `core` with the X axis of each operand turned about Z by its entry of `axis_angles`."""
    return _change_basis([Factor(Gate.RZ, qubit, (), (-angle,)) for qubit, angle in enumerate(axis_angles)], core)


def _expand_ryy(angle: float) -> list[Factor]:
    return _change_basis([Factor(Gate.SX, 0), Factor(Gate.SX, 1)], _expand_gate("rzz", angle))


def _expand_xy(angle: float) -> list[Factor]:
    """Return exp(i `angle` (XX + YY) / 4), which is a controlled X rotation between two CX."""
    return _change_basis([Factor(Gate.X, 1, (0,))], [Factor(Gate.RX, 0, (1,), (-angle,))])


def _expand_planar_rotation(theta: float, phi: float) -> list[Factor]:
    return [Factor(Gate.U, 0, (), (theta, phi - _QUARTER_TURN, _QUARTER_TURN - phi))]


def _expand_canonical(angles: Angles) -> list[Factor]:
    return [*_expand_gate("rxx", angles[0]), *_expand_ryy(angles[1]), *_expand_gate("rzz", angles[2])]


def _define_basis_phase(*flipped_qubits: int) -> GateDefinition:
    flips = [Factor(Gate.X, qubit) for qubit in flipped_qubits]
    return GateDefinition(1, 2, lambda angles: _change_basis(flips, _expand_gate("cp", *angles)))


_ISWAP = [
    *(Factor(Gate.S, 0), Factor(Gate.S, 1), Factor(Gate.H, 0)),
    *(Factor(Gate.X, 1, (0,)), Factor(Gate.X, 0, (1,)), Factor(Gate.H, 1)),
]
_ECR = [
    *(Factor(Gate.S, 0), Factor(Gate.SX, 1), Factor(Gate.X, 1, (0,)), Factor(Gate.X, 0)),
    Factor(GLOBAL_PHASE, -1, (), (-math.pi / 4,)),
]
_BRAKET_ALIASES = {
    "i": "id",
    "si": "sdg",
    "ti": "tdg",
    "v": "sx",
    "vi": "sxdg",
    "phaseshift": "p",
    "cnot": "cx",
    "ccnot": "ccx",
    "cv": "csx",
    "cphaseshift": "cp",
    "xx": "rxx",
    "zz": "rzz",
}

BRAKET_GATES: dict[str, GateDefinition] = {
    **{alias: STANDARD_GATES[name] for alias, name in _BRAKET_ALIASES.items()},
    "cphaseshift00": _define_basis_phase(0, 1),
    "cphaseshift01": _define_basis_phase(0),
    "cphaseshift10": _define_basis_phase(1),
    "yy": GateDefinition(1, 2, lambda angles: _expand_ryy(*angles)),
    "xy": GateDefinition(1, 2, lambda angles: _expand_xy(*angles)),
    "iswap": GateDefinition(0, 2, lambda _: _ISWAP),
    "ecr": GateDefinition(0, 2, lambda _: _ECR),
    "pswap": GateDefinition(
        1,
        2,
        lambda angles: _change_basis(
            [Factor(Gate.X, 1, (0,))], [Factor(Gate.P, 1, (), angles), Factor(Gate.X, 0, (1,))]
        ),
    ),
    "prx": GateDefinition(2, 1, lambda angles: _expand_planar_rotation(*angles)),
    "gpi": GateDefinition(1, 1, lambda angles: [Factor(Gate.U, 0, (), (math.pi, angles[0], math.pi - angles[0]))]),
    "gpi2": GateDefinition(1, 1, lambda angles: _expand_planar_rotation(_QUARTER_TURN, *angles)),
    "ms": GateDefinition(3, 2, lambda angles: _turn_axes(angles[:2], _expand_gate("rxx", angles[2]))),
}
# hqslib1.inc declares these, and no published matrix defines them.
QUANTINUUM_OPAQUE_NAMES = ("Rxxyyzz_zphase",)
QUANTINUUM_GATES: dict[str, GateDefinition] = {
    "Rz": STANDARD_GATES["rz"],
    "U1q": BRAKET_GATES["prx"],
    "RZZ": STANDARD_GATES["rzz"],
    "ZZ": GateDefinition(0, 2, lambda _: _expand_gate("rzz", _QUARTER_TURN)),
    "Rxxyyzz": GateDefinition(3, 2, _expand_canonical),
    "sleep": GateDefinition(1, 1, lambda angles: [Factor(Gate.DELAY, 0, (), angles)]),
    # Scheduling hints, like a barrier.
    **{
        f"{name}{count}": GateDefinition(0, count, lambda _: [], factor_count=0)
        for name in ("order", "group")
        for count in range(2, 21)
    },
}
