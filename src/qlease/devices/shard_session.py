"""A worker's exchange with one ledger shard: grants come in, reports and heartbeats go out."""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from itertools import islice
from typing import NamedTuple

from qlease.devices.coordinator_delay import CoordinatorDelay
from qlease.devices.kernel.tables import Records
from qlease.devices.open_report import OpenReport
from qlease.devices.pending_rows import ControllerRows, ExecutorRows
from qlease.devices.plan_fetcher import PlanFetcher
from qlease.devices.timeline import Timeline
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND, SECOND
from qlease.protocol.herald_copies import FIRST_HERALD_NUMBER, HeraldCopy
from qlease.protocol.layout import get_node_index
from qlease.protocol.ledger_api import WorkerStatus
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS, compute_renewal_interval_ns, compute_report_delay_ns
from qlease.protocol.report_codec import ROW
from qlease.protocol.reports import Grant, Heartbeat, Lease, ReadyReport, RunPlan, SeenHistory

HEARTBEAT_INTERVAL_NS = 100 * MILLISECOND
# An acknowledgement comes with the next renewal, and may be this much later.
ACKNOWLEDGEMENT_MARGIN_NS = 150 * MILLISECOND
MIN_LEADER_TIMEOUT_NS = 600 * MILLISECOND
# The likely next leaders get a heartbeat this often. A new leader on one core that had to connect to all its workers at
# once stalled for longer than the election timeout; see journal/scaling.md.
SUCCESSOR_INTERVAL_NS = 20 * SECOND
SUCCESSOR_COUNT = 2
MAX_RESENT_REPORTS = 128
# Network time differs between workers by about their one-way latency.
OFFSET_TOLERANCE_NS = 2 * MILLISECOND


class PendingGrant(NamedTuple):
    """An accepted grant that applies at `due_ns`. `arrival_ns` is its declared arrival."""

    due_ns: int
    arrival_ns: int
    grant: Grant


class ShardSession:
    """Rows join `report` when they are due; see `pending_rows`. A report is resent until it has committed.

    The session sends reports at the interval that the shard's last grant asked for, and on `request_report`.
    `replicas` are in the order in which they campaign.
    """

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        executor_rows: ExecutorRows,
        worker: int,
        incarnation: int,
        replicas: list[str],
        processor_delays_ns: Mapping[int, int],
        election_timeout_ns: int,
        controller_count: int,
        get_status: Callable[[], WorkerStatus],
    ) -> None:
        self._environment = environment
        self._timeline = timeline
        self._executor_rows = executor_rows
        self._replicas = replicas
        self._shard = get_node_index(replicas[0])
        self._delay = CoordinatorDelay(processor_delays_ns)
        self._delay_ns = 0
        # When the last grant applies, and its declared arrival. Neither decreases.
        self.grant_due_ns = self.grant_arrival_ns = timeline.now_ns
        self._election_timeout_ns = election_timeout_ns
        self._controller_count = controller_count
        self._set_report_interval(MAX_REPORT_INTERVAL_NS)
        self._is_timer_scheduled = self._is_granted = self._may_pause = False
        # By how much the next report may be later than usual, because the last one was empty.
        self._pause_ns = 0
        self._successor_due_ns = timeline.now_ns
        self._get_status = get_status
        self.identity = (worker, incarnation)
        self._empty_report = OpenReport(worker, incarnation)
        self.report = OpenReport(worker, incarnation)
        self.expires_ns = timeline.now_ns
        self._min_offset_ns = -(1 << 62)
        self._network_lag_ns: int | None = None
        self._max_offset_ns: int | None = None
        self.next_run = 0
        self.leases: dict[int, Lease] = {}
        self.pending_grants: deque[PendingGrant] = deque()
        # The leased runs that the worker has not started. Those with a whole plan have it, and their earliest start.
        self.missing_runs: set[int] = set()
        self.queued_plans: dict[int, tuple[RunPlan, int]] = {}
        self.sent_frame_count = 0
        self._fetcher = PlanFetcher()
        self._leader = replicas[0]
        self._seen = SeenHistory()
        self._grant_time_ns = 0
        self._granted_ns = self._resend_ns = self._complete_ns = timeline.now_ns
        self._heartbeat_ns = self._reported_ns = timeline.now_ns - HEARTBEAT_INTERVAL_NS
        self.next_sequence = 1
        # The first herald that the shard has not listed.
        self._unlisted_herald_number = FIRST_HERALD_NUMBER
        self._controller_rows = ControllerRows()
        # By run, the due time of the report that `request_report` has asked for.
        self._requested_ns: dict[int, int] = {}
        self._request_counts = Counter[int]()
        self._faulted_runs: list[int] = []
        self._unacknowledged: deque[tuple[int, bytes]] = deque()

    @property
    def is_idle(self) -> bool:
        if self._is_granted or self.leases:
            return False
        is_reporting = self._seen.sequence + 1 < self.next_sequence or self.report != self._empty_report
        return not (is_reporting or self._controller_rows)

    @property
    def are_heralds_listed(self) -> bool:
        return self._unlisted_herald_number >= self._controller_rows.next_number

    @property
    def log_offset_ns(self) -> int:
        """Log time less this worker's clock.

        Workers that share one lag of network time keep the declared differences between their events. One whose own
        bounds contradict that lag, because its network time is still its own, uses its lower bound.
        """
        if self._network_lag_ns is not None and self._max_offset_ns is not None:
            offset_ns = self._network_lag_ns + self._timeline.network_offset_ns
            if self._min_offset_ns - OFFSET_TOLERANCE_NS <= offset_ns <= self._max_offset_ns + OFFSET_TOLERANCE_NS:
                return offset_ns
        return self._min_offset_ns

    def accept_grant(self, sender: str, grant: Grant) -> bool:
        """Take the acknowledgement and the time from `grant`, and return whether its leases apply."""
        now_ns = self._timeline.now_ns
        if not self._seen.is_continued_by(grant.term):
            self._send(sender, self._encode_heartbeat())
            return False
        if (grant.index, grant.time_ns) <= (self._seen.index, self._grant_time_ns):
            return False
        is_new_leader, self._leader = grant.term != self._seen.term, sender
        is_addressee = grant.incarnation == self.report.incarnation
        sequence = grant.acknowledged_sequence if is_addressee else self._seen.sequence
        self._seen, self._grant_time_ns = SeenHistory(grant.term, grant.index, sequence), grant.time_ns
        drift_ns = (now_ns - self._granted_ns) // CLOCK_DRIFT_DIVISOR
        self._min_offset_ns = max(self._min_offset_ns - drift_ns, grant.time_ns - now_ns)
        self._network_lag_ns = grant.network_lag_ns
        self._granted_ns = now_ns
        self._set_report_interval(grant.report_interval_ns)
        # The leases apply only after the declared delay, and the shard expects heartbeats meanwhile.
        self._is_granted, self._may_pause = bool(grant.leases), grant.may_pause
        self._pause_ns *= grant.may_pause
        if grant.leases:
            self._schedule_timer()
        is_lapsing = bool(grant.leases) and grant.expires_ns - now_ns < HEARTBEAT_INTERVAL_NS
        if not is_addressee or is_new_leader or is_lapsing:
            self.send_heartbeat()
        if is_addressee:
            # Log time can stand still while every coordinator is down, which leaves the estimate too high.
            if grant.max_offset_ns is not None and self._min_offset_ns > grant.max_offset_ns:
                self._min_offset_ns = grant.time_ns - now_ns
            self._max_offset_ns = grant.max_offset_ns
            self._unlisted_herald_number = FIRST_HERALD_NUMBER + grant.listed_herald_count
            while self._unacknowledged and self._unacknowledged[0][0] <= grant.acknowledged_sequence:
                self._unacknowledged.popleft()
                self._resend_ns = now_ns + self._resend_timeout_ns
        if is_new_leader:
            self._resend_reports()
        if is_addressee:
            self._executor_rows.delays_ns[self._shard] = self._delay_ns = delay_ns = self._delay.update_runs(grant)
            self.grant_arrival_ns = max(self.grant_arrival_ns, now_ns + delay_ns)
        return is_addressee

    def apply_due_grants(self, network_offset_ns: int) -> set[int] | None:
        """Return the runs that the due grants revoke, or None if no grant is due.

        Each grant lists all leases, so only the last one's count. A worker that has fallen behind thus starts no run
        that is already revoked.
        """
        grants, now_ns = self.pending_grants, self._timeline.now_ns
        if not grants or grants[0].due_ns > now_ns:
            return None
        last_request, known_runs, plans = self._fetcher.get_request(), set(self.leases), self.queued_plans
        while grants and grants[0].due_ns <= now_ns:
            _, arrival_ns, grant = grants.popleft()
            for run, plan in self._fetcher.complete_plans(grant).items():
                plans[run] = plan, arrival_ns + network_offset_ns
            leases = {lease.run: lease for lease in grant.leases}
            known_runs.update(leases)
            self.expires_ns = max(self.expires_ns, grant.expires_ns)
        self.missing_runs = (leases.keys() & self.missing_runs) | (leases.keys() - self.leases.keys())
        self.queued_plans = {run: item for run, item in plans.items() if run in self.missing_runs}
        self.leases, self.next_run = leases, grant.next_run
        if self._fetcher.get_request() not in (None, last_request):
            self.send_heartbeat()
        return known_runs - leases.keys()

    def send_heartbeat(self) -> None:
        self._heartbeat_ns = now_ns = self._timeline.now_ns
        payload, recipients = self._encode_heartbeat(), [self._leader]
        if now_ns - self._granted_ns > self._leader_timeout_ns:
            recipients = self._replicas
        elif now_ns >= self._successor_due_ns and self.leases:
            self._successor_due_ns = now_ns + SUCCESSOR_INTERVAL_NS
            recipients += [replica for replica in self._replicas if replica != self._leader][:SUCCESSOR_COUNT]
        for replica in recipients:
            self._send(replica, payload)

    def request_report(self, run: int, time_ns: int, max_count: int) -> None:
        """Report the rows of `run` up to the declared `time_ns` once they are due, unless later ones are known by then.

        Devices compute ahead, so such a run has usually finished, or waits for its next lease. One that waits for
        busy links would cause many reports, so a run gets at most `max_count`.
        """
        due_ns = time_ns + self._delay_ns
        if run not in self._requested_ns:
            if self._request_counts[run] >= max_count:
                return
            self._request_counts[run] += 1
            self._timeline.schedule(due_ns, self._send_requested_report, run)
        self._requested_ns[run] = max(self._requested_ns.get(run, due_ns), due_ns)

    def add_faulted_run(self, run: int) -> None:
        if not self._faulted_runs:
            self._timeline.schedule(self._timeline.now_ns + self._delay_ns, self._send_faults, None)
        self._faulted_runs.append(run)

    def add_stopped_run(self, run: int) -> None:
        del self._request_counts[run]
        self._controller_rows.add_stopped_run(run, self._timeline.now_ns + self._delay_ns)

    def add_reservation(self, reservation: ReadyReport) -> None:
        self._controller_rows.add_reservation(reservation)

    def add_controller_rows(self, rows: Records, due_ns: Records, herald_rows: bytes) -> HeraldCopy:
        """Queue a turn's `rows`, and return the copy of their `herald_rows`. All wait for `release_heralds`."""
        header = (*self.identity, self._shard, self._seen, self.log_offset_ns // 1000, self._compute_max_lag_us())
        copy = HeraldCopy(*header, rows["time_us"].item(-1), self._controller_rows.next_number, herald_rows)
        self._controller_rows.add_rows(rows, due_ns, len(herald_rows) // ROW.size)
        return copy

    def release_heralds(self, next_number: int) -> None:
        """Note that the relays have stored the heralds below `next_number`."""
        self._controller_rows.unstored_number = next_number

    def cancel_heralds(self) -> None:
        """Declare the heralds that are not released unused."""
        self.report.unused_herald_numbers += self._controller_rows.remove_unstored_rows()

    def run_timers(self) -> None:
        """Restart the timer if the session has become active without a grant. The worker calls this periodically."""
        if not self.is_idle:
            self._schedule_timer()

    def _encode_heartbeat(self) -> bytes:
        missing_runs = sorted(self.missing_runs.difference(self._fetcher.incomplete_plans, self.queued_plans))
        network_lag_ns = self._min_offset_ns - self._timeline.network_offset_ns
        fields = (missing_runs, self._get_status(), self._fetcher.get_request(), network_lag_ns, self._seen)
        return encode_payload(Kind.HEARTBEAT, Heartbeat(self._timeline.now_ns, *fields, self._pause_ns))

    def _set_report_interval(self, interval_ns: int) -> None:
        self.report_interval_ns = interval_ns
        self._renewal_interval_ns = renewal_interval_ns = compute_renewal_interval_ns(interval_ns)
        self._resend_timeout_ns = renewal_interval_ns + ACKNOWLEDGEMENT_MARGIN_NS
        self._leader_timeout_ns = max(MIN_LEADER_TIMEOUT_NS, renewal_interval_ns + 2 * self._election_timeout_ns)

    def _schedule_timer(self) -> None:
        if not self._is_timer_scheduled:
            now_ns, self._is_timer_scheduled = self._timeline.now_ns, True
            network_ns = now_ns + self._timeline.network_offset_ns
            due_ns = now_ns + compute_report_delay_ns(self.report_interval_ns, network_ns, self._shard)
            self._timeline.schedule(due_ns, self._handle_timer, due_ns)

    def _handle_timer(self, due_ns: int) -> None:
        self._is_timer_scheduled, now_ns = False, self._timeline.now_ns
        if self.is_idle:
            return
        self._schedule_timer()
        # A leased worker must declare that its reports are complete, even with no news.
        is_leased = bool(self.leases) and due_ns < self.expires_ns
        is_due = (
            is_leased and due_ns + self.report_interval_ns > self._complete_ns + MAX_REPORT_INTERVAL_NS + self._pause_ns
        )
        # The sessions of one round share one `move_due_rows`.
        self._send_due_rows(due_ns if now_ns - due_ns < self.report_interval_ns // 4 else now_ns, is_due)
        if self._unacknowledged and now_ns >= self._resend_ns and now_ns - self._granted_ns < self._resend_timeout_ns:
            self._resend_reports()
        silence_ns = now_ns - max(self._heartbeat_ns, self._reported_ns)
        if silence_ns >= HEARTBEAT_INTERVAL_NS + self.report_interval_ns // 4 + self._pause_ns:
            self.send_heartbeat()

    def _send_requested_report(self, run: int) -> None:
        now_ns = self._timeline.now_ns
        if (due_ns := self._requested_ns[run]) > now_ns:
            self._timeline.schedule(due_ns, self._send_requested_report, run)
            return
        del self._requested_ns[run]
        if run in self.leases:
            self._send_due_rows(now_ns)
            self._send(self._leader, encode_payload(Kind.RUN_REPORTED, run))

    def _send_faults(self, _: None) -> None:
        self.report.faulted_runs, self._faulted_runs = self._faulted_runs, []
        self._send_due_rows(self._timeline.now_ns)

    def _send_due_rows(self, time_ns: int, is_forced: bool = False) -> None:
        """Send the rows that are due by `time_ns`. If there are none, send an empty report only if `is_forced`."""
        report = self.report
        self._executor_rows.move_due_rows(time_ns)
        self._controller_rows.move_due_rows(time_ns, report)
        if (has_news := report != self._empty_report) or is_forced:
            is_pausing = self._may_pause and not has_news
            self._pause_ns = (self._renewal_interval_ns - MAX_REPORT_INTERVAL_NS) * is_pausing
            self._complete_ns = max(self._complete_ns, time_ns)
            complete_us = (self._complete_ns - self._delay_ns) // 1000
            report.complete_us = min(complete_us, self._controller_rows.find_first_time_us())
            self.report = OpenReport(*self.identity)
            offset_us, max_lag_us = self.log_offset_ns // 1000, self._compute_max_lag_us()
            for part in report.split_into_parts(self._controller_count):
                part.sequence, self.next_sequence = self.next_sequence, self.next_sequence + 1
                part.acknowledged_sequence, part.offset_us = self._seen.sequence, offset_us
                self._send_report((part.sequence, part.encode(max_lag_us)))

    def _compute_max_lag_us(self) -> int:
        max_lag_ns = 0 if self._max_offset_ns is None else max(self._max_offset_ns - self.log_offset_ns, 0)
        return max_lag_ns // 1000

    def _send_report(self, sealed: tuple[int, bytes]) -> None:
        """Send a report, and a heartbeat that is due in the same write."""
        self._reported_ns = now_ns = self._timeline.now_ns
        if not self._unacknowledged:
            self._resend_ns = now_ns + self._resend_timeout_ns
        self._unacknowledged.append(sealed)
        self._send(self._leader, sealed[1])
        if self._pause_ns or now_ns - self._heartbeat_ns >= self._renewal_interval_ns:
            self.send_heartbeat()

    def _resend_reports(self) -> None:
        self._resend_ns = self._timeline.now_ns + self._resend_timeout_ns
        for _, payload in islice(self._unacknowledged, MAX_RESENT_REPORTS):
            self._send(self._leader, payload)

    def _send(self, replica: str, payload: bytes) -> None:
        self.sent_frame_count += 1
        self._environment.send(replica, payload)
