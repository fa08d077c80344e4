"""Submissions that are cancelled together, including those that are accepted only after the cancellation."""

import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent import futures

import msgspec

from qlease.client.background import start_background_call
from qlease.client.client import Client
from qlease.client.handles import BatchHandle, ProgramHandle, Runner
from qlease.client.http.failover import AdmissionBackoff
from qlease.model.errors import OverloadedError, ProgramRefusedError, QleaseError, UnavailableError
from qlease.model.program import Submission

_MAX_CONCURRENT_REQUESTS = 8
# Windows delivers Ctrl-C only between waits.
_WAIT_SLICE_S = 0.2
# A deadline must be positive. The cluster refuses this one, and states what the program needs.
_EXPIRED_DEADLINE_S = 0.001


class SubmissionGroup:
    """Closing a connection withdraws no submission, so each request runs to its answer in a background thread."""

    def __init__(self, *, allows_batch: bool = True) -> None:
        """Without `allows_batch`, a submission with bindings runs as one program."""
        self._allows_batch = allows_batch
        self._handles: dict[int, ProgramHandle | BatchHandle] = {}
        self._workers: list[futures.Future[None]] = []
        self._failures: list[str] = []
        self._stop_event = threading.Event()
        self._first_accepted_s: float | None = None

    @property
    def handles(self) -> list[ProgramHandle | BatchHandle]:
        """The submissions that were accepted so far, in their order."""
        return [handle for _, handle in sorted(self._handles.copy().items())]

    def submit_all(
        self, runner: Runner, submissions: Sequence[Submission], admission_timeout_s: float
    ) -> list[ProgramHandle | BatchHandle]:
        """Return once all are accepted, or raise at the first error. The caller then calls `abort`.

        The submissions of an earlier call must have ended, because they leave the group.
        """
        pending, self._handles, self._workers = deque(enumerate(submissions)), {}, []

        def submit_pending() -> None:
            while not self._stop_event.is_set():
                try:
                    index, submission = pending.popleft()
                except IndexError:
                    return
                self._handles[index] = handle = self._submit_one(runner, submission, admission_timeout_s)
                if self._stop_event.is_set():
                    self._cancel_handle(handle)

        if isinstance(runner, Client):
            for _ in range(min(_MAX_CONCURRENT_REQUESTS, len(submissions))):
                self._workers.append(start_background_call(submit_pending))
        else:
            # The virtual clock draws seeds in the order of the submissions.
            submit_pending()
        unfinished = set(self._workers)
        while unfinished:
            finished, unfinished = futures.wait(unfinished, _WAIT_SLICE_S, futures.FIRST_EXCEPTION)
            for worker in finished:
                worker.result()
        if len(self._handles) < len(submissions):
            raise QleaseError("the job was cancelled before all of its circuits were submitted")
        if self._first_accepted_s is None:
            self._first_accepted_s = time.monotonic()
        return self.handles

    def submit_in_sequence(
        self, runner: Runner, submissions: Sequence[Submission], admission_timeout_s: float
    ) -> list[ProgramHandle | BatchHandle]:
        """Like `submit_all`, but each submission waits until the previous one has completed.

        A `deadline_s` counts from the group's first acceptance, so each submission gets what remains of it.
        """
        handles: list[ProgramHandle | BatchHandle] = []
        for submission in submissions:
            if handles:
                handles[-1].result()
            if submission.deadline_s is None or self._first_accepted_s is None:
                handles += self.submit_all(runner, [submission], admission_timeout_s)
            else:
                handles += self._submit_before(
                    runner, submission, self._first_accepted_s + submission.deadline_s, admission_timeout_s
                )
        return handles

    def abort(self) -> list[str]:
        """Cancel everything, after the requests under way are answered. Return why any program may still run."""
        self._stop_event.set()
        for handle in self.handles:
            self._cancel_handle(handle)
        while futures.wait(self._workers, _WAIT_SLICE_S).not_done:
            pass
        return list(self._failures)

    def _submit_before(
        self, runner: Runner, submission: Submission, deadline: float, admission_timeout_s: float
    ) -> list[ProgramHandle | BatchHandle]:
        """Send each attempt with the time that remains until `deadline`, which is monotonic time."""
        backoff = AdmissionBackoff(min(admission_timeout_s, deadline - time.monotonic()), self._stop_event)
        while True:
            remaining_s = max(deadline - time.monotonic(), _EXPIRED_DEADLINE_S)
            try:
                return self.submit_all(runner, [msgspec.structs.replace(submission, deadline_s=remaining_s)], 0)
            except ProgramRefusedError as error:
                if not (isinstance(error, OverloadedError) and backoff.wait_for_retry(error)):
                    error.add_note(
                        "these circuits run in sequence, because they would change each other's noise, and only "
                        f"{remaining_s:.3g} s of deadline_s={submission.deadline_s:g} remained; raise `deadline_s`, "
                        "or set `executions` to run them side by side"
                    )
                    raise

    def _submit_one(
        self, runner: Runner, submission: Submission, admission_timeout_s: float
    ) -> ProgramHandle | BatchHandle:
        is_batch = self._allows_batch and submission.point_count > 0
        if not isinstance(runner, Client):
            submit = runner.submit_batch if is_batch else runner.submit
            return submit(submission, admission_timeout_s=admission_timeout_s)
        try:
            return runner.send_submission(submission, AdmissionBackoff(admission_timeout_s, self._stop_event), is_batch)
        except UnavailableError as error:
            self._failures.append(f"a submission may have been accepted: {error.message}")
            raise

    def _cancel_handle(self, handle: ProgramHandle | BatchHandle) -> None:
        try:
            handle.cancel()
        except QleaseError as error:
            self._failures.append(f"program {handle.id} could not be cancelled: {error.message}")
