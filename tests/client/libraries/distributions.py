"""Draws the operands of gates, and compares results with exact probabilities and matrices."""

import numpy as np
from qiskit.quantum_info import Operator
from scipy.stats import unitary_group

from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from tests.compiler.reference import convert_to_qiskit

SHOTS = 20_000


def assert_distribution(bits, probabilities):
    """`bits` has a row for each shot. Its first column is the most significant bit of an index of `probabilities`."""
    indices = bits @ (1 << np.arange(bits.shape[1]))[::-1]
    frequencies = np.bincount(indices, minlength=len(probabilities)) / len(bits)
    errors = np.sqrt(np.abs(probabilities * (1 - probabilities)) / len(bits))
    assert len(bits) == SHOTS
    assert (np.abs(frequencies - probabilities) <= 5 * errors + 2 / SHOTS).all()


def assert_unitary(circuit, matrix):
    """The first qubit of the library's `circuit` is the most significant bit of an index of `matrix`."""
    assert Operator(convert_to_qiskit(parse_source(load_source(circuit)))).reverse_qargs().equiv(matrix, atol=1e-7)


def draw_unitary(rng, qubit_count):
    return unitary_group.rvs(2**qubit_count, random_state=rng.getrandbits(32))


def draw_expression(rng, symbols):
    """Return a number, or an expression of `symbols` that is defined for all their values."""
    import sympy

    if not symbols or rng.random() < 0.3:
        return rng.choice([rng.uniform(-4, 4), rng.uniform(-4, 4), rng.randint(-8, 8) / 4])
    first, second = rng.choices(symbols, k=2)
    return rng.choice(
        [
            *(first, -first, first / 3 + sympy.Rational(1, 7), first * second - 1, first**2),
            *(sympy.sin(first), sympy.Abs(first - 1), sympy.sqrt(first**2 + 1), 1 / (sympy.cos(second) + 2)),
        ]
    )
