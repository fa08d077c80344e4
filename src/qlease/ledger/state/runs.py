"""Starts, extends and ends the runs of a shard's programs.

A run is one epoch of a program: a lease that is bound to the incarnations of its workers. It starts when the program
is placed and all of those workers are present. It ends when its last operation commits, or by a rollback, which starts
the next run from the committed results. A rollback follows a reported fault, a worker's new incarnation, a new
placement, or a timeout that the periodic sweep finds. The sweep also extends the leases of the other runs. Executions
that are added after the last operation get a run of their own.

From protocol version 10 on, lag ends only the runs that P5 needs to end: those with an overdue pair, and those whose
controller may have an overdue herald that the shard lacks. Whatever the sweeps' timeouts, each join first expires the
pairs that have reached their limit, so no later entry consumes one. See journal/final-by-construction.md.

Every run costs the leader time, so a congested one limits their number. A program that finds no capacity is *deferred*,
and a later sweep starts it.
"""

import functools
import math
from collections import Counter
from typing import Literal

import msgspec

from qlease.ledger.finality import REPORT_TIMEOUT_NS
from qlease.ledger.state.commands import Sweep
from qlease.ledger.state.joining import CommitOrder, ReportJoiner
from qlease.ledger.state.layouts import ShardLayouts
from qlease.ledger.state.program import Program
from qlease.ledger.state.program_registry import ProgramRegistry
from qlease.ledger.state.records import ShardRecord, WorkerRecord
from qlease.model.placement_check import describe_placement_defect, format_placement_error
from qlease.model.program import ProgramState
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.ledger_api import PlaceProgram
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS, compute_deadline_window, compute_lease_window
from qlease.protocol.versions import RELEASE_0_8_VERSION

SWEEP_INTERVAL_NS = 25 * MILLISECOND
# A leader sweeps every `MAX_REPORT_INTERVAL_NS` while it holds a program, so a gap of this length is an outage.
MIN_OUTAGE_NS = 5 * SECOND
POOL_JOIN_INTERVAL_NS = 10 * MILLISECOND
# A run without progress has lost a message. The timeout doubles each time, in case the run is only slow.
STALL_TIMEOUT_NS = 5 * SECOND
REMEMBERED_INCARNATION_COUNT = 8
MAX_STARTS_PER_SWEEP = 8
# Encoding a page takes 1 to 8 ms. A starved leader that stores one of every run in one entry is taken for dead.
MAX_PAGED_PROGRAMS_PER_SWEEP = 8
# A worker that has not stopped the last run may be lost. A restart waits for it this fraction of the report timeout.
RESTART_DELAY_DIVISOR = 3
# After its second failed run without a result, a program waits this long for the next. The wait then doubles.
MIN_BACKOFF_NS = 100 * MILLISECOND
MAX_BACKOFF_DOUBLING_COUNT = 4
# A program of at most this many operations is never deferred by a limit on runs or pages.
MAX_EXEMPT_OPERATION_COUNT = 256
# Releases up to 0.5.0 logged larger values, whose sum with a lifetime and a timestamp overflows int64.
_MAX_REPORT_TIMEOUT_US = 2**62

RollbackCause = Literal["fault", "worker_change", "late_report", "overdue_attempt", "stall", "move", "map_change"]


class RunController:
    """Adds the workers whose runs changed to `changed_workers`, and the runs with more leases to `extended_runs`."""

    def __init__(
        self,
        record: ShardRecord,
        layouts: ShardLayouts,
        shard: int,
        registry: ProgramRegistry,
        joiner: ReportJoiner,
        changed_workers: set[int],
        extended_runs: set[int],
    ) -> None:
        self._record = record
        self._layouts = layouts
        self._layout, self._testbed = layouts.get_view(1)
        self._shard = shard
        self._registry = registry
        self._joiner = joiner
        self._live_runs = joiner.live_runs
        self._changed_workers = changed_workers
        self._extended_runs = extended_runs
        self._is_pooling = self._layout.settings.is_pooling
        # Under `reserve-after-herald` an entry has too few rows to pay for a join.
        self._join_interval_us = self._scale_to_us(POOL_JOIN_INTERVAL_NS) if self._is_pooling else 0
        # Set only between `request_sweep` and the end of its entry.
        self._early_timeout_us: int | None = None
        self._page_limit: int | None = None
        self._set_timeouts()

    @property
    def next_run(self) -> int:
        return self._record.run_count * self._layout.shard_count + self._shard

    @property
    def final_margin_us(self) -> int:
        """How long after its expiry a pair may be live. Only a declared round trip can make that exceed P5's second."""
        testbed = self._layouts.get_device_view().testbed
        return max(testbed.scale_host_duration(SECOND) // 1000, self._report_timeout_us - testbed.lifetime_ns // 1000)

    @property
    def _is_release_0_8(self) -> bool:
        return self._layouts.get_device_view().layout.protocol_version >= RELEASE_0_8_VERSION

    def get_incarnation(self, worker: int) -> int:
        return self._record.workers[worker].incarnation if worker in self._record.workers else 0

    def is_deferred(self, program: Program) -> bool:
        """Return whether `program` has no run, although it is placed and all of its workers are present."""
        if program.record.run is not None or not program.is_executing or not program.workers:
            return False
        # An added shard has no run numbers of its own until it has committed the map, and may lack its testbed.
        has_devices = (
            self._shard < self._layout.shard_count
            and self._layout.device_version == self._layouts.history.device_version
        )
        return has_devices and all(map(self.get_incarnation, program.workers))

    def begin_generation(self) -> None:
        """Revoke every run. Each worker starts again with the new layout, and its programs resume once all have."""
        record, self._layout = self._record, self._layouts.get_view(1).layout
        record.run_count = max(record.run_count, -(-self._layout.first_run // self._layout.shard_count))
        record.revision += 1
        for worker in record.workers.values():
            worker.incarnation = 0
        for program in self._registry.programs.values():
            self._roll_back(program, "map_change", should_defer=True)
            program.set_devices(*self._layouts.get_view(program.record.testbed_version))
            self._start_run(program)

    def start_term(self, report_timeout_us: int) -> None:
        self._record.report_timeout_us = report_timeout_us
        self._set_timeouts()
        for program in self._record.programs.values():
            program.history.unconfirmed_count = program.history.unconfirmed_count or 0

    def request_sweep(self, command: Sweep) -> None:
        self._record.run_limit = command.run_limit
        self._early_timeout_us, self._page_limit = min(command.timeout_us, self._report_timeout_us), command.page_limit
        if self._is_release_0_8:
            self._record.window_bytes = command.window_bytes or msgspec.UNSET

    def postpone_stalls(self, runs: list[int]) -> None:
        for run in self._live_runs.keys() & runs:
            self._live_runs[run].record.progress_us = self._record.time_us

    def finish_entry(self) -> None:
        """Join the entry's reports and sweep the programs, if either is due."""
        record, now_us = self._record, self._record.time_us
        early_timeout_us, self._early_timeout_us = self._early_timeout_us, None
        is_sweep_due = now_us - record.swept_us >= self._sweep_interval_us or early_timeout_us is not None
        if is_sweep_due or record.joining.faulted_runs or now_us - record.joining.joined_us >= self._join_interval_us:
            self.join_reports()
        if is_sweep_due:
            self._sweep_programs(now_us, early_timeout_us)

    def join_reports(self, reorder: CommitOrder | None = None) -> None:
        """Commit what the queued reports complete, and then roll back the runs that they fault."""
        joiner, now_us, is_backdating = self._joiner, self._record.time_us, not self._record.has_herald_numbers
        if joiner.has_reports:
            joiner.merge_reports(now_us, is_backdating)
            if self._expire_pairs_at_limit():
                joiner.merge_reports(now_us, is_backdating)
            for program in joiner.join_reports(now_us, reorder, self._record.report_timeout_us is None):
                self._record_commits(program, now_us)
        else:
            self._expire_pairs_at_limit()
        while self._joiner.defects:
            run, reason = self._joiner.defects.popitem()
            self.finish_program(self._live_runs[run], "failed", reason)
        faulted_runs = self._record.joining.faulted_runs
        for run in faulted_runs:
            if run in self._live_runs:
                self._fail_run(self._live_runs[run], "fault", should_defer=False)
        faulted_runs.clear()

    def place_program(self, program: Program, command: PlaceProgram) -> None:
        """Under protocol version 9, it is the leader that fails a program whose placement does not fit."""
        record = program.record
        if program.is_executing and command.version > record.placement_version:
            if self._is_release_0_8 and (
                defect := describe_placement_defect(program.compiled.demand, command.placement)
            ):
                self.finish_program(program, "failed", format_placement_error(defect))
                return
            record.placement_version, record.delay_allowance_ns = command.version, command.delay_allowance_ns
            if command.placement != record.placement:
                self._count_rollback(program, "move")
                if command.placement is None:
                    program.executions.record_suspension()
                self._end_run(program)
                if command.placement is not None and command.shot_correlation is not msgspec.UNSET:
                    program.executions.raise_correlation(command.shot_correlation)
                program.executions.record_placement(command.placement)
                program.set_placement(command.placement, self._record.time_us)
                self._start_run(program)

    def finish_program(self, program: Program, state: ProgramState, error: str | None = None) -> None:
        if program.record.finished_us is None:
            self._end_run(program)
            program.record.error = error
            program.finish(state, self._record.time_us)
            self._record.revision += 1

    def set_incarnation(self, worker: int, incarnation: int) -> None:
        record = self._record.workers.setdefault(worker, WorkerRecord())
        if incarnation == record.incarnation:
            return
        record.incarnation = incarnation
        if incarnation:
            record.sequences[incarnation] = record.sequences.pop(incarnation, 0)
            if len(record.sequences) > REMEMBERED_INCARNATION_COUNT:
                del record.sequences[oldest := next(iter(record.sequences))]
                record.listed_heralds.pop(oldest, None)
        self._record.revision += 1
        self._changed_workers.add(worker)
        # A start stores the last run's page. Beyond this budget, later sweeps start the runs.
        page_budget = 2 * MAX_PAGED_PROGRAMS_PER_SWEEP if self._layouts.has_controller else math.inf
        for program in self._registry.programs.values():
            if worker in program.workers:
                is_counted = self._layouts.has_controller and program.is_resuming
                needs_budget = _needs_page(program)
                self._roll_back(
                    program, None if is_counted else "worker_change", should_defer=needs_budget and not page_budget
                )
                page_budget -= needs_budget and program.record.run is not None

    def _expire_pairs_at_limit(self) -> bool:
        """Roll back the runs with a pair that has reached its limit. Return whether there were any."""
        if not self._is_release_0_8:
            return False
        now_us, margin_us = self._record.time_us, self.final_margin_us
        expired_pairs = self._joiner.attempts.remove_expired_attempts(now_us - margin_us)
        for run, pairs in sorted(expired_pairs.items()):
            program = self._live_runs[run]
            program.expire_pairs(pairs, now_us, program.history.testbed.lifetime_ns // 1000 + margin_us)
            self._fail_run(program, "overdue_attempt", should_defer=True)
        return bool(expired_pairs)

    def _set_timeouts(self) -> None:
        report_timeout_us = self._record.report_timeout_us or self._scale_to_us(REPORT_TIMEOUT_NS)
        self._report_timeout_us = min(report_timeout_us, _MAX_REPORT_TIMEOUT_US)
        self._joiner.attempts.timeout_us = self._testbed.lifetime_ns // 1000 + self._report_timeout_us
        # A leader that starts its term also proposes a `Sweep` with each batch.
        has_sweeps = self._record.report_timeout_us is not None
        self._sweep_interval_us = MAX_REPORT_INTERVAL_NS // 1000 if has_sweeps else self._scale_to_us(SWEEP_INTERVAL_NS)
        self.stall_timeout_us = self._report_timeout_us * STALL_TIMEOUT_NS // REPORT_TIMEOUT_NS

    def _scale_to_us(self, duration_ns: int) -> int:
        return self._testbed.scale(duration_ns) // 1000

    def _start_run(self, program: Program) -> None:
        """Lease a placed program if all of its workers are present and the shard has capacity for it."""
        if self.is_deferred(program):
            if not self._has_capacity(program, self._count_user_runs()):
                return
            run = self.next_run
            self._record.run_count += 1
            if self._layout.device_version > program.record.testbed_version:
                program.record.resumed_testbed_version = self._layout.device_version
            if self._is_release_0_8:
                program.executions.choose_seed(run, self.get_incarnation(program.workers[0]))
            self._joiner.add_run(run, program)
            program.start_run(run, self._record.time_us, self._compute_window(program, self._count_user_runs()))
        if program.is_executing:
            self._changed_workers.update(program.workers)

    def _has_capacity(self, program: Program, user_run_counts: Counter[str]) -> bool:
        """For a user without a run, each other user counts once, so that nobody's long programs exclude the others."""
        run_count = len(self._live_runs) if program.record.user in user_run_counts else len(user_run_counts)
        return (limit := self._record.run_limit) is None or run_count < limit or _is_exempt(program)

    def _start_deferred_runs(self, page_budget: float) -> None:
        """Prefer the users with the fewest runs, and then the oldest programs. A start stores the last run's page."""
        programs = list(filter(self._may_restart, filter(self.is_deferred, self._registry.programs.values())))
        for _ in programs[:MAX_STARTS_PER_SWEEP]:
            user_run_counts = self._count_user_runs()
            programs = [
                item
                for item in programs
                if item.record.run is None and self._has_capacity(item, user_run_counts)
                if page_budget > 0 or not _needs_page(item)
            ]
            if not programs:
                return
            run_counts = [user_run_counts[program.record.user] for program in programs]
            program = programs[run_counts.index(min(run_counts))]
            page_budget -= _needs_page(program)
            self._start_run(program)

    def _may_restart(self, program: Program) -> bool:
        if program.last_run is None:
            return True
        waited_us = self._record.time_us - program.waiting_since_us
        is_stopped = not program.last_run.open_workers or waited_us > self._report_timeout_us // RESTART_DELAY_DIVISOR
        return is_stopped and waited_us >= self._compute_backoff_us(program)

    def _compute_backoff_us(self, program: Program) -> int:
        if (doubling_count := (program.record.failed_run_count or 0) - 2) < 0:
            return 0
        backoff_ns = MIN_BACKOFF_NS << min(doubling_count, MAX_BACKOFF_DOUBLING_COUNT)
        return self._testbed.scale_host_duration(backoff_ns) // 1000

    def _count_user_runs(self) -> Counter[str]:
        return Counter(program.record.user for program in self._live_runs.values())

    def _compute_window(self, program: Program, user_run_counts: Counter[str]) -> int:
        settings, run_count = self._layout.settings, len(self._live_runs)
        window = compute_lease_window(settings, run_count, max(user_run_counts[program.record.user], 1))
        testbed = self._layouts.get_view(program.record.testbed_version).testbed
        return max(window, compute_deadline_window(settings, testbed, program.compiled.demand))

    def _end_run(self, program: Program, keeps_results: bool = False) -> None:
        if program.record.run is not None:
            self._joiner.remove_run(program.record.run)
            self._extended_runs.discard(program.record.run)
            self._changed_workers.update(program.workers)
            program.end_run(self._record.time_us, keeps_results)

    def _count_rollback(self, program: Program, cause: RollbackCause) -> None:
        if program.record.run is not None:
            program.record.rollback_count += 1
            if self._is_release_0_8:
                counters, name = self._record.counters, f"rollbacks_{cause}"
                counters[name] = counters.get(name, 0) + 1

    def _roll_back(self, program: Program, cause: RollbackCause | None, should_defer: bool = False) -> None:
        """`cause` is None if the previous rollback of `program` has counted this one too."""
        if cause is not None:
            self._count_rollback(program, cause)
        self._end_run(program, keeps_results=self._layouts.has_controller)
        if not should_defer:
            self._start_run(program)

    def _fail_run(self, program: Program, cause: RollbackCause, should_defer: bool) -> None:
        """Roll back after a fault or a timeout, which the next run may repeat."""
        if self._is_release_0_8:
            program.record.failed_run_count = (program.record.failed_run_count or 0) + 1
        self._roll_back(program, cause, should_defer or self._compute_backoff_us(program) > 0)

    def _record_commits(self, program: Program, now_us: int) -> None:
        record = program.record
        record.progress_us, record.stall_count, record.failed_run_count = now_us, 0, msgspec.UNSET
        if record.progress.committed_count == program.progress.total_count:
            self._end_run(program)
            if program.add_executions(now_us):
                self._start_run(program)
                return
            record.operations_finished_us = now_us
            self._record.revision += 1
            if not program.compiled.shots:
                self.finish_program(program, "completed")

    def _find_late_workers(self, oldest_us: int) -> set[int]:
        return {index for index, worker in self._record.workers.items() if worker.complete_us < oldest_us}

    def _sweep_programs(self, now_us: int, early_timeout_us: int | None) -> None:
        if self._record.has_herald_numbers and now_us - self._record.swept_us > MIN_OUTAGE_NS // 1000:
            self._record.resumed_us = now_us
        self._record.swept_us, report_timeout_us = now_us, early_timeout_us or self._report_timeout_us
        # The leader's timeouts include the devices' lifetime, and each run's own replaces it.
        device_lifetime_us = self._layouts.get_device_view().testbed.lifetime_ns // 1000
        margin_us = early_timeout_us - device_lifetime_us if early_timeout_us else self._report_timeout_us
        overdue_pairs, used_runs = self._joiner.attempts.remove_overdue_attempts(now_us, margin_us)
        find_late_workers, is_release_0_8 = functools.cache(self._find_late_workers), self._is_release_0_8
        confirmed_us = self._record.confirmed_herald_us or {}
        # Older logs must replay as they were written.
        user_run_counts, is_format4 = self._count_user_runs(), self._record.run_limit is not None
        page_budget = MAX_PAGED_PROGRAMS_PER_SWEEP if self._layouts.has_controller else math.inf
        # An entry without a `Sweep` sweeps only after a stall.
        page_limit = self._page_limit if early_timeout_us else 0 if self._record.report_timeout_us else None
        if has_page_limit := is_release_0_8 and page_limit is not None:
            page_budget = page_limit or 0
        for program in list(self._registry.programs.values()):
            record = program.record
            if (run := record.run) is not None:
                lifetime_us = program.history.testbed.lifetime_ns // 1000
                if run in overdue_pairs or self._is_pooling:
                    program.expire_pairs(overdue_pairs.get(run), now_us, lifetime_us + margin_us)
                oldest_us = now_us - report_timeout_us + max(device_lifetime_us - lifetime_us, 0)
                is_late = record.runs[run].started_us < oldest_us
                # An overdue pair may have been used by any worker whose reports lag. Otherwise only heralds matter.
                if is_release_0_8 and run not in overdue_pairs:
                    is_late = is_late and program.controller in find_late_workers(oldest_us)
                    is_late = is_late and confirmed_us.get(program.controller, 0) < oldest_us
                else:
                    is_late = is_late and not find_late_workers(oldest_us).isdisjoint(program.workers)
                is_stalled = now_us - record.progress_us > self.stall_timeout_us << record.stall_count
                record.stall_count += is_stalled
                if run in used_runs or is_stalled or is_late:
                    cause: RollbackCause = "late_report" if is_late else "stall" if is_stalled else "overdue_attempt"
                    self._fail_run(program, cause, should_defer=is_format4)
                elif not program.is_fully_leased and program.extend_lease(
                    self._compute_window(program, user_run_counts)
                ):
                    self._extended_runs.add(run)
            if page_budget and (record.history.results or record.history.pairs):
                page_budget -= program.history.store_full_pages(is_final=is_format4 and not program.is_executing)
            self._registry.store_if_closed(program, now_us)
        self._start_deferred_runs(page_budget if has_page_limit else math.inf)


def _needs_page(program: Program) -> bool:
    return bool(program.record.history.results) and not _is_exempt(program)


def _is_exempt(program: Program) -> bool:
    return program.progress.total_count <= MAX_EXEMPT_OPERATION_COUNT or program.compiled.demand.deadline_s is not None
