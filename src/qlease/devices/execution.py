"""Walks one part of a program's graph on one processor, in declared time."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from functools import partial
from heapq import heappop, heappush

from qlease.devices.frame_tracker import REBUILT
from qlease.devices.host import DeviceHost, Run
from qlease.devices.messages import FrameValue, MeasuredNotice, Signal
from qlease.devices.row_table import IRREGULAR, RECORD, allocate_records, fill_block
from qlease.devices.trace import LocalTrace
from qlease.model.frame import FIRST_X, FIRST_Z, SECOND_X, SECOND_Z
from qlease.model.part_graph import REMOTE, Role, decode_part_graph
from qlease.model.time_units import MICROSECOND, MILLISECOND
from qlease.protocol.reports import FrameReport, PartPlan, RunPlan

# One event runs at most this many operations, which keeps other programs' corrections on time.
MAX_OPERATIONS_PER_EVENT = 256
# Starting a remote operation counts as this many.
REMOTE_OPERATION_COST = 8
# The most by which slack may move an operation's deadline. It bounds how long the operation can be overtaken.
MAX_SLACK_NS = 200 * MILLISECOND
# Under load, a step of the nominal path takes about this many times as long.
SLACK_FACTOR = 6
# Every bit that a local operation needs is measured before it is ready. It is lost this long after a lifetime.
FRAME_TIMEOUT_NS = 250 * MILLISECOND
# The time allowed for rebuilding the frame, for each operation of an execution.
REBUILD_TIMEOUT_NS = 20 * MICROSECOND

_FINISHES_IN_EVENT = Role.FLIPS | Role.ENTERS_FRAME | Role.DELAYS
_LISTS_SUCCESSORS = IRREGULAR | Role.SIGNALS
_RECORD_BYTES = RECORD.size
_unpack_record = RECORD.unpack_from

# (execution, index, number, kind, time since which it is ready)
RemoteStarter = Callable[["PartExecution", int, int, int, int], None]


class PartExecution:
    """Fires each leased operation when its predecessors in this part are done.

    An *index* is `execution * row count + row`. `start_remote` takes over a remote operation, and is to call
    `complete_if_deferred` at its measurement, and if that declines, `complete` at its correction.
    """

    def __init__(self, host: DeviceHost, run: Run, plan: RunPlan, part: PartPlan, start_remote: RemoteStarter) -> None:
        self.run = run
        self._host = host
        self._events = host.events
        self._start_remote = start_remote
        self._processor = run.processors[part.part]
        spec = host.testbed.processors[self._processor]
        self._durations_ns = (spec.gate_duration_ns, spec.measurement_duration_ns)
        self._delay_ns = spec.one_way_delay_ns
        self._max_slack_ns = host.testbed.scale(MAX_SLACK_NS)
        self._graph = graph = decode_part_graph(part.graph)
        self._operations = graph.operations.cast("i")
        self._roles = graph.roles
        self._defers_corrections = graph.defers_corrections
        self._row_count = len(self._operations)
        self._records = allocate_records(self._row_count)
        self._index_count = self._row_count * plan.executions
        self._execution_path_ns = plan.execution_path_ns
        # By index: when the last predecessor so far finished, and how many are missing if that is more than one.
        self._waiting_times_ns: dict[int, int] = {}
        self._missing_counts: dict[int, int] = {}
        self._ready: list[tuple[int, int]] = []
        self._unleased: list[tuple[int, int, int]] = []
        self._rank_limit = 0
        # By number: the frame's values that came before their operations, and the (index, time) of those that wait.
        self._frame_values: dict[int, FrameValue] = {}
        self._awaiting_frame: dict[int, tuple[int, int]] = {}
        # By index, the remaining paths of the remote operations that have started and not measured.
        self._open_paths_ns: dict[int, int] = {}
        self._is_resume_scheduled = False
        start_ns = host.events.real_ns + host.pacing.min_lead_ns
        host.timeline.run_in_chunks(partial(self._count_arrivals, start_ns), part.arrivals)
        if plan.epoch and run.tracking_worker is not None:
            self._awaiting_frame[REBUILT] = (REBUILT, start_ns + REBUILD_TIMEOUT_NS * plan.operation_count)

    def extend_lease(self) -> None:
        """Fire the operations that the present lease covers."""
        # An execution that was not leased at all starts with the same lead as the program.
        is_at_barrier = (
            0 < self._rank_limit < self.run.lease.rank_limit and not self._rank_limit % self.run.operation_count
        )
        leased_ns = self._events.real_ns + is_at_barrier * self._host.pacing.min_lead_ns
        self._rank_limit = self.run.lease.rank_limit
        while self._unleased and self._unleased[0][0] < self.run.lease.rank_limit:
            _, index, ready_ns = heappop(self._unleased)
            self._ready.append((index, max(ready_ns, leased_ns)))
        self._fire_ready()

    def handle_signal(self, signal: Signal) -> None:
        row = self._find_row(signal.target)
        joins_frame = row is not None and self._roles[row] & Role.JOINS_FRAME
        self._arrive(signal.target, max(signal.done_ns if joins_frame else signal.time_ns, self._events.real_ns))
        self._fire_ready()

    def handle_frame_value(self, message: FrameValue) -> None:
        message.time_ns = max(message.time_ns, self._events.real_ns)
        if (waiting := self._awaiting_frame.pop(message.number, None)) is None:
            self._frame_values[message.number] = message
        elif message.number == REBUILT:
            self._ready[:] = [(index, max(ready_ns, message.time_ns)) for index, ready_ns in self._ready]
        elif self._roles[waiting[0] % self._row_count] & Role.FLIPS:
            self._report_measurement(message, waiting[1])
        else:
            self._frame_values[message.number] = message
            self._ready.append(waiting)
        self._fire_ready()

    def check_timeouts(self) -> None:
        """Fault the run if a `FrameValue` is lost.

        That of a remote operation also needs the bits of its other end, which may be any time behind. Only the shard's
        stall timeout detects its loss.
        """
        if self._awaiting_frame:
            testbed, kinds = self._host.testbed, self._graph.kinds.cast("i")
            limit_ns = self._events.real_ns - testbed.lifetime_ns - testbed.scale_host_duration(FRAME_TIMEOUT_NS)
            if any(
                time_ns < limit_ns and (index == REBUILT or kinds[index % self._row_count] < REMOTE)
                for index, time_ns in self._awaiting_frame.values()
            ):
                self._host.fault_run(self.run)

    def complete_if_deferred(self, index: int, measured_ns: int) -> bool:
        """Fire the successors of a remote operation, unless they must wait for its correction. Return whether so."""
        del self._open_paths_ns[index]
        _, _, _, role, first_step, second_step, _ = _unpack_record(
            self._records, index % self._row_count * _RECORD_BYTES
        )
        if not self._defers_corrections or role & Role.CORRECTS_AT_ONCE:
            return False
        self._release_successors(index, role, first_step, second_step, measured_ns)
        if self._ready:
            self._fire_ready()
        return True

    def complete(self, index: int, finished_ns: int) -> None:
        role, first_step, second_step = _unpack_record(self._records, index % self._row_count * _RECORD_BYTES)[3:6]
        self._release_successors(index, role, first_step, second_step, finished_ns)
        self._fire_ready()

    def compute_deadline(self, index: int, ready_ns: int) -> int:
        """Return the deadline of an open remote operation. Its slack is relative to the most critical of them."""
        slack_ns = SLACK_FACTOR * (max(self._open_paths_ns.values()) - self._open_paths_ns[index])
        allowance_ns = self.run.lease.delay_allowance_ns + self.run.backpressure.offset_ns
        return ready_ns + allowance_ns + min(slack_ns, self._max_slack_ns)

    def _find_row(self, number: int) -> int | None:
        operation = number % self.run.operation_count
        row = bisect_left(self._operations, operation)
        return row if row < self._row_count and self._operations[row] == operation else None

    def _arrive(self, number: int, time_ns: int) -> None:
        if (row := self._find_row(number)) is not None:
            self._count_predecessor(number // self.run.operation_count * self._row_count + row, time_ns)

    def _count_arrivals(self, time_ns: int, numbers: Sequence[int]) -> None:
        for number in numbers if self.run.is_active else ():
            self._arrive(number, time_ns)
        self._schedule_resume()

    def _count_successors(self, index: int, finished_ns: int, steps: Sequence[int]) -> None:
        for step in steps if self.run.is_active else ():
            if index + step < self._index_count:
                self._count_predecessor(index + step, finished_ns)
        self._schedule_resume()

    def _count_predecessor(self, index: int, finished_ns: int) -> None:
        if (earlier_ns := self._waiting_times_ns.pop(index, None)) is None:
            missing_count = self._graph.predecessor_counts.cast("i")[index % self._row_count] - 1
        else:
            missing_count, finished_ns = self._missing_counts.pop(index, 1) - 1, max(earlier_ns, finished_ns)
        if not missing_count:
            self._ready.append((index, finished_ns))
            return
        self._waiting_times_ns[index] = finished_ns
        if missing_count > 1:
            self._missing_counts[index] = missing_count

    def _release_successors(self, index: int, role: int, step: int, next_step: int, finished_ns: int) -> None:
        """`role` and the steps are those of the operation's record."""
        if role & _LISTS_SUCCESSORS:
            self._release_listed_successors(index, finished_ns)
            return
        while step:
            if step > 0:
                if (successor := index + step) < self._index_count:
                    self._ready.append((successor, finished_ns))
            elif (successor := index - step) in self._waiting_times_ns:
                earlier_ns = self._waiting_times_ns.pop(successor)
                self._ready.append((successor, earlier_ns if earlier_ns > finished_ns else finished_ns))
            elif successor < self._index_count:
                self._waiting_times_ns[successor] = finished_ns
            step, next_step = next_step, 0

    def _release_listed_successors(self, index: int, finished_ns: int) -> None:
        row, starts = index % self._row_count, self._graph.successor_starts.cast("i")
        steps = self._graph.successor_steps.cast("i")[starts[row] : starts[row + 1]]
        self._host.timeline.run_in_chunks(partial(self._count_successors, index, finished_ns), steps)
        if self._roles[row] & Role.SIGNALS:
            number = index // self._row_count * self.run.operation_count + self._operations[row]
            rows = self._graph.signal_rows.cast("i")
            signals = range(bisect_left(rows, row), bisect_right(rows, row))
            self._host.timeline.run_in_chunks(partial(self._send_signals, number, finished_ns), signals)

    def _send_signals(self, number: int, finished_ns: int, signals: Sequence[int]) -> None:
        host, parts, steps = self._host, self._graph.signal_parts.cast("i"), self._graph.signal_steps.cast("i")
        for index in signals if self.run.is_active else ():
            processor = self.run.processors[parts[index]]
            time_ns = finished_ns + host.testbed.get_relay_delay_ns(self._processor, processor)
            signal = Signal(processor, self.run.number, number + steps[index], finished_ns, time_ns)
            host.relay.send_message(host.layout.processor_workers[processor], signal)

    def _resume(self, item: tuple[int, int] | None) -> None:
        if item is None:
            self._is_resume_scheduled = False
        else:
            self._ready.append(item)
        self._fire_ready()

    def _fire_ready(self) -> None:
        run, ready, events, records = self.run, self._ready, self._events, self._records
        if not (ready and run.is_active) or REBUILT in self._awaiting_frame:
            return
        finished: list[int] = []
        row_count, rank_limit, offset_ns = self._row_count, run.lease.rank_limit, events.offset_ns
        # Operations just beyond the horizon run now, to save an event.
        horizon_ns, latest_ns, budget = events.horizon_ns + MILLISECOND, 0, MAX_OPERATIONS_PER_EVENT
        while ready and budget > 0:
            budget -= 1
            index, ready_ns = item = ready.pop()
            row = index % row_count
            number, rank, kind, role, first_step, second_step, path_ns = _unpack_record(records, row * _RECORD_BYTES)
            if not role:
                fill_block(records, self._graph, row)
                ready.append(item)
                budget //= 2
                continue
            if row != index:
                execution = index // row_count
                number += execution * run.operation_count
                rank += execution * run.operation_count
                path_ns -= execution * self._execution_path_ns
            if rank >= rank_limit:
                heappush(self._unleased, (rank, index, ready_ns))
                continue
            if ready_ns > horizon_ns:
                events.schedule(ready_ns, self._resume, item)
                continue
            if role & Role.APPLIES_FRAME:
                if (message := self._frame_values.pop(number, None)) is None:
                    self._awaiting_frame[number] = item
                    continue
                ready_ns = self._apply_frame(message, kind, ready_ns)
            if kind >= REMOTE:
                budget -= REMOTE_OPERATION_COST - 1
                self._open_paths_ns[index] = path_ns
                self._start_remote(self, index, number, kind, ready_ns)
                continue
            finished_ns = ready_ns + self._durations_ns[kind]
            # A report waits for the times in its rows, so a row beyond the horizon would hold back the whole worker's.
            if role & _FINISHES_IN_EVENT or finished_ns > horizon_ns:
                if role & Role.DELAYS:
                    delay = bisect_left(self._graph.delay_rows.cast("i"), row)
                    finished_ns = ready_ns + self._graph.delay_durations_ns.cast("q")[delay]
                if finished_ns > run.busy_until_ns:
                    run.busy_until_ns = finished_ns
                events.schedule(finished_ns, self._finish_operation, (index, number, role, finished_ns))
            else:
                finished += (number, finished_ns - offset_ns)
                if finished_ns > latest_ns:
                    latest_ns = finished_ns
                self._release_successors(index, role, first_step, second_step, finished_ns)
        if finished:
            self._report_operations(finished, latest_ns)
        if ready:
            self._schedule_resume()

    def _schedule_resume(self) -> None:
        if self._ready and not self._is_resume_scheduled:
            self._is_resume_scheduled = True
            timeline = self._host.timeline
            timeline.schedule(timeline.read_clock() + 1, self._resume, None)

    def _apply_frame(self, message: FrameValue, kind: int, ready_ns: int) -> int:
        """Apply this part's Paulis of `message`, and return when its operation can start."""
        value = message.value
        if kind >= REMOTE:
            value &= SECOND_X | SECOND_Z if (kind - REMOTE) % 2 else FIRST_X | FIRST_Z
        if value:
            self.run.session.report.frames.append(FrameReport(self.run.number, message.number, value))
        return max(ready_ns, message.time_ns)

    def _finish_operation(self, item: tuple[int, int, int, int]) -> None:
        """Finish a delay, a measurement that involves the frame, or an operation that ended beyond the horizon."""
        index, number, role, finished_ns = item
        run = self.run
        if not run.is_active:
            return
        if role & Role.ENTERS_FRAME and run.tracking_worker is not None:
            notice = MeasuredNotice(run.number, number, finished_ns + self._delay_ns)
            self._host.relay.send_message(run.tracking_worker, notice, run.is_urgent)
        if not role & Role.FLIPS:
            self._report_operations([number, finished_ns - self._events.offset_ns], finished_ns)
        elif (message := self._frame_values.pop(number, None)) is not None:
            self._report_measurement(message, finished_ns)
        else:
            self._awaiting_frame[number] = (index, finished_ns)
        self.complete(index, finished_ns)

    def _report_measurement(self, flip: FrameValue, measured_ns: int) -> None:
        known_ns = self._apply_frame(flip, 0, measured_ns)
        self._report_operations([flip.number, measured_ns - self._events.offset_ns], known_ns)

    def _report_operations(self, operations: list[int], latest_ns: int) -> None:
        session = self.run.session
        session.report.add_local_operations(self.run.number, operations)
        if self.run.has_relaxation:
            session.report.add_declared_times(self.run.number, operations, self._events.offset_ns)
        if self._host.is_tracing:
            ends_ns = [clock_ns + self._events.offset_ns for clock_ns in operations[1::2]]
            self._host.write_trace(LocalTrace(self.run.program_id, self.run.epoch, operations[::2], ends_ns, latest_ns))
        if (clock_ns := latest_ns - self._events.offset_ns) > session.latest_ns:
            session.latest_ns = clock_ns
