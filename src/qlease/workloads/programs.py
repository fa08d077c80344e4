"""The kinds of program that the built-in workloads draw."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from random import Random

import msgspec
import numpy as np

from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.algorithms import FAMILIES
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.circuits import Indices, PartLayout, build_mirror_circuit
from qlease.workloads.parallel import map_payloads
from qlease.workloads.profiles import profile_mirror_circuit
from qlease.workloads.workload import WorkloadJob

SHOT_COUNT = 128
HOT_PROGRAM_SHARE = 0.2

# About a second of work, which is what starting a child process takes.
_BATCH_PROGRAM_COUNT = 500
_SIZE_TAIL_INDEX = 1.2
_HOT_PAIR_COUNT = 4
_CONDITION_COUNT = 4
_ALGORITHM_PART_COUNTS = (2, 4)
_DEADLINE_FACTOR = 5.0
_DEADLINE_SLACK_S = 5.0

# Part graphs on six parts that embed in a grid with one hop per edge. A prefix of the parts is connected too.
_GRID_SHAPES = (
    ((0, 1), (1, 2), (2, 3), (3, 4), (4, 5)),  # chain
    ((0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (0, 5)),  # ring
    ((0, 1), (0, 2), (1, 3), (2, 3), (2, 4), (3, 5), (4, 5)),  # ladder
    ((0, 1), (0, 2), (0, 3), (1, 4), (1, 5)),  # tree
)
_WIDE_SIDE = 8
# A square grid without wrapping.
_WIDE_EDGES = [
    (first, second)
    for first, second in itertools.combinations(range(_WIDE_SIDE**2), 2)
    if second - first == _WIDE_SIDE or (second - first == 1 and second % _WIDE_SIDE)
]


class ProgramSeries(msgspec.Struct, frozen=True):
    """The arguments of a `ProgramFactory`, in a form that a child process can receive."""

    testbed: TestbedSpec
    kind_weights: dict[str, float]
    size_range: tuple[int, int]
    seed: int


def build_programs(series: ProgramSeries, indices: range) -> list[WorkloadJob]:
    """Return the programs with these consecutive `indices`. Thousands are built on several cores."""
    payloads = [
        msgspec.msgpack.encode((series, start, min(start + _BATCH_PROGRAM_COUNT, indices.stop)))
        for start in indices[::_BATCH_PROGRAM_COUNT]
    ]
    batches = map_payloads(build_program_batch, payloads, len(indices) // _BATCH_PROGRAM_COUNT)
    return [job for batch in batches for job in msgspec.msgpack.decode(batch, type=list[WorkloadJob])]


def build_program_batch(payload: bytes) -> bytes:
    """The process pool's target."""
    series, start, stop = msgspec.msgpack.decode(payload, type=tuple[ProgramSeries, int, int])
    capacity = TestbedCapacity(Testbed(series.testbed))
    factory = ProgramFactory(capacity, series.kind_weights, series.size_range, series.seed)
    return msgspec.msgpack.encode([factory.build_program(index) for index in range(start, stop)])


class ProgramFactory:
    """Draws programs with `size_range` operations. Each depends on `seed` and its index only.

    `draw_pinned_pair` replaces the choice of a pinned program's two processors.
    """

    def __init__(
        self,
        capacity: TestbedCapacity,
        kind_weights: Mapping[str, float],
        size_range: tuple[int, int],
        seed: int,
        draw_pinned_pair: Callable[[np.random.Generator], Indices] | None = None,
    ) -> None:
        self._draw_pinned_pair = draw_pinned_pair or self._draw_distant_pair
        self._capacity = capacity
        self._kinds = list(kind_weights)
        self._kind_probabilities = np.array(list(kind_weights.values())) / sum(kind_weights.values())
        self._size_range = size_range
        self._seed = seed
        self._processor_count = len(capacity.testbed.processors)
        self._data_qubit_count = max(1, min(processor.data_qubits for processor in capacity.testbed.processors))
        hop_counts = np.where(np.isfinite(capacity.hop_counts), capacity.hop_counts, 0)
        if not hop_counts.any():
            raise InvalidInputError("the built-in workloads need a testbed with at least one link")
        self._distant_pairs = np.argwhere(hop_counts >= min(2, hop_counts.max()))
        self._hot_pairs = np.random.default_rng([seed, 0]).choice(self._distant_pairs, _HOT_PAIR_COUNT)

    def build_program(self, index: int) -> WorkloadJob:
        """Return program `index`, without its arrival time and user."""
        random = np.random.default_rng([self._seed, 1, index])
        kind = self._kinds[random.choice(len(self._kinds), p=self._kind_probabilities)]
        if kind in FAMILIES:
            return self._build_algorithm(Random(int(random.integers(2**63))), kind, index)
        layout = self._draw_layout(random, kind)
        circuit = build_mirror_circuit(
            random,
            layout,
            self._draw_size(random),
            is_clifford=kind != "deep",
            condition_count=_CONDITION_COUNT if kind == "conditional" else 0,
        )
        parts = layout.list_parts()
        if kind == "pinned":
            parts = self._draw_pinned_pair(random)[parts].tolist()
        submission = Submission(
            circuit.source,
            partition=None if kind == "automatic" else tuple(parts),
            processor_count=layout.part_count if kind == "automatic" else None,
            pinned=kind == "pinned",
            shots=SHOT_COUNT,
            ideal=True,
            optimize=False,
            name=f"{kind}-{index}",
        )
        if kind in ("automatic", "conditional", "deep"):
            return WorkloadJob(0.0, "", submission, circuit.expected)
        profile = profile_mirror_circuit(circuit, parts, submission.pinned)
        if kind == "deadline":
            # The deadline suits every `corrections` setting, so each remote gate counts with a wait for its correction.
            path_s = profile.remote_depth * (self._capacity.generation_s + self._capacity.correction_s)
            ideal_s = max(path_s, self._capacity.compute_ideal_turnaround_s(profile))
            deadline_s = _DEADLINE_FACTOR * ideal_s + _DEADLINE_SLACK_S
            submission = msgspec.structs.replace(submission, deadline_s=round(deadline_s, 3))
        return WorkloadJob(0.0, "", submission, circuit.expected, profile=profile)

    def _build_algorithm(self, random: Random, family: str, index: int) -> WorkloadJob:
        build_circuit, qubit_counts = FAMILIES[family]
        source, expected = build_circuit(random, random.choice(qubit_counts))
        part_count = min(random.choice(_ALGORITHM_PART_COUNTS), self._processor_count)
        submission = Submission(
            source, processor_count=part_count, shots=SHOT_COUNT, ideal=True, optimize=False, name=f"{family}-{index}"
        )
        return WorkloadJob(0.0, "", submission, expected)

    def _draw_distant_pair(self, random: np.random.Generator) -> Indices:
        pairs = self._hot_pairs if random.random() < HOT_PROGRAM_SHARE else self._distant_pairs
        return np.asarray(random.choice(pairs), dtype=np.int64)

    def _draw_size(self, random: np.random.Generator) -> int:
        """Return an operation count from a bounded Pareto distribution, above the minimum because it may lose one."""
        low, high = self._size_range
        quantile = random.random() * (1 - (low / high) ** _SIZE_TAIL_INDEX)
        return min(high, int(low * (1 - quantile) ** (-1 / _SIZE_TAIL_INDEX)) + 1)

    def _draw_layout(self, random: np.random.Generator, kind: str) -> PartLayout:
        edges: Sequence[tuple[int, int]]
        if kind == "pinned":
            part_count, part_size, edges = 2, 12, [(0, 1)]
        elif kind == "deep":
            part_count, part_size, edges = int(random.integers(2, 4)), 3, _GRID_SHAPES[0]
        elif kind == "all-pairs":
            part_count, part_size, edges = 4, 8, list(itertools.combinations(range(4), 2))
        elif kind == "wide":
            part_count, part_size, edges = _WIDE_SIDE**2, 4, _WIDE_EDGES
        elif kind == "automatic":
            part_count, part_size, edges = 4, 12, _GRID_SHAPES[0]
        else:
            part_count, part_size, edges = 6, 12, _GRID_SHAPES[random.integers(len(_GRID_SHAPES))]
        part_count = min(part_count, self._processor_count)
        edges = [edge for edge in edges if max(edge) < part_count]
        return PartLayout(part_count, min(part_size, self._data_qubit_count), edges)
