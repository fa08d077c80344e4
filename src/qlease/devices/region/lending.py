"""A regional controller. It schedules the runs within its region, and lends devices to those of the backbone."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Final

import numpy as np

from qlease.devices.backpressure import MIN_WINDOW_SHARE, CreditAccounts
from qlease.devices.host import DeviceHost, FaultCause, Run
from qlease.devices.kernel import tables
from qlease.devices.kernel.scheduler import Schedule
from qlease.devices.kernel.sharing import RegionScheduler
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.devices.messages import BackbonePart, ChannelMessage, LinkShares, RunReady, SchedulePart, Window
from qlease.devices.region import tracing
from qlease.devices.region.control import Controller
from qlease.devices.region.grouping import select_rows
from qlease.model.placement_check import collect_hops
from qlease.model.slots import count_backbone_slots
from qlease.model.time_units import MILLISECOND
from qlease.protocol.compression import decompress_frame
from qlease.protocol.reports import RunPlan
from qlease.protocol.row_blocks import unpack_row_block

# The region's own runs wait for a late backbone for this long. Then it has the backbone's runs rolled back.
BACKBONE_TIMEOUT_NS: Final = 200 * MILLISECOND
SHARE_INTERVAL_NS: Final = 100 * MILLISECOND
# A run's weight on a shared link falls by a factor of e with this much delay allowance.
ALLOWANCE_SCALE_NS: Final = 100 * MILLISECOND
# A share is a multiple of the inverse of this, and leaves each side at least one.
SHARE_STEP_COUNT: Final = 16
# While no local run waits for a link, the region keeps at most this multiple of the time for which it has just used it.
USE_MARGIN_FACTOR: Final = 2

_PART_ROWS: Final = {
    "steps": tables.STEP,
    "locals": tables.LOCAL_ROW,
    "slots": tables.SLOT_ROW,
    "periods": tables.PERIOD_ROW,
}


class RegionalController(Controller[RegionScheduler]):
    """A *crossing* run is one of the backbone. Its steps reach the executors only through this controller.

    The region *lends* it devices once its executors are ready and the backbone's slots are empty. From then on, the
    region computes no further than the backbone has announced its periods. If it stops waiting for those, it also
    stops forwarding, so no operation commits with a pair for which the link was not free.
    """

    def __init__(self, host: DeviceHost, worker: int, send_message: Callable[[int, ChannelMessage], None]) -> None:
        super().__init__(host, worker, send_message, RegionScheduler)
        self._backbone = host.layout.controller
        self._processors = np.flatnonzero(np.equal(host.layout.processor_controllers, worker))
        # By run: its links in this region. By crossing run: its processors in this region.
        self._links: dict[int, set[int]] = {}
        self._crossing: dict[int, list[int]] = {}
        # The runs that the backbone has listed last, and the processors of those for which it has been given slots.
        self._listed_runs: set[int] = set()
        self._borrowers: dict[int, list[int]] = {}
        self._borrower_counts: Counter[int] = Counter()
        # By processor without a borrower: when the last of the backbone's pairs there has expired.
        self._return_times_ns: dict[int, int] = {}
        self._lent_runs: set[int] = set()
        self._announced_ns = self._unblocked_ns = self._shares_due_ns = 0
        # An earlier process of the backbone may have scheduled the lent devices until this network time.
        self._lendable_ns = 0
        self._shares: dict[int, float] = {}
        # By link: the time for which the region has used it, and the share that it needs, as of the last interval.
        self._used_ns, self._needed_shares = np.zeros((2, len(host.testbed.links)))
        self._parts: list[tuple[int, int, Schedule]] = []
        self._forward_ns = NEVER_NS
        self._backbone_credits = CreditAccounts(host.events, host.pacing.max_wait_ns)
        self.backbone_window = Window()

    def return_credits(self, worker: int, parts: list[SchedulePart], window: Window, round_trip_ns: int) -> None:
        """Each kind of run gets the part of the window that the other has left, and at least `MIN_WINDOW_SHARE`."""
        own_count, lent_count = (credits.get_row_count(worker) for credits in (self._credits, self._backbone_credits))
        own_window, lent_window = (
            max(window.row_count - count, MIN_WINDOW_SHARE * window.row_count) for count in (lent_count, own_count)
        )
        super().return_credits(worker, parts, Window(own_window, turn_ns=window.turn_ns), round_trip_ns)
        self._backbone_credits.set_window(worker, lent_window, round_trip_ns + self._pacing.tick_ns)
        for part in parts:
            self._backbone_credits.remove_part(worker, part)
        self.backbone_window = Window(self._backbone_credits.compute_total_window())

    def add_run(self, plan: RunPlan) -> None:
        super().add_run(plan)
        layout, testbed, processors = self._host.layout, self._host.testbed, plan.placement.collect_processors()
        links = (testbed.neighbors[first].get(second, -1) for first, second in collect_hops(plan.placement))
        self._links[plan.run] = {link for link in links if link >= 0 and layout.generator_workers[link] == self._worker}
        if layout.get_run_controller(processors) != self._worker:
            self._crossing[plan.run] = [
                p for p in sorted(processors) if layout.processor_controllers[p] == self._worker
            ]

    def stop_run(self, run: int) -> None:
        super().stop_run(run)
        del self._links[run]
        self._crossing.pop(run, None)
        self._lent_runs.discard(run)

    def handle_restart(self, worker: int) -> None:
        super().handle_restart(worker)
        self._backbone_credits.remove_worker(worker)
        if worker == self._backbone:
            self._fault_lent_runs("peer_restart")
            self._set_listed_runs(set())
            self.scheduler.clear_periods(self._announced_ns)
            self._shares, testbed = {}, self._host.testbed
            hold_ns = min(testbed.lifetime_ns, testbed.scale_host_duration(BACKBONE_TIMEOUT_NS))
            self._lendable_ns = self._announced_ns + hold_ns
            self.scheduler.forget_slot_use(self._lendable_ns)

    def add_backbone_part(self, part: BackbonePart) -> None:
        """Its steps wait for the region's next turn, so that one frame to each executor has both."""
        rows = {
            name: np.frombuffer(unpack_row_block(getattr(part, name)), row_type)
            for name, row_type in _PART_ROWS.items()
        }
        schedule = Schedule(np.zeros(0, tables.HERALD_ROW), **rows)
        if len(schedule.periods):
            self.scheduler.add_periods(schedule.periods)
        slot_use = np.frombuffer(decompress_frame(part.slot_use), np.int16).reshape(len(self._processors), -1)
        self.scheduler.add_slot_use(self._processors, part.first_bucket, slot_use)
        if self._host.is_tracing:
            processors = [*+self._borrower_counts, *self._return_times_ns]
            tracing.trace_slots(self._host, schedule.slots[np.isin(schedule.slots["processor"], processors)])
        if len(schedule.steps) or len(schedule.locals):
            self._parts.append((part.time_ns, part.clock_ns, schedule))
            self._forward_ns = min(self._forward_ns, self._events.real_ns + self._pacing.tick_ns)
        self.backbone_window = Window(self._backbone_credits.compute_total_window())
        self._announced_ns = part.announced_ns
        self._set_listed_runs(set(part.runs))

    def run_timers(self) -> None:
        real_ns, testbed = self._events.real_ns, self._host.testbed
        has_own_runs = len(self._links) > len(self._crossing)
        if not has_own_runs or self._get_limit_ns() >= real_ns + self._pacing.pause_lead_ns:
            self._unblocked_ns = real_ns
        elif real_ns - self._unblocked_ns > testbed.scale_host_duration(BACKBONE_TIMEOUT_NS):
            self._fault_lent_runs("backbone_silent")
        for processor in [processor for processor, time_ns in self._return_times_ns.items() if time_ns <= real_ns]:
            del self._return_times_ns[processor]
            self._set_backbone_slots(processor, 0)
        if real_ns >= self._shares_due_ns:
            self._update_needed_shares(real_ns - self._shares_due_ns + SHARE_INTERVAL_NS)
            self._shares_due_ns = real_ns + SHARE_INTERVAL_NS
            self._send_shares()

    def get_next_due_ns(self) -> int:
        return min(super().get_next_due_ns(), self._forward_ns)

    def advance(self) -> None:
        super().advance()
        if self._forward_ns <= self._events.real_ns:
            self._forward_parts()
        for number in [number for number in self._waiting if number in self._crossing]:
            self._lend_devices(self._host.runs[number])

    def _get_limit_ns(self) -> int:
        return self._announced_ns if self._is_waiting_for_backbone() else NEVER_NS

    def _is_waiting_for_backbone(self) -> bool:
        """A run that the backbone has stopped gets no more pairs, although its lease may end later here."""
        return not self._lent_runs.isdisjoint(self._listed_runs)

    def _queue_if_ready(self, run: Run) -> None:
        if run.number not in self._crossing:
            super()._queue_if_ready(run)

    def _lend_devices(self, run: Run) -> None:
        """Take the backbone's slots from the processors of `run`, and declare it ready once those are empty."""
        number, processors = run.number, self._crossing[run.number]
        if number not in self._listed_runs:
            return
        if number not in self._borrowers:
            self._borrowers[number] = processors
            self._borrower_counts.update(processors)
            for processor in processors:
                if self._borrower_counts[processor] == 1 and self._return_times_ns.pop(processor, None) is None:
                    slot_count = self._host.testbed.processors[processor].communication_qubits
                    self._set_backbone_slots(processor, count_backbone_slots(slot_count))
        if not self._waiting[number].missing_workers and self.scheduler.are_slots_drained(processors):
            if not self._is_waiting_for_backbone():
                self._unblocked_ns = self._events.real_ns
            del self._waiting[number]
            self._lent_runs.add(number)
            self._send_shares()
            self._send_message(self._backbone, RunReady(number, max(self.scheduler.time_ns, self._lendable_ns)))

    def _set_listed_runs(self, numbers: set[int]) -> None:
        self._listed_runs = numbers
        for number in sorted(self._borrowers.keys() - numbers):
            self._borrower_counts.subtract(processors := self._borrowers.pop(number))
            unused = (processor for processor in processors if not self._borrower_counts[processor])
            self._return_times_ns.update(dict.fromkeys(unused, self._announced_ns + self._host.testbed.lifetime_ns))

    def _set_backbone_slots(self, processor: int, slot_count: int) -> None:
        self.scheduler.skip_idle_time(self._events.real_ns + self._pacing.pause_lead_ns)
        self.scheduler.set_backbone_slots(processor, slot_count)

    def _fault_lent_runs(self, cause: FaultCause) -> None:
        for number in sorted(self._lent_runs):
            self._host.fault_run(self._host.runs[number], cause)

    def _update_needed_shares(self, elapsed_ns: int) -> None:
        used_ns, has_orders = self.scheduler.measure_link_use()
        self._needed_shares = np.where(has_orders, 1, USE_MARGIN_FACTOR * (used_ns - self._used_ns) / elapsed_ns)
        self._used_ns = used_ns

    def _send_shares(self) -> None:
        """Divide each link that both kinds of run use by their weights. The backbone also gets what is not needed."""
        if not self._lent_runs:
            return
        scale_ns, runs = self._host.testbed.scale(ALLOWANCE_SCALE_NS), self._host.runs
        local: defaultdict[int, float] = defaultdict(float)
        crossing: defaultdict[int, float] = defaultdict(float)
        for number, links in self._links.items():
            weights = crossing if number in self._crossing else local
            weight = math.exp(-runs[number].lease.delay_allowance_ns / max(scale_ns, 1))
            for link in links:
                weights[link] += weight
        shares = {
            link: _round_share(max(weight / (weight + local[link]), 1 - self._needed_shares.item(link)))
            for link, weight in crossing.items()
            if link in local
        }
        if shares != self._shares:
            self._shares = shares
            self._send_message(self._backbone, LinkShares(shares))

    def _send_schedule(self, schedule: Schedule) -> None:
        super()._send_schedule(schedule)
        self._forward_parts()

    def _forward_parts(self) -> None:
        parts, self._parts, self._forward_ns = self._parts, [], NEVER_NS
        for time_ns, clock_ns, schedule in parts:
            self._backbone_credits.begin_turn()
            steps, local_rows = map(self._select_lent_rows, (schedule.steps, schedule.locals))
            for worker, part in self._build_parts(time_ns, clock_ns, steps, local_rows):
                self._backbone_credits.add_part(worker, part, 1)
                self._send_when_stored(worker, part, self._backbone_credits)

    def _select_lent_rows(self, rows: Records) -> Records:
        numbers = np.array([*sorted(self._lent_runs), np.iinfo(np.int64).max])
        return select_rows(rows, numbers[numbers.searchsorted(rows["run"])] == rows["run"])


def _round_share(share: float) -> float:
    return min(max(round(SHARE_STEP_COUNT * share), 1), SHARE_STEP_COUNT - 1) / SHARE_STEP_COUNT
