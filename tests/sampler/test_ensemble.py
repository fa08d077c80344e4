"""Points that are sampled together against the same points sampled one by one."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from qlease.analysis.virtual import VirtualCluster
from qlease.model.circuit import Gate, Points
from qlease.model.testbed import Testbed
from qlease.sampler.backends import ensemble
from qlease.sampler.backends.branching import BranchingSampler
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit
from qlease.sampler.points import iterate_point_jobs
from qlease.sampler.sampling import sample_counts, sample_points
from tests.sampler.circuits import (
    Operation,
    assert_same_distribution,
    build_circuit,
    build_job,
    create_random_gate,
    measure_qubits,
)
from tests.sampler.test_qubit_noise import NOISY_SPEC

POINT_COUNT, EXECUTIONS = 3, 6


def build_sweep_job(seed, has_qubit_noise):
    random = Random(seed)
    operations = [create_random_gate(random, 4, is_clifford=False) for _ in range(20)]
    operations[3::6] = [Operation(Gate.U, qubit, angles=(0.3, 0.7, 1.1)) for qubit in range(3)]
    operations += [Operation(Gate.H, 4), *measure_qubits(5)]
    circuit = build_circuit(operations)
    parameters = np.frombuffer(circuit.parameters)
    indices = np.flatnonzero((parameters == 0.3) | (parameters == 1.1)).astype(np.int32)
    angles = [random.choice([0, np.pi, random.uniform(-4, 4)]) for _ in range(POINT_COUNT * len(indices))]
    circuit = replace(circuit, points=Points(POINT_COUNT, indices.tobytes(), np.float64(angles).tobytes()))
    remote = [index for index, operation in enumerate(operations) if operation.second >= 0][::2]
    records = [
        (execution, index, random.choice([0, 0, 0, 1, 2]), random.uniform(0.9, 1))
        for execution in range(EXECUTIONS)
        for index in remote
    ]
    job = build_job(circuit, 6000, records, EXECUTIONS)
    if not has_qubit_noise:
        return job
    count = EXECUTIONS * len(operations)
    return replace(
        job,
        executed_times_ns=(np.arange(count) * 500_000).tobytes(),
        processors=bytes(8 * count),
        processor_specs=tuple(Testbed(NOISY_SPEC).processors),
    )


@pytest.mark.parametrize("has_qubit_noise", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_ensemble_matches_single_points(monkeypatch, seed, has_qubit_noise):
    monkeypatch.setattr(ensemble, "_CHUNK_AMPLITUDE_COUNT", 1 << 10)
    monkeypatch.setattr(NoisyCircuit, "batch_size", 7000)
    job = build_sweep_job(seed, has_qubit_noise)
    assert ensemble.is_ensemble_suitable(NoisyCircuit(job))
    for counts, point_job in zip(sample_points(job), iterate_point_jobs(job), strict=True):
        assert sum(counts.values()) == job.shots
        assert_same_distribution(counts, sample_counts(point_job, "state vector"))


@pytest.mark.parametrize("has_qubit_noise", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_short_noisy_circuit_is_sampled_as_an_ensemble(monkeypatch, seed, has_qubit_noise):
    job = next(iterate_point_jobs(build_sweep_job(seed, has_qubit_noise)))
    components = NoisyCircuit(job).components
    job = replace(job, methods=tuple("state vector" for component in components if not component.is_clifford))
    expected = sample_counts(job, "state vector")
    monkeypatch.setattr(BranchingSampler, "sample", lambda *_: pytest.fail("the shots were sampled by branching"))
    assert_same_distribution(sample_counts(job), expected)


def test_rewritten_sweep_has_the_counts_of_the_sweep_as_written():
    gates = "".join(f"cp(a) q[{first}], q[{second}]; rz(b) q[{first}];" for first in (0, 1) for second in (2, 3))
    source = f"""OPENQASM 3; include "stdgates.inc"; input float a; input float b; qubit[4] q; bit[4] c;
        h q; {gates} ry(b) q; c = measure q;"""
    bindings, cluster = {"a": [0, 1, np.pi], "b": [0.4, np.pi / 2, 2]}, VirtualCluster("small")
    written, rewritten = (
        cluster.submit_batch(
            source, bindings, partition=[0, 0, 1, 1], optimize=optimize, ideal=True, shots=20_000
        ).result()
        for optimize in (False, True)
    )
    assert rewritten.programs[0].remote_operation_count < written.programs[0].remote_operation_count
    for counts, expected in zip(rewritten.counts, written.counts, strict=True):
        assert_same_distribution(counts, expected)
