"""What an experiment reports, and how its verdict follows from its figures."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from qlease.cluster.launcher import ClusterOptions
from qlease.model.testbed import TestbedSpec

Verdict = Literal["passed", "failed", "inconclusive"]


@dataclass(frozen=True, kw_only=True)
class ExperimentOptions:
    """`load` is relative to the workload's bound, and `duration_scale` stretches every measured interval.

    Each cluster keeps its data in a new subdirectory of `data_directory`, or is temporary if that is None.
    """

    seed: int = 1
    testbed: TestbedSpec = field(default_factory=TestbedSpec)
    cluster: ClusterOptions = field(default_factory=ClusterOptions)
    data_directory: Path | None = None
    trial_count: int = 10
    program_count: int = 200
    load: float = 1.0
    duration_scale: float = 1.0
    report_progress: Callable[[str], None] = lambda line: None


class Figure(msgspec.Struct, frozen=True, omit_defaults=True):
    """A measured value and its target, if it has one. A value of None could not be measured and misses any target."""

    name: str
    value: float | None
    minimum: float | None = None
    maximum: float | None = None

    @property
    def is_missed(self) -> bool:
        if self.value is None:
            return self.minimum is not None or self.maximum is not None
        is_below = self.minimum is not None and self.value < self.minimum
        return is_below or (self.maximum is not None and self.value > self.maximum)


class Measurement(NamedTuple):
    """`trials` has one row per injected fault. `messages` describes failed programs and audit violations."""

    figures: Sequence[Figure]
    trials: Sequence[dict[str, float | str | None]] = ()
    messages: Sequence[str] = ()


class RunResult(msgspec.Struct, frozen=True):
    """`missed` names the figures that miss their targets. `load_average` is the machine's, before and after."""

    name: str
    is_control: bool
    figures: list[Figure]
    missed: list[str]
    trials: list[dict[str, float | str | None]]
    messages: list[str]
    load_average: tuple[float, float]


class ExperimentResult(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    experiment: str
    verdict: Verdict
    runs: list[RunResult]


def decide_verdict(runs: Sequence[RunResult]) -> Verdict:
    """A default that misses a target fails. If a control meets every target, the conditions were not severe enough."""
    if any(run.missed for run in runs if not run.is_control):
        return "failed"
    return "passed" if all(run.missed for run in runs if run.is_control) else "inconclusive"
