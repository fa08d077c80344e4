"""The benchmark's checks must catch each kind of wrong answer."""

import json
import tempfile

import msgspec
import pytest
from msgspec.structs import replace

from qlease.benchmark.checks import CheckSummary, check_outcomes, check_streams
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.load import JobOutcome
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.source import parse_source
from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.verify.audit.evidence import StoredProgram
from qlease.verify.audit.program_audit import check_lines
from qlease.workloads.profiles import attach_profiles
from qlease.workloads.workload import ProgramProfile, WorkloadJob
from tests.client.stub_gateway import DISCONNECT, Stream, StubGateway, build_status

SOURCE = """OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; creg c[1];
    cx q[0],q[1]; cx q[0],q[1]; measure q[0] -> c[0]; if(c==1) x q[2]; if(c==1) x q[1];"""
REMOTE_FIELDS = {"route": (4, 5), "measured_bits": (0, 1), "corrections": (1, 0)}
RESULTS = [
    OperationResult(0, 0, 0, "cx", (0, 1), (), (4, 5), 1.0, 0, pairs=("a",), pair_age_ms=20.0, **REMOTE_FIELDS),
    OperationResult(1, 0, 1, "cx", (0, 1), (), (4, 5), 1.0, 0, pairs=("b",), pair_age_ms=39.0, **REMOTE_FIELDS),
    OperationResult(2, 0, 2, "measure", (0,), (0,), (4,), 1.0, 0),
    OperationResult(3, 0, 3, "x", (2,), (), (5,), 1.0, 0),
    OperationResult(4, 0, 4, "x", (1,), (), (5,), 1.0, 0),
]
PAIRS = [
    PairRecord("a", (4, 5), 0.0, 0.04, "consumed", None, 1.0, 0, 0),
    PairRecord("b", (4, 5), 0.0, 0.04, "consumed", None, 1.0, 0, 1),
    PairRecord("c", (4, 5), 0.0, 0.04, "discarded", "lost", 1.0, None, None),
]
JOB = WorkloadJob(
    0.0, "a", Submission(SOURCE, (0, 1, 1), shots=8, ideal=True), "0", None, ProgramProfile(5, 2, ((0, 1, 2),), False)
)
COMPLETED = build_status(
    state="completed",
    operation_count=5,
    acknowledged_operation_count=5,
    remote_operation_count=2,
    acknowledged_remote_operation_count=2,
    shots=8,
    counts={"0": 8},
)


def find_problem(results):
    program = StoredProgram(COMPLETED, parse_source(SOURCE), (0, 1, 1), results, PAIRS, {})
    return "\n".join(map(str, check_lines(program, Testbed(TestbedSpec())))) or None


def check_order(order):
    results = [replace(RESULTS[index], sequence=sequence) for sequence, index in enumerate(order)]
    return find_problem(results)


def test_right_results_pass():
    assert check_order([0, 1, 2, 3, 4]) is None
    assert check_order([0, 1, 2, 4, 3]) is None
    summary = check_outcomes(
        [JobOutcome(JOB, status=COMPLETED), JobOutcome(JOB, refusal=OverloadedError("queue"))], False
    )
    assert (summary.answer_count, summary.messages) == (1, [])


@pytest.mark.parametrize("order", [[1, 0, 2, 3, 4], [0, 1, 3, 2, 4], [0, 1, 2, 3, 3], [0, 1, 2, 3]])
def test_reordered_repeated_or_missing_result_is_caught(order):
    assert check_order(order) is not None


@pytest.mark.parametrize("change", [{"sequence": 9}, {"name": "cz"}, {"qubits": (1, 0)}, {"execution": 1}])
def test_altered_result_is_caught(change):
    assert "operation 0 of" in find_problem([replace(RESULTS[0], **change), *RESULTS[1:]])


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"pairs": ("b",)}, "so does result 0"),
        ({"pair_age_ms": 40.1}, "lifetime"),
        ({"pairs": None}, "is_remote"),
        ({"pairs": ("c",)}, "it is discarded"),
        ({"pairs": ("d",)}, "never heralded"),
    ],
)
def test_misused_pair_is_caught(change, message):
    assert message in find_problem([replace(RESULTS[0], **change), *RESULTS[1:]])


@pytest.mark.parametrize(
    "change",
    [
        {"counts": {"0": 7, "1": 1}},
        {"counts": {"0": 7}},
        {"counts": None},
        {"acknowledged_operation_count": 4},
        {"operation_count": 4, "acknowledged_operation_count": 4},
        {"remote_operation_count": 3, "acknowledged_remote_operation_count": 3},
    ],
)
def test_wrong_answer_is_caught(change):
    assert check_outcomes([JobOutcome(JOB, status=replace(COMPLETED, **change))], False).wrong_count == 1


def test_unfinished_program_fails_unless_allowed():
    outcomes = [JobOutcome(JOB, status=replace(COMPLETED, state=state)) for state in ("cancelled", "failed", "running")]
    outcomes.append(JobOutcome(JOB, error="line 1: unknown gate"))
    assert check_outcomes(outcomes, allows_unfinished=False).failed_count == 4
    assert check_outcomes(outcomes, allows_unfinished=True).failed_count == 3


def check_served_stream(results, ending, summary):
    def respond(request):
        if request.path.endswith("/results"):
            return Stream(msgspec.json.Encoder().encode_lines(results[int(request.query["start"]) :]), ending)
        return (
            Stream(msgspec.json.Encoder().encode_lines(PAIRS)) if request.path.endswith("/pairs") else (200, COMPLETED)
        )

    gateway = StubGateway(respond)
    try:
        check_streams(
            summary, [JobOutcome(JOB, status=COMPLETED)], 1, Endpoint([gateway.url], "token", None), TestbedSpec()
        )
    finally:
        gateway.stop()
    return summary


@pytest.mark.parametrize(("result_count", "ending", "expected"), [(5, None, (0, 0)), (3, DISCONNECT, (0, 1))])
def test_interrupted_stream_is_unread_and_not_wrong(result_count, ending, expected):
    summary = check_served_stream(RESULTS[:result_count], ending, CheckSummary())
    assert (summary.wrong_stream_count, summary.unread_stream_count) == expected
    assert len(summary.messages) == sum(expected)


def test_wrong_stream_is_saved_and_reported_before_other_failures(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    failures = check_outcomes([JobOutcome(JOB, error="no gateway answered")] * 50, False)
    summary = check_served_stream(RESULTS[:3], None, failures)
    (path,) = tmp_path.iterdir()
    assert (summary.wrong_stream_count, summary.unread_stream_count) == (1, 0)
    assert summary.messages[0].endswith(str(path))
    assert [result["sequence"] for result in json.loads(path.read_text())["results"]] == [0, 1, 2]


def test_profile_counts_every_point_of_the_bindings():
    source = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; rx(a) q[0]; cx q[0], q[1];'
    submissions = [
        Submission(source, (0, 1), executions=3, optimize=False, bindings={"a": angles})
        for angles in ([0.0, 0.2], [0.1, 0.2, 0.3])
    ]
    for job in attach_profiles([WorkloadJob(0.0, "a", submission) for submission in submissions], TestbedSpec()):
        demand = compile_submission(job.submission, Testbed(TestbedSpec())).demand
        assert job.profile.operation_count == demand.operation_count
        assert job.profile.remote_operation_count == job.profile.remote_depth == demand.remote_operation_count


@pytest.mark.parametrize(
    ("point_counts", "wrong_count"),
    [([{"0": 8}, {"0": 8}], 0), ([{"0": 8}, {"1": 8}], 1), ([{"0": 8}, {"0": 7}], 1), ([{"0": 8}], 1)],
)
def test_counts_of_every_point_are_checked(point_counts, wrong_count):
    job = replace(JOB, submission=replace(JOB.submission, bindings={"a": [0.1, 0.2]}))
    status = replace(COMPLETED, counts=None, point_counts=point_counts)
    summary = check_outcomes([JobOutcome(job, status=status)], False)
    assert (summary.answer_count, summary.wrong_count) == (1, wrong_count)


@pytest.mark.parametrize(
    ("counts", "wrong_count"), [({"0": 880, "1": 120}, 0), ({"0": 500, "1": 500}, 1), ({"0": 990}, 1), (None, 1)]
)
def test_noisy_counts_need_the_expected_outcome_at_the_estimated_fidelity(counts, wrong_count):
    job = replace(JOB, submission=replace(JOB.submission, ideal=False, shots=1000), checks_noisy_counts=True)
    status = replace(COMPLETED, counts=counts, shots=1000, estimated_fidelity=0.9)
    assert check_outcomes([JobOutcome(job, status=status)], False).wrong_count == wrong_count
