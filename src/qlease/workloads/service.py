"""The `service` workload, generated while it runs. docs/reference/benchmarks.md defines it, and a test freezes it."""

import dataclasses
import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from random import Random
from typing import Final, Literal, NamedTuple, Self

import numpy as np
from msgspec.structs import replace

from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS, QubitNoise, Testbed, TestbedSpec
from qlease.workloads.bounds import Bound, TestbedCapacity, compute_bound
from qlease.workloads.circuits import Indices, format_mirror_circuit
from qlease.workloads.generation import RECIPES, check_size_range
from qlease.workloads.profiles import list_profiles
from qlease.workloads.programs import HOT_PROGRAM_SHARE, ProgramFactory
from qlease.workloads.workload import ProgramProfile, WorkloadJob

SERVICE_NAME: Final = "service"
FULL_SCALE_TESTBED: Final = BUILT_IN_TESTBEDS["xlarge"]
# The running programs that the bound assumes.
FULL_SCALE_CONCURRENCY: Final = 2000

# At a `scale` of 1.
_PROGRAM_RATE: Final = 1000
_USER_COUNT: Final = 2000
_DASHBOARD_COUNT: Final = 300

_LARGE_SHARE: Final = 0.28
_WIDE_SHARE: Final = 1 / 500
_PROCESSORS_PER_HOT_PAIR: Final = 24
_LOOP_SHARE: Final = 0.2
_LOOP_STEP_COUNT: Final = 20
_DOWNLOAD_SHARE: Final = 0.05
_SMALL_OPERATION_RANGE: Final = (20, 100)
_SMALL_QUBIT_RANGE: Final = (4, 8)
_SMALL_TWO_QUBIT_SHARE: Final = 1 / 3
_SMALL_SHOT_COUNT: Final = 1024
_BOUND_SAMPLE_COUNT: Final = 2000
_MAX_SCALE: Final = 100


class Arrival(NamedTuple):
    """The open-loop event `number`, counted over all users. A loop is one arrival of `_LOOP_STEP_COUNT` programs."""

    number: int
    at_s: float
    user: str
    category: Literal["large", "single", "loop"]


@dataclass(frozen=True, kw_only=True)
class ServiceStream:
    """A `JobStream`. `scale` multiplies the arrival rate, the users and the dashboards. `users` selects a subset."""

    testbed: TestbedSpec = FULL_SCALE_TESTBED
    scale: float = 1.0
    seed: int = 1
    duration_s: float = 600.0
    min_operations: int = 2000
    max_operations: int = 20_000
    users: frozenset[str] | None = None

    def __post_init__(self) -> None:
        check_size_range(self.min_operations, self.max_operations)
        if not 0 < self.scale <= _MAX_SCALE:
            raise InvalidInputError(f"scale is {self.scale:g}; it must be above 0 and at most {_MAX_SCALE}")
        if not 0 < self.duration_s < float("inf"):
            raise InvalidInputError(f"the duration of {SERVICE_NAME} is {self.duration_s:g} s; it must be positive")

    @property
    def name(self) -> str:
        return SERVICE_NAME

    @property
    def span_s(self) -> float:
        return self.duration_s

    def count_user_jobs(self) -> Mapping[str, float]:
        weights = self._compute_user_weights()
        factor = _PROGRAM_RATE * self.scale * self.duration_s / sum(weights.values())
        return {user: factor * weight for user, weight in weights.items() if self._is_selected(user)}

    def list_dashboard_users(self) -> Sequence[str]:
        """The most active users have one each."""
        users = itertools.islice(self._compute_user_weights(), round(_DASHBOARD_COUNT * self.scale))
        return list(filter(self._is_selected, users))

    def select_users(self, users: Collection[str]) -> Self:
        return dataclasses.replace(self, users=frozenset(users))

    def iterate_arrivals(self) -> Iterator[Arrival]:
        """Yield the Poisson arrivals of the selected users, without building their circuits."""
        random, weights = Random(f"{self.seed}/arrivals"), self._compute_user_weights()
        users, cumulative_weights = list(weights), list(itertools.accumulate(weights.values()))
        small_share = 1 - _LARGE_SHARE
        shares = (_LARGE_SHARE, small_share * (1 - _LOOP_SHARE), small_share * _LOOP_SHARE / _LOOP_STEP_COUNT)
        categories: tuple[Literal["large", "single", "loop"], ...] = ("large", "single", "loop")
        rate, at_s = _PROGRAM_RATE * self.scale * sum(shares), 0.0
        for number in itertools.count():
            if (at_s := at_s + random.expovariate(rate)) > self.duration_s:
                return
            (user,) = random.choices(users, cum_weights=cumulative_weights)
            (category,) = random.choices(categories, shares)
            if self._is_selected(user):
                yield Arrival(number, round(at_s, 6), user, category)

    def iterate_chains(self) -> Iterator[Sequence[WorkloadJob]]:
        return map(_ChainFactory(self, TestbedCapacity(Testbed(self.testbed))).build_chain, self.iterate_arrivals())

    def compute_bound(self, capacity: TestbedCapacity, concurrency: int, is_batch: bool) -> Bound:
        """Return the bound of the first `_BOUND_SAMPLE_COUNT` large programs, which stand for the rest."""
        large_arrivals = (arrival for arrival in self.iterate_arrivals() if arrival.category == "large")
        arrivals = list(itertools.islice(large_arrivals, _BOUND_SAMPLE_COUNT))
        if not arrivals:
            raise InvalidInputError(f"{SERVICE_NAME} has no large program; raise its duration or scale")
        is_sample, factory = len(arrivals) == _BOUND_SAMPLE_COUNT, _ChainFactory(self, capacity)
        profiles = list_profiles((job for arrival in arrivals for job in factory.build_chain(arrival)), self.testbed)
        span_s = len(arrivals) / (_LARGE_SHARE * _PROGRAM_RATE * self.scale) if is_sample else self.duration_s
        return compute_bound(profiles, capacity, concurrency, span_s, is_batch, is_sample=is_sample)

    def _compute_user_weights(self) -> dict[str, float]:
        return {f"user-{rank:04}": 1 / (rank + 1) for rank in range(max(round(_USER_COUNT * self.scale), 1))}

    def _is_selected(self, user: str) -> bool:
        return self.users is None or user in self.users


class _PinnedPairs:
    """Draws the ends of pinned routes, with the hop counts that random distant pairs have on `reference`."""

    def __init__(self, capacity: TestbedCapacity, seed: int) -> None:
        reference_hops = TestbedCapacity(Testbed(TestbedSpec())).hop_counts
        hop_counts, weights = np.unique(reference_hops[reference_hops >= 2], return_counts=True)
        pairs = [np.argwhere(capacity.hop_counts == hop_count) for hop_count in hop_counts]
        if not len(pairs[0]):
            raise InvalidInputError(f"{SERVICE_NAME} needs a testbed with two processors that are 2 hops apart")
        weights *= np.array([len(items) > 0 for items in pairs])
        self._pairs_by_hop_count, self._probabilities = pairs, weights / weights.sum()
        random = np.random.default_rng([seed, 3])
        hot_count = max(len(capacity.testbed.processors) // _PROCESSORS_PER_HOT_PAIR, 1)
        self._hot_pairs = [self._draw_distant_pair(random) for _ in range(hot_count)]

    def draw_pair(self, random: np.random.Generator) -> Indices:
        if random.random() < HOT_PROGRAM_SHARE:
            return self._hot_pairs[int(random.integers(len(self._hot_pairs)))]
        return self._draw_distant_pair(random)

    def _draw_distant_pair(self, random: np.random.Generator) -> Indices:
        pairs = self._pairs_by_hop_count[random.choice(len(self._probabilities), p=self._probabilities)]
        return np.asarray(pairs[random.integers(len(pairs))], dtype=np.int64)


class _ChainFactory:
    """The programs of an arrival depend on the stream's `seed` and the arrival's `number` only."""

    def __init__(self, stream: ServiceStream, capacity: TestbedCapacity) -> None:
        mixed_weights = RECIPES["mixed"].kind_weights
        weights = {**mixed_weights, "wide": sum(mixed_weights.values()) * _WIDE_SHARE / (1 - _WIDE_SHARE)}
        size_range, pairs = (stream.min_operations, stream.max_operations), _PinnedPairs(capacity, stream.seed)
        self._large_factory = ProgramFactory(capacity, weights, size_range, stream.seed, pairs.draw_pair)
        self._seed = stream.seed
        self._has_only_pair_noise = all(spec.noise == QubitNoise() for spec in capacity.testbed.processors)

    def build_chain(self, arrival: Arrival) -> list[WorkloadJob]:
        random = Random(f"{self._seed}/programs/{arrival.number}")
        if arrival.category == "large":
            job = self._large_factory.build_program(arrival.number)
            jobs = [replace(job, submission=replace(job.submission, name=f"large/{job.submission.name}"))]
        else:
            bits, gates = _draw_ansatz(random)
            jobs = [
                self._build_small_job(random, bits, gates, f"small/{arrival.category}-{arrival.number}")
                for _ in range(_LOOP_STEP_COUNT if arrival.category == "loop" else 1)
            ]
        return [
            replace(job, at_s=arrival.at_s, user=arrival.user, is_downloaded=random.random() < _DOWNLOAD_SHARE)
            for job in jobs
        ]

    def _build_small_job(self, random: Random, bits: list[int], gates: list[str], name: str) -> WorkloadJob:
        """Return the mirror circuit of `gates` with new angles. Lowering removes the barriers between its halves."""
        lines = [gate.format(f"{random.uniform(0, 3.14):.6f}") for gate in gates] + ["barrier q;\n"]
        source = format_mirror_circuit(bits, lines, [f"creg c[{len(bits)}];\n"], ["measure q -> c;\n"])
        return WorkloadJob(
            0.0,
            "",
            Submission(source, shots=_SMALL_SHOT_COUNT, name=name),
            "".join(map(str, reversed(bits))),
            profile=ProgramProfile(sum(bits) + 2 * len(gates) + len(bits), 0, (), False),
            checks_noisy_counts=self._has_only_pair_noise,
        )


def _draw_ansatz(random: Random) -> tuple[list[int], list[str]]:
    """Return a small circuit's only ideal outcome, and its first half with `{}` for each angle.

    The half starts with a chain of `cx`, so that every partition has a remote gate.
    """
    bits = [random.getrandbits(1) for _ in range(random.randint(*_SMALL_QUBIT_RANGE))]
    low, high = _SMALL_OPERATION_RANGE
    # The two halves have an even count, so the circuit may have one operation fewer than is drawn.
    gate_count = (random.randint(low + 1, high) - len(bits) - sum(bits)) // 2
    gates = ["ry({}) q[0];\n", *(f"cx q[{qubit}],q[{qubit + 1}];\n" for qubit in range(len(bits) - 1))]
    while len(gates) < gate_count:
        first, second = random.sample(range(len(bits)), 2)
        is_two_qubit = random.random() < _SMALL_TWO_QUBIT_SHARE
        gates.append(f"cx q[{first}],q[{second}];\n" if is_two_qubit else f"r{random.choice('yz')}({{}}) q[{first}];\n")
    return bits, gates
