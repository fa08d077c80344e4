"""The schedulers of a region and of the backbone, which share the region's links and slots."""

from collections.abc import Mapping, Sequence

import numpy as np

from qlease.devices.kernel import scheduling
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.tables import PERIOD_ROW, Records
from qlease.model.settings import Settings
from qlease.model.slots import build_backbone_testbed
from qlease.model.testbed import Testbed


class RegionScheduler(Scheduler):
    """Generates only outside the backbone's periods, which it must have up to each horizon."""

    def add_periods(self, rows: Records) -> None:
        """Take `PERIOD_ROW` records, in the order in which the backbone has announced them."""
        tables = self._memory.tables
        rows = np.concatenate((tables.lent_periods.view(np.int64), rows.view(np.int64))).reshape(-1, 3)
        rows = rows[rows[:, 0].argsort(kind="stable")]
        links, starts_ns, ends_ns = rows.T
        np.minimum(ends_ns[:-1], starts_ns[1:], out=ends_ns[:-1], where=links[:-1] == links[1:])
        rows = rows[(ends_ns > starts_ns) & (ends_ns + tables.generators["period_ns"][links] > self.time_ns)]
        offsets = rows[:, 0].searchsorted(np.arange(len(tables.generators) + 1))
        tables.lent_periods = rows.reshape(-1).view(PERIOD_ROW)
        tables.generators["next_period"], tables.generators["period_limit"] = offsets[:-1], offsets[1:]

    def clear_periods(self, time_ns: int) -> None:
        """End every period at `time_ns`."""
        ends_ns = self._memory.tables.lent_periods["end_ns"]
        np.minimum(ends_ns, time_ns, out=ends_ns)

    def set_slot_count(self, processor: int, slot_count: int) -> None:
        """A lower `slot_count` limits new claims at once, and the slots when the earlier claims fit them."""
        self._memory.provide_headroom()
        while not scheduling.set_slot_count(self._memory.tables, processor, slot_count):
            self._memory.provide_headroom()
        self._update_next_event()

    def are_slots_drained(self, processors: Sequence[int]) -> bool:
        """Return whether none of `processors` uses more than its slot count at `time_ns`."""
        records = self._memory.tables.processors[processors]
        return bool(((records["free_count"] >= 0) & (records["slot_count"] <= records["claim_limit"] + 1)).all())

    def measure_link_use(self) -> tuple[Records, Records]:
        """Return by link the mean time that its heralds so far took to generate, and whether a pair is ordered."""
        links, generators = self._memory.tables.links, self._memory.tables.generators
        return generators["herald_count"] * links["generation_ns"].astype(float), links["demand_count"] > 0


class BackboneScheduler(Scheduler):
    """Has its part of each processor's slots, and announces when it generates on each link."""

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        processor_workers: Sequence[int],
        seed: int,
        is_tracing: bool = False,
    ) -> None:
        super().__init__(build_backbone_testbed(testbed), settings, processor_workers, seed, is_tracing)
        self._counters.is_backbone = True
        self._memory.tables.generators["share"] = 1
        self._moved_periods: list[Records] = []

    def set_link_shares(self, links: Records, shares: Mapping[int, float]) -> None:
        """Limit the fraction of time in which each of `links` generates. One that is not in `shares` has no limit."""
        values = self._memory.tables.generators["share"]
        values[links] = 1
        values[list(shares)] = list(shares.values())

    def take_schedule(self) -> Schedule:
        schedule = super().take_schedule()
        if self._moved_periods:
            periods, self._moved_periods = np.concatenate((*self._moved_periods, schedule.periods)), []
            return schedule._replace(periods=periods.view(PERIOD_ROW))
        return schedule

    def _pause_kernel(self, duration_ns: int) -> None:
        """A pause moves the generations that are under way, so they are announced again."""
        announced_ns, generators = self.time_ns, self._memory.tables.generators
        super()._pause_kernel(duration_ns)
        links, pause_ns = generators["credit_count"].nonzero()[0], self._counters.pause_ns
        rows = np.zeros(len(links), PERIOD_ROW)
        rows["link"], rows["end_ns"] = links, generators["end_ns"][links] + pause_ns
        rows["start_ns"] = np.maximum(generators["start_ns"][links] + pause_ns, announced_ns)
        self._moved_periods.append(rows)
