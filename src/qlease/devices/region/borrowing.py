"""The backbone. It schedules the runs that span regions, further ahead than the regions schedule their own."""

from collections.abc import Callable

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.scheduler import Schedule
from qlease.devices.kernel.sharing import BackboneScheduler
from qlease.devices.kernel.tables import NEVER_NS
from qlease.devices.messages import BackbonePart, ChannelMessage, LinkShares
from qlease.devices.region.control import Controller
from qlease.devices.region.grouping import group_rows, pack_group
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
        steps, local_rows = (
            dict(group_rows(rows, self._worker_parents[rows["worker"]])) for rows in (schedule.steps, schedule.locals)
        )
        slots = dict(group_rows(schedule.slots, self._processor_controllers[schedule.slots["processor"]]))
        periods = dict(group_rows(schedule.periods, self._link_controllers[schedule.periods["link"]]))
        real_ns, clock_ns = self._events.real_ns, self._events.real_ns - self._events.offset_ns
        own_rows = steps.get(self._worker, schedule.steps[:0]), local_rows.get(self._worker, schedule.locals[:0])
        self._send_rows(real_ns, clock_ns, *own_rows)
        first_bucket, slot_use = self.scheduler.take_slot_use()
        for region, runs in sorted(self._region_runs.items()):
            self.backlog.add_rows(region, len(steps.get(region, ())), len(local_rows.get(region, ())))
            step_block, local_block, slot_block, period_block = (
                pack_group(rows, region) for rows in (steps, local_rows, slots, periods)
            )
            fields = (step_block, local_block, slot_block, period_block, self.scheduler.time_ns, sorted(runs))
            self._send_part(
                region,
                BackbonePart(
                    real_ns, clock_ns, *fields, first_bucket, slot_use[self._processor_controllers == region].tobytes()
                ),
            )
            if not runs:
                del self._region_runs[region]
        self._turn_due_ns = real_ns + self._pacing.tick_ns if self._region_runs else NEVER_NS
