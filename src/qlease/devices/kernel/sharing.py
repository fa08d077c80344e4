"""The schedulers of a region and of the backbone, which share the region's links and slots."""

from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from qlease.devices.kernel import scheduling
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.slot_loans import BUCKET_COUNT, MAX_SLOT_USE
from qlease.devices.kernel.tables import PERIOD_ROW, Records, Tables
from qlease.model.settings import Settings
from qlease.model.slots import build_backbone_testbed
from qlease.model.testbed import LinkSpec, Testbed

# A bucket of `slot_loans` lasts at least about a millisecond.
_MIN_BUCKET_SHIFT: Final = 20


def _configure_buckets(tables: Tables) -> None:
    """An attempt and a short hold span two buckets at most. A half is gone a link delay after its herald."""
    counters = tables.counters[0]
    counters.max_period_ns = tables.generators["period_ns"].max()
    counters.short_hold_ns = 2 * tables.links["delay_ns"].max() + tables.processors["measurement_ns"].max()
    counters.bucket_shift = max(int(counters.max_period_ns + counters.short_hold_ns).bit_length(), _MIN_BUCKET_SHIFT)
    tables.slot_use = np.zeros((len(tables.processors), BUCKET_COUNT), np.int16)


def _has_unequal_links(links: Sequence[LinkSpec]) -> bool:
    """Return whether one of `links` makes more than one pair, on average, during an attempt of another."""
    return bool(links) and max(link.attempt_period_ns for link in links) > min(
        link.mean_generation_ns for link in links
    )


class RegionScheduler(Scheduler):
    """Generates only outside the backbone's periods, which it must have up to each horizon."""

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        processor_workers: Sequence[int],
        seed: int,
        is_tracing: bool = False,
    ) -> None:
        super().__init__(testbed, settings, processor_workers, seed, is_tracing)
        _configure_buckets(self._memory.tables)
        self._memory.tables.processors["is_divided"] = [
            _has_unequal_links([testbed.links[link] for link in links.values()]) for links in testbed.neighbors
        ]
        self._min_known_bucket = 0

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

    def add_slot_use(self, processors: Records, first_bucket: int, counts: Records) -> None:
        """Take some rows of what `BackboneScheduler.take_slot_use` has returned."""
        counters, limit = self._counters, first_bucket + counts.shape[1]
        self._memory.tables.slot_use[np.ix_(processors, np.arange(first_bucket, limit) % BUCKET_COUNT)] = counts
        is_contiguous = first_bucket == counters["known_bucket_limit"]
        known_bucket = counters["first_known_bucket"] if is_contiguous else first_bucket
        counters["first_known_bucket"] = max(known_bucket, limit - BUCKET_COUNT, self._min_known_bucket)
        counters["known_bucket_limit"] = limit

    def forget_slot_use(self, time_ns: int) -> None:
        """A new backbone knows nothing of the slots that its predecessor uses until `time_ns`."""
        self._counters["known_bucket_limit"] = 0
        self._min_known_bucket = (time_ns >> int(self._counters["bucket_shift"])) + 1

    def set_backbone_slots(self, processor: int, slot_count: int) -> None:
        """New claims leave `slot_count` slots at once, and the backbone may use them when the earlier ones do too."""
        self._memory.provide_headroom()
        while not scheduling.set_backbone_slots(self._memory.tables, processor, slot_count):
            self._memory.provide_headroom()
        self._update_next_event()

    def are_slots_drained(self, processors: Sequence[int]) -> bool:
        """Return whether each of `processors` has, since its loan, once left the backbone its slots."""
        tables = self._memory.tables
        credit_counts = np.append(0, tables.generators["credit_count"][tables.ports].cumsum())
        rows = tables.processors[processors]
        lent_counts = credit_counts[rows["first_port"] + rows["port_count"]] - credit_counts[rows["first_port"]]
        slot_counts = rows["backbone_slot_count"]
        excess_counts = np.where(rows["is_divided"], 0, slot_counts - lent_counts) - rows["free_count"]
        is_drained = (slot_counts > 0) & ((excess_counts <= 0) | (rows["is_draining"] == 0))
        tables.processors["is_draining"][processors] = ~is_drained
        return bool(is_drained.all())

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
        _configure_buckets(self._memory.tables)
        self._counters.is_backbone, self._next_bucket = True, 0
        self._memory.tables.generators["share"] = 1
        self._moved_periods: list[Records] = []

    def set_link_shares(self, links: Records, shares: Mapping[int, float]) -> None:
        """Limit the fraction of time in which each of `links` generates. One that is not in `shares` has no limit."""
        values = self._memory.tables.generators["share"]
        values[links] = 1
        values[list(shares)] = list(shares.values())

    def take_slot_use(self) -> tuple[int, Records]:
        """Return the first of the buckets that have ended since the last call, and each processor's peaks in them."""
        tables, limit = self._memory.tables, self.time_ns >> int(self._counters["bucket_shift"])
        first, self._next_bucket = max(self._next_bucket, limit - BUCKET_COUNT // 2), limit
        buckets, processors = np.arange(first, limit), tables.processors
        used_counts = np.minimum(processors["slot_count"] - processors["free_count"], MAX_SLOT_USE).astype(np.int16)
        # With `mode="wrap"`, NumPy would take time in proportion to the indices, which grow with network time.
        peaks = tables.slot_use.take(buckets % BUCKET_COUNT, axis=1)
        is_recorded = buckets <= processors["last_bucket"][:, None]
        return first, np.where(is_recorded, peaks, used_counts[:, None])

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
