"""The built-in workloads, their known answers, and workload directories."""

from collections import Counter
from random import Random

import msgspec
import numpy as np
import pytest
import stim
from qiskit import qasm2
from qiskit_aer import AerSimulator

from qlease.compiler.source import parse_source
from qlease.model.circuit import GATE_NAMES, view_int32
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed, TestbedSpec
from qlease.model.testbed_file import validate_testbed
from qlease.workloads import programs
from qlease.workloads.algorithms import FAMILIES
from qlease.workloads.bounds import TestbedCapacity, compute_bound
from qlease.workloads.circuits import PartLayout, build_mirror_circuit
from qlease.workloads.generation import FLOODING_USER, RECIPES, WorkloadOptions, generate_workload
from qlease.workloads.profiles import list_profiles, profile_submission
from qlease.workloads.topologies import TOPOLOGIES, apply_topology
from qlease.workloads.workload import read_workload, write_workload

SMALL = {"min_operations": 400, "max_operations": 800}
CHAIN = [(0, 1), (1, 2)]


def generate_batch(name, count, **options):
    return generate_workload(name, WorkloadOptions(duration_s=0, burst=count, **options))


@pytest.mark.parametrize("variant", [{}, {"is_clifford": False}, {"condition_count": 3}])
def test_expected_bitstring_is_aers_only_outcome(variant):
    circuit = build_mirror_circuit(np.random.default_rng(1), PartLayout(3, 3, CHAIN), 300, **variant)
    result = AerSimulator(max_parallel_threads=1).run(qasm2.loads(circuit.source), shots=32, seed_simulator=1).result()
    assert result.get_counts() == {circuit.expected: 32}
    assert parse_source(circuit.source).operation_count == circuit.operation_count


def test_nearly_every_wrong_correction_changes_the_outcome():
    """A Pauli changes the outcome of a Clifford mirror circuit unless it stabilizes the state."""
    layout = PartLayout(3, 12, CHAIN)
    circuit = parse_source(build_mirror_circuit(np.random.default_rng(1), layout, 2000).source)
    simulator = stim.TableauSimulator()
    detections = []
    columns = (circuit.gates, view_int32(circuit.first_qubits).tolist(), view_int32(circuit.second_qubits).tolist())
    for gate, first, second in zip(*columns, strict=True):
        name = {"sdg": "s_dag"}.get(GATE_NAMES[gate], GATE_NAMES[gate])
        getattr(simulator, name)(*([first] if second < 0 else [first, second]))
        if second >= 0 and first // 12 != second // 12:
            second_error = f"{'X' if name == 'cx' else 'Z'}{second}"
            for error in (f"Z{first}", second_error, f"Z{first}*{second_error}"):
                detections.append(simulator.peek_observable_expectation(stim.PauliString(error)) == 0)
    assert len(detections) > 1500
    assert np.mean(detections) > 0.99


@pytest.mark.parametrize("family", FAMILIES)
def test_algorithm_has_its_expected_outcome_in_aer(family):
    for seed in range(3):
        source, expected = FAMILIES[family][0](Random(seed), 10)
        circuit = qasm2.loads(source, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
        assert AerSimulator(max_parallel_threads=1).run(circuit, shots=16).result().get_counts() == {expected: 16}


def test_optimize_changes_only_that_field_of_a_workload():
    written, optimized = (generate_batch("algorithms", 24, optimize=optimize).jobs for optimize in (False, True))
    assert {job.submission.name.rpartition("-")[0] for job in written} == set(FAMILIES)
    assert not any(job.submission.is_optimized for job in written)
    submissions = [msgspec.structs.replace(job.submission, optimize=True) for job in written]
    assert [job.submission for job in optimized] == submissions


@pytest.mark.parametrize("name", [name for name in RECIPES if name != "algorithms"])
def test_programs_have_the_stated_sizes_and_are_distinct(name):
    workload = generate_batch(name, 24)
    profiles = list_profiles(workload.jobs, workload.testbed)
    assert all(2000 <= profile.operation_count <= 20_000 for profile in profiles)
    remote_count = sum(profile.remote_operation_count for profile in profiles)
    assert remote_count / sum(profile.operation_count for profile in profiles) == pytest.approx(0.3, abs=0.02)
    assert len({job.submission.source for job in workload.jobs}) == 24


def test_generated_profile_equals_that_of_the_parsed_source():
    workload = generate_batch("mixed", 40, **SMALL)
    jobs = [job for job in workload.jobs if job.profile]
    assert {job.submission.name.rpartition("-")[0] for job in jobs} >= {"adjacent", "all-pairs", "pinned"}
    testbed = Testbed(workload.testbed)
    assert [profile_submission(job.submission, testbed) for job in jobs] == [job.profile for job in jobs]


def test_remote_depth_follows_qubits_conditions_and_executions():
    source = """OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[1];
        cx q[0],q[2]; cx q[0],q[2]; measure q[0] -> c[0]; if(c==1) cx q[1],q[3]; cx q[0],q[1];"""
    profile = profile_submission(Submission(source, (5, 5, 7, 7), executions=2), Testbed(TestbedSpec()))
    assert (profile.operation_count, profile.remote_depth, profile.edges) == (10, 6, ((5, 7, 6),))


def test_seed_determines_the_workload():
    options = {"rate": 5.0, "duration_s": 4.0, **SMALL}
    first, again, other = (generate_workload("pinned", WorkloadOptions(seed=seed, **options)) for seed in (1, 1, 2))
    assert first == again
    assert {job.submission.source for job in first.jobs}.isdisjoint(job.submission.source for job in other.jobs)


def test_load_sets_the_arrivals_relative_to_the_bound():
    workload = generate_workload("all-pairs", WorkloadOptions(load=0.5, duration_s=4.0, **SMALL))
    profiles = list_profiles(workload.jobs, workload.testbed)
    bound = compute_bound(profiles, TestbedCapacity(Testbed(workload.testbed)), arrival_span_s=4.0)
    assert bound.binding_term == "arrivals"
    assert bound.goodput / bound.capacity == pytest.approx(0.5, rel=0.15)


def test_one_user_sends_half_of_the_overload_burst():
    jobs = generate_workload("overload", WorkloadOptions(rate=50.0, duration_s=10.0, **SMALL)).jobs
    burst_users = Counter(job.user for job in jobs if job.phase == "burst")
    assert burst_users.total() == pytest.approx(4 * 50 * 3, rel=0.15)
    assert burst_users[FLOODING_USER] / burst_users.total() == pytest.approx(0.5, abs=0.07)
    assert [user for user, _ in Counter(job.user for job in jobs).most_common(2)] == [FLOODING_USER, "user-000"]
    assert [job.at_s for job in jobs] == sorted(job.at_s for job in jobs)


def test_excessive_workload_is_refused_before_it_is_generated():
    with pytest.raises(LimitExceededError, match="limit"):
        generate_workload("adjacent", WorkloadOptions(rate=1e12))


@pytest.mark.parametrize("testbed", ["reference", "small"])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_topology_is_valid_and_connected(testbed, topology):
    base = BUILT_IN_TESTBEDS[testbed]
    spec = apply_topology(base, topology)
    validate_testbed(spec)
    assert np.isfinite(TestbedCapacity(Testbed(spec)).hop_counts).all()
    assert (len(spec.links) == len(base.links)) == (topology != "thin-cut")


def test_written_workload_reads_back_despite_comments_and_line_endings(tmp_path):
    workload = generate_batch("mixed", 12, topology="weak-links", **SMALL)
    write_workload(workload, tmp_path)
    jobs_path = tmp_path / "jobs.jsonl"
    jobs_path.write_bytes(b"\xef\xbb\xbf# comment\r\n\r\n" + jobs_path.read_bytes().replace(b"\n", b"\r\n"))
    loaded = read_workload(tmp_path)
    assert loaded.testbed == workload.testbed
    assert loaded.jobs == [msgspec.structs.replace(job, profile=None) for job in workload.jobs]
    with pytest.raises(InvalidInputError, match="not an empty directory"):
        write_workload(workload, tmp_path)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('{"at_s": 0, "user": "a", "circuit": "c.qasm", "shot": 1}', "line 2.*'shots'"),
        ('{"at_s": -1, "user": "a", "circuit": "c.qasm"}', "line 2.*at_s"),
        ('{"at_s": 0, "user": "a", "circuit": "missing.qasm"}', "cannot read.*missing.qasm"),
        ('{"at_s": 0,', "line 2"),
        ("", "no job"),
    ],
)
def test_invalid_job_line_is_located(tmp_path, line, message):
    (tmp_path / "c.qasm").write_text("")
    (tmp_path / "jobs.jsonl").write_text(f"\n{line}\n")
    with pytest.raises(InvalidInputError, match=message):
        read_workload(tmp_path)


def test_programs_from_child_processes_equal_those_built_here(monkeypatch):
    series = programs.ProgramSeries(TestbedSpec(), {"adjacent": 1, "pinned": 1}, (100, 300), seed=3)
    expected = programs.build_programs(series, range(2, 11))
    monkeypatch.setattr(programs, "_BATCH_PROGRAM_COUNT", 4)
    assert programs.build_programs(series, range(2, 11)) == expected
    assert len({job.submission.source for job in expected}) == 9
