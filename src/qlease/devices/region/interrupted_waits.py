"""Carries the waits for pairs that a rollback interrupts into the next epoch, for programs whose data qubits relax.

A *lost* operation is one that the kernel finished and the shard did not commit. From the first lost step of a processor
on, the next epoch repeats that processor's work, so that time is its *cut*. The operation that ends at a cut keeps its
whole wait. One that was waiting at a cut keeps its failed attempts, and adds the wait of the next epoch, because
generation has no memory. See journal/bugs/rollback-drops-waits.md.
"""

from collections import deque
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.scheduler import OpenWait, Scheduler
from qlease.devices.kernel.tables import END_STEP, SWAP_STEP, Records
from qlease.devices.region.grouping import group_rows, select_rows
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
MAX_STOPPED_BYTES: Final = 16 << 20
_OBJECT_BYTES: Final = 256


class _CarriedWait(NamedTuple):
    """If `is_complete`, `duration_ns` replaces the operation's next wait. Otherwise it adds to it."""

    duration_ns: int
    is_complete: bool


@dataclass(slots=True)
class _RunWaits:
    """`carried` is by operation number. `open_waits`, `stop_ns` and `byte_count` are set when the run stops."""

    program_id: str
    carried: dict[int, _CarriedWait]
    shares: deque[Records] = field(default_factory=deque)
    open_waits: list[OpenWait] = field(default_factory=list)
    stop_ns: int = 0
    byte_count: int = 0


class InterruptedWaits:
    """A controller's record of the waits that may not commit. It lasts as long as the controller's process."""

    def __init__(self, host: DeviceHost, scheduler: Scheduler) -> None:
        self._host = host
        self._scheduler = scheduler
        self._live_runs: dict[int, _RunWaits] = {}
        self._stopped_runs: dict[str, _RunWaits] = {}
        self._stopped_bytes = 0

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
        object_count = 1 + len(run.shares) + len(run.open_waits) + len(run.carried)
        run.byte_count = _OBJECT_BYTES * object_count + sum(shares.nbytes for shares in run.shares)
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
        # Every pair is final by this time, so an operation that finished earlier has committed, or its run has stopped.
        oldest_ns = self._scheduler.time_ns - pause_ns - self._host.testbed.lifetime_ns - SECOND
        oldest_ns -= self._host.pacing.lookahead_ns
        for number, group in group_rows(shares, shares["run"]).items():
            run = self._live_runs[number]
            run.shares.append(group.copy())
            while run.shares[0]["finished_ns"][-1] < oldest_ns and len(run.shares) > 1:
                run.shares.popleft()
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
        carried = [run.carried[operation] for operation in numbers.tolist()]
        durations_ns, is_complete = np.array(carried, np.int64).reshape(-1, 2).T
        changes_ns = durations_ns - is_complete * (_combine_ends(ends["finished_ns"]) - starts_ns)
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
        ends_ns = np.minimum(cuts_ns[firsts], cuts_ns[lasts])
        (complete,) = (ends["finished_ns"].reshape(-1, 2).min(axis=1) <= ends_ns[: len(finished)]).nonzero()
        ends_ns[complete] = _combine_ends(ends["finished_ns"])[complete]
        carried, complete_indices = dict(run.carried), set(complete.tolist())
        for index in (starts_ns < ends_ns).nonzero()[0].tolist():
            earlier = carried.get(numbers.item(index), _CarriedWait(0, False))
            if not earlier.is_complete:
                wait_ns, is_complete = ends_ns.item(index) - starts_ns.item(index), index in complete_indices
                wait_ns -= 0 if is_complete else wait_ns % self._find_attempt_period_ns(firsts.item(index))
                carried[numbers.item(index)] = _CarriedWait(earlier.duration_ns + wait_ns, is_complete)
        is_committed = _mark_committed(plan, np.array(list(carried), np.int64)).tolist()
        return {
            number: wait for (number, wait), is_done in zip(carried.items(), is_committed, strict=True) if not is_done
        }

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
