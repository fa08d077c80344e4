"""Batches: their bindings, their division into programs, and their path through a real cluster."""

import json

import msgspec
import numpy as np
import pandas as pd
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.quantum_info import Statevector

import qlease
from qlease.analysis import rerun_record
from qlease.cli.main import main
from qlease.client.submissions import build_batch_submission
from qlease.compiler.pipeline import compile_batch
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed

SMALL = BUILT_IN_TESTBEDS["small"]
# Its only outcome has bit 0 set if a is pi, and bit 1 if exactly one of a and b is.
SOURCE = """OPENQASM 3; include "stdgates.inc"; input float a; input float b; qubit[2] q; bit[2] c;
ry(a) q[0]; rx(b) q[1]; cx q[0], q[1]; c = measure q;"""
BITS = np.random.default_rng(1).integers(0, 2, (2, 23))
BINDINGS = {"a": np.pi * BITS[0], "b": np.pi * BITS[1]}
EXPECTED = [{f"{a ^ b}{a}": 8} for a, b in BITS.T]
OPTIONS = {"shots": 8, "ideal": True}


@pytest.mark.parametrize(
    ("bindings", "message"),
    [
        ({"a": {1: 0.5, 0: 0.7}, "b": [1, 2]}, "keys are not 0, 1, 2"),
        ({"a": {0.5, 0.7}, "b": [1, 2]}, "list of numbers"),
        ({"a": [1], "b": [1, 2]}, "equally many"),
        ({"a": [], "b": []}, "at least 1"),
        ({"a": [1], "b": [np.nan]}, "b is nan at point 0"),
        ({"a": [1], "b": 2}, "list of numbers"),
        ({"a": [1]}, "'b' has no value"),
        ({"a": [1], "b": [1], "theta": [1]}, "theta"),
        ({"a": range(100_001), "b": range(100_001)}, "limit of 100,000"),
        ([[1, 2]], "must map"),
    ],
)
def test_invalid_bindings_are_named(bindings, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        compile_batch(build_batch_submission(SOURCE, bindings), Testbed(SMALL))


@pytest.mark.parametrize("point_count", [1, 3, 100, 5001])
def test_programs_cover_every_point_and_a_retry_divides_alike(point_count):
    submission = build_batch_submission(SOURCE, dict.fromkeys("ab", range(point_count)), executions=3)
    programs = compile_batch(submission, Testbed(SMALL))
    ranges = [program.circuit.points for program in programs]
    assert [point for item in ranges for point in range(item.first, item.first + item.count)] == [*range(point_count)]
    assert sum(program.demand.remote_operation_count for program in programs) == 3 * point_count
    assert compile_batch(submission, Testbed(SMALL), len(programs)) == programs


def test_batch_past_the_limits_of_its_programs_names_what_fits():
    submission = build_batch_submission(SOURCE, dict.fromkeys("ab", range(1000)), executions=50_000, shots=0)
    with pytest.raises(qlease.LimitExceededError, match="at most 256 points"):
        compile_batch(submission, Testbed(SMALL))


@pytest.mark.parametrize("optimize", [False, True])
def test_clifford_and_generic_points_match_the_state_vector(optimize):
    circuit, angles = QuantumCircuit(4), ParameterVector("x", 3)
    circuit.h(range(4))
    for control, target in [(0, 2), (0, 3), (1, 2), (1, 3), (0, 2)]:
        circuit.cp(angles[0] * (target - control), control, target)
    circuit.cx(0, 2)
    circuit.rz(angles[1], 2)
    circuit.cx(0, 2)
    circuit.u(angles[2], angles[1], 0.3, 0)
    circuit.cx(0, 3)
    circuit.h(range(4))
    generator = np.random.default_rng(2)
    values = np.vstack([generator.integers(0, 4, (6, 3)) * np.pi / 2, generator.uniform(-3, 3, (6, 3))])
    options = {"partition": [0, 0, 1, 1], "optimize": optimize, "ideal": True, "shots": 20_000, "executions": 2}
    batch = qlease.VirtualCluster(SMALL, seed=1).submit_batch(circuit.measure_all(inplace=False), values, **options)
    assert (batch.last_status.programs[0].source_operation_count is not None) == optimize
    for row, counts in zip(values, batch.result().counts, strict=True):
        observed = [counts.get(f"{outcome:04b}", 0) / 20_000 for outcome in range(16)]
        assert observed == pytest.approx(Statevector(circuit.assign_parameters(row)).probabilities(), abs=0.015)


def test_each_point_has_the_noise_of_its_own_pairs():
    testbed = msgspec.structs.replace(SMALL, memory_coherence_ms=20.0, success_probability=0.02)
    options = {"partition": [0, 6], "pinned": True, "executions": 1, "shots": 20_000, "seed": 1}
    settings = qlease.Settings(swapping="sequential")
    batch = qlease.VirtualCluster(testbed, settings=settings).submit_batch(
        SOURCE, dict.fromkeys("ab", [0] * 20), **options
    )
    fidelities = []
    for point, counts in enumerate(batch.result().counts):
        job, executions = batch.locate_point(point)
        results = job.fetch_record().results
        (fidelity,) = results[results["execution"].isin(executions)]["fidelity"].dropna()
        assert counts["00"] / 20_000 == pytest.approx(1 - 2 * (1 - fidelity) / 3, abs=0.015)
        fidelities.append(fidelity)
    assert np.ptp(fidelities) > 0.1


@pytest.fixture(scope="module")
def client():
    with qlease.LocalCluster(msgspec.structs.replace(SMALL, time_scale=2.0)) as cluster:
        yield cluster


@pytest.mark.cluster
def test_key_returns_the_same_batch_and_deletion_removes_every_program(client):
    batch = client.submit_batch(SOURCE, BINDINGS, idempotency_key="sweep", **OPTIONS)
    assert batch.result().counts == EXPECTED
    assert len(batch.jobs) > 1
    assert client.submit_batch(SOURCE, BINDINGS, idempotency_key="sweep", **OPTIONS).last_status == batch.last_status
    with pytest.raises(qlease.ConflictError):
        client.submit_batch(SOURCE, BINDINGS, idempotency_key="sweep")
    with qlease.Client(client.urls, client.create_user("other")) as other, pytest.raises(qlease.NotFoundError):
        other.get_batch(batch.id)
    batch.jobs[-1].delete()
    status = batch.get_status()
    assert (status.state, status.counts) == ("cancelled", None) and "incomplete" in status.error
    batch.delete()
    assert not {job.id for job in batch.jobs} & {status.id for status in client.list_programs()}


@pytest.mark.cluster
@pytest.mark.parametrize("deleted_indices", [(3,), (4,), (0, 3), (0, 1, 2, 3, 4)])
def test_deleted_program_does_not_name_a_batch_of_the_later_programs(client, deleted_indices):
    batch = client.submit_batch(SOURCE, {"a": range(12), "b": range(12)}, **OPTIONS)
    program_ids = [program.id for program in batch.result().programs]
    assert len(program_ids) == 6
    for index in deleted_indices:
        client.get_job(program_ids[index]).delete()
    for index in filter(None, deleted_indices):
        with pytest.raises(qlease.NotFoundError):
            client.get_batch(program_ids[index])
    assert len(client.get_batch(batch.id).jobs) == 6 - len(deleted_indices)


@pytest.mark.cluster
def test_counts_of_a_point_do_not_depend_on_the_division(client):
    """Twelve uniform bits make counts that are too large to be stored with their programs."""
    source = SOURCE + "qubit[12] r; bit[12] d; h r; d = measure r;"
    options = {"shots": 3000, "ideal": True, "seed": 5, "partition": [0] + [1] * 13}
    whole = client.submit(build_batch_submission(source, BINDINGS, **options)).result()
    with qlease.Client(client.urls, client.create_user("limited", max_active_programs=3)) as limited:
        status = limited.submit_batch(source, BINDINGS, **options).result()
    assert len(status.programs) == 3
    assert "point_counts" in status.programs[0].outputs
    assert status.counts == whole.point_counts
    assert [{key[-2:] for key in counts} for counts in status.counts] == [set(counts) for counts in EXPECTED]


@pytest.mark.cluster
def test_refused_batch_stores_nothing_and_cancellation_stops_every_program(client):
    with qlease.Client(client.urls, client.create_user("busy", max_active_programs=4)) as user:
        running = user.submit_batch(SOURCE, {"a": [0] * 4, "b": [0] * 4}, executions=20_000, shots=0)
        with pytest.raises(qlease.OverloadedError, match="quota"):
            user.submit_batch(SOURCE, BINDINGS)
        assert {item.id for item in user.list_programs(unfinished=True)} == {job.id for job in running.jobs}
        with pytest.raises(qlease.ConflictError, match="unfinished"):
            running.delete()
        assert {program.state for program in running.cancel().programs} == {"cancelled"}
        with pytest.raises(qlease.ProgramFailedError):
            running.result()
        assert (len(user.list_programs()), user.list_programs(unfinished=True)) == (len(running.jobs), [])


@pytest.mark.cluster
def test_commands_run_save_and_repeat_a_batch(client, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("QLEASE_URL", client.urls[0])
    monkeypatch.setenv("QLEASE_TOKEN", client.token)
    (tmp_path / "sweep.qasm").write_text(SOURCE)
    pd.DataFrame(BINDINGS).to_csv("points.csv")

    def run_command(command):
        with pytest.raises(SystemExit, match=r"^0$"):
            main(command.split())
        return capsys.readouterr().out

    batch_id = run_command("submit sweep.qasm --bindings points.csv --shots 8 --ideal").strip()
    assert json.loads(run_command(f"status {batch_id} --wait --json"))["counts"] == EXPECTED
    assert "23 in " in run_command("run sweep.qasm --bindings points.csv --shots 8 --ideal -o saved")
    table = pd.read_parquet("saved/counts.parquet")
    assert list(table["input.a"]) == list(BINDINGS["a"])
    assert [{outcome: 8} for outcome in table["outcome"]] == EXPECTED
    assert "Physical time" in run_command("explain saved/program-1")
    batch = client.get_batch(batch_id)
    lines = list(map(json.loads, run_command(f"results {batch_id} --json").splitlines()))
    assert len(lines) == batch.last_status.operation_count
    assert list(dict.fromkeys(line["program"] for line in lines)) == [job.id for job in batch.jobs]
    for command in (f"explain {batch_id}", f"results {batch_id} --start 1"):
        with pytest.raises(SystemExit, match=r"^2$"):
            main(command.split())
    assert rerun_record("saved", engine="simulator").status.counts == EXPECTED
    member = rerun_record("saved/program-1", engine="simulator").status
    assert member.point_counts == qlease.load_record("saved/program-1").status.point_counts


def test_batch_needs_bindings():
    with pytest.raises(qlease.InvalidInputError, match="needs bindings"):
        qlease.VirtualCluster(SMALL).submit_batch(Submission(SOURCE))


@pytest.mark.cluster
def test_record_keeps_the_batch_id_after_the_first_program_is_deleted(client, tmp_path):
    batch = client.submit_batch(SOURCE, BINDINGS, **OPTIONS)
    batch.result()
    batch.jobs[0].delete()
    client.get_batch(batch.id).fetch_record().save(tmp_path)
    assert qlease.load_record(tmp_path).status.id == batch.id


def build_ghz_source(qubit_count):
    gates = "".join(f"cx q[{qubit}], q[{qubit + 1}];" for qubit in range(qubit_count - 1))
    header = f'OPENQASM 3; include "stdgates.inc"; qubit[{qubit_count}] q; bit[{qubit_count}] c;'
    return f"{header} ry(1) q[0]; {gates} c = measure q;"


@pytest.mark.parametrize(
    ("submission", "message"),
    [
        (Submission(sources=()), "number of sources must be at least 1"),
        (Submission(sources=("M 0",) * 129), "limit of 128"),
        (Submission("M 0", sources=("M 0",)), "sources excludes"),
        (Submission(sources=("M 0", "OPENQASM 3; foo;")), r"sources\[1\]: line 1"),
        (Submission(sources=("M 0\nDETECTOR rec[-1]",)), r"sources\[0\]: a batch has no detection events"),
        (Submission(sources=("REPEAT 100 {\nH 0\n}",) * 3, executions=9000), "operations in sources"),
    ],
)
def test_invalid_sources_are_named(submission, message):
    with pytest.raises((qlease.InvalidInputError, qlease.LimitExceededError), match=message):
        compile_batch(submission, Testbed(SMALL))


@pytest.mark.cluster
def test_different_circuits_have_the_counts_of_their_own_programs(client, tmp_path):
    sources = [*map(build_ghz_source, (2, 5, 3)), "H 0\nCX 0 1\nM 0 1"]
    expected = [client.submit(item, ideal=True, seed=7 + index).result().counts for index, item in enumerate(sources)]
    batch = client.submit_batch(sources, ideal=True, seed=7, idempotency_key="circuits")
    assert batch.result().counts == expected
    assert client.submit_batch(sources, ideal=True, seed=7, idempotency_key="circuits").id == batch.id
    batch.fetch_record().save(tmp_path)
    assert rerun_record(tmp_path, engine="simulator").status.counts == expected
    assert rerun_record(tmp_path / "program-1", client=client).status.point_counts == [expected[1]]
    with (
        qlease.Client(client.urls, client.create_user("few", max_active_programs=3)) as limited,
        pytest.raises(qlease.LimitExceededError, match="4 sources need as many programs"),
    ):
        limited.submit_batch(sources)


@pytest.mark.cluster
def test_command_runs_several_files_as_one_batch(client, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("QLEASE_TOKEN", client.token)
    (tmp_path / "a.stim").write_text("X 0\nCX 0 1\nM 0 1")
    (tmp_path / "b.stim").write_text("M 0")
    with pytest.raises(SystemExit, match=r"^0$"):
        main(f"run a.stim b.stim --url {client.urls[0]} --shots 8 --ideal --json -o saved".split())
    assert json.loads(capsys.readouterr().out)["counts"] == [{"11": 8}, {"0": 8}]
    assert list(pd.read_parquet("saved/counts.parquet")["point"]) == [0, 1]


@pytest.mark.cluster
@pytest.mark.parametrize(("quota", "batched_count"), [(None, 11), (3, 0)])
def test_sampler_submits_its_circuits_in_batches_unless_the_user_has_a_quota(client, quota, batched_count):
    circuits = [QuantumCircuit(4) for _ in range(11)]
    for value, circuit in enumerate(circuits):
        circuit.x([qubit for qubit in range(4) if (value + 1) >> qubit & 1])
        circuit.measure_all()
    shot_counts = [8] * 9 + [5] * 2
    with qlease.Client(client.urls, client.create_user(f"sampler{quota}", max_active_programs=quota)) as user:
        pubs = [(circuit, None, shots) for circuit, shots in zip(circuits, shot_counts, strict=True)]
        results = qlease.SamplerV2(qlease.QleaseBackend(user), ideal=True).run(pubs).result()
        assert sum(status.points is not None for status in user.list_programs()) == batched_count
    assert [item.data.meas.get_int_counts() for item in results] == [{i: n} for i, n in enumerate(shot_counts, 1)]


def check_unmeasured_circuit(runner):
    measured, unmeasured = QuantumCircuit(1), QuantumCircuit(1, 1)
    measured.x(0)
    unmeasured.h(0)
    measured.measure_all()
    assert runner.submit_batch([unmeasured, measured, unmeasured], **OPTIONS).result().counts == [{}, {"1": 8}, {}]
    assert runner.submit_batch([unmeasured] * 2).result().counts is None
    sampler = qlease.SamplerV2(qlease.QleaseBackend(runner), ideal=True)
    results = sampler.run([unmeasured, *[measured] * 8], shots=8).result()
    assert [result.join_data().get_counts() for result in results] == [{"0": 8}, *[{"1": 8}] * 8]


def test_unmeasured_circuit_keeps_the_counts_of_the_others_on_the_virtual_clock():
    check_unmeasured_circuit(qlease.VirtualCluster(SMALL))


@pytest.mark.cluster
def test_unmeasured_circuit_keeps_the_counts_of_the_others(client):
    check_unmeasured_circuit(client)
