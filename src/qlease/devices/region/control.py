"""The controller: it computes the schedule a lookahead before the clock, and owns the pairs of every link."""

from collections.abc import Callable
from itertools import chain
from typing import Final

import numpy as np
import zstandard

from qlease.devices.host import DeviceHost, Run
from qlease.devices.kernel.loading import load_plan
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.tables import RESERVATION_ROW, Records
from qlease.devices.messages import SchedulePart
from qlease.devices.open_report import ROW_TYPE
from qlease.devices.region import tracing
from qlease.devices.region.grouping import group_rows, select_rows
from qlease.model.time_units import MILLISECOND
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import AbortReport, ReadyReport, RunPlan

# About 10 ms of work, after which a turn's messages leave.
MAX_EVENTS_PER_TURN: Final = 32_768
# A worker with real-time priority would otherwise starve the other processes of a one-core host, such as a tunnel's.
MAX_BUSY_FRACTION: Final = 0.85
MAX_LOADING_NS: Final = 5 * MILLISECOND


class Controller:
    """A run starts once each of its executors has, so that none gets a step or a bit of a run that it does not know."""

    def __init__(self, host: DeviceHost, send_part: Callable[[int, SchedulePart], None]) -> None:
        self._host = host
        self._events = host.events
        self._send_part = send_part
        self._pacing = host.pacing
        self._herald_count = self._pause_ns = self._rested_ns = 0
        self._compressor = zstandard.ZstdCompressor(level=1)
        seed = host.random.getrandbits(64)
        self.scheduler = Scheduler(
            host.testbed, host.layout.settings, host.layout.processor_workers, seed, host.is_tracing
        )
        # By run: its executors, and until it starts, its plan and the executors that are not ready.
        self._executors: dict[int, set[int]] = {}
        self._waiting: dict[int, tuple[RunPlan, set[int]]] = {}
        # In their order, the waiting runs that are ready.
        self._startable: dict[int, None] = {}

    def take_load(self) -> tuple[int, int]:
        """Return the number of heralds since the last call, and for how long the testbed has paused."""
        load, self._herald_count, self._pause_ns = (self._herald_count, self._pause_ns), 0, 0
        return load

    def add_run(self, plan: RunPlan) -> None:
        processors = chain(plan.placement.processors, *chain.from_iterable(plan.placement.routes))
        self._executors[plan.run] = workers = {self._host.layout.processor_workers[index] for index in processors}
        self._waiting[plan.run] = (plan, set(workers))

    def record_ready(self, run: int, worker: int) -> None:
        if run in self._waiting:
            self._waiting[run][1].discard(worker)
            self._queue_if_ready(self._host.runs[run])

    def resume_runs(self) -> None:
        for number in list(self._waiting):
            self._queue_if_ready(self._host.runs[number])

    def apply_lease(self, run: Run) -> None:
        if run.number not in self._waiting:
            self.scheduler.set_lease(run.lease, self._events.real_ns + self._compute_lead_ns(run))

    def stop_run(self, run: int) -> None:
        del self._executors[run]
        self._startable.pop(run, None)
        if self._waiting.pop(run, None) is None:
            self.scheduler.stop_run(run)

    def fault_runs(self, worker: int) -> None:
        """Roll back the runs whose steps an earlier process of `worker` may have lost."""
        for number, workers in list(self._executors.items()):
            if worker in workers and number not in self._waiting:
                self._host.fault_run(self._host.runs[number])

    def get_next_due_ns(self) -> int:
        """Return the network time of the next turn, which computes one tick of the schedule."""
        due_ns = self.scheduler.next_event_ns - self._pacing.lookahead_ns + self._pacing.tick_ns
        return max(self._events.real_ns if self._startable else due_ns, self._rested_ns)

    def advance(self) -> None:
        if self._events.real_ns >= self._rested_ns:
            self._run_turn()

    def record_turn(self, busy_ns: int) -> None:
        """Take the duration of a turn of the worker that has just ended."""
        self._rested_ns = max(self._rested_ns, self._events.real_ns) + round(busy_ns * (1 / MAX_BUSY_FRACTION - 1))

    def _run_turn(self) -> None:
        host, events = self._host, self._events
        self._start_runs()
        if self.scheduler.next_event_ns + self._pacing.tick_ns > self._get_horizon_ns():
            return
        for session in host.sessions.values():
            if not self._is_leased(session.expires_ns):
                for number in sorted((session.leased_runs & host.runs.keys()) - self._waiting.keys()):
                    host.fault_run(host.runs[number])
        earliest_ns = events.real_ns + self._pacing.pause_lead_ns
        self._pause_ns += self.scheduler.advance(earliest_ns, self._get_horizon_ns(), MAX_EVENTS_PER_TURN)
        schedule = self.scheduler.take_schedule()
        self._herald_count += len(schedule.heralds)
        self._report_heralds(schedule.heralds)
        if host.is_tracing:
            tracing.trace_schedule(host, schedule)
        self._send_schedule(schedule)
        for number in self.scheduler.take_faulted_runs():
            host.fault_run(host.runs[number])

    def _get_horizon_ns(self) -> int:
        return self._events.real_ns + self._pacing.lookahead_ns

    def _is_leased(self, expires_ns: int) -> bool:
        """Return whether a lease covers every birth up to the horizon."""
        return self._get_horizon_ns() - self._events.offset_ns < expires_ns

    def _compute_lead_ns(self, run: Run) -> int:
        """A rollback may show a path that is slower than measured."""
        return self._pacing.lookahead_ns if run.epoch else self._pacing.pause_lead_ns

    def _queue_if_ready(self, run: Run) -> None:
        _, missing_workers = self._waiting[run.number]
        if not missing_workers and self._is_leased(run.session.expires_ns):
            self._startable[run.number] = None

    def _start_runs(self) -> None:
        """Load plans for a part of a turn. Many at once would delay the reports until all runs are rolled back."""
        host, end_ns = self._host, self._host.timeline.now_ns + MAX_LOADING_NS
        while self._startable and host.timeline.now_ns < end_ns:
            run = host.runs[next(iter(self._startable))]
            del self._startable[run.number]
            plan, _ = self._waiting.pop(run.number)
            self.scheduler.start_run(
                load_plan(host.testbed, host.layout.settings, plan),
                run.lease,
                self._events.real_ns + self._compute_lead_ns(run),
            )
            self._events.read_clock()

    def _report_heralds(self, records: Records) -> None:
        host, offset_ns = self._host, self._events.offset_ns
        if not host.copier.pending:
            host.trace_count = 0
        if (is_reservation := records["kind"] == RESERVATION_ROW).any():
            for run, key, position, sequence in records[["run", "key", "position", "sequence"]][
                is_reservation
            ].tolist():
                host.runs[run].session.report.ready_ends.append(ReadyReport(run, key, pair=(position // 2, sequence)))
            records = select_rows(records, ~is_reservation)
        for shard, group in group_rows(records, records["run"] % host.layout.shard_count):
            session, is_abort = host.sessions[shard], group["kind"] == RowKind.ABORT
            session.latest_ns = max(session.latest_ns, last_ns := int(group["time_ns"][-1]) - offset_ns)
            if is_abort.any():
                session.report.aborts += [
                    AbortReport(*row) for row in group[["run", "key", "value"]][is_abort].tolist()
                ]
                if not len(group := select_rows(group, ~is_abort)):
                    continue
            rows = np.zeros(len(group), ROW_TYPE)
            for field in ("run", "key", "kind", "position", "link", "sequence"):
                rows[field] = group[field]
            rows["time_us"] = (group["time_ns"] - offset_ns) // 1000
            number, encoded = session.next_herald_number, rows.tobytes()
            session.next_herald_number += len(rows)
            host.copier.add_herald(session, shard, session.identity, number, encoded, last_ns // 1000)
            session.report.add_herald(number, encoded)

    def _send_schedule(self, schedule: Schedule) -> None:
        steps, local_rows = (dict(group_rows(rows, rows["worker"])) for rows in (schedule.steps, schedule.locals))
        real_ns, clock_ns = self._events.real_ns, self._events.real_ns - self._events.offset_ns
        for worker in sorted(steps.keys() | local_rows.keys()):
            contents = [rows[worker].tobytes() if worker in rows else b"" for rows in (steps, local_rows)]
            if worker != self._host.layout.controller:
                contents = list(map(self._compressor.compress, contents))
            self._send_part(worker, SchedulePart(real_ns, clock_ns, *contents))
