"""A shard session that reports heralds and readiness without batching, because an operation waits for them."""

from collections import deque
from collections.abc import Callable

from qlease.devices.host import Run
from qlease.devices.open_report import OpenReport
from qlease.devices.pause_log import PauseLog
from qlease.devices.shard_session import ShardSession
from qlease.devices.timeline import Timeline
from qlease.protocol.ledger_api import WorkerStatus
from qlease.protocol.node import Environment
from qlease.protocol.pacing import MIN_REPORT_INTERVAL_NS
from qlease.protocol.reports import Grant, ReadyReport

# A herald's number and report row, or an end's readiness.
PromptItem = tuple[int, bytes] | ReadyReport


class PoolSession(ShardSession):
    """A prompt item takes the declared delay of its own device, and a batch the longest delay in the worker.

    Reports get their sequence when they leave, so a prompt item may overtake a batch, but never the reverse.
    """

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        worker: int,
        incarnation: int,
        replicas: list[str],
        delay_ns: int,
        election_timeout_ns: int,
        get_status: Callable[[], WorkerStatus],
    ) -> None:
        super().__init__(
            environment,
            timeline,
            worker,
            incarnation,
            replicas,
            delay_ns,
            election_timeout_ns,
            get_status,
        )
        self._prompt_report: OpenReport | None = None
        self._delayed_count = 0
        self._sent_times_ns: deque[int] = deque()
        self._pauses = PauseLog()

    @property
    def is_idle(self) -> bool:
        return not self._delayed_count and super().is_idle

    def is_backlogged(self, max_age_ns: int) -> bool:
        """Return whether a report has been unacknowledged for longer than `max_age_ns`."""
        count = len(self._unacknowledged)
        return count > 0 and self._timeline.now_ns - self._sent_times_ns[-count] > max_age_ns

    def accept_grant(self, sender: str, grant: Grant) -> bool:
        self.update_pause_log()
        return super().accept_grant(sender, grant)

    def update_pause_log(self) -> PauseLog:
        """Return the periods in which a renewal was overdue, or in which this worker did not run."""
        now_ns, offset_ns = self._timeline.now_ns, self._timeline.network_offset_ns
        if self.leased_runs and now_ns - self._granted_ns > self._resend_timeout_ns:
            # The silence began at some time within one renewal interval.
            self._pauses.add_pause(self._granted_ns + self._renewal_interval_ns // 2 + offset_ns, now_ns + offset_ns)
        return self._pauses

    def report_promptly(self, item: PromptItem, delay_ns: int) -> None:
        self._delayed_count += 1
        self._timeline.schedule(self._timeline.now_ns + delay_ns, self._add_prompt_item, item)

    def seal_report(self) -> None:
        report = self.report
        if report != self._empty_report:
            self.report = OpenReport(report.worker, report.incarnation)
            self._delayed_count += 1
            self.latest_ns = max(self.latest_ns, self._timeline.now_ns) + 1
            self._timeline.schedule(self.latest_ns + self._delay_ns, self._send_batch, report)

    def _handle_timer(self, due_ns: int) -> None:
        now_ns, offset_ns = self._timeline.now_ns, self._timeline.network_offset_ns
        if now_ns - due_ns > MIN_REPORT_INTERVAL_NS:
            self._pauses.add_pause(due_ns + offset_ns, now_ns + offset_ns)
        super()._handle_timer(due_ns)

    def _add_prompt_item(self, item: PromptItem) -> None:
        self._delayed_count -= 1
        if self._prompt_report is None:
            self._prompt_report = OpenReport(self.report.worker, self.report.incarnation)
            # The items that are already due join the same report.
            self._timeline.schedule(self._timeline.now_ns, self._send_prompt_report, None)
        if isinstance(item, tuple):
            self._prompt_report.add_herald(*item)
        else:
            self._prompt_report.ready_ends.append(item)

    def _send_prompt_report(self, _: None) -> None:
        if self._prompt_report is not None:
            self._send_report(self._encode_report(self._prompt_report))
            self._prompt_report = None

    def _send_report(self, sealed: tuple[int, bytes]) -> None:
        while len(self._sent_times_ns) > len(self._unacknowledged):
            self._sent_times_ns.popleft()
        self._sent_times_ns.append(self._timeline.now_ns)
        super()._send_report(sealed)

    def _resend_reports(self) -> None:
        """Resend the whole backlog. Its reports are many and small, and generators stop while it is old."""
        self._resend_ns = self._timeline.now_ns + self._resend_timeout_ns
        for _, payload in self._unacknowledged:
            self._send(self._leader, payload)

    def _send_batch(self, report: OpenReport) -> None:
        self._delayed_count -= 1
        self._send_prompt_report(None)
        self._send_report(self._encode_report(report))


def get_pool_session(run: Run) -> PoolSession:
    assert isinstance(run.session, PoolSession)
    return run.session
