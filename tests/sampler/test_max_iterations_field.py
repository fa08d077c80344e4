"""Every interface passes `max_iterations`, and reports `exhausted_shot_count`."""

import json
import math

import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import qlease
from qlease.analysis import rerun_record, run_sweep
from qlease.model.testbed import TestbedSpec
from tests.compiler.reference import QASM3
from tests.sampler.circuits import run_command

SPEC = TestbedSpec(processor_count=2, links=((0, 1),))
# A shot is exhausted exactly if it ends with c = 1.
TEMPLATE = QASM3 + "{} qubit[2] q; bit c = 1; while (c) {{ reset q; {} q[0]; cx q[0], q[1]; c = measure q[1]; }}"
SOURCE, BATCH_SOURCE = TEMPLATE.format("", "h"), TEMPLATE.format("input float theta;", "ry(theta)")


@pytest.fixture(scope="module", params=["virtual", pytest.param("cluster", marks=pytest.mark.cluster)])
def runner(request):
    with (qlease.VirtualCluster if request.param == "virtual" else qlease.LocalCluster)(SPEC) as cluster:
        yield cluster


def test_program_counts_its_exhausted_shots(runner):
    status = runner.submit(SOURCE, max_iterations=3, shots=4000, ideal=True, seed=1).result()
    assert status.exhausted_shot_count == status.counts["1"] == pytest.approx(500, abs=100)
    assert status.consumed_pair_count == 3


def test_count_is_absent_without_the_field_or_without_shots(runner):
    plain = f"{QASM3}qubit q; bit c; c = measure q;"
    assert runner.submit(plain).result().exhausted_shot_count is None
    assert runner.submit(plain, max_iterations=1).result().exhausted_shot_count == 0
    assert runner.submit(SOURCE, max_iterations=2, shots=0).result().exhausted_shot_count is None


def test_refusal_and_estimate_follow_the_field(runner):
    for submit in (runner.submit, *([runner.estimate] if isinstance(runner, qlease.Client) else [])):
        with pytest.raises(qlease.InvalidInputError, match="max_iterations"):
            submit(SOURCE)
        for max_iterations in (0, 1.5, 1_000_000):
            with pytest.raises(qlease.InvalidInputError, match="max_iterations"):
                submit(SOURCE, max_iterations=max_iterations)
    if isinstance(runner, qlease.Client):
        assert runner.estimate(SOURCE, max_iterations=5, executions=1).remote_operation_count == 5


@pytest.mark.parametrize("max_iterations", [1, 3])
def test_program_of_a_batch_counts_over_its_points(runner, max_iterations):
    bindings = {"theta": [0, 1, 2, math.pi]}
    batch = runner.submit_batch(BATCH_SOURCE, bindings, max_iterations=max_iterations, shots=100, ideal=True).result()
    assert (batch.counts[0], batch.counts[3]) == ({"0": 100}, {"1": 100})
    for status in batch.programs:
        point_counts = batch.counts[status.points.first :][: status.points.count]
        assert status.exhausted_shot_count == sum(counts.get("1", 0) for counts in point_counts)


@pytest.mark.parametrize("qubit_count", [1, 14], ids=["points sampled together", "points sampled in turn"])
def test_qiskit_result_has_the_count_of_its_own_point(runner, qubit_count):
    circuit, angle = QuantumCircuit(qubit_count, 1), Parameter("angle")
    circuit.ry(angle, 0)
    for qubit in range(1, qubit_count):
        circuit.cx(0, qubit)
    circuit.measure(0, 0)
    with circuit.while_loop((0, 1)):
        circuit.measure(0, 0)
    backend = qlease.QleaseBackend(runner, shots=50, max_iterations=2, ideal=True, partition=[0] * qubit_count)
    result = backend.run(circuit, parameter_binds=[{angle: [0, math.pi, 1.5] * 7}]).result()
    expected = [counts.get("1", 0) for counts in result.get_counts()]
    assert [item.metadata["exhausted_shot_count"] for item in result.results] == expected
    assert expected[:2] == [0, 50]


def test_qiskit_backend_and_primitives_pass_the_field(runner):
    circuit = QuantumCircuit(2, 1)
    with circuit.while_loop((0, 0)):
        circuit.x(1)
        circuit.measure(0, 0)
    backend = qlease.QleaseBackend(runner, ideal=True)
    with pytest.raises(qlease.InvalidInputError, match="max_iterations"):
        backend.run(circuit)
    assert backend.run(circuit, shots=10, max_iterations=2).result().results[0].metadata["exhausted_shot_count"] == 10
    result = qlease.SamplerV2(backend, max_iterations=2).run([circuit], shots=10).result()[0]
    assert result.metadata["exhausted_shot_count"] == 10
    result = qlease.EstimatorV2(backend, max_iterations=3).run([(circuit, "ZI")], precision=0.3).result()[0]
    assert (result.data.evs, result.metadata["exhausted_shot_count"]) == (-1, result.metadata["shots"])


def test_commands_and_records_pass_the_field(tmp_path, monkeypatch, capsys):
    monkeypatch.delenv("QLEASE_URL", raising=False)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "loop.qasm").write_text(SOURCE)
    arguments = ["run", "loop.qasm", "--engine=simulator", "--shots=100"]
    assert run_command(*arguments) != 0
    assert "max_iterations" in capsys.readouterr().err
    assert run_command(*arguments, "--max-iterations=2", "-o", "saved", "--json") == 0
    status = json.loads(capsys.readouterr().out)
    assert status["exhausted_shot_count"] == status["counts"]["1"]
    assert rerun_record("saved").status.exhausted_shot_count == status["exhausted_shot_count"]
    assert run_command("rerun", "saved") == 0
    assert f"{status['exhausted_shot_count']} shots reached max_iterations" in capsys.readouterr().out


def test_sweep_can_vary_the_field():
    result = run_sweep(SOURCE, {"max_iterations": [1, 4]}, testbed=SPEC, seeds=1, process_count=1, executions=1)
    low, high = result.summary["fidelity"]
    assert low**4 < high < low


@pytest.mark.cluster
def test_audit_passes(capsys):
    source = SOURCE + "bit d; while (true) { reset q; h q[0]; cx q[0], q[1]; d = measure q[1]; if (d) break; }"
    with qlease.LocalCluster(SPEC) as client:
        status = client.submit(source, max_iterations=20, ideal=True).result()
        client.cluster.stop()
        assert status.consumed_pair_count == 40
        assert run_command("audit", "--data-dir", client.data_directory, "--processes=1") == 0, capsys.readouterr()
