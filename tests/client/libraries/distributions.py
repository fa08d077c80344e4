"""Compares sampled outcomes with exact probabilities."""

import numpy as np

SHOTS = 20_000


def assert_distribution(bits, probabilities):
    """`bits` has a row for each shot. Its first column is the most significant bit of an index of `probabilities`."""
    indices = bits @ (1 << np.arange(bits.shape[1]))[::-1]
    frequencies = np.bincount(indices, minlength=len(probabilities)) / len(bits)
    errors = np.sqrt(np.abs(probabilities * (1 - probabilities)) / len(bits))
    assert len(bits) == SHOTS
    assert (np.abs(frequencies - probabilities) <= 5 * errors + 2 / SHOTS).all()
