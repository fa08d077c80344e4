"""The shard leader's exchange with workers: it sends them committed leases and logs their reports.

A worker's heartbeat gives its incarnation and a clock sample. A grant answers with all of its leases, their expiry on
the worker's own clock, and the plans that it lacks. Grants repeat at the renewal interval, and at once when a run
changes, so a lost one needs no retransmission. A silent worker's incarnation is set to 0, which rolls back its runs.

After a forced recovery or a restore, a running worker may have seen entries that the shard no longer has, and runs
whose numbers it will assign again. Its heartbeat shows that. Such an incarnation is ignored, and told to start again.
"""

from itertools import takewhile

import msgspec

from qlease.ledger.finality import CATCH_UP_NS, compute_timeouts
from qlease.ledger.leader.batching import ReportBatcher
from qlease.ledger.leader.congestion import CongestionWindow
from qlease.ledger.leader.herald_recovery import HeraldRecovery
from qlease.ledger.leader.plan_pieces import has_capacity, select_pieces
from qlease.ledger.leader.run_plans import PlanBuilder, build_lease
from qlease.ledger.leader.saturation import SaturationMeter
from qlease.ledger.leader.stalls import StallGuard
from qlease.ledger.state.clock_offset import NetworkLag, limit_report_times
from qlease.ledger.state.commands import PostponeStall, SetIncarnation, StartTerm, Sweep, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.program import Program
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.protocol.herald_copies import HeraldStore, count_leading_heralds
from qlease.protocol.layout import get_worker_name
from qlease.protocol.ledger_api import WorkerStatus
from qlease.protocol.node import Environment, Kind, encode_generation, encode_payload
from qlease.protocol.pacing import (
    MAX_REPORT_INTERVAL_NS,
    RATE_WINDOW_NS,
    compute_renewal_interval_ns,
    compute_run_weight,
)
from qlease.protocol.report_codec import ReportHeader, read_report_header
from qlease.protocol.reports import Grant, Heartbeat, LeaderTerm, PieceRequest
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.replica import Replica
from qlease.storage.job_queue import NEVER

TICK_NS = 25 * MILLISECOND
STALL_CHECK_INTERVAL_NS = 500 * MILLISECOND
DEADLINE_HORIZON_US = 3 * STALL_CHECK_INTERVAL_NS // 1000
# A worker decodes a grant in one step, so it takes no further plan at this cost. A plan costs one more for each edge.
MAX_PLAN_COST = 512
MIN_PLAN_COST = 16
PLAN_RESEND_INTERVAL_NS = 300 * MILLISECOND
# The `Sweep.page_limit` of a leader that is new, or whose steps have been late.
SLOW_PAGE_LIMIT = 2
MAX_BACKLOG_BYTES = 64 << 20
MAX_UNCHECKED_REPORT_COUNT = 128
MAX_EARLY_REPORT_BYTES = 1 << 16


_heartbeat_decoder = msgspec.msgpack.Decoder(Heartbeat)
_run_decoder = msgspec.msgpack.Decoder(int)


class _Contact:
    """What this leader knows of one worker. `clock_sample` is (worker's clock, log time no earlier than that)."""

    def __init__(self) -> None:
        self.status: WorkerStatus | None = None
        self.clock_sample = (0, 0)
        self.silence_ns = 0
        # `Heartbeat.pause_ns`, until the next report.
        self.pause_ns = 0
        # Its last `WorkerRecord.complete_us`, and for how long that has not advanced although it holds a lease.
        self.complete_us = self.report_lag_ns = 0
        # The same for the log index of the last grant that it has received.
        self.seen_index = self.grant_lag_ns = 0
        self.renewal_due_ns = 0
        self.is_proposing = self.is_leased = False
        # The incarnation that has seen more than this leader, and the same once this leader is known not to be deposed.
        self.ignored_incarnation = self.obsolete_incarnation = 0
        # Reports wait for the first heartbeat, which shows that their run numbers are not those of lost entries.
        self.unchecked_reports: list[bytes] = []
        # By sequence, the reports behind a lost one. Otherwise a second loss among the resent ones costs a rollback.
        self.early_reports: dict[int, bytes] = {}
        self.proposed_sequences: dict[int, int] = {}
        self.plans_sent_ns: dict[int, int] = {}
        # The highest run whose plan came with pieces.
        self.supplied_run = -1
        # The programs that were running when its present process started, and whose pieces that has not been sent.
        self.unsupplied_ids: set[str] = set()

    def keep_early_report(self, header: ReportHeader, payload: bytes) -> None:
        reports = self.early_reports
        if len(reports) < MAX_UNCHECKED_REPORT_COUNT and sum(map(len, reports.values())) < MAX_EARLY_REPORT_BYTES:
            reports[header.sequence] = payload

    def is_offset_possible(self, header: ReportHeader) -> bool:
        """Return whether the last heartbeat is of the report's process and admits its estimate of log time."""
        worker_ns, sampled_ns = self.clock_sample
        is_sampled = self.status is not None and self.status.incarnation == header.incarnation
        return is_sampled and 1000 * header.offset_us <= sampled_ns - worker_ns


class LeaseService:
    """Lives for one term of leadership."""

    def __init__(self, environment: Environment, replica: Replica, state: LedgerState, heralds: HeraldStore) -> None:
        self._environment = environment
        self._replica = replica
        self._state = state
        self._plans = PlanBuilder(state, replica.propose)
        self._contacts: dict[int, _Contact] = {}
        self._programs_by_worker: dict[int, list[Program]] = {}
        self._ticked_ns = environment.read_clock()
        self._stall_check_ns = self._ticked_ns
        self._network_lag = NetworkLag()
        self._extended_ns: dict[int, int] = {}
        # By prompt run, the workers with rows of it that have sent no `Kind.RUN_REPORTED` yet.
        self._unreported_workers: dict[int, set[int]] = {}
        self._load_layout()
        self.batcher = ReportBatcher(environment, replica, state)
        self.window = CongestionWindow(state.testbed, state.record.window_bytes or None)
        self.saturation = SaturationMeter(state.testbed)
        self._started_ns = self._caught_up_ns = self._ticked_ns
        self._first_run = state.next_run
        self._term = LeaderTerm(replica.applied_index, replica.read_log_time())
        replica.propose(encode_command(self._build_sweep(self._timeouts.report_ns)))
        self.recovery = HeraldRecovery(environment, state, heralds, replica, self._term)
        state.changed_workers.update(worker for program in state.programs.values() for worker in program.workers)
        for program in list(state.programs.values()):
            self._plans.fail_if_misplaced(program)

    def _load_layout(self) -> None:
        state = self._state
        self._layout = layout = state.layout
        self._timeouts = timeouts = compute_timeouts(state.testbed, layout.settings)
        self._lease_duration_ns, self._worker_timeout_ns = timeouts.lease_ns, timeouts.worker_ns
        self._sweep_timeout_ns = timeouts.sweep_ns
        self._stall_guard = StallGuard(state.testbed, self._count_link_heralds)
        self._replica.propose(encode_command(StartTerm(timeouts.report_ns // 1000, has_herald_numbers=True)))

    @property
    def is_recovering(self) -> bool:
        """Whether a loaded shard's new leader still has to apply the reports of its election, which are nearly late."""
        now_ns = self._environment.read_clock()
        if now_ns - self._started_ns >= self._timeouts.sweep_ns or not self._replica.load.is_loaded(now_ns):
            return False
        workers, started_us = self._state.record.workers, self._term.time_ns // 1000 - MAX_REPORT_INTERVAL_NS // 1000
        controllers = {program.controller for program in self._state.live_runs.values()}
        return any(workers[index].complete_us < started_us for index in controllers & workers.keys())

    def list_statuses(self, omitted_workers: frozenset[int]) -> dict[int, WorkerStatus]:
        contacts, worker_count = self._contacts.items(), self._state.layout.worker_count
        return {
            worker: contact.status
            for worker, contact in contacts
            if contact.status
            and worker < worker_count
            and worker in self._programs_by_worker
            and worker not in omitted_workers
        }

    def list_busy_runs(self) -> set[int]:
        """Return the runs that are right to have no new result, by the last status of one of their workers."""
        return {run for status in self.list_statuses(frozenset()).values() for run in status.busy_runs}

    def estimate_backlogs_s(self) -> dict[str, float]:
        """Return `MemoryStatus.backlogs_s`, which is empty while the links and not this leader set the pace."""
        is_overloaded = self.window.is_overloaded or self.saturation.is_saturated
        return self.saturation.estimate_backlogs_s(self._state.programs.values() if is_overloaded else ())

    def list_silent_workers(self) -> list[int]:
        """Return the workers that send nothing or no reports, and those that no grant reaches."""
        return self._list_lagging_workers(max(self._lease_duration_ns, self._sweep_timeout_ns))

    def list_suspect_workers(self) -> list[int]:
        """Like `list_silent_workers`, without waiting for the leases of a worker that sends heartbeats to expire."""
        return self._list_lagging_workers(max(self._worker_timeout_ns, self._sweep_timeout_ns - CATCH_UP_NS))

    def _list_lagging_workers(self, limit_ns: int) -> list[int]:
        return [
            worker
            for worker in self._programs_by_worker
            if self._is_silent(contact := self._get_contact(worker))
            or contact.report_lag_ns > limit_ns + contact.pause_ns
            or contact.grant_lag_ns > max(limit_ns, self._lease_duration_ns)
        ]

    def handle_report(self, payload: bytes) -> None:
        header = read_report_header(payload)
        contact, record = self._get_contact(header.worker), self._state.record.workers.get(header.worker)
        contact.silence_ns = contact.pause_ns = 0
        if record is None or header.incarnation not in record.sequences.keys() - {contact.ignored_incarnation}:
            return
        if contact.status is None:
            if len(contact.unchecked_reports) < MAX_UNCHECKED_REPORT_COUNT:
                contact.unchecked_reports.append(payload)
            return
        last_sequence = contact.proposed_sequences.get(header.incarnation, record.sequences[header.incarnation])
        next_sequence = max(last_sequence, header.acknowledged_sequence) + 1
        if header.sequence < next_sequence or self.batcher.queue.byte_count >= MAX_BACKLOG_BYTES:
            return
        if header.sequence > next_sequence:
            if header.incarnation == record.incarnation:
                contact.keep_early_report(header, payload)
            return
        if not contact.is_offset_possible(header):
            payload = limit_report_times(payload, self._replica.read_log_time() // 1000)
        contact.proposed_sequences[header.incarnation] = header.sequence
        self.batcher.queue.push_report(header.worker, payload)
        if header.incarnation == record.incarnation:
            self.recovery.record_report(header.worker, payload, self._replica.read_log_time() // 1000)
        if contact.early_reports:
            reports, contact.early_reports = contact.early_reports, {}
            for _, early_payload in sorted(reports.items()):
                self.handle_report(early_payload)

    def handle_reported_run(self, worker: int, payload: bytes) -> None:
        """Take a `Kind.RUN_REPORTED`. Once each worker with rows of the run has sent one, a batch may complete it."""
        run, layout = _run_decoder.decode(memoryview(payload)[1:]), self._state.layout
        if (program := self._state.live_runs.get(run)) is None or (placement := program.record.placement) is None:
            return
        if run not in self._unreported_workers:
            processors = placement.collect_processors()
            self._unreported_workers[run] = {layout.processor_workers[processor] for processor in processors}
            if program.compiled.demand.edges:
                self._unreported_workers[run].add(layout.get_run_controller(processors))
        self._unreported_workers[run].discard(worker)
        if not self._unreported_workers[run]:
            self.batcher.request_batch()

    def handle_heartbeat(self, worker: int, payload: bytes) -> None:
        heartbeat = _heartbeat_decoder.decode(memoryview(payload)[1:])
        contact, now_ns = self._get_contact(worker), self._environment.read_clock()
        if self._has_seen_lost_entries(worker, heartbeat):
            self._reject_incarnation(worker, contact, heartbeat.status.incarnation)
            return
        log_time_ns = self._replica.read_log_time()
        had_no_sample = log_time_ns - contact.clock_sample[1] > self._lease_duration_ns
        contact.status, contact.clock_sample, contact.silence_ns = heartbeat.status, (heartbeat.sent_ns, log_time_ns), 0
        contact.pause_ns = heartbeat.pause_ns
        if heartbeat.seen.index > contact.seen_index:
            contact.seen_index, contact.grant_lag_ns = heartbeat.seen.index, 0
        while contact.unchecked_reports:
            self.handle_report(contact.unchecked_reports.pop(0))
        if heartbeat.network_lag_ns is not None:
            self._network_lag.add_bound(worker, heartbeat.network_lag_ns, now_ns)
        for run in heartbeat.missing_runs:
            if now_ns - contact.plans_sent_ns.get(run, now_ns) > PLAN_RESEND_INTERVAL_NS:
                del contact.plans_sent_ns[run]
                contact.renewal_due_ns = now_ns
        if heartbeat.status.incarnation != self._state.get_incarnation(worker):
            self._propose_incarnation(worker, contact, heartbeat.status.incarnation)
        elif had_no_sample or worker not in self._programs_by_worker or heartbeat.piece_request is not None:
            self._send_grant(worker, now_ns, heartbeat.piece_request)

    def advance(self) -> int:
        state, now_ns = self._state, self._environment.read_clock()
        if state.layout is not self._layout:
            self._load_layout()
        self._plans.scan_chunk()
        self.batcher.record_commit()
        batcher, is_saturated = self.batcher, self.saturation.is_critical
        if self.window.update_window(
            now_ns, batcher.has_backlog, batcher.applied_bytes, is_saturated, batcher.backlog_ns
        ):
            state.changed_workers.update(self._programs_by_worker)
        if state.changed_workers:
            self._index_programs()
            self._update_pacing()
        for worker in sorted(state.changed_workers.union(self._list_urgent_workers(now_ns))):
            self._send_grant(worker, now_ns)
        state.changed_workers.clear()
        if (elapsed_ns := now_ns - self._ticked_ns) >= TICK_NS:
            # A stall of this process must not count as a worker's silence.
            stall_ns = max(elapsed_ns - 2 * TICK_NS, 0)
            self._caught_up_ns = max(self._caught_up_ns, now_ns + min(stall_ns, CATCH_UP_NS))
            delay_ns = elapsed_ns - TICK_NS if self._programs_by_worker else 0
            self.saturation.add_tick(elapsed_ns, delay_ns, batcher.applied_bytes)
            self._tick(now_ns, elapsed_ns - stall_ns)
            self._ticked_ns = now_ns
        if now_ns >= self._get_batch_due_ns():
            self.batcher.propose_batch(self._build_sweep(self._choose_sweep_timeout_ns(now_ns)))
        due_ns = min(self._ticked_ns + (TICK_NS if state.programs else 40 * TICK_NS), self._get_batch_due_ns())
        return now_ns if self._plans.has_unprepared_runs else due_ns

    @property
    def _renewal_interval_ns(self) -> int:
        return compute_renewal_interval_ns(self.batcher.pacing.report_interval_ns)

    def _build_sweep(self, timeout_ns: int) -> Sweep:
        """Pages can wait, and those of a mass rollback would stall a slow leader for longer than an election."""
        is_behind = self.window.is_closed or self.is_recovering
        page_limit = 0 if is_behind else SLOW_PAGE_LIMIT if self._replica.load_grace_ns else None
        window_bytes = None if self.window.byte_count is None else int(self.window.byte_count) + 1
        return Sweep(timeout_ns // 1000, self.window.run_limit, page_limit, window_bytes)

    def _choose_sweep_timeout_ns(self, now_ns: int) -> int:
        """Early in a term, only the pairs from before its election can be overdue."""
        timeouts = self._timeouts
        if now_ns - self._started_ns < timeouts.sweep_ns:
            return timeouts.report_ns
        catch_up_ns = max(timeouts.catch_up_ns - self._replica.announced_grace_ns, timeouts.min_catch_up_ns)
        is_behind = now_ns < self._caught_up_ns or self.batcher.has_backlog
        return catch_up_ns if is_behind else min(timeouts.sweep_ns, catch_up_ns)

    def _update_pacing(self) -> None:
        """Admission checks a deadline against the pacing of an idle shard, so just before one no run counts."""
        programs, now_us = self._state.live_runs.values(), self._state.record.time_us
        deadlines = ((item.record.submitted_us - now_us, item.compiled.demand.deadline_s) for item in programs)
        is_urgent = any(time_s and 0 < start_us + 1e6 * time_s < DEADLINE_HORIZON_US for start_us, time_s in deadlines)
        weights = (compute_run_weight(program.progress.total_count, self.batcher.latency_ns) for program in programs)
        oldest_us = now_us - RATE_WINDOW_NS // 1000
        recent = takewhile(lambda item: item.record.submitted_us > oldest_us, reversed(self._state.programs.values()))
        run_count, program_count = (0, 0) if is_urgent else (sum(weights), len(list(recent)))
        self.batcher.update_pacing(run_count, len(self._programs_by_worker), program_count)

    def _get_batch_due_ns(self) -> int:
        """Timeouts and renewals follow log time, which only an entry advances. So a batch may have no report."""
        batcher = self.batcher
        if batcher.is_waiting:
            return NEVER
        if batcher.due_ns is not None:
            return batcher.due_ns
        if self._programs_by_worker:
            return batcher.proposed_ns + max(batcher.pacing.hold_ns, TICK_NS)
        return batcher.proposed_ns + MAX_REPORT_INTERVAL_NS if self._state.programs else NEVER

    def _list_urgent_workers(self, now_ns: int) -> list[int]:
        """Return the workers of the extended runs that could use up their window before the next renewal."""
        workers = []
        for run in self._state.extended_runs:
            program = self._state.live_runs[run]
            is_frequent = now_ns - self._extended_ns.get(run, now_ns) < 2 * self._renewal_interval_ns
            if is_frequent or program.executions.has_barriers:
                workers += program.workers
            self._extended_ns[run] = now_ns
        self._state.extended_runs.clear()
        return workers

    def _get_contact(self, worker: int) -> _Contact:
        if worker not in self._contacts:
            self._contacts[worker] = _Contact()
        return self._contacts[worker]

    def _is_silent(self, contact: _Contact) -> bool:
        return contact.silence_ns > self._worker_timeout_ns + contact.pause_ns

    def _needs_probe(self, contact: _Contact) -> bool:
        """A worker without leases sends no heartbeat, except in answer to a grant that names no incarnation."""
        return not contact.is_leased and contact.silence_ns > self._worker_timeout_ns // 2

    def _is_leased(self, worker: int) -> bool:
        return any(program.record.run is not None for program in self._programs_by_worker[worker])

    def _index_programs(self) -> None:
        live_runs = self._state.live_runs
        self._plans.remove_ended_runs()
        self._extended_ns = {run: time_ns for run, time_ns in self._extended_ns.items() if run in live_runs}
        self._unreported_workers = {run: item for run, item in self._unreported_workers.items() if run in live_runs}
        self._programs_by_worker = {}
        for program in self._state.programs.values():
            for worker in self._list_awaited_workers(program):
                self._programs_by_worker.setdefault(worker, []).append(program)

    def _list_awaited_workers(self, program: Program) -> list[int]:
        """A worker without leases sends nothing, so a deferred program awaits only the end of its last run."""
        if self._state.is_deferred(program):
            return [] if program.last_run is None else program.last_run.open_workers
        return program.workers if program.is_executing else []

    def _tick(self, now_ns: int, elapsed_ns: int) -> None:
        state = self._state
        if any(programs[0].record.run is None for programs in self._programs_by_worker.values()):
            self._index_programs()
        for worker in self._programs_by_worker:
            contact = self._get_contact(worker)
            # A worker without leases owes no heartbeat, so its first lease restarts the count.
            was_leased, contact.is_leased = contact.is_leased, self._is_leased(worker)
            if contact.is_leased and not was_leased and not self._is_silent(contact):
                contact.silence_ns = 0
            contact.silence_ns += elapsed_ns
            self._update_lags(worker, contact, elapsed_ns)
            if self._is_silent(contact) or self._needs_probe(contact):
                # It waits for a grant, and so does its next process.
                contact.renewal_due_ns = min(contact.renewal_due_ns, now_ns + 2 * TICK_NS)
            if self._is_silent(contact) and state.get_incarnation(worker):
                self._propose_incarnation(worker, contact, 0)
            if now_ns >= contact.renewal_due_ns:
                self._send_grant(worker, now_ns)
        sweep_ns = self._sweep_timeout_ns - self._compute_lifetime_shortfall_ns()
        log_time_us = self._replica.read_log_time() // 1000
        if self.batcher.has_backlog:
            self.recovery.list_queued_heralds(log_time_us, sweep_ns, self.batcher.queue)
        # The reports that arrived during a long step are not read yet.
        self.recovery.send_queries(log_time_us, sweep_ns + max(self._caught_up_ns - now_ns, 0))
        if now_ns >= self._stall_check_ns:
            self._stall_check_ns = now_ns + STALL_CHECK_INTERVAL_NS
            self._update_pacing()
            live_programs, now_us = state.live_runs.values(), state.record.time_us
            busy_runs = self.list_busy_runs()
            if runs := self._stall_guard.list_waiting_runs(live_programs, busy_runs, now_us, state.stall_timeout_us):
                self._replica.propose(encode_command(PostponeStall(runs)))

    def _compute_lifetime_shortfall_ns(self) -> int:
        """A program that arrived during an update of the testbed can have a shorter lifetime than the devices."""
        state = self._state
        programs = state.programs.values() if state.layout.device_version > 1 else ()
        return max([0, *(state.testbed.lifetime_ns - program.history.testbed.lifetime_ns for program in programs)])

    def _count_link_heralds(self, link: int) -> int:
        layout = self._state.layout
        statuses = (self._get_contact(worker).status for worker in {layout.generator_workers[link], layout.controller})
        return sum(status.link_herald_counts.get(link, 0) for status in statuses if status)

    def _update_lags(self, worker: int, contact: _Contact, elapsed_ns: int) -> None:
        if contact.is_leased:
            contact.report_lag_ns += elapsed_ns
            contact.grant_lag_ns += elapsed_ns
        record = self._state.record.workers.get(worker)
        if record is not None and record.complete_us != contact.complete_us:
            contact.complete_us, contact.report_lag_ns = record.complete_us, 0

    def _has_seen_lost_entries(self, worker: int, heartbeat: Heartbeat) -> bool:
        record = self._state.record.workers.get(worker)
        sequence = 0 if record is None else record.sequences.get(heartbeat.status.incarnation, 0)
        return heartbeat.seen.sequence > sequence or not heartbeat.seen.is_continued_by(self._term)

    def _reject_incarnation(self, worker: int, contact: _Contact, incarnation: int) -> None:
        """A deposed leader lacks entries too, but it cannot pass a read barrier."""

        def send_rejection() -> None:
            contact.obsolete_incarnation = incarnation
            self._send_grant(worker, self._environment.read_clock())

        contact.ignored_incarnation = incarnation
        self._replica.read(send_rejection)

    def _propose_incarnation(self, worker: int, contact: _Contact, incarnation: int) -> None:
        def finish(_: object) -> None:
            contact.is_proposing = False

        if not contact.is_proposing:
            contact.is_proposing = True
            record = self._state.record.workers.get(worker)
            if incarnation and (record is None or incarnation not in record.sequences):
                contact.unsupplied_ids = {item.record.program_id for item in self._programs_by_worker.get(worker, ())}
            self.batcher.propose_reports()
            self._replica.propose(encode_command(SetIncarnation(worker, incarnation)), finish)

    def _send_grant(self, worker: int, now_ns: int, request: PieceRequest | None = None) -> None:
        state, contact = self._state, self._get_contact(worker)
        contact.renewal_due_ns = now_ns + self._renewal_interval_ns - TICK_NS // 2
        log_time_ns, incarnation = self._replica.read_log_time(), state.get_incarnation(worker)
        leases, plans, pieces, plans_sent_ns = [], [], [], {}
        plan_cost, supplied_run = 0, contact.supplied_run
        if request is not None and (requested := state.programs.get(request.program_id)) is not None:
            pieces += select_pieces(requested.packed, request.sections, request.first_index)
        for program in self._programs_by_worker.get(worker, ()):
            if (run := program.record.run) is not None:
                rank_limit = self.window.compute_rank_limit(program, len(state.live_runs))
                if rank_limit < program.record.rank_limit and not self.window.is_closed:
                    contact.renewal_due_ns = now_ns + (self._renewal_interval_ns - TICK_NS) // 2
                leases.append(build_lease(program, run, rank_limit, log_time_ns, state.testbed))
                # A run that an earlier leader started is sent again only if the worker reports it missing.
                if run not in contact.plans_sent_ns and (contact.status or run >= self._first_run):
                    if plan_cost >= MAX_PLAN_COST:
                        contact.renewal_due_ns = now_ns
                        continue
                    if not self._plans.prepare_run(program, run):
                        continue
                    plan_cost += MIN_PLAN_COST + len(program.compiled.demand.edges)
                    plans.append(self._plans.build_plan(program, run, worker))
                    lacks_pieces = not program.record.epoch or program.record.program_id in contact.unsupplied_ids
                    contact.unsupplied_ids.discard(program.record.program_id)
                    if run > supplied_run and lacks_pieces and has_capacity(pieces):
                        pieces += select_pieces(program.packed, plans[-1].section_sizes)
                        contact.supplied_run = max(contact.supplied_run, run)
                    contact.plans_sent_ns[run] = now_ns
                # A plan that this leader has not sent cannot be in transit, so no resend interval applies to it.
                plans_sent_ns[run] = contact.plans_sent_ns.get(run, now_ns - PLAN_RESEND_INTERVAL_NS)
        contact.plans_sent_ns = plans_sent_ns
        if not leases and worker in self._programs_by_worker and self._needs_probe(contact):
            incarnation = 0
        expires_ns, max_offset_ns = -(1 << 62), None
        if contact.status is not None and contact.status.incarnation == incarnation:
            worker_ns, sampled_ns = contact.clock_sample
            validity_ns = 1000 * state.record.time_us + self._lease_duration_ns - sampled_ns
            expires_ns = worker_ns + validity_ns - abs(validity_ns) // CLOCK_DRIFT_DIVISOR
            max_offset_ns = sampled_ns - worker_ns + (log_time_ns - sampled_ns) // CLOCK_DRIFT_DIVISOR
        sequence = state.record.workers[worker].sequences[incarnation] if incarnation else 0
        may_pause = state.layout.protocol_version >= RELEASE_0_8_VERSION
        may_pause &= all(program.controller != worker for program in self._programs_by_worker.get(worker, ()))
        grant = Grant(
            self._replica.applied_index,
            incarnation,
            log_time_ns,
            expires_ns,
            sequence,
            state.next_run,
            leases,
            plans,
            max_offset_ns,
            count_leading_heralds(state.record.workers[worker].listed_heralds.get(incarnation, []))
            if incarnation
            else 0,
            pieces,
            self.batcher.pacing.report_interval_ns,
            self._network_lag.value_ns,
            self._term,
            contact.obsolete_incarnation,
            may_pause,
        )
        payload = encode_generation(state.layout.generation) + encode_payload(Kind.GRANT, grant)
        self._environment.send(get_worker_name(worker), payload)
