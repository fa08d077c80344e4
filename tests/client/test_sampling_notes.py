"""A note that counts are approximate or absent reaches every kind of result."""

import pandas as pd
import pytest
from qiskit import QuantumCircuit

import qlease
from qlease.analysis import run_sweep, simulate_program
from qlease.analysis.plots import plot_counts
from qlease.cli import output
from qlease.cli.sweep import _print_summary
from qlease.model.batch import build_batch_status
from qlease.model.program import PointRange
from qlease.sampler.planning.plan import APPROXIMATION_NOTE
from tests.client.stub_gateway import build_status
from tests.client.test_failover import connect
from tests.client.test_interruptions import build_circuit
from tests.sampler.circuits import RELAXING_SPEC, build_wide_source

NOTE = "approximate counts: test"


def test_qiskit_results_have_the_note(start_gateway):
    gateway = start_gateway((200, build_status(state="completed", counts={"1": 4}, shots=4, sampling_note=NOTE)))
    gateway.testbed = qlease.TestbedSpec()
    with connect(gateway, attempt_timeout_s=30) as client:
        backend = qlease.QleaseBackend(client)
        results = [
            backend.run(build_circuit("a"), shots=4).result().results[0],
            qlease.SamplerV2(backend).run([build_circuit("a")], shots=4).result()[0],
            qlease.EstimatorV2(backend).run([(QuantumCircuit(1), "Z")], precision=0.5).result()[0],
        ]
    assert [result.metadata["sampling_note"] for result in results] == 3 * [NOTE]


def test_sampler_returns_no_zeros_for_absent_counts(start_gateway):
    gateway = start_gateway((200, build_status(state="completed", sampling_note="the memory did not suffice")))
    gateway.testbed = qlease.TestbedSpec()
    with connect(gateway, attempt_timeout_s=30) as client, pytest.raises(qlease.QleaseError, match="memory"):
        qlease.SamplerV2(qlease.QleaseBackend(client)).run([build_circuit("a")]).result()


def test_batch_prints_the_note_of_any_program(capsys):
    programs = [
        build_status(points=PointRange(index, 1, 2), sampling_note=note) for index, note in enumerate([None, NOTE])
    ]
    output.print_batch(build_batch_status(programs))
    assert NOTE in capsys.readouterr().out


def test_exported_and_plotted_counts_have_the_note(tmp_path):
    record = simulate_program(build_wide_source(), RELAXING_SPEC, shots=10, processor_count=1, relaxation="twirled")
    record.export_tables(tmp_path, "csv")
    assert set(pd.read_csv(tmp_path / "counts.csv")["sampling_note"]) == {APPROXIMATION_NOTE}
    assert "Approximate" in plot_counts(record).axes[0].get_title("right")


def test_sweep_has_the_note_of_each_point(capsys):
    result = run_sweep(
        build_wide_source(),
        {"t1_ms": [100]},
        testbed=RELAXING_SPEC,
        seeds=2,
        process_count=1,
        functions={"key_count": len},
        shots=10,
        processor_count=1,
        relaxation="twirled",
    )
    assert [*result.summary["sampling_note"], *result.trials["sampling_note"]] == 3 * [APPROXIMATION_NOTE]
    assert "Approximate" in result.plot_metric("key_count").axes[0].get_title("right")
    _print_summary(result, ["key_count"])
    assert "approximate counts" in capsys.readouterr().out
