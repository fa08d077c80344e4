"""A sweep's times and pairs are those of the executions that were asked for."""

import pytest

from qlease.analysis.sweep import run_sweep
from qlease.model.program import Submission
from qlease.workloads.workload import Workload, WorkloadJob
from tests.verify.harness import build_line_testbed

HEADER = 'OPENQASM 3; include "stdgates.inc";'


@pytest.mark.parametrize("executions", [None, 1])
def test_sweep_leaves_a_repeated_execution_out_of_its_pairs(executions):
    """The second program needs a data qubit of the first, which is suspended for it."""
    links = {"success_probability": 1, "attempt_period_us": 100_000, "memory_loss_probability": 0}
    source = f"{HEADER} qubit[8] q; bit c; x q; {'cz q[0], q[4];' * 40} c = measure q[0];"
    jobs = [
        WorkloadJob(0, "first", Submission(source, (0,) * 4 + (1,) * 4, pinned=True, executions=executions)),
        WorkloadJob(2, "second", Submission(f"{HEADER} qubit q; bit c; x q; c = measure q;", (0,), pinned=True)),
    ]
    workload = Workload("suspension", build_line_testbed(2, data_qubits=4, t1_ms=20_000, **links), jobs)
    functions = {"excited_count": lambda counts: counts.get("1", 0)}
    row = run_sweep(workload, {"initial_fidelity": [0.99]}, seeds=1, process_count=1, functions=functions).summary.iloc[
        0
    ]
    assert row["rollback_count"] == 1
    assert 40 <= row["pair_count"] < 50
