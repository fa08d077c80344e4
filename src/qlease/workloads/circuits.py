"""Random mirror circuits: an X layer, a random circuit, its inverse, and a measurement of every qubit.

The only ideal outcome is the X layer. In between the qubits are entangled, so a wrong Pauli correction at a remote
gate changes the state, and with it the outcome.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

REMOTE_SHARE = 0.30
LOCAL_TWO_QUBIT_SHARE = 0.15

_ANGLES = [round(math.pi * (index + 0.5) / 16, 6) for index in range(16)]
# The Clifford gates come first; `h` is listed twice to be drawn twice as often.
_CLIFFORD_GATES = ["h", "h", "s", "sdg", "x", "y", "z"]
_ONE_QUBIT_GATES = [
    *_CLIFFORD_GATES,
    *["t", "tdg", "h"] * 4,
    *(f"{'ry' if index % 2 else 'rz'}({angle})" for index, angle in enumerate(_ANGLES)),
]
_INVERSE_NAMES = {"s": "sdg", "sdg": "s", "t": "tdg", "tdg": "t"}
_TWO_QUBIT_GATES = ("cx", "cz")

Indices = NDArray[np.int64]


class PartLayout(NamedTuple):
    """`part_count` parts of `part_size` consecutive qubits, with remote gates along `edges` only."""

    part_count: int
    part_size: int
    edges: Sequence[tuple[int, int]]

    @property
    def qubit_count(self) -> int:
        return self.part_count * self.part_size

    def list_parts(self) -> list[int]:
        """Return the part of each qubit."""
        return [qubit // self.part_size for qubit in range(self.qubit_count)]


class MirrorCircuit(NamedTuple):
    """`qubit_pairs` has one row for each two-qubit gate of the mirrored section, in order."""

    source: str
    expected: str
    operation_count: int
    qubit_pairs: Indices


def build_mirror_circuit(
    random: np.random.Generator,
    layout: PartLayout,
    operation_count: int,
    *,
    is_clifford: bool = True,
    condition_count: int = 0,
) -> MirrorCircuit:
    """Return a circuit of `operation_count` operations or one fewer, or the smallest possible if that is more.

    Each of the `condition_count` prologues measures half of a remote Bell pair, and resets both halves with gates
    that are conditioned on the outcome.
    """
    qubit_count = layout.qubit_count
    bits = random.integers(2, size=qubit_count).tolist()
    prologue, epilogue = _build_conditions(random, layout, condition_count)
    fixed_count = len(prologue) + sum(bits) + len(epilogue) + qubit_count
    gates, first, second = _draw_gates(random, layout, max(operation_count - fixed_count, 0) // 2, is_clifford)

    one_qubit_lines, two_qubit_lines = _build_line_tables(qubit_count)
    is_two_qubit = second >= 0
    lines = np.empty(len(gates), dtype=object)
    lines[~is_two_qubit] = one_qubit_lines[gates[~is_two_qubit], first[~is_two_qubit]]
    lines[is_two_qubit] = two_qubit_lines[gates[is_two_qubit], first[is_two_qubit], second[is_two_qubit]]
    registers = [f"creg c[{qubit_count}];\n"]
    expected = "".join(map(str, reversed(bits)))
    if condition_count:
        registers.append("creg m[1];\n")
        expected = f"{bits[0]} {expected}"
    source = format_mirror_circuit(bits, lines.tolist(), registers + prologue, [*epilogue, "measure q -> c;\n"])
    pairs = np.column_stack((first, second))[is_two_qubit]
    return MirrorCircuit(source, expected, fixed_count + 2 * len(gates), np.concatenate((pairs, pairs[::-1])))


def format_mirror_circuit(
    bits: Sequence[int], gates: Sequence[str], prologue: Sequence[str], epilogue: Sequence[str]
) -> str:
    """Return the OpenQASM 2 text that prepares `bits` in register `q`, and applies `gates` and then their inverse.

    The last three arguments list lines with their line ends. `prologue` must leave every qubit in |0>.
    """
    header = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{len(bits)}];\n'
    preparation = [f"x q[{qubit}];\n" for qubit, bit in enumerate(bits) if bit]
    return "".join([header, *prologue, *preparation, *gates, *map(_invert_gate, reversed(gates)), *epilogue])


@functools.lru_cache(maxsize=1 << 16)
def _invert_gate(line: str) -> str:
    """Invert `s`, `t`, their inverses, a gate that is its own inverse, or a rotation by one nonnegative angle."""
    name, _, operands = line.partition(" ")
    return f"{_INVERSE_NAMES.get(name, name.replace('(', '(-'))} {operands}"


def _draw_gates(
    random: np.random.Generator, layout: PartLayout, gate_count: int, is_clifford: bool
) -> tuple[Indices, Indices, Indices]:
    """Return (gate index, first qubit, second qubit or -1): local Bell pairs, then random gates."""
    size = layout.part_size
    controls = [qubit for qubit in range(layout.qubit_count) if qubit % size % 2 == 0]
    bell_layer = [(0, qubit, -1) for qubit in controls]
    bell_layer += [(0, qubit, qubit + 1) for qubit in controls if (qubit + 1) % size]
    count = max(gate_count - len(bell_layer), len(layout.edges))
    remote_count = min(count, max(round(REMOTE_SHARE * gate_count), len(layout.edges))) if layout.edges else 0
    local_count = min(count - remote_count, round(LOCAL_TWO_QUBIT_SHARE * gate_count)) if size > 1 else 0
    remote, local = slice(remote_count), slice(remote_count, remote_count + local_count)

    gates = random.integers(len(_CLIFFORD_GATES if is_clifford else _ONE_QUBIT_GATES), size=count)
    gates[: local.stop] = random.integers(len(_TWO_QUBIT_GATES), size=local.stop)
    first = random.integers(layout.qubit_count, size=count)
    second = np.full(count, -1)
    if remote_count:
        directed_edges = np.array([*layout.edges, *((b, a) for a, b in layout.edges)])
        parts = directed_edges[np.arange(remote_count) % len(directed_edges)]
        first[remote], second[remote] = (parts * size + random.integers(size, size=parts.shape)).T
    if local_count:
        offsets = first[local] % size
        second[local] = first[local] - offsets + (offsets + random.integers(1, size, size=local_count)) % size
    rows = np.concatenate((bell_layer, np.column_stack((gates, first, second))[random.permutation(count)]))
    return rows[:, 0], rows[:, 1], rows[:, 2]


def _build_conditions(random: np.random.Generator, layout: PartLayout, count: int) -> tuple[list[str], list[str]]:
    """Return statements that leave every qubit in |0>, and one that gives the random register `m` a known value."""
    prologue = []
    for index in range(count):
        parts = np.array(layout.edges[index % len(layout.edges)])
        first, second = parts * layout.part_size + random.integers(layout.part_size, size=2)
        prologue += [f"h q[{first}];\n", f"cx q[{first}],q[{second}];\n", f"measure q[{first}] -> m[0];\n"]
        prologue += [f"if(m==1) x q[{qubit}];\n" for qubit in (first, second)]
    return prologue, ["measure q[0] -> m[0];\n"] if count else []


@functools.cache
def _build_line_tables(qubit_count: int) -> tuple[NDArray[np.object_], NDArray[np.object_]]:
    """Return every possible statement, indexed [gate, qubit] and [gate, first qubit, second qubit]."""
    qubits = range(qubit_count)
    one_qubit = [[f"{name} q[{qubit}];\n" for qubit in qubits] for name in _ONE_QUBIT_GATES]
    two_qubit = [[[f"{name} q[{a}],q[{b}];\n" for b in qubits] for a in qubits] for name in _TWO_QUBIT_GATES]
    return np.array(one_qubit, dtype=object), np.array(two_qubit, dtype=object)
