"""The simulator's seeds with programs whose data qubits relax, so that their rollbacks repeat executions.

`python -m tests.verify.test_relaxing_seeds FIRST STOP` runs more of them.
"""

import sys
from unittest import mock

import pytest
from msgspec.structs import replace

from qlease.model.program import Submission
from qlease.model.testbed import ProgramNoise
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.scenario import run_seed

# So little that each program keeps its known answer.
NOISE = ProgramNoise(t1_ms=1e12, initial_fidelity=1, memory_coherence_ms=1e12)


def run_relaxing_seed(seed):
    """Return the violations, and the number of repeats."""
    submit, jobs = SimulatedCluster.submit, []

    def submit_with_noise(cluster, program, *arguments, **options):
        if isinstance(program, Submission):
            executions = None if program.executions == 1 else program.executions
            program = replace(program, ideal=False, noise=NOISE, executions=executions)
        jobs.append(submit(cluster, program, *arguments, **options))
        return jobs[-1]

    with mock.patch.object(SimulatedCluster, "submit", submit_with_noise):
        violations = run_seed(seed).report.violations
    return violations, sum(len(job.status.repeated_executions or ()) for job in jobs if job.status)


@pytest.mark.parametrize("seed", [4, 12])
def test_repeats_keep_every_promise(seed):
    violations, repeat_count = run_relaxing_seed(seed)
    assert violations == []
    assert repeat_count


if __name__ == "__main__":
    for number in range(*map(int, sys.argv[1:])):
        print(number, *run_relaxing_seed(number), flush=True)
