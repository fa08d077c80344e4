"""Programs and batches that take the production path through a gateway, and the checks of their outcomes."""

import re
from collections.abc import Callable, Iterator
from typing import Any, Final

import msgspec

from qlease.compiler.submission import decode_submission
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.submission.batch_members import BatchMembers
from qlease.gateway.submission.batches import BatchSubmitter
from qlease.gateway.submission.programs import SubmissionRequest
from qlease.model.batch import MAX_PROGRAMS, derive_member_id
from qlease.model.errors import LimitExceededError, OverloadedError, ProgramRefusedError, UnavailableError
from qlease.model.program import ProgramStatus, derive_program_id
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.verify.audit.evidence import Violation
from qlease.verify.history import Refused
from qlease.verify.random_submissions import DrawnSubmission
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.client import RETRY_DELAY_NS
from qlease.verify.simulation.gateway import SimulatedGateway
from qlease.verify.simulation.job import MAX_RETRY_AFTER_S, SimulatedJob
from qlease.verify.simulation.simulator import Process

# A refusal names the time of the first circuit that misses the deadline, so each circuit may cause one.
_MAX_DEADLINE_COUNT: Final = 16
_NEEDED_TIME: Final = re.compile(r"cannot be met: on an idle testbed .*? needs? ([0-9.e+]+) s")


class BatchGateway(SimulatedGateway):
    """Answers a submission with `sources` or `bindings` with its `BatchMembers`."""

    def __init__(self, process: Process, layout: Layout) -> None:
        super().__init__(process, layout)
        self._batch_submitter = BatchSubmitter(self._backend, self._submitter, HealthMonitor(self._backend))

    def submit_program(self, token: str, body: bytes, key: str, is_first: bool, respond: Callable[[Any], None]) -> None:
        async def handle_request() -> Any:
            arrived_at = self._stalls.get_earliest_arrival()
            identity = await self._authenticator.authenticate(f"Bearer {token}")
            return await self._batch_submitter.submit_batch(
                SubmissionRequest(identity, body, key, is_first, arrived_at)
            )

        if decode_submission(body).point_count:
            self._start_request(handle_request(), respond)
        else:
            super().submit_program(token, body, key, is_first, respond)


def raise_deadline(message: str, deadline_s: float | None) -> float | None:
    """Return the `deadline_s` that a permanent refusal with `message` asks for, if it does."""
    match = _NEEDED_TIME.search(message)
    # The measured round trips may grow until the next request.
    return max(float(match[1]), deadline_s) * 1.01 if match and deadline_s else None


class SimulatedSubmission:
    """Repeats `drawn` while the cluster is overloaded, and raises its deadline to what a refusal asks for.

    `jobs` has the accepted programs, and `outcome` the last answer.
    """

    def __init__(self, cluster: SimulatedCluster, drawn: DrawnSubmission, user: str, key: str) -> None:
        self.submission, self._expected = drawn
        self.jobs: list[SimulatedJob] = []
        self.outcome = "not sent"
        self.is_answered = False
        self._cluster, self._user, self._key = cluster, user, key

    async def run(self, cancellation: tuple[int, int] | None = None) -> None:
        """`cancellation` has a number that selects one of the programs, and the delay after which it is cancelled."""
        cluster = self._cluster
        for index in range(_MAX_DEADLINE_COUNT):
            try:
                programs = await self._request_programs(key := f"{self._key}/{index}")
            except (ProgramRefusedError, LimitExceededError) as error:
                self.outcome = error.message
                self._record_refusal(key)
                if deadline_s := raise_deadline(error.message, self.submission.deadline_s):
                    self.submission = msgspec.structs.replace(self.submission, deadline_s=deadline_s)
                    continue
            else:
                self.outcome, self.jobs = "accepted", [self._add_job(program.id) for program in programs]
                for job, program in zip(self.jobs, programs, strict=True):
                    job.record_acceptance(program)
                    cluster.client.start_task(job.run(retry_overload=False, follow_results=False))
                if cancellation:
                    cluster.cancel(self.jobs[cancellation[0] % len(self.jobs)], cluster.time_ns + cancellation[1])
            self.is_answered = True
            return

    def check_outcome(self, has_faults: bool) -> Iterator[Violation]:
        """`SimulatedAuditor` checks the states, routes and options of `jobs`."""
        if not self.is_answered:
            yield Violation("liveness", f"submission {self._key}", f"its last answer is: {self.outcome}")
        covered_count = 0
        for job in self.jobs:
            status = self._cluster.get_status(job)
            covered_count += status.points.count if status.points else 0
            if status.state == "completed":
                yield from check_completed_program(DrawnSubmission(self.submission, self._expected), status, has_faults)
        if self.jobs and covered_count != (count := self.submission.point_count):
            yield Violation("P6", f"batch {self.jobs[0].id}", f"its programs have {covered_count} of {count} points")

    async def _request_programs(self, key: str) -> list[ProgramStatus]:
        client, body, is_first = self._cluster.client, msgspec.json.encode(self.submission), True
        while True:
            try:
                answer = await client.submit_once(self._user, body, key, is_first)
            except UnavailableError as error:
                self.outcome = error.message
                await client.sleep(RETRY_DELAY_NS)
            except OverloadedError as error:
                self.outcome = error.message
                await client.sleep(round(min(error.retry_after_s or 0.1, MAX_RETRY_AFTER_S) * SECOND))
            else:
                return answer.list_programs() if isinstance(answer, BatchMembers) else [answer]
            is_first = False

    def _record_refusal(self, key: str) -> None:
        """Have the audit check that neither the first program of the submission is stored nor its last."""
        point_count = min(self.submission.point_count, MAX_PROGRAMS)
        first_id = derive_program_id(self._user, f"batch\n{key}" if point_count else key)
        for index in dict.fromkeys((0, max(point_count - 1, 0))):
            job = self._add_job(derive_member_id(first_id, index))
            job.records.append(Refused(job.id, self.outcome))
            job.is_done = True

    def _add_job(self, program_id: str) -> SimulatedJob:
        cluster = self._cluster
        cluster.jobs.append(job := SimulatedJob(cluster.client, lambda: cluster.layout, program_id, self._user))
        return job


def check_completed_program(drawn: DrawnSubmission, status: ProgramStatus, has_faults: bool) -> Iterator[Violation]:
    """Compare `status`, which has its counts, with its submission. Only without faults must it meet its deadline."""
    submission, subject = drawn.submission, f"program {status.id}"
    if status.get_run_options() != submission.get_run_options():
        yield Violation("answer", subject, f"it has {status.get_run_options()}, not {submission.get_run_options()}")
    if submission.pinned and set(status.processors or ()) != set(submission.partition or ()):
        yield Violation("answer", subject, f"it ran on {status.processors}, but is pinned to {submission.partition}")
    if drawn.expected and submission.shots:
        first, count = (status.points.first, status.points.count) if status.points else (0, 1)
        expected = [{bits: submission.shots} for bits in drawn.expected[first : first + count]]
        if (actual := status.point_counts or [status.counts or {}]) != expected:
            yield Violation("answer", subject, f"counts are {actual}; expected {expected}")
    assert status.finished_at is not None
    duration_s = status.finished_at - status.submitted_at
    if not has_faults and submission.deadline_s and duration_s > submission.deadline_s:
        yield Violation("P6", subject, f"it took {duration_s:.3f} s, but deadline_s is {submission.deadline_s:.3f}")
