"""Runs a primitive's shots in *rounds*: programs that follow one another, each with a placement of its own.

Rounds are independent repetitions, so their scatter measures the variance between executions, placements and loads.
No two programs of a job run together, because they would lengthen each other's waits for pairs.
"""

import itertools
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from qlease.client.interference import has_variable_noise
from qlease.client.qiskit.backend import QleaseBackend
from qlease.client.qiskit.sweeps import CircuitSweep, SweepCounts
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import build_submission, get_executions
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec, apply_noise

# The standard error that this many rounds give is itself uncertain by about a quarter.
ROUND_COUNT = 8


class Round(NamedTuple):
    """The shots of one sweep in one round, and its `executions` option."""

    shots: int
    executions: int | None


class RoundRunner:
    """Runs the sweeps of one job with the run options `options`. Another thread may abort `group`."""

    def __init__(self, backend: QleaseBackend, options: Mapping[str, Any], group: SubmissionGroup) -> None:
        self._backend, self._options, self._group = backend, options, group
        self._program_count = 0
        self.executions = None if options["executions"] is None else get_executions(options)
        noise = build_submission(Submission(), noise=options["noise"]).noise
        spec = TestbedSpec() if options["ideal"] else apply_noise(backend.get_client().get_testbed(), noise)
        # A deadline is admitted for programs that are submitted together.
        self.has_rounds = (
            options["deadline_s"] is None
            and (self.executions is None or self.executions > 1)
            and has_variable_noise(spec)
        )
        # Whether one more one-qubit gate, and the wait before it, leave the counts as they are.
        self.has_exact_gates = not (spec.t1_ms or spec.t2_ms or spec.processor_overrides or spec.one_qubit_gate_error)

    def run_together(self, sweeps: Sequence[CircuitSweep]) -> list[SweepCounts]:
        """Run all shots of each of `sweeps` in one round, side by side unless that changes their noise."""
        return self._backend.run_sweeps(sweeps, self._group, **self._options).collect_counts()

    def divide_shots(self, shots: int) -> list[Round]:
        """Return the rounds that together have `shots`, and the job's `executions` if those are explicit."""
        count = min(ROUND_COUNT, shots, self.executions or ROUND_COUNT)
        executions = _divide_evenly(self.executions, count) if self.executions else [None] * count
        return list(map(Round, _divide_evenly(shots, count), executions))

    def run_round(self, sweep: CircuitSweep, size: Round) -> SweepCounts:
        """Run `sweep` alone, and wait for it."""
        seed, self._program_count = self._options["seed_simulator"], self._program_count + 1
        if seed is not None:
            # Consecutive seeds would give jobs with the seeds s and s + 1 the same rounds.
            seed = int(np.random.default_rng([seed, self._program_count]).integers(2**48))
        options = {**self._options, "executions": size.executions, "seed_simulator": seed}
        sweeps = [sweep._replace(shots=size.shots)]
        return self._backend.run_sweeps(sweeps, self._group, is_sequential=True, **options).collect_counts()[0]


def count_point_executions(rounds: Sequence[SweepCounts]) -> int:
    """Return the fewest executions that a point of one sweep had in all of `rounds` together."""
    totals = zip(*([program.point_executions for program in item.programs] for item in rounds), strict=True)
    return min(map(sum, totals), default=0)


def _divide_evenly(total: int, count: int) -> list[int]:
    return [stop - start for start, stop in itertools.pairwise(total * index // count for index in range(count + 1))]
