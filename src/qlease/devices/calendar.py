"""The intervals that multi-hop operations have booked on a processor's links.

Network time is divided into short periods. A set of periods is a bit mask whose bit 0 is a given first period.
Generation times are random, so bookings need not follow each other exactly. A few may overlap on a link, each for as
many generation times, which lets a route find a common start sooner at the same rate.
"""

from qlease.model.calendar import (
    MAX_OVERLAP_COUNT,
    compute_hub_capacity,
    compute_median_generation_ns,
    compute_overlap_count,
)
from qlease.model.testbed import Testbed

PERIODS_PER_GENERATION = 3
# Past periods are forgotten this many at a time.
_TRIM_PERIOD_COUNT = 64


def compute_period_ns(testbed: Testbed) -> int:
    return max(1, round(compute_median_generation_ns(testbed) / PERIODS_PER_GENERATION))


def find_free_period(busy_mask: int, skipped_count: int) -> int:
    """Return the offset of the first clear bit in `busy_mask` after `skipped_count` clear bits."""
    for _ in range(skipped_count):
        busy_mask |= busy_mask + 1
    return (~busy_mask & (busy_mask + 1)).bit_length() - 1


class _Occupancy:
    """The bookings of a resource that has room for `capacity`. Item n of `masks` has the periods with more than n."""

    __slots__ = ("capacity", "masks")

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.masks = [0] * capacity

    def add_periods(self, periods: int) -> None:
        masks = self.masks
        for count, mask in enumerate(masks):
            masks[count] = mask | periods
            if not (periods := mask & periods):
                return
        masks.append(periods)

    def remove_periods(self, periods: int) -> None:
        masks = self.masks
        for count in range(len(masks) - 1, -1, -1):
            if removed := masks[count] & periods:
                masks[count] ^= removed
                periods ^= removed


class Calendar:
    """The bookings of one processor, on each link and, if it has too many links for its slots, on those."""

    def __init__(self, testbed: Testbed, processor: int, period_ns: int, slack: float) -> None:
        self._links = {
            link: _Occupancy(compute_overlap_count(testbed, link)) for link in testbed.neighbors[processor].values()
        }
        self._widths = {
            link: occupancy.capacity * slack * testbed.links[link].mean_generation_ns / period_ns
            for link, occupancy in self._links.items()
        }
        capacity = compute_hub_capacity(testbed, processor)
        self.books_slots = capacity > 0
        self._slots = _Occupancy(capacity) if self.books_slots else None
        self._first_period = 0

    def advance_to(self, period: int) -> None:
        """Allow the bookings before `period` to be forgotten."""
        if (shift := period - self._first_period) >= _TRIM_PERIOD_COUNT:
            for occupancy in filter(None, (*self._links.values(), self._slots)):
                occupancy.masks = [mask >> shift for mask in occupancy.masks]
            self._first_period = period

    def compute_width(self, link: int, stretch: float) -> int:
        """Return how many periods a booking takes, if bookings are to be `stretch` times as far apart as usual."""
        return round(stretch * self._widths[link]) or 1

    def get_busy_mask(self, link: int, first_period: int, width: int, link_count: int, slot_share: float = 1) -> int:
        """Return the periods in which a booking of `link` cannot start, as one of `link_count` at this processor.

        Bookings get `slot_share` of a hub's usual capacity, but at least room for this one.
        """
        occupancy = self._links[link]
        mask = occupancy.masks[occupancy.capacity - 1]
        if self._slots:
            needed_count = link_count * (MAX_OVERLAP_COUNT // occupancy.capacity)
            mask |= self._slots.masks[max(round(slot_share * self._slots.capacity) - needed_count, 0)]
        shift = first_period - self._first_period
        mask = mask >> shift if shift >= 0 else mask << -shift
        while mask and width > 1:
            mask |= mask >> (width >> 1)
            width -= width >> 1
        return mask

    def is_out_of_slots(self, period: int) -> bool:
        """Return whether so many links are booked in `period` that two more would leave swaps without slots."""
        shift = period - self._first_period
        return bool(self._slots and shift >= 0 and self._slots.masks[self._slots.capacity - 2] >> shift & 1)

    def set_booked(self, link: int, period: int, width: int, is_booked: bool) -> None:
        shift, occupancy = period - self._first_period, self._links[link]
        periods = (1 << width) - 1 << shift if shift >= 0 else (1 << width) - 1 >> -shift
        update = _Occupancy.add_periods if is_booked else _Occupancy.remove_periods
        update(occupancy, periods)
        if self._slots:
            for _ in range(MAX_OVERLAP_COUNT // occupancy.capacity):
                update(self._slots, periods)
