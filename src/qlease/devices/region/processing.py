"""An executor's processors in real time. Every pair's age and every message's deadline is checked here."""

import math
from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np

from qlease.devices.backpressure import RowWindow, count_rows
from qlease.devices.host import DeviceHost, Run
from qlease.devices.kernel import tables
from qlease.devices.kernel.executor import NO_STEPS, Executor
from qlease.devices.kernel.tables import Records
from qlease.devices.load_queue import LoadQueue
from qlease.devices.messages import SchedulePart, Window
from qlease.devices.pacing import EXECUTOR_HOLD_SHARE, MAX_LEAD_STALL_NS, RELAY_HOLD_SHARE
from qlease.devices.region import reporting, tracing
from qlease.devices.region.grouping import group_rows, select_rows, sort_rows
from qlease.model.steps import Steps
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.model.timing import compute_usable_lifetime_ns
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS
from qlease.protocol.pacing import LOADED_LOOKAHEAD_NS
from qlease.protocol.reports import RunPlan
from qlease.protocol.row_blocks import unpack_row_block

# A step whose messages are this much later than a pair lifetime has lost one.
FRAME_TIMEOUT_NS: Final = 250 * MILLISECOND

_LATENCY_BUCKETS_NS: Final = np.array(LATENCY_BUCKETS_MS) * MILLISECOND


class StepProcessor:
    """Collects the inputs of a turn, and processes them together."""

    def __init__(self, host: DeviceHost, worker: int) -> None:
        self._host = host
        self._events = host.events
        self._worker = worker
        self._executor = Executor(host.testbed, host.layout.processor_workers, host.random.getrandbits(64))
        self._lifetime_ns = self._compute_lifetime_ns(None)
        # By run whose lifetime is not that of the devices' version of the testbed, by how much it is shorter.
        self._shortfalls_ns: dict[int, int] = {}
        self._steps, self._locals, self._messages = bytearray(), bytearray(), bytearray()
        self._due_ns = tables.NEVER_NS
        self._window = RowWindow()
        self.loads = LoadQueue(host)

    def start_run(self, run: Run, plan: RunPlan, on_ready: Callable[[], None]) -> None:
        """Call `on_ready` once this executor can take the steps and the bits of `run`."""
        if shortfall_ns := self._lifetime_ns - self._compute_lifetime_ns(plan.lifetime_ns):
            self._shortfalls_ns[run.number] = shortfall_ns
        self._executor.start_run(plan, run.tracking_worker)

        def load_frame() -> Steps[None]:
            yield from self._executor.load_frame(plan, partial(self._process_inputs, NO_STEPS))
            on_ready()

        if run.tracking_worker == self._worker:
            self.loads.add_load(plan, load_frame())
        else:
            on_ready()

    def stop_run(self, run: int) -> None:
        self.loads.remove_run(run)
        self._executor.stop_run(run)
        self._shortfalls_ns.pop(run, None)

    def add_schedule(self, part: SchedulePart) -> None:
        is_remote = self._worker != self._host.layout.controller
        steps = np.frombuffer(unpack_row_block(part.steps), tables.STEP)
        ages_ns = part.time_ns - steps["oldest_ns"]
        steps["birth_ns"] = part.clock_ns - ages_ns - abs(ages_ns) // CLOCK_DRIFT_DIVISOR * is_remote
        self._steps += steps.view(np.uint8).data
        self._locals += unpack_row_block(part.locals)
        self._due_ns = self._events.real_ns

    def add_messages(self, rows: bytes) -> None:
        """Messages usually wait for the next part of the schedule, so that one turn serves both."""
        self._messages += rows
        hold_ns = self._compute_hold_ns(np.frombuffer(rows, tables.MESSAGE), EXECUTOR_HOLD_SHARE)
        self._due_ns = min(self._due_ns, self._events.real_ns + hold_ns)

    def get_next_due_ns(self) -> int:
        return self._events.real_ns if self.loads else self._due_ns

    def advance(self) -> None:
        if self._due_ns > self._events.real_ns:
            return
        self._due_ns = tables.NEVER_NS
        is_remote = self._worker != self._host.layout.controller
        share = self._window.compute_turn_share(self._count_queued_rows()) if is_remote else 1
        if self._locals:
            local_rows = _take_rows(self._locals, tables.LOCAL_ROW, share)
            local_rows = select_rows(local_rows, self._executor.mark_started(local_rows))
            start_ns = self._host.timeline.read_clock()
            reporting.report_local_rows(self._host, local_rows)
            self._window.add_rows(0, len(local_rows), self._host.timeline.read_clock() - start_ns)
        if self._steps or self._messages or self._executor.has_tasks:
            messages, self._messages = np.frombuffer(self._messages, tables.MESSAGE), bytearray()
            self._process_inputs(_take_rows(self._steps, tables.STEP, share), messages)
        if self._steps or self._locals:
            self._due_ns = self._events.real_ns

    def finish_turn(self, busy_ns: int) -> Window:
        """Take the duration of a turn of the worker that has just ended."""
        self._window.record_turn(busy_ns)
        return Window(self._window.row_count, self._count_queued_rows(), self._window.turn_ns)

    def check_timeouts(self) -> None:
        """Fault the runs of the steps whose messages are lost."""
        if not (self._steps or self._locals):
            self.advance()
        steps, testbed = self._executor.list_open_steps(), self._host.testbed
        limit_ns = self._events.real_ns - self._get_lifetimes_ns(steps) - testbed.scale_host_duration(FRAME_TIMEOUT_NS)
        self._fault_late_runs(steps, self._mark_expired(steps) | (steps["finished_ns"] < limit_ns))

    def _count_queued_rows(self) -> float:
        return count_rows(len(self._steps) // tables.STEP.itemsize, len(self._locals) // tables.LOCAL_ROW.itemsize)

    def _process_inputs(self, steps: Records, messages: Records) -> None:
        """One clock reading dates both the check of the pairs' ages and their measurements."""
        host, executor = self._host, self._executor
        self._events.read_clock()
        start_ns = host.timeline.now_ns
        self._fault_late_runs(steps, self._mark_expired(steps))
        steps = select_rows(steps, executor.mark_started(steps))
        if not (is_started := executor.mark_started(messages)).all():
            # The frame that a tracker has rebuilt can arrive before this worker's lease.
            early = select_rows(messages, ~is_started)
            for run, rows in group_rows(early, early["run"]).items():
                host.defer(run, partial(self.add_messages, rows.tobytes()))
            messages = select_rows(messages, is_started)
        completed, outgoing = executor.process_inputs(steps, messages, self._events.real_ns)
        if host.is_tracing:
            tracing.trace_measurements(host, steps, self._compute_use_ns)
        self._window.add_rows(len(steps), 0, host.timeline.read_clock() - start_ns)
        self._send_messages(outgoing)
        if len(completed):
            self._finish_steps(completed)
        if executor.has_tasks:
            self._due_ns = self._events.real_ns

    def _finish_steps(self, steps: Records) -> None:
        """Check the steps against a clock reading that follows their computation, and report those that are in time."""
        host, events = self._host, self._events
        events.read_clock()
        is_end, delays_ns = steps["kind"] == tables.END_STEP, np.maximum(events.real_ns - steps["due_ns"], 0)
        steps["due_ns"] += delays_ns
        clock_ages_ns = self._compute_use_ns(steps["due_ns"], steps) - events.offset_ns - steps["birth_ns"]
        ages_ns = np.maximum(clock_ages_ns, steps["due_ns"] - steps["oldest_ns"])
        steps["age_ns"] = ages_ns + ages_ns // CLOCK_DRIFT_DIVISOR
        is_late = (steps["roles"] & tables.IS_LATE > 0) | (steps["roles"] & tables.AWAITS_CORRECTION > 0) & (
            delays_ns > 0
        )
        if self._fault_late_runs(steps, is_late | is_end & (steps["age_ns"] > self._get_lifetimes_ns(steps))):
            is_kept = self._executor.mark_started(steps)
            steps, is_end, delays_ns = select_rows(steps, is_kept), is_end[is_kept], delays_ns[is_kept]
        delays_ns = delays_ns[is_end]
        host.on_time_count += len(delays_ns)
        host.added_latency_sum_ns += int(delays_ns.sum())
        for bucket, count in enumerate(np.bincount(_LATENCY_BUCKETS_NS.searchsorted(delays_ns)).tolist()):
            host.added_latency_counts[bucket] += count
        reporting.report_steps(host, steps)
        if host.is_tracing:
            tracing.trace_corrections(host, select_rows(steps, is_end), self._compute_use_ns)

    def _compute_use_ns(self, declared_ns: Records, steps: Records) -> Records:
        """A use that is computed in time takes place at its declared time, or at the bound on the expiry before it."""
        expiries_ns = steps["birth_ns"] + self._get_max_ages_ns(steps) + self._events.offset_ns
        uses_ns: Records = np.maximum(np.minimum(declared_ns, expiries_ns), self._events.real_ns)
        return uses_ns

    def _mark_expired(self, steps: Records) -> Records:
        max_ages_ns = self._get_max_ages_ns(steps)
        is_expired: Records = (steps["hop_count"] > 0) & (self._host.timeline.now_ns - steps["birth_ns"] > max_ages_ns)
        return is_expired

    def _compute_lifetime_ns(self, own_lifetime_ns: int | None) -> int:
        return min(compute_usable_lifetime_ns(self._host.testbed, own_lifetime_ns), tables.NEVER_NS >> 2)

    def _get_max_ages_ns(self, steps: Records) -> Records | int:
        """Like `compute_max_age_ns`, without a product that could overflow."""
        lifetimes_ns = self._get_lifetimes_ns(steps)
        return lifetimes_ns + -lifetimes_ns // (CLOCK_DRIFT_DIVISOR + 1)

    def _get_lifetimes_ns(self, steps: Records) -> Records | int:
        return self._lifetime_ns - sum(ns * (steps["run"] == run) for run, ns in self._shortfalls_ns.items())

    def _fault_late_runs(self, steps: Records, is_late: Records) -> bool:
        """Return whether any step is late."""
        numbers = sorted(set(steps["run"][is_late].tolist()) & self._host.runs.keys())
        if numbers:
            self._host.late_count += len(numbers)
            # The next epoch gets more real time, even if the cause is not measured.
            self._host.pacing.record_stall(MAX_LEAD_STALL_NS)
        for number in numbers:
            self._host.fault_run(self._host.runs[number], "late_step")
        return bool(numbers)

    def _send_messages(self, messages: Records) -> None:
        if len(messages):
            messages, groups = sort_rows(messages, messages["worker"].astype(np.uint16))
            content, size = messages.tobytes(), messages.itemsize
            rows = {worker: content[size * start : size * stop] for worker, start, stop in groups}
            self._host.relay.send_rows(rows, self._compute_hold_ns(messages, RELAY_HOLD_SHARE))

    def _compute_hold_ns(self, messages: Records, share: float) -> int:
        """Return `share` of the slack that the network leaves `messages`. A long declared delay does not count."""
        slack_ns = int(messages["time_ns"].min()) - self._events.real_ns - 2 * self._host.relay.latency.round_trip_ns
        return round(share * min(max(slack_ns, 0), LOADED_LOOKAHEAD_NS))


def _take_rows(queue: bytearray, row_type: np.dtype[np.void], share: float) -> Records:
    """Remove and return the first `share` of the rows in `queue`."""
    size = math.ceil(share * (len(queue) // row_type.itemsize)) * row_type.itemsize
    rows = np.frombuffer(queue[:size], row_type)
    del queue[:size]
    return rows
