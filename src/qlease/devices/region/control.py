"""A controller: it computes the schedule of its runs a lookahead before the clock, and owns their pairs."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Final, Generic, TypeVar

from msgspec.structs import replace

from qlease.devices.backpressure import CreditAccounts, RelayQueue, TurnLimit
from qlease.devices.herald_copier import HeraldCopier
from qlease.devices.host import DeviceHost, Run
from qlease.devices.kernel.loading import load_plan_in_steps
from qlease.devices.kernel.plan_check import check_routes
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.tables import NEVER_NS, RESERVATION_ROW, Records
from qlease.devices.load_queue import LoadQueue
from qlease.devices.messages import BackbonePart, ChannelMessage, RunReady, SchedulePart, Window
from qlease.devices.pacing import BACKLOG_TURN_COUNT, MAX_LEAD_STALL_NS
from qlease.devices.region import tracing
from qlease.devices.region.grouping import NO_ROWS, pack_groups, select_rows
from qlease.devices.region.reporting import report_heralds
from qlease.model.steps import Steps
from qlease.protocol.reports import ReadyReport, RunPlan

# A worker with real-time priority would otherwise starve the other processes of a one-core host, such as a tunnel's.
MAX_BUSY_FRACTION: Final = 0.85

SchedulerT = TypeVar("SchedulerT", bound=Scheduler, covariant=True)


@dataclass(slots=True)
class WaitingRun:
    """A run that has not started. It may from network time `ready_ns`, once no worker is missing."""

    plan: RunPlan
    missing_workers: set[int]
    ready_ns: int = 0


class Controller(Generic[SchedulerT]):
    """A run starts once each of its executors has, so that none gets a step or a bit of a run that it does not know.

    A run's *children* are those of its workers that this one sends steps to.
    """

    def __init__(
        self,
        host: DeviceHost,
        worker: int,
        send_message: Callable[[int, ChannelMessage], None],
        scheduler_type: type[SchedulerT],
    ) -> None:
        self._host = host
        self._worker = worker
        self._worker_count = host.layout.worker_count
        self._events = host.events
        self._send_message = send_message
        self._pacing = host.pacing
        self._credits = CreditAccounts(host.events, host.pacing.max_wait_ns)
        self._turn_limit = TurnLimit()
        self._relay_queue = RelayQueue(host.events)
        # The declared time that the last turn covered, and whether a child has fallen behind since.
        self._span_ns = 1
        self._is_child_behind = False
        # When the present wait for credits times out.
        self._credit_timeout_ns = NEVER_NS
        self._herald_count = self._pause_ns = self._idle_until_ns = self._turn_start_ns = 0
        seed = host.random.getrandbits(64)
        self.scheduler = scheduler_type(
            host.testbed, host.layout.settings, host.layout.processor_workers, seed, host.is_tracing
        )
        self.copier = HeraldCopier(host, worker)
        self._children: dict[int, set[int]] = {}
        self._waiting: dict[int, WaitingRun] = {}
        # The waiting runs that are ready.
        self._loads = LoadQueue(host)
        # Those that are ready, but whose shard's leases have expired.
        self._unleased_runs: dict[int, None] = {}
        self._started: set[int] = set()

    @property
    def turn_ns(self) -> int:
        return self._turn_limit.turn_ns

    def list_busy_runs(self) -> list[int]:
        """Return the runs that are right to have no new result."""
        return [*self.scheduler.list_busy_runs(self._events.real_ns), *self._loads]

    def measure_load_wait_ns(self) -> int:
        return self._loads.measure_wait_ns()

    def take_load(self) -> tuple[int, int]:
        """Return the number of heralds since the last call, and for how long the testbed has paused."""
        load, self._herald_count, self._pause_ns = (self._herald_count, self._pause_ns), 0, 0
        return load

    def add_run(self, plan: RunPlan) -> None:
        layout, processors = self._host.layout, plan.placement.collect_processors()
        workers = layout.list_run_workers(processors)
        children = {worker for worker in workers if layout.parent_workers.get(worker) == self._worker}
        children |= {self._worker}.intersection(layout.processor_workers[index] for index in processors)
        self._children[plan.run], self._waiting[plan.run] = children, WaitingRun(plan, set(children))

    def record_ready(self, worker: int, message: RunReady) -> None:
        if (waiting := self._waiting.get(message.run)) is not None:
            waiting.missing_workers.discard(worker)
            waiting.ready_ns = max(waiting.ready_ns, message.time_ns)
            self._queue_if_ready(self._host.runs[message.run])

    def return_credits(self, worker: int, parts: list[SchedulePart], window: Window, round_trip_ns: int) -> None:
        """Take the `parts` that a child has processed, and its window."""
        round_trip_ns += self.copier.latency.round_trip_ns
        self._credits.set_window(worker, window.row_count, round_trip_ns)
        if parts:
            self._pacing.record_turn(window.turn_ns, is_child=True)
            self._is_child_behind |= window.turn_ns > self._pacing.tick_ns
        for part in parts:
            self._credits.remove_part(worker, part)

    def resume_runs(self) -> None:
        numbers, self._unleased_runs = self._unleased_runs, {}
        for number in numbers:
            self._queue_if_ready(self._host.runs[number])

    def apply_lease(self, run: Run) -> None:
        if run.number in self._started:
            self.scheduler.set_lease(run.lease, self._prepare_input(run))

    def stop_run(self, run: int) -> None:
        del self._children[run]
        self._loads.remove_run(run)
        self._waiting.pop(run, None)
        self._unleased_runs.pop(run, None)
        self._started.discard(run)
        # The tasks of a stop are due at the kernel's time. If that were long ago, the next turn would pause as long.
        self.scheduler.skip_idle_time(min(self._events.real_ns + self._pacing.pause_lead_ns, self._get_limit_ns()))
        self.scheduler.stop_run(run)

    def handle_restart(self, worker: int) -> None:
        """Roll back the runs whose steps an earlier process of `worker` may have lost, and await it for the others."""
        self._credits.remove_worker(worker)
        for number in [number for number, children in self._children.items() if worker in children]:
            if number in self._waiting:
                self._waiting[number].missing_workers.add(worker)
                self._loads.remove_run(number)
                self.scheduler.stop_run(number)
            else:
                self._host.fault_run(self._host.runs[number], "peer_restart")

    def run_timers(self) -> None:
        """The worker calls this periodically."""

    def get_next_due_ns(self) -> int:
        """Return the network time of the next turn."""
        if self.is_awaiting_receipts():
            return NEVER_NS
        return max(self._events.real_ns if self._loads else self._get_turn_due_ns(), self._idle_until_ns)

    def advance(self) -> None:
        if self._events.real_ns >= self._idle_until_ns and not self.is_awaiting_receipts():
            self._run_turn()

    def is_awaiting_receipts(self) -> bool:
        """Return whether another turn would delay the steps of an earlier one, or add to the load of late relays."""
        return self.copier.is_receipt_due(self._turn_limit.last_turn_ns)

    def record_turn(self, busy_ns: int) -> None:
        """Take the duration of a turn of the worker that has just ended."""
        self._relay_queue.busy_ns += busy_ns
        # A longer turn has included a pause of the host.
        idle_ns = round(min(busy_ns, self._pacing.max_wait_ns) * (1 / MAX_BUSY_FRACTION - 1))
        self._idle_until_ns = max(self._idle_until_ns, self._events.real_ns) + idle_ns

    def _run_turn(self) -> None:
        host, events = self._host, self._events
        self._loads.run_steps(self.turn_ns)
        if self._get_turn_due_ns() > events.real_ns:
            return
        for session in host.sessions.values():
            if not self._is_leased(session.expires_ns):
                for number in sorted(self._started.intersection(session.leases)):
                    host.fault_run(host.runs[number], "lease_expired")
        start_ns, (earliest_ns, horizon_ns) = events.real_ns, self._choose_interval()
        slack_ns = max(earliest_ns, self.scheduler.next_event_ns) - start_ns - self._pacing.lead_ns
        pause_ns = self.scheduler.advance(earliest_ns, horizon_ns, self._turn_limit.compute_event_count(slack_ns))
        # A wait for credits that ends by its timeout shows a stalled child, which fewer programs would not help.
        self._pause_ns += pause_ns if start_ns < self._credit_timeout_ns else 0
        self._credit_timeout_ns = NEVER_NS
        schedule, event_count = self.scheduler.take_schedule(), self.scheduler.take_event_count()
        events.read_clock()
        kernel_ns = events.real_ns - start_ns
        self._herald_count += len(schedule.heralds)
        self._report_heralds(schedule.heralds, start_ns - events.offset_ns)
        if host.is_tracing:
            traces = tracing.predict_heralds(host, schedule.heralds, self.scheduler.pause_ns)
            self.copier.call_when_stored(partial(tracing.trace_heralds, host, traces))
            tracing.trace_slots(host, schedule.slots)
        self._send_schedule(schedule)
        for number in self.scheduler.take_faulted_runs():
            host.fault_run(host.runs[number], "attempt_limit")
        events.read_clock()
        if len(schedule.heralds):
            self.copier.call_when_stored(self._relay_queue.start_measurement())
        self._turn_limit.record_turn(event_count, kernel_ns, events.real_ns - start_ns)

    def _choose_interval(self) -> tuple[int, int]:
        """Return the earliest declared time of this turn's events, and the latest that the credits allow.

        A child that is behind cannot take the further rows of a longer lookahead, so it gets its lead from a pause.
        """
        pacing, credit = self._pacing, self._credits.compute_credit(self._pacing.tick_ns)
        pacing.record_turn(self._turn_limit.turn_ns)
        pacing.record_turn(self._relay_queue.queue_ns, is_child=True)
        self._is_child_behind |= max(self._turn_limit.turn_ns, self._relay_queue.queue_ns) > pacing.tick_ns
        # The steps leave after this turn, and their heralds' receipts can wait for the next.
        turn_ns = max(self._turn_limit.turn_ns, min(self._turn_limit.last_turn_ns, MAX_LEAD_STALL_NS))
        # A turn that covered less than the time until the next would pause the links, however few its events are.
        interval_ns, self._turn_start_ns = self._events.real_ns - self._turn_start_ns, self._events.real_ns
        span_ns = max(pacing.tick_ns, min(2 * interval_ns, BACKLOG_TURN_COUNT * self._turn_limit.turn_ns))
        lead_ns = pacing.allow_lead(pacing.lead_ns + 2 * turn_ns, span_ns)
        max_lead_ns = max(pacing.lookahead_ns - span_ns, lead_ns)
        if self._is_child_behind or credit.span_ns < pacing.tick_ns:
            lead_ns = max(lead_ns, pacing.pause_lead_ns + pacing.backlog_ns) if credit.span_ns else NEVER_NS
        lead_ns = max(min(lead_ns, max_lead_ns), pacing.pause_lead_ns)
        earliest_ns = self._events.real_ns + lead_ns
        start_ns = max(earliest_ns, self.scheduler.next_event_ns)
        horizon_ns = min(self._get_horizon_ns(), start_ns + credit.span_ns - 1)
        self._span_ns, self._is_child_behind = max(horizon_ns - start_ns, pacing.min_tick_ns, 1), False
        if credit.span_ns:
            self._credits.begin_turn()
        return earliest_ns, horizon_ns

    def _get_turn_due_ns(self) -> int:
        """Return when the horizon is one tick beyond the next event, and every child has credits."""
        pacing, end_ns = self._pacing, self.scheduler.next_event_ns + self._pacing.tick_ns
        if end_ns > self._get_limit_ns():
            return NEVER_NS
        if (due_ns := end_ns - pacing.lookahead_ns) > self._events.real_ns:
            return due_ns
        if (credit := self._credits.compute_credit(pacing.tick_ns)).span_ns:
            return due_ns
        self._is_child_behind, self._credit_timeout_ns = True, credit.expires_ns
        return credit.expires_ns

    def _get_limit_ns(self) -> int:
        """Return the network time beyond which events depend on a message that has not arrived."""
        return NEVER_NS

    def _get_horizon_ns(self) -> int:
        return min(self._events.real_ns + self._pacing.lookahead_ns, self._get_limit_ns())

    def _is_leased(self, expires_ns: int) -> bool:
        """Return whether a lease covers the births up to the horizon, without the part that a slow network adds."""
        horizon_ns = min(self._get_horizon_ns(), self._events.real_ns + self._pacing.max_wait_ns)
        return horizon_ns - self._events.offset_ns < expires_ns

    def _prepare_input(self, run: Run) -> int:
        """Return the network time of an input to `run`. A rollback may show a path that is slower than measured.

        The kernel first pauses for a stall that has passed its events, since a later pause would delay the input too.
        """
        self.scheduler.pause_until(self._events.real_ns)
        return self._events.real_ns + (self._pacing.lookahead_ns if run.epoch else self._pacing.pause_lead_ns)

    def _queue_if_ready(self, run: Run) -> None:
        waiting = self._waiting[run.number]
        if waiting.missing_workers or run.number in self._loads:
            return
        self._unleased_runs.pop(run.number, None)
        if not self._is_leased(run.session.expires_ns):
            self._unleased_runs[run.number] = None
        else:
            self._loads.add_load(waiting.plan, self._start_run(run.number))

    def _start_run(self, number: int) -> Steps[None]:
        """The run counts as waiting until it is loaded, so that a restart of its executor only delays it."""
        host, run, waiting = self._host, self._host.runs[number], self._waiting[number]

        def get_start_ns() -> int:
            return max(self._prepare_input(run), waiting.ready_ns)

        yield from check_routes(waiting.plan)
        tables = yield from load_plan_in_steps(host.testbed, host.layout.settings, waiting.plan)
        yield from self.scheduler.load_run(tables, number, get_start_ns)
        del self._waiting[number]
        self._started.add(number)
        self.scheduler.set_lease(run.lease, get_start_ns())

    def _report_heralds(self, records: Records, start_ns: int) -> None:
        reservations = []
        if self._host.layout.settings.is_pooling:
            is_reservation = records["kind"] == RESERVATION_ROW
            reservations = records[["run", "key", "position", "sequence"]][is_reservation].tolist()
            records = select_rows(records, ~is_reservation)
        copies = report_heralds(self._host, records) if len(records) else []
        for run, key, position, sequence in reservations:
            self._host.runs[run].session.add_reservation(ReadyReport(run, key, pair=(position // 2, sequence)))
        if copies:
            self.copier.add_batch(copies, start_ns)

    def _send_schedule(self, schedule: Schedule) -> None:
        real_ns = self._events.real_ns
        self._send_rows(real_ns, real_ns - self._events.offset_ns, schedule.steps, schedule.locals)

    def _send_rows(self, time_ns: int, clock_ns: int, steps: Records, local_rows: Records) -> None:
        for worker, part in self._build_parts(time_ns, clock_ns, steps, local_rows):
            self._send_part(worker, part)

    def _build_parts(
        self, time_ns: int, clock_ns: int, steps: Records, local_rows: Records
    ) -> Iterator[tuple[int, SchedulePart]]:
        """Yield each executor with its rows. The first two arguments are those of `SchedulePart`."""
        worker_count = self._worker_count
        step_blocks, local_blocks = (pack_groups(rows, rows["worker"], worker_count) for rows in (steps, local_rows))
        for worker in sorted(step_blocks.keys() | local_blocks.keys()):
            part = SchedulePart(time_ns, clock_ns, step_blocks.get(worker, NO_ROWS), local_blocks.get(worker, NO_ROWS))
            yield worker, part

    def _send_part(self, worker: int, part: SchedulePart | BackbonePart) -> None:
        self._credits.add_part(worker, part, self._span_ns)
        self._send_when_stored(worker, part, self._credits)

    def _send_when_stored(self, worker: int, part: SchedulePart | BackbonePart, credits: CreditAccounts) -> None:
        """No other worker learns of a pair before its herald is stored. A region needs the backbone's time anyway."""

        def send_part(are_heralds_stored: bool) -> None:
            if are_heralds_stored:
                self._send_message(worker, part)
                return
            credits.remove_part(worker, part)
            if isinstance(part, BackbonePart):
                self._send_message(worker, replace(part, steps=NO_ROWS, locals=NO_ROWS))

        self.copier.call_when_stored(send_part)
