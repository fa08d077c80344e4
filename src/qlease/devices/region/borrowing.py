"""The backbone. It schedules the runs that span regions, further ahead than the regions schedule their own."""

from collections.abc import Callable

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.scheduler import Schedule
from qlease.devices.kernel.sharing import BackboneScheduler
from qlease.devices.kernel.tables import NEVER_NS
from qlease.devices.messages import BackbonePart, ChannelMessage, LinkShares
from qlease.devices.region.control import Controller
from qlease.devices.region.grouping import NO_ROWS, pack_groups, select_rows
from qlease.protocol.compression import compress_bytes
from qlease.protocol.reports import RunPlan


class BackboneController(Controller[BackboneScheduler]):
    """Each turn tells every region with one of its runs up to which time it has computed, since the region waits."""

    def __init__(self, host: DeviceHost, worker: int, send_message: Callable[[int, ChannelMessage], None]) -> None:
        super().__init__(host, worker, send_message, BackboneScheduler)
        layout = host.layout
        self._link_controllers = np.array(layout.generator_workers)
        self._processor_controllers = np.array(layout.processor_controllers)
        self._worker_parents = np.array(
            [layout.parent_workers.get(index, worker) for index in range(layout.worker_count)]
        )
        self._has_own_executors = worker in layout.processor_controllers
        self._region_processors = {
            region: np.flatnonzero(self._processor_controllers == region) for region in layout.regional_controllers
        }
        # By region: its runs. A region without any stays until it has been told so.
        self._region_runs: dict[int, set[int]] = {}
        self._turn_due_ns = NEVER_NS

    def add_run(self, plan: RunPlan) -> None:
        super().add_run(plan)
        for region in self._children[plan.run].intersection(self._host.layout.regional_controllers):
            self._region_runs.setdefault(region, set()).add(plan.run)
        self._turn_due_ns = min(self._turn_due_ns, self._events.real_ns + self._pacing.tick_ns * bool(self._started))

    def stop_run(self, run: int) -> None:
        for region in self._children[run] & self._region_runs.keys():
            self._region_runs[region].remove(run)
        super().stop_run(run)

    def set_link_shares(self, region: int, message: LinkShares) -> None:
        self.scheduler.set_link_shares(self._link_controllers == region, message.shares)

    def handle_restart(self, worker: int) -> None:
        super().handle_restart(worker)
        self.set_link_shares(worker, LinkShares({}))

    def _get_turn_due_ns(self) -> int:
        return min(super()._get_turn_due_ns(), self._turn_due_ns)

    def _send_schedule(self, schedule: Schedule) -> None:
        """No later input takes effect before the time that the regions are told."""
        self.scheduler.skip_idle_time(self._get_horizon_ns())
        real_ns, clock_ns = self._events.real_ns, self._events.real_ns - self._events.offset_ns
        steps, local_rows, slots, periods = schedule.steps, schedule.locals, schedule.slots, schedule.periods
        parents = [self._worker_parents.take(rows["worker"]) for rows in (steps, local_rows)]
        if self._has_own_executors:
            own_rows = map(select_rows, (steps, local_rows), (workers == self._worker for workers in parents))
            self._send_rows(real_ns, clock_ns, *own_rows)
        regions = (*parents, self._processor_controllers[slots["processor"]], self._link_controllers[periods["link"]])
        blocks = [
            pack_groups(rows, keys, self._worker_count)
            for rows, keys in zip((steps, local_rows, slots, periods), regions, strict=True)
        ]
        (first_bucket, slot_use), announced_ns = self.scheduler.take_slot_use(), self.scheduler.time_ns
        for region, runs in sorted(self._region_runs.items()):
            step_block, local_block, slot_block, period_block = (groups.get(region, NO_ROWS) for groups in blocks)
            fields = (step_block, local_block, slot_block, period_block, announced_ns, sorted(runs), first_bucket)
            region_use = compress_bytes(slot_use.take(self._region_processors[region], axis=0).tobytes())
            self._send_part(region, BackbonePart(real_ns, clock_ns, *fields, region_use))
            if not runs:
                del self._region_runs[region]
        self._turn_due_ns = real_ns + self._pacing.tick_ns if self._region_runs else NEVER_NS
