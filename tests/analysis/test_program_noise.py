"""A program's `noise` gives it the results of a testbed with those values, and changes no other program."""

import json
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp

import qlease
from qlease.analysis import rerun_record, run_sweep
from qlease.analysis.rerun import list_differences
from qlease.cli.submission_options import SUBMISSION_OPTIONS
from qlease.client.submissions import SubmissionOptions
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.submission import decode_submission
from qlease.ledger.state.history import History
from qlease.model.program import Submission
from qlease.model.testbed import LinkOverride, ProcessorOverride, ProgramNoise, Testbed
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.analysis.circuits import HEADER, TESTBED
from tests.sampler.circuits import run_command
from tests.verify.harness import assert_no_violation, create_cluster

CIRCUIT = HEADER + "qreg q[2]; creg c[2]; x q[0]; t q[0];" + "cx q[0], q[1];" * 3 + "measure q -> c;"
NOISE = {
    "t1_ms": 40,
    "t2_ms": 30,
    "one_qubit_gate_error": 0.1,
    "two_qubit_gate_error": 0.1,
    "readout_error": 0.1,
    "initial_fidelity": 0.8,
    "memory_coherence_ms": 5,
}
OPTIONS = {"partition": (0, 2), "pinned": True, "shots": 200, "seed": 1}


def run_program(testbed, **options):
    record = qlease.VirtualCluster(testbed).submit(CIRCUIT, **OPTIONS, **options).fetch_record()
    return record.status.executions, record.status.counts, record.results["fidelity"].dropna().tolist()


@pytest.mark.parametrize("key", NOISE)
def test_key_gives_the_results_of_a_testbed_with_its_value(key):
    noise = {key: NOISE[key]}
    assert run_program(TESTBED, noise=noise) == run_program(replace(TESTBED, **noise)) != run_program(TESTBED)


def test_noise_replaces_the_overrides_of_devices():
    uneven = replace(
        TESTBED,
        link_overrides=tuple(LinkOverride(link, initial_fidelity=0.5) for link in TESTBED.links),
        processor_overrides=(ProcessorOverride(0, readout_error=0.4, t1_ms=1),),
    )
    assert run_program(uneven, noise=NOISE) == run_program(replace(TESTBED, **NOISE))


def run_side_by_side(noise):
    cluster = create_cluster()
    submission = Submission(CIRCUIT, **OPTIONS, executions=20)
    jobs = [cluster.submit(replace(submission, noise=noise), "first"), cluster.submit(submission, "second")]
    assert cluster.run_until_done()
    return cluster, [(cluster.get_status(job), cluster.read_results(job)) for job in jobs]


def test_noise_changes_no_other_program_and_passes_the_audit():
    cluster, ((noisy, _), (other, other_results)) = run_side_by_side(ProgramNoise(**NOISE))
    assert (noisy.noise, other.noise) == (ProgramNoise(**NOISE), None)
    assert noisy.estimated_fidelity < 0.4 < 0.9 < other.estimated_fidelity
    assert noisy.counts["11"] < 100 < 170 < other.counts["11"]
    werner_parameter = ((4 * 0.99 - 1) / 3) ** 2
    for result in (result for result in other_results if result.pairs):
        assert result.fidelity == pytest.approx((1 + 3 * werner_parameter * math.exp(-result.storage_ms / 800)) / 4)
    assert_no_violation(SimulatedAuditor(cluster).audit_after_recovery())


def test_audit_finds_a_ledger_that_ignores_the_noise(monkeypatch):
    def describe_links(history, links):
        return {link: (*history.testbed.links[link].ends, 0.99) for link in links.tolist()}

    monkeypatch.setattr(History, "_describe_links", describe_links)
    cluster, _ = run_side_by_side(ProgramNoise(initial_fidelity=0.8))
    violations = SimulatedAuditor(cluster).audit_after_recovery().violations
    assert violations and all("its testbed version and noise give" in item.message for item in violations)


@pytest.mark.parametrize(
    ("noise", "message"),
    [
        ({"t1": 5}, "t1_ms"),
        ({"pair_lifetime_ms": 5}, "pair_lifetime_ms"),
        ({"t1_ms": 0}, "t1_ms"),
        ({"t1_ms": "5"}, "t1_ms"),
        ({"t1_ms": math.inf}, "t1_ms"),
        ({"readout_error": math.nan}, "readout_error"),
        ({"initial_fidelity": 1.01}, "initial_fidelity"),
        ({"t1_ms": 5, "t2_ms": 11}, "t2_ms of processor 0 exceeds twice its t1_ms"),
        (ProgramNoise(two_qubit_gate_error=-1), "two_qubit_gate_error"),
        (0.1, "noise"),
    ],
)
def test_invalid_noise_is_refused(noise, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        qlease.VirtualCluster(TESTBED).submit(CIRCUIT, noise=noise)


def test_request_body_is_checked_against_the_testbed():
    with pytest.raises(qlease.InvalidInputError, match="did you mean `t1_ms`"):
        decode_submission(b'{"source": "", "noise": {"t1_s": 1}}')
    submission = decode_submission(json.dumps({"source": CIRCUIT, "noise": {"t1_ms": 1}}).encode())
    with pytest.raises(qlease.InvalidInputError, match="testbed's values for its omitted keys: t2_ms"):
        compile_submission(submission, Testbed(replace(TESTBED, t2_ms=100)))


def test_command_saves_the_noise_for_rerun(tmp_path, capsys):
    (path := tmp_path / "circuit.qasm").write_text(CIRCUIT)
    arguments = ("run", path, "--engine", "simulator", "--testbed", "small", "--shots", 20, "--noise", "t1_ms=40")
    assert run_command(*arguments, "--noise", "readout_error=0.1, t2_ms=30", "-o", tmp_path / "record") == 0
    assert '"readout_error": 0.1' in capsys.readouterr().out
    record = qlease.load_record(tmp_path / "record")
    repeated = rerun_record(record)
    assert repeated.status.noise == ProgramNoise(t1_ms=40, t2_ms=30, readout_error=0.1)
    assert list_differences(record, repeated) == []
    for text in ("t1_ms=1", "t2_ms", "t2_ms=fast"):
        assert run_command(*arguments, "--noise", text) == 2
        assert "--noise" in capsys.readouterr().err


def test_every_point_of_a_batch_has_the_noise():
    source = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit q; bit c; rx(a) q; c = measure q;'
    batch = qlease.VirtualCluster(TESTBED).submit_batch(
        source, {"a": [0, math.pi]}, shots=4000, seed=1, noise={"readout_error": np.float64(0.2)}
    )
    assert [counts["1"] / 4000 for counts in batch.result().counts] == pytest.approx([0.2, 0.8], abs=0.03)


def test_estimator_takes_its_error_bars_from_rounds_if_the_noise_relaxes():
    circuit = QuantumCircuit(2)
    circuit.x(0)
    circuit.cx(0, 1)
    backend = qlease.QleaseBackend(qlease.VirtualCluster(TESTBED), partition=[0, 1])
    plain, noisy = (
        qlease.EstimatorV2(backend, seed=1, **options).run([(circuit, SparsePauliOp("IZ"))], precision=0.1).result()[0]
        for options in ({}, {"noise": {"t1_ms": 10}})
    )
    assert plain.metadata["executions"] == 1 < 8 <= noisy.metadata["executions"]
    assert plain.data.evs < -0.9 < -0.8 < noisy.data.evs


def test_swept_key_replaces_that_of_the_submission():
    noise, values = {"initial_fidelity": 0.5}, {"initial_fidelity": [0.9, 1.0]}
    source = HEADER + "qreg q[2]; cx q[0], q[1];"
    result = run_sweep(source, values, testbed=TESTBED, seeds=1, noise=noise, partition=[0, 1], process_count=1)
    assert result.summary["fidelity"].tolist() == pytest.approx([0.9, 1.0], abs=0.01)


def test_every_interface_has_every_submission_field():
    fields = set(Submission.__struct_fields__) - {"source", "sources", "bindings"}
    assert set(SUBMISSION_OPTIONS) == set(SubmissionOptions.__annotations__) == fields
    assert set(qlease.QleaseBackend().options) >= fields - {"name", "seed"}


def test_submission_without_noise_keeps_its_encoding():
    """Stored digests of submissions depend on it."""
    assert msgspec.json.encode(Submission("M 0", shots=1)) == b'{"source":"M 0","shots":1}'
