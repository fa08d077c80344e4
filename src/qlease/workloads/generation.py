"""The built-in workloads: seeded programs, Zipf users and open-loop Poisson arrivals."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.algorithms import FAMILIES
from qlease.workloads.bounds import DEFAULT_CONCURRENCY, TestbedCapacity, compute_bound
from qlease.workloads.profiles import attach_profiles, list_profiles
from qlease.workloads.programs import ProgramSeries, build_programs
from qlease.workloads.topologies import apply_topology
from qlease.workloads.workload import Workload, WorkloadJob

# About 8 GB of source text at the default sizes.
MAX_PROGRAM_COUNT = 120_000
FLOODING_USER = "flooder"

_CALIBRATION_PROGRAM_COUNT = 256


class Phase(NamedTuple):
    """A share of the duration with `rate_factor` times the arrival rate, of which one user sends `flood_share`."""

    name: str | None = None
    duration_share: float = 1.0
    rate_factor: float = 1.0
    flood_share: float = 0.0


class Recipe(NamedTuple):
    """`starts_full` puts the steady state's number of programs at time zero, because it takes a minute to build up."""

    kind_weights: Mapping[str, float]
    phases: tuple[Phase, ...] = (Phase(),)
    starts_full: bool = False


RECIPES = {
    "adjacent": Recipe({"adjacent": 1}),
    "all-pairs": Recipe({"all-pairs": 1}),
    "pinned": Recipe({"pinned": 1}),
    "deep": Recipe({"deep": 1}, starts_full=True),
    "mixed": Recipe(
        {"adjacent": 40, "all-pairs": 20, "pinned": 8, "deep": 8, "automatic": 8, "conditional": 8, "deadline": 8}
    ),
    "algorithms": Recipe(dict.fromkeys(FAMILIES, 1)),
    "overload": Recipe(
        {"adjacent": 1}, (Phase("before", 0.3, 0.6), Phase("burst", 0.3, 4.0, 0.5), Phase("after", 0.4, 0.6))
    ),
}


@dataclass(frozen=True, kw_only=True)
class WorkloadOptions:
    """`rate` is in programs per second. Without it, arrivals offer `load` times the testbed's bound.

    `burst` programs arrive at time zero, in addition. `concurrency` enters the bound's critical-path term.
    `phases` replaces those of the workload's recipe. `optimize` lets the cluster rewrite the circuits; the arrivals and
    the bound stay those of the circuits as written.
    """

    seed: int = 1
    duration_s: float = 30.0
    rate: float | None = None
    load: float = 0.8
    burst: int | None = None
    testbed: TestbedSpec = field(default_factory=TestbedSpec)
    topology: str = "grid"
    user_count: int = 300
    min_operations: int = 2000
    max_operations: int = 20_000
    concurrency: int = DEFAULT_CONCURRENCY
    phases: tuple[Phase, ...] | None = None
    optimize: bool = False


def generate_workload(name: str, options: WorkloadOptions | None = None) -> Workload:
    """Return the built-in workload `name`. Equal options give equal workloads, and no two circuits are the same."""
    options = options or WorkloadOptions()
    if name not in RECIPES:
        raise InvalidInputError(f"workload {name!r} is neither a directory nor one of {', '.join(RECIPES)}")
    check_size_range(options.min_operations, options.max_operations)
    recipe = RECIPES[name]._replace(phases=options.phases or RECIPES[name].phases)
    spec = apply_topology(options.testbed, options.topology)
    programs = _ProgramSequence(TestbedCapacity(Testbed(spec)), recipe, options)
    rate = options.rate
    if rate is None:
        rate = programs.calibrate_rate() if options.duration_s else 0.0
    arrivals = _draw_arrivals(recipe, options, rate)
    if not arrivals:
        raise InvalidInputError("the workload has no job; raise its duration, rate or burst")
    jobs = [
        replace(program, at_s=at_s, user=user, phase=phase)
        for program, (at_s, user, phase) in zip(programs.list_first(len(arrivals)), arrivals, strict=True)
    ]
    if options.optimize:
        jobs = [replace(job, submission=replace(job.submission, optimize=True)) for job in jobs]
    return Workload(name, spec, jobs)


def check_size_range(min_operations: int, max_operations: int) -> None:
    if not 1 <= min_operations <= max_operations:
        raise InvalidInputError(f"operation counts {min_operations} to {max_operations} are no range")


class _ProgramSequence:
    """The workload's programs in arrival order, built on demand."""

    def __init__(self, capacity: TestbedCapacity, recipe: Recipe, options: WorkloadOptions) -> None:
        size_range = (options.min_operations, options.max_operations)
        self._series = ProgramSeries(capacity.testbed.spec, dict(recipe.kind_weights), size_range, options.seed)
        self._capacity = capacity
        self._options = options
        self._programs: list[WorkloadJob] = []

    def list_first(self, count: int) -> list[WorkloadJob]:
        _check_program_count(count)
        self._programs += build_programs(self._series, range(len(self._programs), count))
        return self._programs[:count]

    def calibrate_rate(self) -> float:
        """Return the arrival rate that offers `load` times the bound of about the programs that then arrive."""
        rate = self._compute_rate(_CALIBRATION_PROGRAM_COUNT)
        count = round(rate * self._options.duration_s)
        return self._compute_rate(count) if count > _CALIBRATION_PROGRAM_COUNT else rate

    def _compute_rate(self, count: int) -> float:
        spec = self._capacity.testbed.spec
        self._programs[:count] = attach_profiles(self.list_first(count), spec)
        bound = compute_bound(list_profiles(self._programs[:count], spec), self._capacity, self._options.concurrency)
        return self._options.load * bound.capacity * count / bound.remote_operation_count


def _draw_arrivals(recipe: Recipe, options: WorkloadOptions, rate: float) -> list[tuple[float, str, str | None]]:
    """Return (time, user, phase) in time order."""
    random = np.random.default_rng([options.seed, 2])
    weights = 1 / np.arange(1, options.user_count + 1)

    def draw_users(count: int, flood_share: float) -> list[str]:
        ranks = random.choice(options.user_count, count, p=weights / weights.sum())
        return [FLOODING_USER if random.random() < flood_share else f"user-{rank:03}" for rank in ranks]

    burst = options.burst
    if burst is None:
        burst = round(min(options.load, 1) * options.concurrency) if recipe.starts_full and options.rate is None else 0
    mean_rate = rate * sum(phase.duration_share * phase.rate_factor for phase in recipe.phases)
    _check_program_count(burst + mean_rate * options.duration_s)
    arrivals = [(0.0, user, recipe.phases[0].name) for user in draw_users(burst, 0.0)]
    start_s = 0.0
    for phase in recipe.phases:
        length_s = phase.duration_share * options.duration_s
        count = random.poisson(rate * phase.rate_factor * length_s)
        times = np.sort(random.uniform(start_s, start_s + length_s, count)).round(6).tolist()
        arrivals += zip(times, draw_users(count, phase.flood_share), [phase.name] * count, strict=True)
        start_s += length_s
    return arrivals


def _check_program_count(count: float) -> None:
    if not count <= MAX_PROGRAM_COUNT:
        raise LimitExceededError(f"the workload would have {count:,.0f} programs; the limit is {MAX_PROGRAM_COUNT:,}")
