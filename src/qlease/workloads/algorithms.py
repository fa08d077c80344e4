"""Seeded instances of quantum algorithms, each with one ideal outcome."""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from random import Random
from typing import NamedTuple

from qlease.workloads.circuits import format_mirror_circuit


class AlgorithmCircuit(NamedTuple):
    """OpenQASM 2 text, and the only bitstring that an ideal run gives."""

    source: str
    expected: str


class _Gate(NamedTuple):
    """A gate that is its own inverse once its angle is negated."""

    name: str
    qubits: tuple[int, ...]
    angle: float | None = None


def _invert_gates(gates: Sequence[_Gate]) -> list[_Gate]:
    return [gate if gate.angle is None else gate._replace(angle=-gate.angle) for gate in reversed(gates)]


def _prepare_value(qubits: Iterable[int], value: int) -> list[_Gate]:
    return [_Gate("x", (qubit,)) for index, qubit in enumerate(qubits) if value >> index & 1]


def _compute_fourier_angle(value: int, index: int) -> float:
    """Return the phase of qubit `index` in the Fourier transform of `value`."""
    return math.pi * (value % (2 << index)) / (1 << index)


def _list_inverse_qft(qubits: Sequence[int]) -> list[_Gate]:
    gates = []
    for index, target in enumerate(qubits):
        gates += [_Gate("cp", (qubits[low], target), -_compute_fourier_angle(1, index - low)) for low in range(index)]
        gates.append(_Gate("h", (target,)))
    return gates


def _format_gate(gate: _Gate) -> str:
    operands = ",".join(f"q[{qubit}]" for qubit in gate.qubits)
    return f"{gate.name}{'' if gate.angle is None else f'({gate.angle!r})'} {operands};\n"


def _build_circuit(qubit_count: int, gates: Iterable[_Gate], measured: Sequence[int], value: int) -> AlgorithmCircuit:
    header = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubit_count}];\ncreg c[{len(measured)}];\n'
    measurements = [f"measure q[{qubit}] -> c[{index}];\n" for index, qubit in enumerate(measured)]
    return AlgorithmCircuit("".join([header, *map(_format_gate, gates), *measurements]), f"{value:0{len(measured)}b}")


def build_inverse_qft(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Read a random value from its Fourier transform."""
    qubits, value = range(qubit_count), random.getrandbits(qubit_count)
    gates = [_Gate("h", (qubit,)) for qubit in qubits]
    gates += [_Gate("p", (qubit,), _compute_fourier_angle(value, qubit)) for qubit in qubits]
    return _build_circuit(qubit_count, gates + _list_inverse_qft(qubits), qubits, value)


def build_phase_estimation(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Estimate a phase gate's angle, which the other qubits represent exactly."""
    target = qubit_count - 1
    qubits, value = range(target), random.getrandbits(target)
    gates = [_Gate("x", (target,)), *(_Gate("h", (qubit,)) for qubit in qubits)]
    gates += [_Gate("cp", (qubit, target), _compute_fourier_angle(value, qubit)) for qubit in qubits]
    return _build_circuit(qubit_count, gates + _list_inverse_qft(qubits), qubits, value)


def build_fourier_adder(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Add two random values in the Fourier basis, as in Draper's adder."""
    width = qubit_count // 2
    first, second = random.getrandbits(width), random.getrandbits(width)
    targets = range(width, 2 * width)
    gates = _prepare_value(range(2 * width), first | second << width) + _invert_gates(_list_inverse_qft(targets))
    gates += [
        _Gate("cp", (low, targets[high]), _compute_fourier_angle(1, high - low))
        for low, high in itertools.combinations_with_replacement(range(width), 2)
    ]
    return _build_circuit(2 * width, gates + _list_inverse_qft(targets), targets, (first + second) % (1 << width))


def build_multiplier(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Multiply two random values modulo a power of two, with one controlled ripple-carry addition for each bit."""
    width = (qubit_count - 1) // 3
    first, second = random.getrandbits(width), random.getrandbits(width)
    addend, product, carry = range(width, 2 * width), range(2 * width, 3 * width), 3 * width
    gates = _prepare_value(range(2 * width), first | second << width)
    for control in range(width):
        stages = list(zip((carry, *addend), product[control:], addend, strict=False))
        for low, target, high in stages:
            gates += [_Gate("cx", (high, target)), _Gate("cx", (high, low)), _Gate("ccx", (low, target, high))]
        for low, target, high in reversed(stages):
            gates += [_Gate("ccx", (low, target, high)), _Gate("cx", (high, target))]
            gates += [_Gate("ccx", (control, low, target)), _Gate("cx", (high, low))]
    return _build_circuit(carry + 1, gates, product, first * second % (1 << width))


def _build_echo(random: Random, qubit_count: int, gates: list[_Gate]) -> AlgorithmCircuit:
    expected = f"{random.getrandbits(qubit_count):0{qubit_count}b}"
    bits, lines = list(map(int, reversed(expected))), list(map(_format_gate, gates))
    return AlgorithmCircuit(
        format_mirror_circuit(bits, lines, [f"creg c[{qubit_count}];\n"], ["measure q -> c;\n"]), expected
    )


def build_qaoa_echo(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Run two layers of QAOA for the maximum cut of a random graph, and their inverse."""
    qubits = range(qubit_count)
    edges = [edge for edge in itertools.combinations(qubits, 2) if random.random() < 0.5]
    gates = [_Gate("h", (qubit,)) for qubit in qubits]
    for _ in range(2):
        cost_angle, mixing_angle = random.uniform(0, math.pi), random.uniform(0, math.pi)
        gates += [_Gate("rzz", edge, cost_angle) for edge in edges]
        gates += [_Gate("rx", (qubit,), mixing_angle) for qubit in qubits]
    return _build_echo(random, qubit_count, gates)


def build_volume_echo(random: Random, qubit_count: int) -> AlgorithmCircuit:
    """Run layers of random two-qubit gates on random pairs, as in the quantum volume test, and their inverse."""
    gates = []
    for _ in range(qubit_count // 2):
        qubits = random.sample(range(qubit_count), qubit_count)
        for pair in zip(qubits[::2], qubits[1::2], strict=False):
            for _ in range(3):
                gates += [_Gate(name, (qubit,), random.uniform(0, math.pi)) for qubit in pair for name in ("ry", "rz")]
                gates.append(_Gate("cx", pair))
    return _build_echo(random, qubit_count, gates)


# Each family with its numbers of qubits. The echoes are narrow, because their states are dense.
FAMILIES: dict[str, tuple[Callable[[Random, int], AlgorithmCircuit], range]] = {
    "inverse-qft": (build_inverse_qft, range(16, 33)),
    "phase-estimation": (build_phase_estimation, range(16, 33)),
    "fourier-adder": (build_fourier_adder, range(16, 33)),
    "multiplier": (build_multiplier, range(16, 26)),
    "qaoa-echo": (build_qaoa_echo, range(10, 15)),
    "volume-echo": (build_volume_echo, range(10, 15)),
}
