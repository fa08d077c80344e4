"""Pauli channels in columns, and how a batch of shots draws errors from them.

An *error* is one bit that toggles after one row of `Operations`. Its index is `row << ROW_SHIFT | kind`. A Y is two
errors, and an error that a shot draws twice cancels. Drawing costs time for each error, and not for each site and shot.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from qlease.sampler.circuit.operations import Flags, Floats, Integers

# The kinds of error: a Pauli on the row's first or second qubit, or a flip of the classical bit that it writes.
FIRST_X, FIRST_Z, SECOND_X, SECOND_Z, BIT_FLIP = range(5)
# Relaxation is no toggle, and a shot draws each of these at most once. `DECAY` sets a measured qubit and its bit to 0,
# before any other error. Amplitude damping of the row's first or second qubit follows every other error.
DECAY, FIRST_DAMPING, SECOND_DAMPING = range(5, 8)
ROW_SHIFT = 3
KIND_MASK = (1 << ROW_SHIFT) - 1

# Sites below this probability are drawn together, which keeps the gaps between candidates far from overflow.
_MIN_CANDIDATE_PROBABILITY = 1e-6


class Errors(NamedTuple):
    """Error `indices[i]` occurs in shot `shots[i]`."""

    indices: Integers
    shots: Integers


NO_ERRORS = Errors(np.zeros(0, dtype=np.intp), np.zeros(0, dtype=np.intp))


@dataclass(frozen=True)
class Channels:
    """Independent sites. Each has one of its mutually exclusive outcomes with `probabilities[site, execution]`.

    A single column of probabilities holds for every execution. With `table = tables[site]`, outcome k has the share
    `weights[table, k]`, and causes error `targets[site, j]` for each j that `outcomes[table, k]` marks. A target of -1
    has no effect. If the shares differ by execution, they are `execution_weights[site, execution, k]`, and `weights`
    has their means.
    """

    targets: Integers
    probabilities: Floats
    outcomes: Flags
    weights: Floats
    tables: Integers
    execution_weights: Floats | None = None

    def compute_target_rates(self) -> Floats:
        """Return the mean probability of each of `targets`."""
        shares = np.einsum("tk,tkj->tj", self.weights, self.outcomes)
        return np.asarray(shares[self.tables] * self.probabilities.mean(axis=1, keepdims=True))

    def draw_errors(self, executions: Integers, generator: np.random.Generator) -> Iterator[Errors]:
        """Yield the errors of one shot of each of `executions`. Candidates at a level's probability are thinned."""
        _, outcome_count, target_count = self.outcomes.shape
        for level_sites, limit in self._levels:
            cells = _draw_cells(len(level_sites) * len(executions), limit, generator)
            ranks = cells // len(executions)
            sites, shots = level_sites[ranks], cells - ranks * len(executions)
            probabilities = self.probabilities[sites, executions[shots] if self.probabilities.shape[1] > 1 else 0]
            draws = generator.random(len(cells)) * limit / np.maximum(probabilities, 1e-300)
            hits = np.flatnonzero(draws < 1)
            sites, shots = sites[hits], shots[hits]
            tables = self.tables[sites]
            if self.execution_weights is None:
                outcomes = np.searchsorted(self._cumulative_weights, tables + draws[hits], side="right")
            else:
                limits = self.execution_weights[sites, executions[shots]].cumsum(axis=1)
                outcomes = tables * outcome_count + (limits <= draws[hits, None]).sum(axis=1)
            outcomes = np.minimum(outcomes, (tables + 1) * outcome_count - 1)
            marks = np.flatnonzero(self.outcomes.reshape(-1, target_count).take(outcomes, axis=0))
            hits = marks // target_count
            yield Errors(self.targets.take(sites, axis=0).ravel()[marks], shots[hits])

    @cached_property
    def _cumulative_weights(self) -> Floats:
        return np.ravel(np.minimum(self.weights.cumsum(axis=1), 1) + np.arange(len(self.weights))[:, None])

    @cached_property
    def _levels(self) -> list[tuple[Integers, float]]:
        """The sites whose probabilities are within a factor of 4, each with the highest of those."""
        maxima = self.probabilities.max(axis=1)
        limits = np.maximum(maxima, _MIN_CANDIDATE_PROBABILITY)
        levels = np.where(maxima > 0, np.frexp(limits)[1] // 2, 1)
        groups = (np.flatnonzero(levels == level) for level in set(levels[maxima > 0].tolist()))
        return [(sites, float(limits[sites].max())) for sites in groups]


def build_uniform_channels(targets: Integers, probabilities: Floats, outcomes: Flags | None = None) -> Channels:
    """Return sites with equally likely `outcomes`, by default every nonempty subset of their `targets`."""
    if outcomes is None:
        outcomes = np.array(list(itertools.product((False, True), repeat=targets.shape[1]))[1:])
    weights = np.full((1, len(outcomes)), 1 / len(outcomes))
    return Channels(targets, probabilities, outcomes[None], weights, np.zeros(len(targets), dtype=np.int8))


def expand_ranges(starts: Integers, counts: Integers) -> Integers:
    """Return the concatenation of `range(start, start + count)` for each start and count."""
    return np.asarray(np.repeat(starts - (np.cumsum(counts) - counts), counts) + np.arange(counts.sum()))


def _draw_cells(cell_count: int, probability: float, generator: np.random.Generator) -> Integers:
    """Select each of `cell_count` cells independently with `probability`, by drawing the gaps between them."""
    if probability >= 1:
        return np.arange(cell_count)
    mean_count, mean_gap = cell_count * probability, -1 / math.log1p(-probability)
    runs, last_cell = [], -1
    while last_cell < cell_count:
        gaps = generator.exponential(mean_gap, int(mean_count + 4 * math.sqrt(mean_count)) + 4).astype(np.int64) + 1
        runs.append(last_cell + np.cumsum(gaps))
        last_cell = runs[-1][-1]
    cells = np.concatenate(runs)
    return cells[: np.searchsorted(cells, cell_count)]
