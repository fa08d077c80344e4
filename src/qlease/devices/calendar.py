"""The start times that multi-hop operations have booked on a processor's links.

Network time is divided into periods of a little more than one mean generation time. A set of periods is a bit mask
whose bit 0 is a given first period.
"""

import math
from statistics import median

from qlease.model.testbed import Testbed


def compute_period_ns(testbed: Testbed, slack: float) -> int:
    return max(1, round(slack * median([link.mean_generation_ns for link in testbed.links] or [0])))


def find_free_period(busy_mask: int, skipped_count: int) -> int:
    """Return the offset of the first clear bit in `busy_mask` after `skipped_count` clear bits."""
    for _ in range(skipped_count):
        busy_mask |= busy_mask + 1
    return (~busy_mask & (busy_mask + 1)).bit_length() - 1


class Calendar:
    """The bookings of one processor. A weak link takes several periods for each booking."""

    def __init__(self, testbed: Testbed, processor: int, period_ns: int, slack: float) -> None:
        links = testbed.neighbors[processor].values()
        self._widths = {
            link: max(1, math.ceil(slack * testbed.links[link].mean_generation_ns / period_ns - 0.1)) for link in links
        }
        self._masks = dict.fromkeys(links, 0)
        # A generating link needs one slot, and about one more for the half that waits for its swap.
        self._max_link_count = max(2, testbed.processors[processor].communication_qubits // 2)
        self._first_period = 0

    def advance_to(self, period: int) -> None:
        """Forget the bookings before `period`."""
        if period > self._first_period:
            for link in self._masks:
                self._masks[link] >>= period - self._first_period
            self._first_period = period

    def get_busy_mask(self, link: int, first_period: int, link_count: int) -> int:
        """Return the periods in which a booking of `link` cannot start, as one of `link_count` at this processor."""
        mask = busy_mask = self._masks[link] | self._get_crowded_mask(link_count)
        for offset in range(1, self._widths[link]):
            busy_mask |= mask >> offset
        shift = first_period - self._first_period
        return busy_mask >> shift if shift >= 0 else busy_mask << -shift

    def set_booked(self, link: int, period: int, is_booked: bool) -> None:
        if period >= self._first_period:
            bits = ((1 << self._widths[link]) - 1) << (period - self._first_period)
            self._masks[link] = self._masks[link] | bits if is_booked else self._masks[link] & ~bits

    def _get_crowded_mask(self, link_count: int) -> int:
        """Return the periods in which the slots do not suffice for `link_count` more links."""
        if len(self._masks) <= self._max_link_count:
            return 0
        # at_least[n] marks the periods with n or more booked links.
        at_least = [-1] + [0] * (self._max_link_count - link_count + 1)
        for mask in self._masks.values():
            for count in range(len(at_least) - 1, 0, -1):
                at_least[count] |= at_least[count - 1] & mask
        return at_least[-1]
