"""Both fields through the sampler, records, batches, sweeps, commands and Qiskit, on the virtual clock."""

import json
import math

import numpy as np
import pyarrow as pa
import pytest
import stim
from qiskit import QuantumCircuit

import qlease
from qlease.analysis import explain_program, rerun_record, run_sweep
from qlease.analysis.rerun import list_differences
from qlease.client.records.tables import build_table
from qlease.gateway.routes import arrow_results
from qlease.ledger.stored.pages import ResultPage, format_results, split_results
from qlease.model.program import Submission
from qlease.model.table_schemas import RESULT_SCHEMA
from qlease.protocol.ledger_api import ReadResults
from qlease.verify.audit.lines import decode_results
from tests.purification.harness import STABLE_NOISE, build_line, run_submission, start_cluster
from tests.sampler.circuits import run_command

LINE = build_line(2, pair_lifetime_ms=200)
# After one round on Werner pairs of 0.9, the probability of a phase error, and that of each other error.
PHASE_ERROR, OTHER_ERROR = 0.068528, 0.002538
SHOTS = 100_000
# Without errors, the gate leaves |+>|0>, so each bit shows one end's Pauli.
PROBE = "qreg q[2]; creg c[2]; h q[0]; cx q[0],q[1]; cx q[0],q[1]; h q[0]; measure q -> c;"


def assert_frequencies(counts, probabilities):
    shot_count = sum(counts.values())
    for key, probability in probabilities.items():
        assert counts.get(key, 0) == pytest.approx(
            shot_count * probability, abs=4 * math.sqrt(shot_count * probability)
        )


def name_outcomes(distribution):
    return {f"{bits:02b}": probability for bits, probability in enumerate(distribution)}


def convolve_errors(errors):
    """Return the distribution of `PROBE`'s bits, given the `pair_errors` of its gates."""
    distribution = np.array([1.0, 0, 0, 0])
    for first, second, both in errors:
        terms = enumerate((1 - first - second - both, first, second, both))
        distribution = sum(probability * distribution[np.arange(4) ^ bits] for bits, probability in terms)
    return distribution


@pytest.mark.parametrize("partition", [[0, 1], [1, 0]])
@pytest.mark.parametrize("prefix", ["", "t q[0]; tdg q[0];"], ids=["clifford", "other"])
def test_counts_have_the_bell_diagonal_errors(partition, prefix):
    source = PROBE.replace("h q[0]; cx", f"h q[0]; {prefix} cx")
    job = qlease.VirtualCluster(LINE, seed=1).submit(
        source, partition=partition, pinned=True, purification_rounds=1, noise=STABLE_NOISE, shots=SHOTS
    )
    errors = (PHASE_ERROR, OTHER_ERROR, OTHER_ERROR)
    assert np.stack(job.fetch_record().results["pair_errors"].dropna())[0] == pytest.approx(errors, abs=1e-6)
    assert_frequencies(job.result().counts, name_outcomes(convolve_errors([errors] * 2)))
    assert job.result().estimated_fidelity == pytest.approx(0.926396**2, abs=1e-5)


def test_each_execution_has_its_own_errors():
    noise = {"initial_fidelity": 0.9, "memory_coherence_ms": 60}
    options = {"partition": [0, 2], "pinned": True, "shots": SHOTS, "executions": 4}
    job = qlease.VirtualCluster(LINE, seed=2).submit(PROBE, purification_rounds=2, noise=noise, **options)
    results = job.fetch_record().results.dropna(subset="pair_errors")
    distributions = [convolve_errors(errors) for _, errors in results.groupby("execution")["pair_errors"]]
    assert np.ptp(distributions, axis=0)[0] > 0.05
    assert_frequencies(job.result().counts, name_outcomes(np.mean(distributions, axis=0)))


def test_exported_stim_circuit_has_the_errors():
    circuit = stim.Circuit("H 0\nCX 0 1\nCX 0 1\nH 0\nM 0 1\nDETECTOR rec[-2]\nDETECTOR rec[-1]")
    options = {"partition": [0, 1], "pinned": True, "purification_rounds": 1, "noise": STABLE_NOISE}
    record = qlease.VirtualCluster(LINE, seed=1).submit(circuit, **options).fetch_record()
    sampler = stim.Circuit(record.stim_outputs["noisy_circuit.stim"].decode()).compile_detector_sampler(seed=1)
    counts = dict(enumerate(np.bincount(sampler.sample(SHOTS) @ [1, 2])))
    assert_frequencies(counts, dict(enumerate(convolve_errors([(PHASE_ERROR, OTHER_ERROR, OTHER_ERROR)] * 2))))


def test_each_point_of_a_batch_has_the_minimum():
    source = """OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; bit c;
    rx(a) q[0]; cx q[0], q[1]; c = measure q[1];"""
    options = {"partition": [0, 1], "shots": 20_000, "min_pair_fidelity": 0.92, "noise": STABLE_NOISE}
    batch = qlease.VirtualCluster(LINE, seed=1).submit_batch(source, {"a": [0, math.pi]}, **options)
    for counts, flipped in zip(batch.result().counts, "10", strict=True):
        assert_frequencies(counts, {flipped: 2 * OTHER_ERROR})


def test_qiskit_backend_purifies():
    circuit = QuantumCircuit(2)
    circuit.cx(0, 1)
    circuit.measure_all()
    backend = qlease.QleaseBackend(qlease.VirtualCluster(LINE, seed=1), partition=[0, 1], noise=STABLE_NOISE)
    for options, probability in (({}, 0.2 / 3), ({"purification_rounds": 1}, 2 * OTHER_ERROR)):
        assert_frequencies(backend.run(circuit, shots=20_000, **options).result().get_counts(), {"10": probability})


def test_sweep_varies_both_fields():
    options = {"testbed": LINE, "seeds": 1, "noise": STABLE_NOISE, "partition": [0, 1], "process_count": 1}
    for values in ({"purification_rounds": [0, 1, 2]}, {"min_pair_fidelity": [0.8, 0.92, 0.98]}):
        summary = run_sweep("qreg q[2]; cx q[0], q[1];", values, **options).summary
        assert summary["fidelity"].tolist() == pytest.approx([0.9, 0.926396, 0.988764], abs=1e-6)


def test_command_saves_a_record_that_reruns_and_explains(tmp_path, capsys):
    (path := tmp_path / "circuit.qasm").write_text(PROBE)
    arguments = ("run", path, "--engine", "simulator", "--testbed", "small", "--no-optimize", "--json")
    options = ("--min-pair-fidelity", 0.98, "--purification-rounds", 2)
    assert run_command(*arguments, *options, "-o", tmp_path / "record") == 0
    assert json.loads(capsys.readouterr().out)["consumed_pair_count"] % 8 == 0
    record = qlease.load_record(tmp_path / "record")
    assert record.results["purification_storage_ms"].dropna().map(len).unique().tolist() == [6]
    repeated = rerun_record(record)
    assert (repeated.status.min_pair_fidelity, repeated.status.purification_rounds) == (0.98, 2)
    assert list_differences(record, repeated) == []
    assert run_command("explain", tmp_path / "record") == 0
    assert run_command(*arguments, "--min-pair-fidelity", 1) == 3
    assert "min_pair_fidelity = 1.0 is out of reach" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("field", "value"),
    [("min_pair_fidelity", value) for value in (0, 1.01, math.nan, "high", True)]
    + [("purification_rounds", value) for value in (-1, 3, 1.5, True)],
)
def test_invalid_value_is_refused(field, value):
    with pytest.raises(qlease.InvalidInputError, match=field):
        qlease.VirtualCluster(LINE).submit(PROBE, **{field: value})


def test_explanation_expects_every_pair_of_a_purified_hop():
    noise, source = STABLE_NOISE | {"initial_fidelity": 1}, "qreg q[2];" + "cx q[0],q[1];" * 100
    job = qlease.VirtualCluster(LINE, seed=1).submit(source, partition=[0, 1], purification_rounds=2, noise=noise)
    explanation = explain_program(job)
    assert explanation.expected_generation_s == pytest.approx(100 * 4 * 0.002, rel=0.01)
    assert explanation.phases_s["link_wait"] == 0


def test_arrow_and_lines_agree_on_routes_with_and_without_rounds():
    cluster = start_cluster(build_line(2, pair_lifetime_ms=200, **STABLE_NOISE))
    source = "qreg q[3]; cx q[0],q[1]; h q[0]; cx q[0],q[2];"
    job = run_submission(cluster, Submission(source, (0, 1, 2), pinned=True, min_pair_fidelity=0.85, executions=9))
    page = cluster.call(cluster.groups[1], ReadResults(job.id, job.user, 0), ResultPage)
    for part in (page, *split_results(page, 4, 6)):
        stream = arrow_results.encode_schema(RESULT_SCHEMA.names) + arrow_results.encode_batch(
            part, RESULT_SCHEMA.names
        )
        assert pa.ipc.open_stream(stream).read_all() == build_table(decode_results(format_results(part)), RESULT_SCHEMA)
    assert {len(result.pairs or ()) for result in decode_results(format_results(page))} == {0, 1, 4}
