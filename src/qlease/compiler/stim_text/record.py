"""The measurement record of a Stim circuit, with the detectors and observables that read it."""

import itertools
import math
from array import array
from collections import defaultdict

import numpy as np

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.model.circuit import Condition, Parities
from qlease.model.errors import InvalidInputError


class Record:
    """Entry `i` is classical bit `i`. The entry is the complement of the bit if that is in `inverted_clbits`.

    `term_count` is the size of the detectors and observables.
    """

    def __init__(self) -> None:
        self.length = self.term_count = 0
        self.inverted_clbits: set[int] = set()
        self._clbit_counts, self._clbits, self._coordinate_counts = array("i"), array("i"), array("i")
        self._coordinates = array("d")
        self._shifts: list[float] = []
        self._observables: defaultdict[int, list[int]] = defaultdict(list)
        # The rows of `Parities.pauli_targets`, with the bit's entry of `scratch_ranks`, which is keyed by observable.
        self._pauli_targets = array("i")
        self.scratch_ranks: dict[int, int] = {}

    def reserve(self, entry_count: int, term_count: int) -> None:
        """Check that that many more entries and terms fit the limits."""
        check_limit(self.length + entry_count, limits.MAX_CLBITS, "classical bits")
        check_limit(self.term_count + term_count, limits.MAX_PARITY_TERMS, "terms in detectors and observables")

    def extend(self, entry_count: int) -> range:
        """Append entries and return their classical bits."""
        check_limit(self.length + entry_count, limits.MAX_CLBITS, "classical bits")
        self.length += entry_count
        return range(self.length - entry_count, self.length)

    def check_lookbacks(self, lookbacks: list[int]) -> None:
        """Raise `InvalidInputError` unless `rec[-k]` exists for each k in `lookbacks`."""
        if lookbacks and max(lookbacks) > self.length:
            raise InvalidInputError(f"rec[-{max(lookbacks)}] refers to a measurement before the start of the circuit")

    def find_clbits(self, lookbacks: list[int]) -> list[int]:
        """Return the classical bit of `rec[-k]` for each k in `lookbacks`."""
        self.check_lookbacks(lookbacks)
        return [self.length - lookback for lookback in lookbacks]

    def build_condition(self, clbit: int) -> Condition:
        """Return the condition that the entry `clbit` is 1."""
        return Condition("equals", (clbit,), (int(clbit not in self.inverted_clbits),))

    def shift_coordinates(self, offsets: list[float]) -> None:
        self._count_terms(len(offsets))
        self._shifts += [0.0] * (len(offsets) - len(self._shifts))
        self._shifts[: len(offsets)] = map(math.fsum, zip(self._shifts, offsets, strict=False))

    def add_detector(self, coordinates: list[float], lookbacks: list[int]) -> None:
        self._count_terms(1 + len(coordinates) + len(lookbacks))
        self._clbits.extend(self.find_clbits(lookbacks))
        self._clbit_counts.append(len(lookbacks))
        self._coordinates.extend(map(float.__add__, coordinates, itertools.chain(self._shifts, itertools.repeat(0.0))))
        self._coordinate_counts.append(len(coordinates))

    def extend_observable(self, index: int, lookbacks: list[int]) -> None:
        self._count_terms(1 + len(lookbacks))
        self._observables[index] += self.find_clbits(lookbacks)

    def add_pauli_target(self, index: int, pauli: str, operation: int) -> None:
        """Include `pauli` on the qubit of `operation` in observable `index`."""
        self._count_terms(1)
        rank = self.scratch_ranks.setdefault(index, len(self.scratch_ranks))
        self._pauli_targets.extend((operation, "IXZY".index(pauli), index, rank))

    def build_detectors(self) -> Parities:
        columns = (self._clbit_counts, self._clbits, self._coordinate_counts, self._coordinates)
        return Parities(*(column.tobytes() for column in columns))

    def build_observables(self) -> Parities:
        """Return the observables. Their scratch bits follow the record."""
        count = max(self._observables, default=-1) + 1
        observables = [self._observables.get(index, []) for index in range(count)]
        for index, rank in self.scratch_ranks.items():
            observables[index] = [*observables[index], self.length + rank]
        pauli_targets = np.array(self._pauli_targets).reshape(-1, 4) + np.array([0, 0, 0, self.length], dtype=np.int32)
        clbits = array("i", itertools.chain.from_iterable(observables))
        clbit_counts = array("i", map(len, observables))
        return Parities(clbit_counts.tobytes(), clbits.tobytes(), bytes(4 * count), b"", pauli_targets.tobytes())

    def _count_terms(self, term_count: int) -> None:
        self.term_count += term_count
        if self.term_count > limits.MAX_PARITY_TERMS:
            self.reserve(0, 0)
