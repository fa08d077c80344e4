"""`estimated_fidelity` is the shots' mean product of the fidelities of the remote gates that they ran."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

import qlease
from qlease.analysis import run_sweep
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.source import parse_source
from qlease.model.circuit import view_int32
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.sampler.circuit.trace_bits import FidelityMean
from qlease.sampler.sampling import sample_counts
from tests.compiler.reference import QASM3
from tests.sampler.circuits import METHODS, build_job, build_retry_source

# Every pair has this fidelity, because its memories do not decay.
FIDELITY = 0.9
SPEC = TestbedSpec(processor_count=2, links=((0, 1),), initial_fidelity=FIDELITY, memory_coherence_ms=1e8)
COIN_SOURCE = f"{QASM3}qubit coin; qubit[2] q; bit c; {{}} c = measure coin; cx q[0], q[1]; if (c) cz q[0], q[1];"
OPTIONS = {"partition": [0, 0, 1], "seed": 1}


@pytest.fixture(scope="module", params=["virtual", pytest.param("cluster", marks=pytest.mark.cluster)])
def runner(request):
    with (qlease.VirtualCluster if request.param == "virtual" else qlease.LocalCluster)(SPEC) as cluster:
        yield cluster


def compute_coin_fidelity(point_counts):
    one_share = sum(counts.get("1", 0) for counts in point_counts) / sum(
        sum(counts.values()) for counts in point_counts
    )
    return FIDELITY * (1 - one_share + one_share * FIDELITY)


@pytest.mark.parametrize("method", METHODS)
def test_each_shot_has_the_fidelities_of_its_gates_and_its_execution(method):
    gates = "cz q[0], q[1]; if (c) { cx q[0], q[1]; cz q[0], q[1]; } d = measure coin; h coin; c = measure coin;"
    circuit = parse_source(
        f"{QASM3}qubit coin; qubit[2] q; bit c; bit d; bit e; x q[0]; e = measure q[0]; h coin; c = measure coin;"
        f"{gates} if (c) cx q[0], q[1];"
    )
    fidelities = {4: 0.9, 5: 0.8, 6: 0.7, 10: 0.6}
    records = [(0, operation, 0, 1.0) for operation in fidelities]
    records += [(1, operation, 0, value) for operation, value in fidelities.items()]
    fidelity = FidelityMean()
    sample_counts(build_job(circuit, 20_000, records, executions=2, ideal=True), method, fidelity=fidelity)
    assert fidelity.compute_mean() == pytest.approx((1 + 0.9 * (1 + 0.8 * 0.7) / 2 * (1 + 0.6) / 2) / 2, abs=0.005)


@pytest.mark.parametrize("preparation", ["", "x coin;", "h coin;", "ry(1) coin;"])
def test_status_follows_the_counts(runner, preparation):
    status = runner.submit(COIN_SOURCE.format(preparation), **OPTIONS).result()
    assert status.estimated_fidelity == pytest.approx(compute_coin_fidelity([status.counts]), abs=1e-5)


def test_program_of_a_batch_has_the_mean_over_its_points(runner):
    source = COIN_SOURCE.format("input float theta; ry(theta) coin;")
    batch = runner.submit_batch(source, {"theta": [0, 1, 2, math.pi]}, **OPTIONS).result()
    for status in batch.programs:
        point_counts = batch.counts[status.points.first :][: status.points.count]
        assert status.estimated_fidelity == pytest.approx(compute_coin_fidelity(point_counts), abs=1e-5)


def test_rewritten_circuit_counts_only_the_gates_that_ran():
    source = f"{QASM3}qubit[4] q; bit c; c = measure q[0]; if (c) cx q[1], q[2]; cx q[0], q[3]; cx q[0], q[3]; h q[3];"
    submission = Submission(source, partition=(0, 0, 1, 1), optimize=True)
    program = compile_submission(submission, Testbed(SPEC))
    circuit, parts = program.circuit, np.array(program.parts)
    first, second = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
    is_conditional = view_int32(circuit.condition_indices)[(second >= 0) & (parts[first] != parts[second])] >= 0
    assert circuit.copies is not None and is_conditional.any()
    status = qlease.VirtualCluster(SPEC).submit(submission).result()
    assert status.estimated_fidelity == pytest.approx(FIDELITY ** (~is_conditional).sum(), abs=1e-5)


def test_program_without_shots_counts_every_gate():
    status = qlease.VirtualCluster(SPEC).submit(COIN_SOURCE.format(""), shots=0, **OPTIONS).result()
    assert status.estimated_fidelity == pytest.approx(FIDELITY**2, abs=1e-5)


def test_bound_of_a_retry_circuit_does_not_change_its_fidelity():
    cluster = qlease.VirtualCluster(replace(SPEC, initial_fidelity=0.99))
    low, high = (cluster.submit(build_retry_source(bound), **OPTIONS).result().estimated_fidelity for bound in (5, 20))
    assert low == pytest.approx(high, abs=0.01)


def test_sweep_samples_by_default_if_shots_can_skip_remote_gates():
    result = run_sweep(COIN_SOURCE.format(""), {"executions": [1]}, testbed=SPEC, seeds=1, process_count=1, **OPTIONS)
    assert result.summary["fidelity"][0] == pytest.approx(FIDELITY, abs=1e-5)
