"""Collects a leader's reports and timer commands into batches, each of which the shard joins at once.

The log takes only as many reports as this process has been measured to apply in `MAX_UNAPPLIED_NS`. The others wait
outside it, where a sweep, a read barrier or a submission overtakes them. So the latency of an entry does not grow with
the load, and a sweep revokes in time the leases whose reports a slow leader cannot join; see journal/slow-leaders.md.
"""

from functools import partial
from typing import Final

from qlease.ledger.finality import MAX_UNAPPLIED_NS
from qlease.ledger.leader.report_queue import ReportQueue
from qlease.ledger.state.commands import ConfirmCommit, Sweep, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Environment
from qlease.protocol.pacing import BUSIEST_PACING, ShardPacing, choose_pacing, compute_prompt_interval_ns
from qlease.raft.replica import Replica

# A log entry takes at most this many bytes of uncompressed reports, which a fast core joins in about 10 ms.
MAX_BATCH_BYTES: Final = 1 << 20
# Whatever the host, the rows in this many bytes take about as long as the rest of their join. Smaller entries would
# shorten the steps little, and leave a slow leader no time for rows.
MIN_EFFICIENT_BATCH_BYTES: Final = 256 << 10
# A leader whose steps have been late takes this share of that, because its host may stall it again within a step.
LATE_BATCH_SHARE: Final = 3 / 8
# Whatever the measured speed, at most this many full entries precede a command. The speed can fall at any time.
MAX_UNAPPLIED_BATCH_COUNT: Final = 3
# Until a new leader has measured its speed, the limit on unapplied reports is half of what its predecessor's speed
# allows, within this range, unless it has just applied reports faster than that. Its host may be much slower.
INITIAL_UNAPPLIED_BYTES: Final = 8 << 10
MAX_INITIAL_UNAPPLIED_BYTES: Final = 128 << 10
LATENCY_SAMPLE_COUNT: Final = 16
# In `BUSIEST_PACING`, batches drift toward this time after the first report of a round, so that they join all of it.
ROUND_DURATION_NS: Final = 12 * MILLISECOND
# For at least this long, a new leader logs as promptly as an idle one, because reports and requests have waited for it.
RECOVERY_NS: Final = 250 * MILLISECOND
# Most of a leader's time is a cost per batch. So once it applies entries for more than this share of its time, which is
# about a third of its load, each run lengthens the intervals by up to this factor more; see journal/leader-cost.md.
TARGET_APPLY_SHARE: Final = 0.06
MAX_RUN_FACTOR: Final = 4
APPLY_SHARE_WINDOW_NS: Final = SECOND


class ReportBatcher:
    """Lives for one term of leadership. `pacing` follows the load, and the measured latency of the batches.

    `has_backlog` is whether the last batch left reports in `queue`. `applied_bytes` is the total of the term.
    """

    def __init__(self, environment: Environment, replica: Replica, state: LedgerState) -> None:
        self._environment = environment
        self._replica = replica
        self._state = state
        self.queue = ReportQueue(environment.read_clock, lambda worker: worker in state.layout.generator_workers)
        self.has_backlog = self._is_batch_awaited = False
        self._confirmations: list[bytes] = []
        self.applied_bytes = self._proposed_bytes = self.latency_ns = self._confirmed_us = 0
        self._unapplied_batch_count = 0
        inherited_bytes = replica.load.estimate_applied_bytes(environment.read_clock(), MAX_UNAPPLIED_NS // 2)
        replayed_bytes = state.report_stopwatch.estimate_bytes(MAX_UNAPPLIED_NS) if inherited_bytes else 0
        self._max_unapplied_bytes = max(
            min(inherited_bytes, MAX_INITIAL_UNAPPLIED_BYTES), replayed_bytes, INITIAL_UNAPPLIED_BYTES
        )
        state.report_stopwatch.reset()
        self.proposed_ns = environment.read_clock()
        # The moving average of the share of time in `replica.apply_time_ns`, and its last sample with the clock.
        self._apply_share, self._apply_sample_ns = 0.0, (replica.apply_time_ns, self.proposed_ns)
        self._recovered_ns = self.proposed_ns + RECOVERY_NS
        self.pacing = self.update_pacing(0, 0)

    @property
    def is_waiting(self) -> bool:
        """Whether a small batch waits for the last to apply. With slow steps, it would save no time and add a join."""
        is_small = self.queue.byte_count < min(self._get_entry_bytes(), MIN_EFFICIENT_BATCH_BYTES)
        return bool(self._unapplied_batch_count and self._replica.load_grace_ns and is_small and not self.has_backlog)

    @property
    def due_ns(self) -> int | None:
        """The time at which the held reports are to be proposed, if the log has capacity for them."""
        if not (self.queue and self._has_capacity()) or self.is_waiting:
            return None
        if self.has_backlog or self.queue.byte_count >= self._get_max_batch_bytes():
            return self.proposed_ns
        due_ns = self.proposed_ns + self.pacing.hold_ns
        if self.pacing == BUSIEST_PACING:
            due_ns = min(due_ns, max(self.queue.filled_ns + ROUND_DURATION_NS, due_ns - self.pacing.hold_ns // 4))
        return min(due_ns, self.proposed_ns + 2 * self._prompt_interval_ns) if self._is_batch_awaited else due_ns

    @property
    def backlog_ns(self) -> int:
        """The measured time to apply the reports that did not fit the last batch, or 0 before a measurement."""
        is_measured = self.has_backlog and self.applied_bytes
        return round(self.queue.byte_count / self._max_unapplied_bytes * MAX_UNAPPLIED_NS) if is_measured else 0

    def update_pacing(self, run_count: float, worker_count: int, program_count: int = 0) -> ShardPacing:
        run_count *= min(max(self._update_apply_share() / TARGET_APPLY_SHARE, 1), MAX_RUN_FACTOR)
        self.pacing = choose_pacing(run_count, worker_count, self.latency_ns, program_count)
        if self._environment.read_clock() < self._recovered_ns:
            self.pacing = choose_pacing(0, 0, 0)._replace(report_interval_ns=self.pacing.report_interval_ns)
        self._replica.set_batch_interval(self.pacing.entry_interval_ns)
        prompt_interval_ns = compute_prompt_interval_ns(self.latency_ns, program_count)
        self._prompt_interval_ns = min(prompt_interval_ns, self.pacing.entry_interval_ns)
        return self.pacing

    def request_batch(self) -> None:
        """Propose the held reports two prompt intervals after the last batch, because a join costs more."""
        self._is_batch_awaited = bool(self.queue)

    def request_entry(self) -> None:
        """Log the proposed commands as soon as `compute_prompt_interval_ns` allows."""
        self._replica.shorten_batch_interval(self._prompt_interval_ns)

    def record_commit(self) -> None:
        """Note the present time as that of the commit of the applied entries, if they made a pair or a run final."""
        if (finalized_us := self._state.record.finalized_us) > self._confirmed_us:
            self._confirmed_us = finalized_us
            command = ConfirmCommit(finalized_us, self._replica.read_log_time() // 1000)
            self._confirmations.append(encode_command(command))

    def propose_confirmations(self) -> None:
        """Make the applied final states visible to every read whose barrier is proposed after this call."""
        self.record_commit()
        for command in self._confirmations:
            self._replica.propose(command)
        self._confirmations.clear()

    def propose_reports(self) -> None:
        """Propose as many reports as the log has capacity for."""
        self.propose_confirmations()
        start_bytes, entry_bytes = self._proposed_bytes, self._get_entry_bytes()
        while self.queue and self._has_capacity():
            payload, byte_count = self.queue.pop_report()
            self._proposed_bytes += byte_count
            self._replica.propose(payload, cost=byte_count / entry_bytes)
        self.has_backlog = bool(self.queue)
        if self._proposed_bytes > start_bytes:
            self._replica.read(partial(self._record_applied_reports, self._proposed_bytes - start_bytes))

    def propose_batch(self, sweep: Sweep) -> None:
        self.proposed_ns = self._environment.read_clock()
        self.propose_reports()
        self._unapplied_batch_count += 1
        self._replica.propose(encode_command(sweep), self._record_latency)
        if self.pacing == BUSIEST_PACING or self._is_batch_awaited:
            self._replica.shorten_batch_interval(0)
        self._is_batch_awaited = False

    def _update_apply_share(self) -> float:
        """The entries of a backlog are full already, and later reports would only delay its end. It does not count."""
        last_apply_ns, last_clock_ns = self._apply_sample_ns
        apply_ns, clock_ns = self._apply_sample_ns = self._replica.apply_time_ns, self._environment.read_clock()
        if not self.has_backlog:
            busy_ns = self._apply_share * APPLY_SHARE_WINDOW_NS + apply_ns - last_apply_ns
            self._apply_share = busy_ns / (APPLY_SHARE_WINDOW_NS + clock_ns - last_clock_ns)
        return self._apply_share

    def _get_max_batch_bytes(self) -> float:
        return MAX_BATCH_BYTES * (LATE_BATCH_SHARE if self._replica.load_grace_ns else 1)

    def _get_entry_bytes(self) -> float:
        """Each entry takes a step of the event loop, so it has half of the log's capacity, if that is efficient.

        A new leader does not divide a low capacity. The reports of its election have no time for more steps.
        """
        capacity, max_bytes = self._max_unapplied_bytes, self._get_max_batch_bytes()
        if capacity >= MIN_EFFICIENT_BATCH_BYTES:
            return min(max(capacity / 2, MIN_EFFICIENT_BATCH_BYTES), max_bytes)
        is_new = not self.applied_bytes or self._environment.read_clock() < self._recovered_ns + RECOVERY_NS
        return max_bytes if is_new else min(capacity / 2 + 1, max_bytes)

    def _has_capacity(self) -> bool:
        return self._proposed_bytes - self.applied_bytes <= min(
            self._max_unapplied_bytes, MAX_UNAPPLIED_BATCH_COUNT * MAX_BATCH_BYTES
        )

    def _record_applied_reports(self, byte_count: int) -> None:
        """Average the speed over time, so that one slow entry lowers the limit at once.

        The time is elapsed time, so it includes that of other processes on the core, and of the hypervisor. It
        leaves out the other commands and the sweeps, which fewer reports would not shorten.
        """
        duration_ns = self._state.report_stopwatch.elapsed_ns
        self._state.report_stopwatch.reset()
        sample_bytes = byte_count * MAX_UNAPPLIED_NS / max(duration_ns, MILLISECOND)
        # The first sample replaces the guess.
        max_bytes = self._max_unapplied_bytes if self.applied_bytes else sample_bytes
        self._max_unapplied_bytes = (max_bytes + byte_count) / (1 + duration_ns / MAX_UNAPPLIED_NS)
        if duration_ns < MAX_UNAPPLIED_NS // 2:
            # A short batch takes mostly the fixed time of a join, so it gives only a lower bound on the speed.
            min_bytes = min(max(max_bytes, sample_bytes), MIN_EFFICIENT_BATCH_BYTES)
            self._max_unapplied_bytes = max(self._max_unapplied_bytes, min_bytes)
        else:
            self._max_unapplied_bytes = min(self._max_unapplied_bytes, 1.25 * sample_bytes)
        self.applied_bytes += byte_count

    def _record_latency(self, _: object) -> None:
        self._unapplied_batch_count -= 1
        # The wait for the next entry is chosen here, so it must not count as a sign of load.
        latency_ns = self._replica.read_log_time() - 1000 * self._state.record.time_us
        self.latency_ns += (min(latency_ns, self.pacing.report_interval_ns) - self.latency_ns) // LATENCY_SAMPLE_COUNT
