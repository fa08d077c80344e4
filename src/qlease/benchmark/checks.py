"""Checks programs' answers, and a sample of their full result streams, after the timed window."""

import math
import random
import tempfile
from collections.abc import Iterable, Sequence

import msgspec

from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.load import JobOutcome
from qlease.client.client import Client
from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import OverloadedError, QleaseError, UnavailableError
from qlease.model.program import ProgramStatus, Submission
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.verify.audit.evidence import StoredProgram
from qlease.verify.audit.program_audit import check_lines
from qlease.workloads.parallel import map_payloads
from qlease.workloads.workload import WorkloadJob

_MAX_MESSAGE_COUNT = 20


class CheckSummary(msgspec.Struct):
    """`answer_count` counts the programs whose counts were compared with `expected`.

    Of the `stream_count` sampled streams, those that the cluster did not serve are unread, not wrong. `messages` is
    truncated, and has the wrong answers and streams first.
    """

    answer_count: int = 0
    wrong_count: int = 0
    failed_count: int = 0
    stream_count: int = 0
    wrong_stream_count: int = 0
    unread_stream_count: int = 0
    messages: list[str] = []

    def add_message(self, message: str, is_wrong: bool = False) -> None:
        """Count a wrong answer or stream before adding its message."""
        self.messages.insert(
            self.wrong_count + self.wrong_stream_count - 1 if is_wrong else len(self.messages), message
        )
        del self.messages[_MAX_MESSAGE_COUNT:]

    def add_summary(self, other: "CheckSummary") -> None:
        own_count, other_count = (item.wrong_count + item.wrong_stream_count for item in (self, other))
        self.messages[own_count:own_count] = other.messages[:other_count]
        self.messages = (self.messages + other.messages[other_count:])[:_MAX_MESSAGE_COUNT]
        for name in self.__struct_fields__:
            if name != "messages":
                setattr(self, name, getattr(self, name) + getattr(other, name))


class _StreamCheck(msgspec.Struct):
    endpoint: Endpoint
    program_id: str
    submission: Submission
    testbed: TestbedSpec


class _StreamProblem(msgspec.Struct):
    is_wrong: bool
    message: str


def check_outcomes(outcomes: Iterable[JobOutcome], allows_unfinished: bool) -> CheckSummary:
    summary = CheckSummary()
    for outcome in outcomes:
        check_outcome(summary, outcome, allows_unfinished)
    return summary


def check_outcome(summary: CheckSummary, outcome: JobOutcome, allows_unfinished: bool) -> bool:
    """Add `outcome` to `summary`, and return whether its program completed with a right answer."""
    status = outcome.status
    label = f"program {status.id}" if status else f"job at {outcome.job.at_s:g} s"
    if outcome.refusal or (allows_unfinished and status and status.state == "cancelled" and not outcome.error):
        return False
    if status is None or outcome.error or status.state != "completed":
        summary.failed_count += 1
        reason = outcome.error or (status and (status.error or f"{status.state} after the drain timeout"))
        summary.add_message(f"{label}: {reason}")
        return False
    has_expectation = _has_known_answer(outcome.job) or outcome.job.checks_noisy_counts
    summary.answer_count += has_expectation and any(list_count_tables(status))
    problem = find_answer_problem(outcome.job, status)
    if not problem and outcome.downloaded_line_count not in (None, status.operation_count):
        problem = f"its download has {outcome.downloaded_line_count} results, expected {status.operation_count}"
    if problem:
        summary.wrong_count += 1
        summary.add_message(f"{label}: {problem}", is_wrong=True)
    return not problem


def list_count_tables(status: ProgramStatus) -> list[dict[str, int]]:
    """Return the counts of each point. A program without bindings has one table, which may be empty."""
    return status.point_counts or [status.counts or {}]


def _has_known_answer(job: WorkloadJob) -> bool:
    return job.expected is not None and job.submission.ideal


def find_answer_problem(job: WorkloadJob, status: ProgramStatus) -> str | None:
    """Return what is wrong with a completed program, or None."""
    tables = list_count_tables(status)
    comparisons: list[tuple[str, object, object]] = [
        ("acknowledged_operation_count", status.acknowledged_operation_count, status.operation_count),
        ("the acknowledged remote count", status.acknowledged_remote_operation_count, status.remote_operation_count),
    ]
    if job.profile is not None:
        is_rewritten = job.submission.is_optimized and status.source_operation_count is not None
        prefix = "source_" if is_rewritten else ""
        expected_counts = {f"{prefix}operation_count": job.profile.operation_count}
        if job.submission.partition is not None:
            expected_counts[f"{prefix}remote_operation_count"] = job.profile.remote_operation_count
        submitted_executions = status.executions - (status.added_executions or 0)
        comparisons += [
            (field, getattr(status, field), count * status.executions // submitted_executions)
            for field, count in expected_counts.items()
        ]
    if any(tables) or (_has_known_answer(job) and not status.sampling_note):
        shot_count = status.shots if job.submission.shots is None else job.submission.shots
        bindings = job.submission.bindings or {}
        comparisons.append(("the number of count tables", len(tables), max(map(len, bindings.values()), default=1)))
        for point, counts in enumerate(tables):
            suffix = f" of point {point}" if bindings else ""
            comparisons.append((f"the sum of the counts{suffix}", sum(counts.values()), shot_count))
            if counts and _has_known_answer(job):
                comparisons.append((f"the list of outcomes{suffix}", list(counts), [job.expected]))
    for name, actual, expected in comparisons:
        if actual != expected:
            return f"{name} is {actual!s:.200}, expected {expected!s:.200}"
    return _find_noisy_count_problem(job, status) if job.checks_noisy_counts else None


def _find_noisy_count_problem(job: WorkloadJob, status: ProgramStatus) -> str | None:
    """Every shot without a pair error gives `expected`. By Hoeffding's inequality, under 1e-12 of right runs fail."""
    shot_count, count = job.submission.shots or status.shots, (status.counts or {}).get(job.expected or "", 0)
    min_count = shot_count * status.estimated_fidelity - math.sqrt(shot_count * math.log(1e12) / 2)
    if count >= min_count:
        return None
    return f"{count} shots gave {job.expected}, expected {min_count:.0f} or more at {status.estimated_fidelity=:.3f}"


def check_streams(
    summary: CheckSummary, outcomes: Sequence[JobOutcome], share: float, endpoint: Endpoint, testbed: TestbedSpec
) -> set[str]:
    """Check the results and pairs of a random `share` of the completed programs. Return the IDs of the wrong ones."""
    checks = [
        _StreamCheck(endpoint, outcome.status.id, outcome.job.submission, testbed)
        for outcome in outcomes
        if outcome.status and outcome.status.state == "completed"
    ]
    checks = random.Random(0).sample(checks, min(len(checks), max(round(share * len(checks)), share > 0)))
    summary.stream_count += len(checks)
    problems = map_payloads(check_stream_payload, [msgspec.msgpack.encode(check) for check in checks])
    wrong_ids = set()
    for check, encoded in zip(checks, problems, strict=True):
        if problem := msgspec.msgpack.decode(encoded, type=_StreamProblem | None):
            summary.wrong_stream_count += problem.is_wrong
            summary.unread_stream_count += not problem.is_wrong
            summary.add_message(f"program {check.program_id}: {problem.message}", problem.is_wrong)
            if problem.is_wrong:
                wrong_ids.add(check.program_id)
    return wrong_ids


def check_stream_payload(payload: bytes) -> bytes:
    """The process pool's target. It returns the first problem, or None."""
    return msgspec.msgpack.encode(_find_stream_problem(msgspec.msgpack.decode(payload, type=_StreamCheck)))


def _find_stream_problem(check: _StreamCheck) -> _StreamProblem | None:
    """Wrong lines are saved, because the cluster may be temporary, or may serve other lines later."""
    urls = random.sample(check.endpoint.urls, len(check.endpoint.urls))
    results: list[OperationResult] = []
    pairs: list[PairRecord] = []
    status = None
    try:
        with Client(urls, check.endpoint.token, ca_file=check.endpoint.ca_file) as client:
            job = client.get_job(check.program_id)
            status = job.last_status
            results += job.stream_results(follow=False)
            pairs += job.list_pairs()
    except (UnavailableError, OverloadedError) as error:
        return _StreamProblem(False, f"its streams could not be read: {error.message}")
    except QleaseError as error:
        message = error.message
    else:
        testbed = Testbed(check.testbed)
        # Rewriting is deterministic, so the circuit that the cluster ran is the one that the compiler gives here.
        compiled = compile_submission(check.submission, testbed)
        program = StoredProgram(status, compiled.circuit, compiled.parts, results, pairs, {})
        if not (message := str(next(check_lines(program, testbed), ""))):
            return None
    with tempfile.NamedTemporaryFile(prefix=f"qlease-wrong-{check.program_id}-", suffix=".json", delete=False) as file:
        content = {"submission": check.submission, "status": status, "results": results, "pairs": pairs}
        file.write(msgspec.json.encode(content))
    return _StreamProblem(True, f"{message}; what was read is in {file.name}")
