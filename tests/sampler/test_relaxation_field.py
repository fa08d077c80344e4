"""Counts are exact or absent, unless the submission has `relaxation="twirled"`. Every interface passes that field."""

import json

import msgspec
import pytest
from msgspec.structs import replace
from qiskit import qasm3

import qlease
from qlease.analysis import rerun_record, run_sweep
from qlease.compiler.pipeline import compile_batch, compile_submission
from qlease.model.program import CompiledProgram, Submission
from qlease.model.testbed import Testbed
from qlease.model.testbed_file import write_testbed
from qlease.sampler.backends import meter
from qlease.sampler.planning.plan import APPROXIMATION_NOTE, DEFAULT_SHOTS
from tests.compiler.reference import QASM3
from tests.sampler.circuits import RELAXING_SPEC, build_wide_source, run_command

FIELD = 'relaxation="twirled"'
# Bit d is 1 with probability 0.14, and with 0.57 after twirling.
SOURCE = build_wide_source("qubit r; bit d; x r; cz q[0], r; delay[200ms] r; cz r, q[1]; d = measure r;")
BATCH_SOURCE = SOURCE + "input float theta; qubit s; rx(theta) s;"
OPTIONS = {"shots": 10, "processor_count": 1}
TESTBED = Testbed(RELAXING_SPEC)


def build_layered_source(qubit_count, layer_count):
    """Return a Clifford circuit whose exact relaxation needs a state vector for each shot."""
    gates = f"cz q[i], q[(i + 1) % {qubit_count}]; cz q[i], q[(3 * i + 1) % {qubit_count}];"
    layer = f"h q; for int i in [0:{qubit_count - 1}] {{ {gates} }} s q; delay[20ms] q;"
    return f"{QASM3}qubit[{qubit_count}] q; bit[{qubit_count}] c; {layer * layer_count} h q; c = measure q;"


@pytest.fixture(scope="module", params=["virtual", pytest.param("cluster", marks=pytest.mark.cluster)])
def runner(request):
    with (qlease.VirtualCluster if request.param == "virtual" else qlease.LocalCluster)(RELAXING_SPEC) as cluster:
        yield cluster


def test_explicit_shots_are_refused_unless_twirling_is_allowed(runner):
    with pytest.raises(qlease.ProgramRefusedError, match=FIELD):
        runner.submit(SOURCE, **OPTIONS)
    status = runner.submit(SOURCE, relaxation="twirled", **OPTIONS).result()
    assert sum(status.counts.values()) == 10 and status.sampling_note == APPROXIMATION_NOTE
    if isinstance(runner, qlease.Client):
        with pytest.raises(qlease.ProgramRefusedError, match=FIELD):
            runner.estimate(SOURCE, **OPTIONS)
        assert runner.estimate(SOURCE, relaxation="twirled", **OPTIONS).sampling_note == APPROXIMATION_NOTE


def test_omitted_shots_give_no_counts(runner):
    status = runner.submit(SOURCE, processor_count=1).result()
    assert status.counts is None and FIELD in status.sampling_note


def test_batch_is_refused_unless_twirling_is_allowed(runner):
    bindings = {"theta": [0.1, 0.2, 0.3]}
    with pytest.raises(qlease.ProgramRefusedError, match=FIELD):
        runner.submit_batch(BATCH_SOURCE, bindings, **OPTIONS)
    status = runner.submit_batch(BATCH_SOURCE, bindings, relaxation="twirled", **OPTIONS).result()
    assert {program.sampling_note for program in status.programs} == {APPROXIMATION_NOTE}


def test_qiskit_backend_and_primitives_pass_the_field(runner):
    circuit, backend = qasm3.loads(build_wide_source()), qlease.QleaseBackend(runner, processor_count=1)
    pub, options = (circuit.remove_final_measurements(inplace=False), "X" * 60), {"relaxation": "twirled"}
    for run in (
        lambda run_options: backend.run(circuit, shots=10, **run_options).result().results[0],
        lambda run_options: qlease.SamplerV2(backend, **run_options).run([circuit], shots=10).result()[0],
        lambda run_options: qlease.EstimatorV2(backend, **run_options).run([pub], precision=0.3).result()[0],
    ):
        with pytest.raises(qlease.ProgramRefusedError, match=FIELD):
            run({})
        assert run(options).metadata["sampling_note"] == APPROXIMATION_NOTE


def test_unknown_value_is_invalid(runner):
    with pytest.raises(qlease.InvalidInputError, match="relaxation"):
        runner.submit(SOURCE, relaxation="pauli")


def test_omitted_shots_are_reduced_to_those_that_can_be_exact():
    submission = Submission(build_layered_source(20, 6), processor_count=1)
    exact, twirled = (
        compile_submission(replace(submission, relaxation=value), TESTBED) for value in ("exact", "twirled")
    )
    assert 0 < exact.shots < DEFAULT_SHOTS and exact.is_relaxation_exact and not exact.twirled_qubits
    assert exact.sampling_note.startswith("shots reduced") and FIELD in exact.sampling_note
    assert (twirled.shots, twirled.sampling_note) == (DEFAULT_SHOTS, APPROXIMATION_NOTE)


def test_batch_whose_points_together_exceed_the_budget_names_the_field():
    source = build_layered_source(20, 6) + "input float theta; qubit r; rx(theta) r;"
    submission = Submission(source, processor_count=1, shots=2, bindings={"theta": (0.1,) * 1000})
    with pytest.raises(qlease.ProgramRefusedError, match=f"points at a time.*{FIELD}"):
        compile_batch(submission, TESTBED, 1)
    assert compile_batch(replace(submission, relaxation="twirled"), TESTBED, 1)[0].shots == 2


@pytest.mark.parametrize("relaxation", ["exact", "twirled"])
def test_sampler_falls_back_to_twirling_only_if_that_is_allowed(monkeypatch, relaxation):
    def raise_limit_error(*arguments):
        raise meter.StateLimitError("the states exceed the memory")

    monkeypatch.setattr("qlease.sampler.backends.fallback.FallbackSampler.sample", raise_limit_error)
    job = qlease.VirtualCluster(RELAXING_SPEC).submit(build_layered_source(4, 2), relaxation=relaxation, **OPTIONS)
    status = job.result()
    assert (status.counts is None) == (relaxation == "exact")
    assert (FIELD if relaxation == "exact" else APPROXIMATION_NOTE) in status.sampling_note


def test_program_of_an_earlier_release_keeps_its_permission_to_twirl():
    fields = msgspec.structs.asdict(compile_submission(Submission(build_layered_source(4, 2)), TESTBED))
    assert not fields.pop("is_twirling_allowed")
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=CompiledProgram).is_twirling_allowed


def test_commands_and_records_pass_the_field(tmp_path, monkeypatch, capsys):
    monkeypatch.delenv("QLEASE_URL", raising=False)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "wide.qasm").write_text(SOURCE)
    write_testbed(RELAXING_SPEC, "testbed.toml")
    arguments = ["run", "wide.qasm", "--testbed=testbed.toml", "--engine=simulator", "--processors=1", "--shots=10"]
    assert run_command(*arguments) == 3
    assert FIELD in capsys.readouterr().err
    assert run_command(*arguments, "--relaxation=twirled", "-o", "saved", "--json") == 0
    status = json.loads(capsys.readouterr().out)
    assert status["sampling_note"] == APPROXIMATION_NOTE
    assert rerun_record("saved").status.counts == status["counts"]
    assert run_command("rerun", "saved", "--relaxation=exact") == 3
    with pytest.raises(qlease.ProgramRefusedError, match=FIELD):
        rerun_record("saved", relaxation="exact")


def test_sweep_can_vary_the_field():
    parameters, functions = {"relaxation": ["exact", "twirled"]}, {"key_count": len}
    result = run_sweep(
        SOURCE, parameters, testbed=RELAXING_SPEC, seeds=1, process_count=1, functions=functions, **OPTIONS
    )
    exact, twirled = result.summary.to_dict("records")
    assert exact["outcome"] == "refused" and FIELD in exact["reason"]
    assert twirled["sampling_note"] == APPROXIMATION_NOTE
