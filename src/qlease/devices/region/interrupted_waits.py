"""Carries the waits for pairs that a rollback interrupts into the next epoch, for programs whose data qubits relax.

A *lost* operation is one that the kernel finished and the shard did not commit. From the first lost step of a processor
on, the next epoch repeats that processor's work, so that time is its *cut*. An operation keeps its wait until the cut
of either end, or until the first lost end on a processor that its routes pass, because it waits for that one again.

A *queue* is the operations between the same two processors. If one of them ends at the cut, the queue's first end in
the next epoch stands for that end, whichever operation it serves, so all of their waits resume then. Otherwise they
keep their failed attempts and resume at once, because generation has no memory.
See journal/bugs/rollback-drops-waits.md.
"""

from collections import deque
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.scheduler import OpenWait, Scheduler
from qlease.devices.kernel.tables import END_STEP, NEVER_NS, SWAP_STEP, Records
from qlease.devices.region.grouping import group_rows, select_rows
from qlease.ledger.finality import compute_timeouts
from qlease.model.time_units import SECOND
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS, RunPlan

# An end or a swap, in kernel time. `ready_ns` is that of an end.
_SHARE: Final = np.dtype(
    [
        ("run", "<i8"),
        ("ready_ns", "<i8"),
        ("finished_ns", "<i8"),
        ("number", "<i4"),
        ("processor", "<i4"),
        ("is_end", "?"),
    ]
)
# A stop does not show whether its program has ended, so the oldest stopped runs are dropped beyond this size.
# It also bounds the shares of each live run, because `lease_duration_ms` can be an hour.
MAX_STOPPED_BYTES: Final = 16 << 20
_OBJECT_BYTES: Final = 256
# A queue's key has its lower processor above this many bits, and its higher one below.
_PROCESSOR_BITS: Final = 32


class _CarriedWait(NamedTuple):
    """The wait resumes at the first end of `queue`, or at the operation's start if that is later or `queue` is None."""

    duration_ns: int
    queue: int | None


@dataclass(slots=True)
class _RunWaits:
    """`carried` is by operation number. `open_waits` and `stop_ns` are set when the run stops.

    `first_ends_ns` has the kernel time at which the first carried operation of each queue ended in this run.
    """

    program_id: str
    carried: dict[int, _CarriedWait]
    first_ends_ns: dict[int, int] = field(default_factory=dict)
    shares: deque[Records] = field(default_factory=deque)
    open_waits: list[OpenWait] = field(default_factory=list)
    stop_ns: int = 0
    byte_count: int = 0

    def get_resumption(self, number: int, start_ns: int) -> tuple[int, int]:
        """Return the carried wait of operation `number`, which is ready at `start_ns`, and when that wait resumes."""
        duration_ns, queue = self.carried.get(number, (0, None))
        return duration_ns, start_ns if queue is None else max(start_ns, self.first_ends_ns.get(queue, NEVER_NS))


class InterruptedWaits:
    """A controller's record of the waits that may not commit. It lasts as long as the controller's process."""

    def __init__(self, host: DeviceHost, scheduler: Scheduler) -> None:
        self._host = host
        self._scheduler = scheduler
        self._live_runs: dict[int, _RunWaits] = {}
        self._stopped_runs: dict[str, _RunWaits] = {}
        self._stopped_bytes = 0
        # A shard commits an operation or revokes its run within a second of the pair's expiry. If the shard is
        # unavailable, the run continues until its lease expires.
        lease_ns = compute_timeouts(host.testbed, host.layout.settings).lease_ns
        self._retention_ns = host.testbed.lifetime_ns + SECOND + lease_ns

    def start_run(self, plan: RunPlan) -> None:
        if plan.has_relaxation:
            earlier = self._take_stopped_run(plan.program_id)
            carried = {} if earlier is None else self._carry_waits(earlier, plan)
            self._live_runs[plan.run] = _RunWaits(plan.program_id, carried)

    def stop_run(self, number: int, horizon_ns: int) -> None:
        """Call this before the kernel drops the run. The kernel has run every due event up to `horizon_ns`."""
        if (run := self._live_runs.pop(number, None)) is None:
            return
        scheduler = self._scheduler
        run.open_waits = scheduler.list_open_waits(number)
        run.stop_ns = max(min(horizon_ns, scheduler.next_event_ns), scheduler.time_ns) - scheduler.pause_ns
        run.byte_count += _OBJECT_BYTES * (1 + len(run.open_waits) + len(run.carried))
        self._take_stopped_run(run.program_id)
        while self._stopped_runs and self._stopped_bytes + run.byte_count > MAX_STOPPED_BYTES:
            self._take_stopped_run(next(iter(self._stopped_runs)))
        self._stopped_runs[run.program_id] = run
        self._stopped_bytes += run.byte_count

    def record_steps(self, steps: Records) -> None:
        """Take a turn's `STEP` records. Call this before its heralds are reported, without which none commits."""
        if not self._live_runs:
            return
        is_remote = (steps["kind"] == END_STEP) | (steps["kind"] == SWAP_STEP)
        steps = select_rows(steps, is_remote & np.isin(steps["run"], list(self._live_runs)))
        shares, pause_ns = np.empty(len(steps), _SHARE), self._scheduler.pause_ns
        shares["run"], shares["number"], shares["processor"] = (
            steps["run"],
            steps["key"] >> ATTEMPT_BITS,
            steps["processor"],
        )
        shares["ready_ns"], shares["finished_ns"] = steps["ready_ns"] - pause_ns, steps["finished_ns"] - pause_ns
        shares["is_end"] = steps["kind"] == END_STEP
        oldest_ns = self._scheduler.time_ns - pause_ns - self._retention_ns - self._host.pacing.lookahead_ns
        for number, group in group_rows(shares, shares["run"]).items():
            run = self._live_runs[number]
            run.shares.append(group.copy())
            run.byte_count += _OBJECT_BYTES + group.nbytes
            while len(run.shares) > 1 and (
                run.shares[0]["finished_ns"][-1] < oldest_ns or run.byte_count > MAX_STOPPED_BYTES
            ):
                run.byte_count -= _OBJECT_BYTES + run.shares.popleft().nbytes
            if run.carried:
                self._report_carried_waits(number, run, steps)

    def _take_stopped_run(self, program_id: str) -> _RunWaits | None:
        if (run := self._stopped_runs.pop(program_id, None)) is not None:
            self._stopped_bytes -= run.byte_count
        return run

    def _report_carried_waits(self, number: int, run: _RunWaits, steps: Records) -> None:
        """A shard keeps the latest of each time, so later ends lengthen a wait and a later start shortens it."""
        is_carried = np.isin(steps["key"] >> ATTEMPT_BITS, list(run.carried))
        ends = select_rows(steps, is_carried & (steps["run"] == number) & (steps["kind"] == END_STEP))
        numbers, starts_ns = ends["key"][::2] >> ATTEMPT_BITS, _combine_ends(ends["ready_ns"])
        pause_ns, changes_ns = self._scheduler.pause_ns, np.empty(len(numbers), np.int64)
        for index, end_ns in enumerate(_combine_ends(ends["finished_ns"]).tolist()):
            operation, start_ns = numbers.item(index), starts_ns.item(index) - pause_ns
            if (queue := run.carried[operation].queue) is not None:
                run.first_ends_ns.setdefault(queue, end_ns - pause_ns)
            duration_ns, resumed_ns = run.get_resumption(operation, start_ns)
            changes_ns[index] = duration_ns - (min(resumed_ns, end_ns - pause_ns) - start_ns)
        ids, added_ns = number << NUMBER_BITS | numbers, changes_ns.clip(min=0)
        report = self._host.runs[number].session.report
        report.declared_end_rows += np.column_stack((ids, 0 * ids, starts_ns + added_ns - changes_ns)).tobytes()
        report.end_time_rows += np.column_stack((ids, ends["finished_ns"].reshape(-1, 2) + added_ns[:, None])).tobytes()
        report.swap_time_rows += np.column_stack(
            (ids, np.maximum(ends["swap_bits_ns"][::2], starts_ns) + added_ns)
        ).tobytes()

    def _carry_waits(self, run: _RunWaits, plan: RunPlan) -> dict[int, _CarriedWait]:
        """Return the waits that the operations which `plan` repeats have had in `run` and in earlier runs."""
        shares = np.concatenate([np.empty(0, _SHARE), *run.shares])
        lost = shares[~_mark_committed(plan, shares["number"])]
        cuts_ns = np.full(len(self._host.testbed.processors), run.stop_ns)
        np.minimum.at(cuts_ns, lost["processor"], lost["finished_ns"])
        ends = lost[lost["is_end"]]
        finished = np.column_stack(
            (ends["number"][::2], ends["processor"][::2], ends["processor"][1::2], _combine_ends(ends["ready_ns"]))
        )
        numbers, firsts, lasts, starts_ns = np.vstack((finished, np.array(run.open_waits, np.int64).reshape(-1, 4))).T
        queues = np.minimum(firsts, lasts) << _PROCESSOR_BITS | np.maximum(firsts, lasts)
        ends_ns = np.minimum.reduce((cuts_ns[firsts], cuts_ns[lasts], self._compute_route_cuts_ns(plan, ends, queues)))
        (complete,) = (ends["finished_ns"].reshape(-1, 2).min(axis=1) <= ends_ns[: len(finished)]).nonzero()
        finishes_ns = _combine_ends(ends["finished_ns"])
        queue_ends_ns = {queues.item(index): finishes_ns.item(index) for index in complete[::-1].tolist()}
        carried = dict(run.carried)
        waits = np.column_stack((numbers, queues, firsts, starts_ns, ends_ns))
        for number, queue, first, start_ns, cut_ns in waits.tolist():
            end_ns = queue_ends_ns.get(queue, cut_ns)
            duration_ns, resumed_ns = run.get_resumption(number, start_ns)
            if start_ns >= end_ns or resumed_ns > end_ns:
                continue
            wait_ns = end_ns - resumed_ns
            if queue in queue_ends_ns:
                carried[number] = _CarriedWait(duration_ns + wait_ns, queue)
            else:
                wait_ns -= wait_ns % self._find_attempt_period_ns(first)
                carried[number] = _CarriedWait(duration_ns + wait_ns, None)
        is_committed = _mark_committed(plan, np.array(list(carried), np.int64)).tolist()
        return {
            number: wait for (number, wait), is_done in zip(carried.items(), is_committed, strict=True) if not is_done
        }

    def _compute_route_cuts_ns(self, plan: RunPlan, lost_ends: Records, queues: Records) -> Records:
        """Return, for each of `queues`, the first of `lost_ends` on a processor between the ends of its routes."""
        first_ends_ns = np.full(len(self._host.testbed.processors), NEVER_NS)
        np.minimum.at(first_ends_ns, lost_ends["processor"], lost_ends["finished_ns"])
        cuts_ns = dict.fromkeys(queues.tolist(), NEVER_NS)
        for first, *middle, last in {route for routes in plan.placement.routes for route in routes if len(route) > 2}:
            if (queue := min(first, last) << _PROCESSOR_BITS | max(first, last)) in cuts_ns:
                cuts_ns[queue] = min(cuts_ns[queue], *map(first_ends_ns.item, middle))
        return np.array([cuts_ns[queue] for queue in queues.tolist()], np.int64)

    def _find_attempt_period_ns(self, processor: int) -> int:
        testbed = self._host.testbed
        return min((testbed.links[link].attempt_period_ns for link in testbed.neighbors[processor].values()), default=1)


def _combine_ends(times_ns: Records) -> Records:
    """Return the later time of each operation. The kernel appends the steps of its two ends together."""
    later_ns: Records = times_ns.reshape(-1, 2).max(axis=1)
    return later_ns


def _mark_committed(plan: RunPlan, numbers: Records) -> Records:
    indices = numbers.astype(np.int64) - plan.first_execution * plan.operation_count
    is_committed: Records = np.frombuffer(b"\1" + plan.committed + b"\0", np.uint8).take(indices + 1, mode="clip") > 0
    return is_committed
